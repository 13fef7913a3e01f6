ferry_layer(scene USES shading PRIVATE nlohmann_json::nlohmann_json APART .)
