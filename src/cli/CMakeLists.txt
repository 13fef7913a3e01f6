get_property(layers GLOBAL PROPERTY FERRY_LAYERS)
list(REMOVE_ITEM layers simulator)
ferry_layer(cli USES ${layers} PUBLIC CLI11::CLI11 TBB::tbb
  PRIVATE nlohmann_json::nlohmann_json PkgConfig::toml)
target_compile_definitions(ferry_cli PRIVATE FERRY_VERSION="${PROJECT_VERSION}")
# Most of a command's compile time goes into optimising CLI11, which runs once.
target_compile_options(ferry_cli PRIVATE -O1)

add_executable(ferry main.cpp)
target_link_libraries(ferry PRIVATE ferry_cli)
add_dependencies(ferry ferry-vdb)
# main.cpp must run on any x86-64, to say that the rest cannot.
target_compile_options(ferry PRIVATE -march=x86-64)
