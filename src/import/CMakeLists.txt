find_package(JPEG REQUIRED)
# Debian's OpenSubdivConfig.cmake names libraries that the package does not have.
find_library(OPENSUBDIV osdCPU REQUIRED)
find_package(TIFF REQUIRED)
find_package(ZLIB REQUIRED)

ferry_layer(import USES bake APART image
  PRIVATE JPEG::JPEG meshoptimizer::meshoptimizer nlohmann_json::nlohmann_json ${OPENSUBDIV}
          PkgConfig::draco PkgConfig::OpenEXR PkgConfig::png TIFF::TIFF ZLIB::ZLIB)

# OpenVDB is large, so only this program loads it.
find_library(OPENVDB openvdb REQUIRED)
add_executable(ferry-vdb vdb/reader/main.cpp)
target_include_directories(ferry-vdb PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(ferry-vdb PRIVATE ${OPENVDB} PkgConfig::OpenEXR TBB::tbb)

find_program(SYSTEM_PYTHON python3 PATHS /usr/bin NO_DEFAULT_PATH REQUIRED)
set(translator ${CMAKE_CURRENT_SOURCE_DIR}/usd/translator)
file(GLOB_RECURSE modules CONFIGURE_DEPENDS RELATIVE ${translator} ${translator}/*.py)
list(TRANSFORM modules PREPEND ${translator}/ OUTPUT_VARIABLE module_paths)
add_custom_command(
  OUTPUT translator_archive.cpp
  COMMAND ${CMAKE_COMMAND} "-DFILES=${modules}" -DROOT=${translator} -DPYTHON=${SYSTEM_PYTHON}
          -P ${CMAKE_CURRENT_SOURCE_DIR}/usd/translator_archive.cmake
  DEPENDS ${module_paths} usd/translator_archive.cmake
  VERBATIM)
target_sources(ferry_import PRIVATE translator_archive.cpp)
