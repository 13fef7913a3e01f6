ferry_layer(base PUBLIC fmt::fmt Threads::Threads
  PRIVATE Boost::headers PkgConfig::openssl PkgConfig::xxhash)
