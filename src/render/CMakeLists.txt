ferry_layer(render USES scene PRIVATE PkgConfig::OpenEXR PkgConfig::png TBB::tbb)
