# A sanitizer's runtime cannot be linked statically.
if(NOT FERRY_SANITIZER)
  add_executable(launcher launcher.cpp)
  target_compile_options(launcher PRIVATE -march=x86-64)
  target_link_options(launcher PRIVATE -static -s)
endif()

# docs/openapi.json as it should be, in the build folder. `./run openapi` copies it.
add_executable(openapi_writer EXCLUDE_FROM_ALL openapi.cpp)
target_link_libraries(openapi_writer PRIVATE ferry_protocol nlohmann_json::nlohmann_json)
target_compile_definitions(openapi_writer PRIVATE FERRY_VERSION="${PROJECT_VERSION}")
target_compile_options(openapi_writer PRIVATE -O1)
file(GLOB schemas CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/protocol/*.proto)
add_custom_command(
  OUTPUT ${PROJECT_BINARY_DIR}/openapi.json
  COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --include_imports --include_source_info
          --descriptor_set_out=api.descriptors protocol/api.proto
  COMMAND openapi_writer api.descriptors ${PROJECT_BINARY_DIR}/openapi.json
  DEPENDS ${schemas} openapi_writer)

# The same for docs/shot.schema.json, which `./run schema` copies.
add_executable(shot_schema_writer EXCLUDE_FROM_ALL shot_schema.cpp)
target_link_libraries(shot_schema_writer PRIVATE ferry_shading nlohmann_json::nlohmann_json)
target_compile_options(shot_schema_writer PRIVATE -O0)
add_custom_command(
  OUTPUT ${PROJECT_BINARY_DIR}/shot.schema.json
  COMMAND shot_schema_writer ${PROJECT_SOURCE_DIR}/docs/shots.md
          ${PROJECT_BINARY_DIR}/shot.schema.json
  DEPENDS ${PROJECT_SOURCE_DIR}/docs/shots.md shot_schema_writer)

# The same for docs/reference.md, which `./run reference` copies.
add_executable(reference_writer EXCLUDE_FROM_ALL reference.cpp)
target_link_libraries(reference_writer PRIVATE ferry_cli)
target_compile_options(reference_writer PRIVATE -O0)
add_custom_command(
  OUTPUT ${PROJECT_BINARY_DIR}/reference.md
  COMMAND reference_writer ${PROJECT_BINARY_DIR}/reference.md
  DEPENDS reference_writer)

if(NOT FERRY_SANITIZER)
  add_custom_target(openapi ALL DEPENDS ${PROJECT_BINARY_DIR}/openapi.json)
  add_custom_target(schema ALL DEPENDS ${PROJECT_BINARY_DIR}/shot.schema.json)
  add_custom_target(reference ALL DEPENDS ${PROJECT_BINARY_DIR}/reference.md)
endif()
