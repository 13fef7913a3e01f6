find_package(benchmark REQUIRED)

# One program a file: bench/NAME_bench.cpp makes NAME_bench, which may use any layer.
get_property(layers GLOBAL PROPERTY FERRY_LAYERS)
list(TRANSFORM layers PREPEND ferry_ OUTPUT_VARIABLE libraries)

file(GLOB sources CONFIGURE_DEPENDS *_bench.cpp)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE ${libraries} benchmark::benchmark_main)
endforeach()

add_executable(relight_gain relight_gain.cpp)
target_link_libraries(relight_gain PRIVATE ${libraries})

add_executable(hop_replay hop_replay.cpp)
target_link_libraries(hop_replay PRIVATE ${libraries})

add_executable(merge_gain merge_gain.cpp)
target_link_libraries(merge_gain PRIVATE ${libraries})

add_executable(trace_patches trace_patches.cpp)
target_link_libraries(trace_patches PRIVATE ferry_client nlohmann_json::nlohmann_json TBB::tbb)

add_executable(path_cost path_cost.cpp)
target_link_libraries(path_cost PRIVATE ferry_render)
