find_package(JPEG REQUIRED)
find_package(TIFF REQUIRED)
find_package(ZLIB REQUIRED)

ferry_layer(import USES bake
  PRIVATE JPEG::JPEG nlohmann_json::nlohmann_json PkgConfig::OpenEXR PkgConfig::png
          TIFF::TIFF ZLIB::ZLIB)
