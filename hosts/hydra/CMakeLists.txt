# The Hydra delegate. It is a project of its own, since it is built once for each host, against that
# host's USD, and links nothing of Ferry's. See docs/hosts.md.
cmake_minimum_required(VERSION 3.20)
project(hdFerry LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 17)
set(CMAKE_CXX_EXTENSIONS OFF)
add_compile_options(-Wall -Wextra -Wno-deprecated)

find_package(OpenGL REQUIRED)  # USD's targets name it.
find_package(Threads REQUIRED)
find_package(pxr REQUIRED CONFIG)

# The build folder is then the plug-in: put it on PXR_PLUGINPATH_NAME. USD's headers take most of
# the time, so the sources compile as one unit.
add_library(hdFerry MODULE
  connection.cpp host_stage.cpp render_buffer.cpp render_delegate.cpp render_pass.cpp
  unsaved_layers.cpp view.cpp)
set_target_properties(hdFerry PROPERTIES UNITY_BUILD ON)
target_compile_definitions(hdFerry PRIVATE MFB_PACKAGE_NAME=hdFerry MFB_ALT_PACKAGE_NAME=hdFerry)
target_link_libraries(hdFerry PRIVATE hd js usdGeom usdImaging usdUtils Threads::Threads)
configure_file(plugInfo.json plugInfo.json COPYONLY)

# Only Ferry's own tests need this, so it is off for a host's build.
option(FERRY_TESTS "Also build the plug-in that stands for a studio's" OFF)
if(FERRY_TESTS)
  add_subdirectory(../../tests/system/hosts/studio_plugin studio_plugin)
endif()
