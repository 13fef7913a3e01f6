find_package(GTest REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

# test_support(NAME LAYER SOURCES...) makes support_NAME from those files of tests/support.
function(test_support name layer)
  list(TRANSFORM ARGN PREPEND support/)
  add_library(support_${name} STATIC ${ARGN})
  target_include_directories(support_${name} PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(support_${name} PUBLIC ferry_${layer} GTest::gmock)
endfunction()
test_support(base base chi_square.cpp temporary_folder.cpp)
test_support(scenes bake baked_scene.cpp hostile_scene.cpp)
test_support(sockets net stranger.cpp)
test_support(storage simulator storage_farm.cpp)
target_link_libraries(support_scenes PUBLIC support_base)
target_link_libraries(support_storage PUBLIC support_scenes)

add_custom_target(unit_tests)

# Most of the time that these tests take to compile goes into the roles' headers.
set(united_tests store protocol worker coordinator client simulator cli)
# These tests call the kernel's inline functions, so they are optimised as the program is.
set(kernel_tests base geometry shading scene render)

# layer_test(LAYER LIBRARIES...) makes LAYER_test from every source under tests/LAYER. It is linked
# with that layer, and with only what its tests need besides, so that an edit relinks few programs.
function(layer_test layer)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${layer}/*.cpp)
  if(layer IN_LIST united_tests)
    unite(sources ${PROJECT_SOURCE_DIR})
  endif()
  add_executable(${layer}_test ${sources})
  target_include_directories(${layer}_test PRIVATE ${PROJECT_SOURCE_DIR})
  if(NOT layer IN_LIST kernel_tests)
    target_compile_options(${layer}_test PRIVATE -O1)
  endif()
  target_link_libraries(${layer}_test PRIVATE ferry_${layer} support_base ${ARGN} GTest::gtest_main)
  if(layer STREQUAL "simulator")
    set(label simulation)  # Each runs whole farms, which takes minutes under a sanitizer.
  else()
    set(label unit)
    add_dependencies(unit_tests ${layer}_test)
  endif()
  gtest_discover_tests(${layer}_test TEST_PREFIX ${layer}. DISCOVERY_MODE PRE_TEST
    DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES PROPERTIES LABELS ${label})
endfunction()
layer_test(base)
layer_test(geometry support_scenes)
layer_test(shading)
layer_test(scene ferry_render support_scenes)
target_compile_definitions(scene_test PRIVATE FERRY_RELEASED="${CMAKE_CURRENT_SOURCE_DIR}/released")
layer_test(render support_scenes)
layer_test(bake)
layer_test(import ferry_render PkgConfig::draco meshoptimizer::meshoptimizer)  # To compress.
layer_test(harbor)
layer_test(runtime)
layer_test(net ferry_cli support_sockets)
layer_test(store ferry_cli ferry_simulator PkgConfig::httplib)
layer_test(protocol support_sockets)
layer_test(worker support_storage)
layer_test(coordinator ferry_client support_storage PkgConfig::httplib)
layer_test(client ferry_coordinator support_scenes)
layer_test(live)
layer_test(simulator)
layer_test(cli)
add_dependencies(store_test ferry)  # Which starts its etcd members.

add_subdirectory(fuzz)
add_subdirectory(sanitizers)
add_subdirectory(system)
