# The benchmarks and projections. They can damage drive files, so they are no part of the program that runs the servers.
dcfs_add_library(simulation dcfs_runtime dcfs_drive dcfs_raft)
dcfs_add_library(projection dcfs_manager dcfs_simulation)
dcfs_add_library(bench dcfs_admin)
dcfs_add_library(commands dcfs_bench dcfs_cli dcfs_projection)
dcfs_add_program(dcfs-bench commands/main.cpp dcfs_commands)
# `dcfs bench` and `dcfs simulate` execute it.
add_dependencies(dcfs dcfs-bench)
