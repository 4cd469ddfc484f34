#include "simulation/random_faults/volume_workload.h"

#include <sys/stat.h>

#include "admin/credential_calls.h"
#include "client/volume/usage.h"
#include "client/volume/volume_calls.h"

namespace dcfs::faults {
namespace {

constexpr char kDirectoryPath[] = "/small/directory";
constexpr uint64_t kSmallByteLimit = 64 * kKiB;
constexpr uint64_t kWriteLength = 5000;
constexpr Duration kWriteInterval = 50ms;
// Faults delay the commits, and with them the enforcement. This takes longer than all faults together.
constexpr uint64_t kMaxWriteCount = 3min / kWriteInterval;

}  // namespace

VolumeWorkload::VolumeWorkload(SimulatedCluster& cluster, uint64_t seed, bool has_teams)
    : cluster_(cluster),
      random_(seed),
      client_identity_(has_teams ? PeerIdentity{Role::kTeam, {1}} : PeerIdentity()),
      data_(make_test_data((kMaxWriteCount + 1) * kWriteLength, seed)),
      administrator_(cluster.add_rpc_client(Role::kAdministrator)),
      client_(cluster.add_unconnected_client(client_identity_.role, client_identity_.key_digest)) {
  workload_volume_id_ = *cluster_.run(administrator_, [&] { return add_volume("workload", 1024 * kGiB); });
  small_volume_id_ = *cluster_.run(administrator_, [&] { return add_volume("small", kSmallByteLimit); });
  if (has_teams) {
    proto::CreateCredential::Request request;
    request.mutable_credential()->set_name("team");
    const Status status = cluster_.run(administrator_, [&] {
      return create_credential(*administrator_.cluster, request, client_identity_.key_digest,
                               {"workload:rw", "small:rw"});
    });
    DCFS_CHECK(status.is_ok());
    cluster_.get_simulator().run_for(1s);
  }
  client_.process->run_function([this] {
    client_.scope->spawn([this]() -> Task<> {
      while (!is_stopping_ && failure_.is_ok()) failure_ = co_await run_cycle();
    });
  });
}

Status VolumeWorkload::stop_client(Duration timeout) {
  is_stopping_ = true;
  if (!cluster_.get_simulator().run_until([&] { return client_.scope->get_task_count() == 0; }, timeout)) {
    return {ErrorCode::kTimeout, "the client of the small volume did not stop"};
  }
  return failure_.add_context("the small volume");
}

Status VolumeWorkload::delete_volumes() {
  return cluster_.run(administrator_, [&]() -> Task<Status> {
    ClusterClient& cluster = *administrator_.cluster;
    for (const auto& [name, id] : {std::pair("workload", workload_volume_id_), {"small", small_volume_id_}}) {
      DCFS_CO_ASSIGN_OR_RETURN(const UsageByUser usages, co_await measure_usage(cluster, id));
      if (const proto::Usage usage = sum_usage(usages); usage.file_bytes() != 0 || usage.inode_count() != 1) {
        co_return make_error(ErrorCode::kInternal, "the empty volume {} has {}", name, usage.ShortDebugString());
      }
      DCFS_CO_RETURN_IF_ERROR(co_await delete_volume(cluster, name));
    }
    co_return Status();
  });
}

Task<Result<VolumeId>> VolumeWorkload::add_volume(std::string name, uint64_t byte_limit) {
  proto::VolumeSettings settings;
  settings.set_byte_limit(byte_limit);
  DCFS_CO_RETURN_IF_ERROR(co_await create_volume(*administrator_.cluster, name, settings, {}));
  co_return co_await find_volume(*administrator_.cluster, name);
}

Task<Status> VolumeWorkload::run_cycle() {
  FileSystem& files = *client_.file_system;
  DCFS_CO_ASSIGN_OR_RETURN(const auto directory,
                           co_await files.create_inode(small_volume_id_, "directory", {.mode = S_IFDIR | 0755}));
  const Buffer data = data_.slice(random_.draw_integer(0, kWriteLength), kMaxWriteCount * kWriteLength);
  DCFS_CO_ASSIGN_OR_RETURN(const uint64_t length, co_await fill_file(directory.inode_id(), data));
  TrashClient trash(*client_.cluster, files, identity_);
  const bool uses_trash = client_identity_.role == Role::kTeam;
  if (uses_trash) {
    DCFS_CO_ASSIGN_OR_RETURN(const std::string id, co_await trash.add_path(kDirectoryPath));
    DCFS_CO_RETURN_IF_ERROR(co_await trash.restore_entry(small_volume_id_, id, kDirectoryPath));
  }
  DCFS_CO_ASSIGN_OR_RETURN(const Buffer contents, co_await read_file(files, directory.inode_id(), "file"));
  if (contents.get_string_view() != data.get_string_view().substr(0, length)) {
    co_return make_error(ErrorCode::kCorruption, "the file differs from the {} accepted bytes", length);
  }
  // An unlinked file counts until its purge, which a fault can delay.
  proto::SetAttributes::Request truncation;
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes file, co_await files.lookup(directory.inode_id(), "file"));
  truncation.set_inode_id(file.inode_id());
  truncation.set_size(0);
  DCFS_CO_RETURN_IF_ERROR(co_await files.set_attributes(truncation));
  if (!uses_trash) {
    DCFS_CO_RETURN_IF_ERROR(co_await files.remove(directory.inode_id(), "file", /*is_directory=*/false));
    co_return co_await files.remove(small_volume_id_, "directory", /*is_directory=*/true);
  }
  for (const std::string name : {"first", "second", "third"}) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto child,
                             co_await files.create_inode(directory.inode_id(), name, {.mode = S_IFDIR | 0755}));
    DCFS_CO_RETURN_IF_ERROR(co_await files.link(file.inode_id(), child.inode_id(), "link"));
  }
  DCFS_CO_ASSIGN_OR_RETURN(const std::string id, co_await trash.add_path(kDirectoryPath));
  // A retry after a lost response can find the purge complete.
  if (const Status status = co_await trash.start_purge(small_volume_id_, id); status.get_code() != ErrorCode::kNotFound)
    DCFS_CO_RETURN_IF_ERROR(status);
  co_return (co_await trash.wait_for_purges(small_volume_id_, {id}, TimePoint::max())).get_status();
}

Task<Result<uint64_t>> VolumeWorkload::fill_file(InodeId directory, Buffer data) {
  FileSystem& files = *client_.file_system;
  DCFS_CO_ASSIGN_OR_RETURN(
      const CreatedFile file,
      co_await files.create_file(directory, "file", {.mode = S_IFREG | 0644}, {.is_writable = true}));
  for (uint64_t length = 0; length < data.size(); length += kWriteLength) {
    co_await sleep_for(kWriteInterval);
    const Result<uint64_t> offset = co_await files.write(file.handle, length, data.slice(length, kWriteLength));
    if (offset.is_ok()) continue;
    const bool is_over_quota = offset.get_code() == ErrorCode::kQuotaExceeded && length >= kSmallByteLimit;
    if (!is_over_quota && offset.get_code() != ErrorCode::kNoSpace) co_return offset;
    DCFS_CO_RETURN_IF_ERROR(co_await files.close(file.handle));
    co_return length;
  }
  co_return make_error(ErrorCode::kInternal, "{} bytes were accepted", data.size());
}

}  // namespace dcfs::faults
