include(GoogleTest)

add_executable(drive_benchmark benchmark/drive_benchmark.cpp)
target_link_libraries(drive_benchmark PRIVATE dcfs_drive)

foreach(name common runtime codec drive raft placement cluster metadata storage client fuse bench cli)
  dcfs_add_test(unit ${name} dcfs_${name} dcfs_simulation)
  dcfs_add_test(simulation ${name} dcfs_${name} dcfs_simulation)
endforeach()
dcfs_add_test(unit manager dcfs_projection)
dcfs_add_test(unit server dcfs_server)
set(recorded_log_directory ${CMAKE_CURRENT_BINARY_DIR}/recorded_logs)
target_compile_definitions(unit_server_test PRIVATE DCFS_RECORDED_LOG_DIRECTORY="${recorded_log_directory}")
file(GLOB recorded_log_archives CONFIGURE_DEPENDS unit/server/recorded_logs/*.tar.xz)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${recorded_log_archives})
file(REMOVE_RECURSE ${recorded_log_directory})
foreach(archive ${recorded_log_archives})
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${recorded_log_directory})
endforeach()
add_library(modelled_server STATIC support/modelled_server.cpp)
target_include_directories(modelled_server PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(modelled_server PUBLIC dcfs_storage)
add_executable(manager_benchmark benchmark/manager_benchmark.cpp)
target_link_libraries(manager_benchmark PRIVATE modelled_server dcfs_admin CLI11::CLI11)
dcfs_add_test(simulation system modelled_server dcfs_admin dcfs_fuse dcfs_server dcfs_simulation)

file(GLOB fault_simulation_sources CONFIGURE_DEPENDS simulation/random_faults/*.cpp)
dcfs_merge_sources(fault_simulation_sources)
add_executable(fault_simulation ${fault_simulation_sources} simulation/system/support/simulated_cluster.cpp)
target_include_directories(fault_simulation PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fault_simulation PRIVATE dcfs_bench dcfs_fuse dcfs_simulation CLI11::CLI11)
if(DCFS_SANITIZERS)
  set(seeds_per_test 1)
else()
  set(seeds_per_test 10)
endif()
foreach(index RANGE 19)
  math(EXPR first_seed "1 + ${index} * ${seeds_per_test}")
  add_test(NAME RandomFaults.KeepEveryPromise/${first_seed}
           COMMAND fault_simulation --first-seed ${first_seed} --seed-count ${seeds_per_test})
endforeach()
add_test(NAME RandomFaults.ConsecutiveClientCrashesDelayACallOnlyUntilTheirLeasesEnd
         COMMAND fault_simulation --consecutive-client-crashes --first-seed 61)
foreach(first_seed 1001 1011)
  add_test(NAME RandomFaults.KeepEveryPromiseDuringFinalization/${first_seed}
           COMMAND fault_simulation --finalize-upgrade --first-seed ${first_seed} --seed-count ${seeds_per_test})
endforeach()
add_test(NAME RandomFaults.KeepEveryPromiseWithPlacementRacks
         COMMAND fault_simulation --placement-racks --first-seed 2001 --seed-count ${seeds_per_test})
add_test(NAME RandomFaults.KeepEveryPromiseWithRackFaults
         COMMAND fault_simulation --rack-faults --first-seed 4001 --seed-count ${seeds_per_test})
add_test(NAME RandomFaults.KeepEveryPromiseForTeams
         COMMAND fault_simulation --volumes --teams --first-seed 3001 --seed-count ${seeds_per_test})
add_test(NAME RandomFaults.KeepEveryPromiseInVolumes
         COMMAND fault_simulation --volumes --first-seed 3001 --seed-count ${seeds_per_test})
add_test(NAME RandomFaults.KeepEveryPromiseWithTripleParityClay
         COMMAND fault_simulation --placement-racks --triple-parity-clay --first-seed 3001)
add_test(NAME RandomFaults.ClientsAvoidASlowRackAndASlowServer
         COMMAND fault_simulation --placement-racks --first-seed 2165)
foreach(variant IN ITEMS "--faults=permanent loss,wipe,flapping" "--faults=permanent loss,full cluster,leader stall"
                         --finalize-upgrade --placement-racks)
  string(MAKE_C_IDENTIFIER "${variant}" name)
  add_test(NAME RandomFaults.KeepEveryPromiseWithRanges/${name}
           COMMAND fault_simulation --range-faults ${variant} --first-seed 5001 --seed-count ${seeds_per_test})
endforeach()
add_test(NAME RandomFaults.Relays COMMAND fault_simulation --relays --first-seed 3001 --seed-count ${seeds_per_test})
add_test(NAME RandomFaults.ASeedReplaysExactly COMMAND fault_simulation --check-determinism --seed-count 2 --jobs 2)
get_directory_property(fault_simulation_tests TESTS)
# They take longest, so they start first.
set_tests_properties(${fault_simulation_tests} PROPERTIES LABELS simulation TIMEOUT 600 COST 100)

add_executable(rebuild_benchmark benchmark/rebuild_benchmark.cpp simulation/system/support/simulated_cluster.cpp
                                 simulation/system/support/uneven_rebuild.cpp)
target_include_directories(rebuild_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rebuild_benchmark PRIVATE dcfs_admin dcfs_fuse dcfs_simulation CLI11::CLI11)

add_executable(rpc_benchmark benchmark/rpc_benchmark.cpp)
target_include_directories(rpc_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rpc_benchmark PRIVATE dcfs_runtime)

add_executable(shard_benchmark benchmark/shard_benchmark.cpp)
target_link_libraries(shard_benchmark PRIVATE dcfs_bench CLI11::CLI11)

add_subdirectory(fuzz)
add_subdirectory(model)
