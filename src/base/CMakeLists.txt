ferry_layer(base PUBLIC fmt::fmt Threads::Threads PRIVATE Boost::headers PkgConfig::xxhash)
