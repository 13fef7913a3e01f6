ferry_layer(net USES base PRIVATE spdlog::spdlog Threads::Threads)
