ferry_layer(runtime USES base
  PRIVATE nlohmann_json::nlohmann_json spdlog::spdlog Threads::Threads)
