find_package(ZLIB REQUIRED)

ferry_layer(import USES bake PRIVATE nlohmann_json::nlohmann_json PkgConfig::OpenEXR ZLIB::ZLIB)
