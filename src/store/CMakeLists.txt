ferry_layer(store USES net render
  PRIVATE nlohmann_json::nlohmann_json PkgConfig::curl PkgConfig::pugixml)
