ferry_layer(base PUBLIC fmt::fmt Threads::Threads APART .
  PRIVATE Boost::headers PkgConfig::openssl PkgConfig::xxhash)
