include(GoogleTest)

add_executable(drive_benchmark benchmark/drive_benchmark.cpp)
target_link_libraries(drive_benchmark PRIVATE dcfs_drive)

foreach(name common runtime codec drive raft placement cluster manager metadata storage client fuse bench cli)
  dcfs_add_test(unit ${name} dcfs_${name} dcfs_simulation)
  dcfs_add_test(simulation ${name} dcfs_${name} dcfs_simulation)
endforeach()
dcfs_add_test(simulation system dcfs_admin dcfs_server dcfs_simulation)

add_executable(rpc_benchmark benchmark/rpc_benchmark.cpp)
target_include_directories(rpc_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rpc_benchmark PRIVATE dcfs_runtime)
