# The fuzzers link only where there is libFuzzer. Other builds list them all the same, so that
# clang-tidy reads them.
add_library(fuzz_support STATIC
  small_farm.cpp specimen.cpp
  ../support/baked_scene.cpp ../support/temporary_folder.cpp)
target_include_directories(fuzz_support PUBLIC ..)
target_link_libraries(fuzz_support PUBLIC ferry_simulator ferry_import nlohmann_json::nlohmann_json)
add_library(fuzz_entry OBJECT fuzzer.cpp source_file.cpp tampering.cpp)
target_compile_definitions(fuzz_entry PRIVATE FERRY_SEEDS="${CMAKE_CURRENT_SOURCE_DIR}/seeds")
target_link_libraries(fuzz_entry PUBLIC fuzz_support)
add_custom_target(fuzzers)

add_executable(findings_test findings_test.cpp)
target_link_libraries(findings_test PRIVATE fuzz_support GTest::gmock GTest::gtest_main)
gtest_discover_tests(findings_test TEST_PREFIX findings. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)

# Makes NAME_fuzzer, and the test fuzz.NAME, which tries the same RUNS inputs every time.
function(ferry_fuzzer name runs)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cpp)
  target_link_libraries(${name}_fuzzer PRIVATE fuzz_entry)
  if(FERRY_SANITIZER STREQUAL address)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name}_fuzzer)
    add_test(NAME fuzz.${name} COMMAND ${name}_fuzzer --fixed ${runs})
  endif()
endfunction()

ferry_fuzzer(api 100)
ferry_fuzzer(blob 2000)
ferry_fuzzer(framing 20000)
ferry_fuzzer(gltf 1000)
ferry_fuzzer(http 20000)
ferry_fuzzer(ies 500)
ferry_fuzzer(image 5000)
ferry_fuzzer(pbrt 1000)
ferry_fuzzer(ply 3000)
ferry_fuzzer(push 100)
ferry_fuzzer(rays 3000)
ferry_fuzzer(record 5000)
ferry_fuzzer(shot 2000)
ferry_fuzzer(task 2000)
ferry_fuzzer(usd_stream 1000)
ferry_fuzzer(wire 80)
