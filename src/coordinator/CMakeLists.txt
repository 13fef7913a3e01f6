ferry_layer(coordinator USES protocol PRIVATE PkgConfig::prometheus)
