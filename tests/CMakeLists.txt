include(GoogleTest)

add_executable(drive_benchmark benchmark/drive_benchmark.cpp)
target_link_libraries(drive_benchmark PRIVATE dcfs_drive)

foreach(name common runtime codec drive raft placement cluster metadata storage client fuse bench cli)
  dcfs_add_test(unit ${name} dcfs_${name} dcfs_simulation)
  dcfs_add_test(simulation ${name} dcfs_${name} dcfs_simulation)
endforeach()
dcfs_add_test(unit manager dcfs_projection)
dcfs_add_test(simulation system dcfs_admin dcfs_server dcfs_simulation)

file(GLOB fault_simulation_sources CONFIGURE_DEPENDS simulation/random_faults/*.cpp)
add_executable(fault_simulation ${fault_simulation_sources} simulation/system/simulated_cluster.cpp)
target_include_directories(fault_simulation PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fault_simulation PRIVATE dcfs_bench dcfs_simulation CLI11::CLI11)

add_executable(rpc_benchmark benchmark/rpc_benchmark.cpp)
target_include_directories(rpc_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rpc_benchmark PRIVATE dcfs_runtime)
