ferry_layer(shading USES geometry PRIVATE nlohmann_json::nlohmann_json
  APART "bsdf|camera|lights|material|media|network|paths")
