dcfs_add_library(common spdlog::spdlog PkgConfig::ISAL PkgConfig::TOML)
# It includes <linux/tcp.h>, which conflicts with the <netinet/tcp.h> of Boost.Asio.
set_property(SOURCE runtime/tcp/socket.cpp PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
dcfs_add_library(runtime dcfs_common dcfs_proto Boost::headers OpenSSL::SSL PkgConfig::GCRYPT Threads::Threads)
dcfs_add_library(codec dcfs_common dcfs_proto PkgConfig::ISAL)
dcfs_add_library(drive dcfs_runtime dcfs_codec PkgConfig::URING)
dcfs_add_library(kv dcfs_runtime PkgConfig::ROCKSDB)
dcfs_add_library(raft dcfs_kv)
dcfs_add_library(placement dcfs_common)
dcfs_add_library(cluster dcfs_placement dcfs_runtime)

dcfs_add_library(manager dcfs_cluster dcfs_codec dcfs_placement dcfs_raft)
dcfs_add_library(metadata dcfs_cluster dcfs_codec dcfs_placement dcfs_raft)
dcfs_add_library(storage dcfs_cluster dcfs_codec dcfs_drive)
dcfs_add_library(client dcfs_cluster dcfs_codec)
target_compile_definitions(dcfs_client PRIVATE DCFS_VERSION="${PROJECT_VERSION}")
dcfs_add_library(compaction dcfs_client)

dcfs_add_library(server dcfs_compaction dcfs_manager dcfs_metadata dcfs_storage)
target_compile_definitions(dcfs_server PRIVATE DCFS_VERSION="${PROJECT_VERSION}")
dcfs_add_library(admin dcfs_client dcfs_server nlohmann_json::nlohmann_json)
dcfs_add_library(fuse dcfs_client PkgConfig::FUSE)
dcfs_add_library(monitor dcfs_admin civetweb::civetweb PkgConfig::PROMETHEUS)
dcfs_embed_text(dcfs_monitor monitor/page/index.html monitor/page/page.css monitor/page/page.js)
dcfs_add_library(cli dcfs_admin dcfs_fuse dcfs_monitor CLI11::CLI11)
target_compile_definitions(dcfs_cli PRIVATE DCFS_VERSION="${PROJECT_VERSION}")
dcfs_add_program(dcfs cli/main.cpp dcfs_cli)

file(GLOB library_sources CONFIGURE_DEPENDS library/*.cpp)
set(library_exports ${CMAKE_CURRENT_SOURCE_DIR}/library/exports.map)
add_library(libdcfs SHARED ${library_sources})
target_include_directories(libdcfs PUBLIC ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(libdcfs PRIVATE dcfs_client)
# The library installs handlers for fork() and exit(), so it must never be unloaded.
target_link_options(libdcfs PRIVATE LINKER:--version-script=${library_exports},--as-needed,-z,nodelete)
# See library/protobuf_registration.cpp.
target_link_options(
  libdcfs
  PRIVATE
  LINKER:--wrap=_ZN6google8protobuf8internal20AddDescriptorsRunnerC1EPKNS1_15DescriptorTableE
  LINKER:--wrap=_ZN6google8protobuf8internal12ExtensionSet17RegisterExtensionEPKNS0_11MessageLiteEihbbPFPKcS7_PNS1_12ParseContextEE
  LINKER:--wrap=_ZNK6google8protobuf7Message11GetTypeNameB5cxx11Ev)
set_target_properties(libdcfs PROPERTIES OUTPUT_NAME dcfs SOVERSION 1 LINK_DEPENDS ${library_exports}
                                         LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
