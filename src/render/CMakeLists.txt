ferry_layer(render USES scene PRIVATE nlohmann_json::nlohmann_json PkgConfig::deflate PkgConfig::OpenEXR PkgConfig::png TBB::tbb)
