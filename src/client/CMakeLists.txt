ferry_layer(client USES protocol
  PRIVATE nlohmann_json::nlohmann_json TBB::tbb ${CMAKE_DL_LIBS})

file(READ finishing/ocio_transform.py ocio_script)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS finishing/ocio_transform.py)
configure_file(finishing/ocio_script.cpp.in ocio_script.cpp @ONLY)
target_sources(ferry_client PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/ocio_script.cpp)
