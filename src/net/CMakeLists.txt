ferry_layer(net USES runtime APART tcp_tuning
  PRIVATE Boost::headers nlohmann_json::nlohmann_json PkgConfig::openssl
          spdlog::spdlog Threads::Threads)
