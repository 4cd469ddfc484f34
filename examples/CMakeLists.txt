add_executable(example_copy_in copy_in.c)
target_link_libraries(example_copy_in PRIVATE libdcfs)
# A sanitized libdcfs needs the C++ part of the sanitizer runtime in the executable.
set_target_properties(example_copy_in PROPERTIES LINKER_LANGUAGE CXX)
add_executable(example_copy_out copy_out.cpp)
target_link_libraries(example_copy_out PRIVATE libdcfs)
