ferry_layer(render USES scene APART "cast|film|local_tracer|shade"
  PRIVATE nlohmann_json::nlohmann_json PkgConfig::deflate PkgConfig::OpenEXR PkgConfig::png TBB::tbb)
