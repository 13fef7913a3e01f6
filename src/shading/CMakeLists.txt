ferry_layer(shading USES geometry PRIVATE nlohmann_json::nlohmann_json)
