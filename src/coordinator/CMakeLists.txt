ferry_layer(coordinator USES protocol page PUBLIC Boost::headers PRIVATE PkgConfig::deflate PkgConfig::prometheus)
