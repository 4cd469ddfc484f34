#include "bench/group_filler.h"

#include <sys/stat.h>

#include <algorithm>
#include <thread>

#include "admin/bootstrap.h"
#include "bench/data_pattern.h"
#include "client/client_runtime.h"
#include "common/timeouts.h"

namespace dcfs::bench {
namespace {

// Every stripe has a piece on one server. With few of them in flight, it never looks slow to the clients.
constexpr uint64_t kFillerStripesInFlight = 24;

// Edits one client's copy of the map, so that the client needs no option for this placement.
void close_other_groups(ClusterClient& cluster, ServerId server) {
  const ClusterMap& map = cluster.get_map();
  const auto is_on_server = [&](DriveId drive) { return map.get_drives().find(drive)->server_id() == server; };
  proto::MapDelta delta;
  delta.set_epoch(map.get_epoch());
  map.get_groups().visit_changes(0, [&](const proto::GroupRecord& group) {
    if (std::ranges::none_of(group.drive_ids(), is_on_server)) (*delta.add_groups() = group).set_is_closed(true);
    return true;
  });
  const_cast<ClusterMap&>(map).apply(delta);
}

Task<Status> write_file(const RunState& run, ClusterClient& cluster, const FileSet& files, size_t index,
                        uint64_t stripes_per_write) {
  FileSystem file_system(cluster, {});
  DCFS_CO_RETURN_IF_ERROR(co_await file_system.connect(timeouts::kNoProgressTimeout));
  const ClusterSettings& settings = cluster.get_map().get_settings();
  const uint64_t write_size = stripes_per_write * settings.data_piece_count * settings.piece_size;
  InodeId directory = kRootInode;
  for (const std::filesystem::path& name : std::filesystem::path(files.directory)) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto attributes, co_await file_system.lookup(directory, name));
    directory = attributes.inode_id();
  }
  NewInode inode;
  inode.mode = S_IFREG | DEFFILEMODE;
  DCFS_CO_ASSIGN_OR_RETURN(const CreatedFile file,
                           co_await file_system.create_file(directory, files.get_path("", index).filename(), inode,
                                                            {.is_writable = true, .is_synchronous = true}));
  for (uint64_t offset = 0; offset < files.file_size && !run.is_aborted(); offset += write_size) {
    const Buffer data = Buffer::allocate(std::min(write_size, files.file_size - offset));
    fill_pattern(derive_seed(files.seed, index), offset, data.get_span());
    DCFS_CO_RETURN_IF_ERROR(co_await file_system.write(file.handle, offset, data));
  }
  DCFS_CO_RETURN_IF_ERROR(co_await file_system.close(file.handle));
  co_return co_await file_system.disconnect();
}

Status run_client(const RunState& run, const FileSet& files, size_t index, const std::filesystem::path& config_path,
                  ServerId server, uint64_t stripes_per_write) {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kClient));
  ClusterClient& cluster = client->get_cluster();
  EventLoop& loop = client->get_loop();
  DCFS_RETURN_IF_ERROR(loop.run_task([&] { return wait_until_ready(cluster, {}, timeouts::kNoProgressTimeout); }));
  DCFS_RETURN_IF_ERROR(loop.run_task([&] {
    return cluster.load_groups(0, cluster.get_map().get_groups().get_end_id(), timeouts::kNoProgressTimeout);
  }));
  loop.run_function([&] { close_other_groups(cluster, server); });
  return loop.run_task([&] { return write_file(run, cluster, files, index, stripes_per_write); });
}

}  // namespace

void fill_groups_of_server(RunState& run, const FileSet& files, const std::filesystem::path& config_path,
                           ServerId server, uint32_t process_count) {
  const uint64_t stripes_per_write = std::max<uint64_t>(1, kFillerStripesInFlight / (files.file_count * process_count));
  std::vector<std::jthread> clients;
  while (clients.size() < files.file_count) {
    clients.emplace_back([&, index = clients.size()] {
      run.record(run_client(run, files, index, config_path, server, stripes_per_write));
    });
  }
}

}  // namespace dcfs::bench
