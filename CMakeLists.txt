cmake_minimum_required(VERSION 3.25)
project(dcfs VERSION 0.6.0 LANGUAGES C CXX)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR "dcfs requires clang 19 or later: g++ 12 miscompiles temporaries in co_await expressions.")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

set(DCFS_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")
# The compiler cache makes source paths relative to the build directory.
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer
                    -ffile-prefix-map=${PROJECT_SOURCE_DIR}/= -fmacro-prefix-map=../../=)
add_link_options(-fuse-ld=lld)
if(DCFS_SANITIZERS)
  add_compile_options(-fsanitize=${DCFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${DCFS_SANITIZERS})
endif()
option(DCFS_FUZZERS "Build the libFuzzer targets, and add the coverage counters that guide them" OFF)
if(DCFS_FUZZERS)
  # Less than -fsanitize=fuzzer-no-link, whose tracing of comparisons would slow the other tests of the same build.
  add_compile_options(-fsanitize-coverage=inline-8bit-counters,pc-table)
endif()

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
enable_testing()

add_subdirectory(proto)
add_subdirectory(src)
add_subdirectory(tools)
add_subdirectory(tests)
add_subdirectory(python)
add_subdirectory(examples)
add_subdirectory(packaging)
