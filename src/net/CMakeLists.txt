ferry_layer(net USES runtime
  PRIVATE Boost::headers nlohmann_json::nlohmann_json PkgConfig::httplib PkgConfig::openssl
          spdlog::spdlog Threads::Threads)
