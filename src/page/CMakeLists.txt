ferry_layer(page USES net)

file(GLOB_RECURSE files CONFIGURE_DEPENDS files/*)
add_custom_command(
  OUTPUT page_files.cpp
  COMMAND ${CMAKE_COMMAND} "-DFILES=${files}" -DROOT=${CMAKE_CURRENT_SOURCE_DIR}/files
          -P ${CMAKE_CURRENT_SOURCE_DIR}/page_files.cmake
  DEPENDS ${files} page_files.cmake
  VERBATIM)
target_sources(ferry_page PRIVATE page_files.cpp)
