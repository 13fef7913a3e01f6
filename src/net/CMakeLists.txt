ferry_layer(net USES base PRIVATE nlohmann_json::nlohmann_json spdlog::spdlog Threads::Threads)
