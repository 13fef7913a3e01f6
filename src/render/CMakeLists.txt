ferry_layer(render USES scene PRIVATE PkgConfig::deflate PkgConfig::OpenEXR PkgConfig::png TBB::tbb)
