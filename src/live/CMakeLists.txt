ferry_layer(live USES client page PUBLIC nlohmann_json::nlohmann_json PRIVATE TBB::tbb)
