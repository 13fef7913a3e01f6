ferry_layer(render USES scene PRIVATE PkgConfig::OpenEXR TBB::tbb)
