find_package(ZLIB REQUIRED)

ferry_layer(import USES bake PRIVATE ZLIB::ZLIB)
