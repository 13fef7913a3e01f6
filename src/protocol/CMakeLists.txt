ferry_layer(protocol USES store bake PUBLIC protobuf::libprotobuf APART wire/ray_)

# The messages are included as "protocol/NAME.pb.h", from the build folder.
set(generated ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated})
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema ${schemas})
  get_filename_component(name ${schema} NAME_WE)
  list(APPEND outputs ${generated}/protocol/${name}.pb.cc ${generated}/protocol/${name}.pb.h)
endforeach()
add_custom_command(
  OUTPUT ${outputs}
  COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=${generated} ${schemas}
  DEPENDS ${schemas})
target_sources(ferry_protocol PRIVATE ${outputs})
target_include_directories(ferry_protocol SYSTEM PUBLIC ${generated})
