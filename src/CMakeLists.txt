dcfs_add_library(common spdlog::spdlog PkgConfig::ISAL PkgConfig::TOML)
dcfs_add_library(runtime dcfs_common dcfs_proto Boost::headers OpenSSL::SSL Threads::Threads)
dcfs_add_library(codec dcfs_common dcfs_proto PkgConfig::ISAL)
dcfs_add_library(drive dcfs_runtime dcfs_codec PkgConfig::URING)
dcfs_add_library(raft dcfs_runtime PkgConfig::ROCKSDB)
dcfs_add_library(simulation dcfs_runtime dcfs_drive dcfs_raft)
dcfs_add_library(placement dcfs_common)
dcfs_add_library(cluster dcfs_runtime)

dcfs_add_library(manager dcfs_cluster dcfs_codec dcfs_placement dcfs_raft)
dcfs_add_library(metadata dcfs_cluster dcfs_codec dcfs_placement dcfs_raft)
dcfs_add_library(storage dcfs_cluster dcfs_codec dcfs_drive)
dcfs_add_library(client dcfs_cluster dcfs_codec)
dcfs_add_library(compaction dcfs_client)

dcfs_add_library(projection dcfs_manager dcfs_simulation)
dcfs_add_library(server dcfs_compaction dcfs_manager dcfs_metadata dcfs_storage)
target_compile_definitions(dcfs_server PRIVATE DCFS_VERSION="${PROJECT_VERSION}")
dcfs_add_library(admin dcfs_client dcfs_server nlohmann_json::nlohmann_json)
dcfs_add_library(fuse dcfs_client PkgConfig::FUSE)
dcfs_add_library(bench dcfs_admin)
dcfs_add_library(monitor dcfs_admin civetweb::civetweb PkgConfig::PROMETHEUS)
dcfs_embed_text(dcfs_monitor monitor/page/index.html monitor/page/page.css monitor/page/page.js)
dcfs_add_library(cli dcfs_admin dcfs_bench dcfs_fuse dcfs_monitor dcfs_projection CLI11::CLI11)

add_executable(dcfs cli/main.cpp)
target_compile_definitions(dcfs PRIVATE DCFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(dcfs PRIVATE dcfs_cli)
# Gives the backtrace of a crash its function names, also in a stripped executable.
set_target_properties(dcfs PROPERTIES ENABLE_EXPORTS ON)
# glibc's allocator takes over a third of a busy shard leader's time. The sanitizers bring their own.
if(NOT DCFS_SANITIZERS)
  target_link_libraries(dcfs PRIVATE PkgConfig::JEMALLOC)
endif()

file(GLOB library_sources CONFIGURE_DEPENDS library/*.cpp)
set(library_exports ${CMAKE_CURRENT_SOURCE_DIR}/library/exports.map)
add_library(libdcfs SHARED ${library_sources})
target_include_directories(libdcfs PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(libdcfs PRIVATE dcfs_client)
# The library installs handlers for fork() and exit(), so it must never be unloaded.
target_link_options(libdcfs PRIVATE LINKER:--version-script=${library_exports},--as-needed,-z,nodelete)
set_target_properties(libdcfs PROPERTIES OUTPUT_NAME dcfs SOVERSION 1 LINK_DEPENDS ${library_exports}
                                         LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
