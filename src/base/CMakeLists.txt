ferry_layer(base PUBLIC fmt::fmt Threads::Threads PRIVATE PkgConfig::openssl PkgConfig::xxhash)
