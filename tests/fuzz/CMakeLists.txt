# Each <name>_fuzzer.cpp is a libFuzzer target. Its test runs a fixed set of pseudo-random inputs.
# scripts/fuzz searches for new failures.
function(dcfs_add_fuzzer name run_count)
  if(NOT DCFS_FUZZERS)
    # Not built, but the linters need its compile command.
    add_library(${name}_fuzzer OBJECT EXCLUDE_FROM_ALL ${name}_fuzzer.cpp)
    target_link_libraries(${name}_fuzzer PRIVATE dcfs_fuzz_support)
    return()
  endif()
  add_executable(${name}_fuzzer ${name}_fuzzer.cpp)
  target_link_libraries(${name}_fuzzer PRIVATE dcfs_fuzz_support)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_test(NAME ${name}_fuzzer COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/run_seeded_inputs.py
                                       $<TARGET_FILE:${name}_fuzzer> ${run_count})
  set_tests_properties(${name}_fuzzer PROPERTIES LABELS fuzz TIMEOUT 600)
endfunction()

add_library(dcfs_fuzz_support STATIC EXCLUDE_FROM_ALL fuzz_support.cpp message_generator.cpp
            ../simulation/system/support/simulated_cluster.cpp)
target_include_directories(dcfs_fuzz_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(dcfs_fuzz_support PUBLIC dcfs_admin dcfs_fuse dcfs_server dcfs_simulation GTest::gtest)

dcfs_add_fuzzer(frame 20000)
dcfs_add_fuzzer(record 5000)
dcfs_add_fuzzer(drive 1000)
dcfs_add_fuzzer(raft_store 5000)
dcfs_add_fuzzer(rpc 8)
