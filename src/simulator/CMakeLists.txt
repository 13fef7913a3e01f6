ferry_layer(simulator USES worker coordinator harbor)
target_compile_options(ferry_simulator PRIVATE -O2)

add_executable(ferry_simulator_program main.cpp)
set_target_properties(ferry_simulator_program PROPERTIES OUTPUT_NAME ferry_simulator)
target_link_libraries(ferry_simulator_program PRIVATE ferry_simulator CLI11::CLI11)
target_compile_options(ferry_simulator_program PRIVATE -O1)

add_executable(ferry_load_simulator load/main.cpp)
target_link_libraries(ferry_load_simulator PRIVATE ferry_simulator CLI11::CLI11)
target_compile_options(ferry_load_simulator PRIVATE -O1)
