ferry_layer(client USES protocol
  PRIVATE PkgConfig::httplib nlohmann_json::nlohmann_json TBB::tbb ${CMAKE_DL_LIBS})
