ferry_layer(coordinator USES protocol PUBLIC Boost::headers PRIVATE PkgConfig::prometheus)

file(GLOB page CONFIGURE_DEPENDS api/page/*)
add_custom_command(
  OUTPUT page_files.cpp
  COMMAND ${CMAKE_COMMAND} "-DFILES=${page}" -P ${CMAKE_CURRENT_SOURCE_DIR}/api/page_files.cmake
  DEPENDS ${page} api/page_files.cmake
  VERBATIM)
target_sources(ferry_coordinator PRIVATE page_files.cpp)
