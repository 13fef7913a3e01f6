ferry_layer(store USES net render
  PRIVATE nlohmann_json::nlohmann_json PkgConfig::pugixml)
target_include_directories(ferry_store SYSTEM PRIVATE ${curl_INCLUDE_DIRS})
