add_library(studio MODULE studio.cpp)
target_compile_definitions(studio PRIVATE MFB_PACKAGE_NAME=studio MFB_ALT_PACKAGE_NAME=studio)
target_link_libraries(studio PRIVATE ar sdf)
configure_file(plugInfo.json plugInfo.json COPYONLY)
