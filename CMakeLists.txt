cmake_minimum_required(VERSION 3.25)
project(Ferry VERSION 0.4.0 LANGUAGES CXX)

option(FERRY_TESTS "Build the tests and benchmarks" ON)

include(cmake/compiler.cmake)
include(cmake/sanitizers.cmake)
include(cmake/dependencies.cmake)
include(cmake/layers.cmake)

# From the bottom up. A layer may include only those that it names in its own CMakeLists.txt.
foreach(layer base geometry shading scene render bake import harbor
              runtime net page store protocol worker coordinator client live simulator cli)
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${layer}/CMakeLists.txt)
    add_subdirectory(src/${layer})
  endif()
endforeach()
add_subdirectory(tools)
include(cmake/package.cmake)

if(FERRY_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(spec)
  add_subdirectory(bench)
endif()
