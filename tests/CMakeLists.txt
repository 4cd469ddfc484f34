include(GoogleTest)

foreach(name common runtime codec drive raft placement cluster manager metadata storage client fuse bench cli)
  dcfs_add_test(unit ${name} dcfs_${name} dcfs_simulation)
  dcfs_add_test(simulation ${name} dcfs_${name} dcfs_simulation)
endforeach()
dcfs_add_test(simulation system dcfs_admin dcfs_server dcfs_simulation)
