find_package(GTest REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

# One program a layer: tests/LAYER/*.cpp makes LAYER_test. Each may use tests/support, and
# any layer to set its scene up.
get_property(layers GLOBAL PROPERTY FERRY_LAYERS)
list(TRANSFORM layers PREPEND ferry_ OUTPUT_VARIABLE libraries)

file(GLOB support_sources CONFIGURE_DEPENDS support/*.cpp)
add_library(test_support STATIC ${support_sources})
target_include_directories(test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(test_support PUBLIC ${libraries} GTest::gmock GTest::gtest_main)

foreach(layer ${layers})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${layer}/*.cpp)
  if(sources)
    add_executable(${layer}_test ${sources})
    target_link_libraries(${layer}_test PRIVATE test_support)
    gtest_discover_tests(${layer}_test TEST_PREFIX ${layer}. DISCOVERY_MODE PRE_TEST
      DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES)
  endif()
endforeach()
target_link_libraries(coordinator_test PRIVATE PkgConfig::httplib)
target_link_libraries(import_test PRIVATE PkgConfig::draco meshoptimizer::meshoptimizer)  # To compress.
add_dependencies(store_test ferry)  # Which starts its etcd members.

add_subdirectory(fuzz)
add_subdirectory(sanitizers)
add_subdirectory(system)
