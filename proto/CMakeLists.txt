file(GLOB definitions CONFIGURE_DEPENDS *.proto)
set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
# Protobuf aborts a process that has two schemas of one path, and libdcfs shares it with the application.
foreach(definition ${definitions})
  get_filename_component(name ${definition} NAME_WE)
  set(output ${generated_directory}/dcfs/proto/${name}.pb)
  add_custom_command(
    OUTPUT ${output}.cc ${output}.h
    COMMAND protobuf::protoc -I dcfs=${PROJECT_SOURCE_DIR} --cpp_out ${generated_directory} ${definition}
    DEPENDS ${definition})
  list(APPEND sources ${output}.cc)
endforeach()
add_library(dcfs_proto STATIC ${sources})
target_include_directories(dcfs_proto SYSTEM PUBLIC ${generated_directory}/dcfs ${generated_directory})
target_link_libraries(dcfs_proto PUBLIC protobuf::libprotobuf)
