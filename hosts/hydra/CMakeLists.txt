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

# Only Ferry's own tests need this, so it is off for a host's build.
option(FERRY_TESTS "Also build the plug-in that stands for a studio's" OFF)
if(FERRY_TESTS)
  add_subdirectory(../../tests/system/hosts/studio_plugin studio_plugin)
endif()
