find_package(JPEG REQUIRED)
# Debian's OpenSubdivConfig.cmake names libraries that the package does not have.
find_library(OPENSUBDIV osdCPU REQUIRED)
find_package(TIFF REQUIRED)
find_package(ZLIB REQUIRED)

ferry_layer(import USES bake
  PRIVATE JPEG::JPEG nlohmann_json::nlohmann_json ${OPENSUBDIV} PkgConfig::OpenEXR
          PkgConfig::png TIFF::TIFF ZLIB::ZLIB)
