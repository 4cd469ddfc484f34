#include "fuse/request_server.h"

#include <type_traits>

#include "client/upgrade/restart_log.h"
#include "common/log.h"
#include "common/mount_privileges.h"
#include "fuse/restart/request_replay.h"
#include "fuse/transport/superblock_error.h"
#include "fuse/upgrade/mount_tables.h"

namespace dcfs::fuse {

namespace {

// After receiving this much, the operations and the network get their turn.
constexpr size_t kMaxBatchBytes = kMiB;
constexpr size_t kMaxBatchRequestCount = 32;
// Lets the requests in progress at an unmount finish. The last closes are among them.
constexpr Duration kDrainTimeout = 2s;

// A callback's pointers are valid only until it returns, so an operation gets what they point to.
std::string copy_argument(const char* text) { return text; }

template <typename T>
T copy_argument(T* pointer) {
  return pointer == nullptr ? T{} : *pointer;
}

template <typename T>
T copy_argument(T value) {
  return value;
}

template <typename Group>
Group& unwrap_group(Group& group) {
  return group;
}

template <typename Group>
Group& unwrap_group(std::optional<Group>& group) {
  return *group;
}

template <auto kOperation>
constexpr bool kIsRead = false;
template <>
constexpr bool kIsRead<&FileOperations::read> = true;

Task<> report_to_all_syncfs_calls(KernelNotifier& notifier, MountPoint mount_point) {
  const auto status = std::make_shared<Status>();
  co_await notifier.run_function([status, mount_point] { *status = record_superblock_error(mount_point); });
  if (!status->is_ok()) DCFS_LOG_WARNING("concurrent syncfs calls can miss an error: {}", status->get_message());
}

RequestServer& get_server(fuse_req_t request) { return *static_cast<RequestServer*>(Channel::get_context(request)); }

}  // namespace

Result<std::unique_ptr<RequestServer>> RequestServer::mount(FileSystem& file_system,
                                                            const std::filesystem::path& mount_point,
                                                            const KernelOptions& fuse_options,
                                                            const MountIdentity& identity,
                                                            const UpgradeOptions& upgrade_options,
                                                            const std::optional<InheritedMount>& inherited) {
  std::unique_ptr<RequestServer> server(new RequestServer(file_system));
  server->is_unprivileged_ = fuse_options.is_unprivileged;
  DCFS_ASSIGN_OR_RETURN(server->channel_, Channel::mount(mount_point, fuse_options, make_callbacks(), server.get(),
                                                         inherited ? &inherited->channel : nullptr));
  RestartMemory::Header& header = server->channel_->get_restart_memory().get_header();
  if (!inherited) header.root_inode = identity.root_inode;
  header.client_id = identity.client_id;
  header.config.store(identity.config_text);
  header.credential.store(identity.credential_pem);
  DCFS_ASSIGN_OR_RETURN(auto memory, SupervisorMemory::create());
  DCFS_ASSIGN_OR_RETURN(auto threads, NotifierThreads::create(server->channel_->get_state(), *memory));
  const SupervisorProcess& supervisor = threads->get_supervisor();
  MountState& state = server->state_.emplace(file_system, *server->channel_, std::move(threads), std::move(memory),
                                             server->locks_.get_openers());
  state.pruner.set_memory_limit(fuse_options.memory_limit);
  server->names_.emplace(file_system, state);
  server->directories_.emplace(file_system, state);
  state.lock_attribution->enable_probes(state.notifier, server->locks_.get_record_lock_owners());
  server->files_.emplace(file_system, *server->channel_, server->locks_, state);
  server->upgrader_ =
      std::make_unique<MountUpgrader>(*server, file_system, *server->channel_, supervisor, upgrade_options);
  Channel& channel = *server->channel_;
  file_system.attach_restart_log(channel.get_restart_memory().get_log_memory(), RestartMemory::kLogSize);
  // Timeouts need the right to inspect each caller.
  if (!fuse_options.is_unprivileged) state.directory_timeouts.start(fuse_options.caches_directory_attributes);
  if (!fuse_options.is_unprivileged) state.raised_sizes.start();
  if (inherited) {
    DCFS_RETURN_IF_ERROR(server->take_over(*inherited, supervisor));
    return server;
  }
  channel.get_restart_memory().set_responsible_supervisor(supervisor.get_lifetime_descriptor());
  if (fuse_options.disables_restart) return server;
  channel.set_init_handler([&channel, lineage_id = upgrade_options.lineage_id] {
    const Status status =
        enable_restart(channel.get_restart_memory(), {.lineage_id = lineage_id, .channel = channel.get_state()});
    if (!status.is_ok()) DCFS_LOG_WARNING("this mount will not survive a crash: {}", status.get_message());
  });
  return server;
}

Status RequestServer::take_over(const InheritedMount& mount, const SupervisorProcess& supervisor) {
  if (mount.is_restart()) {
    if (!file_system_.get_restart_log().is_complete()) return {ErrorCode::kIoError, "the restart log is incomplete"};
    DCFS_ASSIGN_OR_RETURN(const auto page_records,
                          SupervisorMemory::attach(UniqueDescriptor(mount.page_records_descriptor)));
    recover_tables(*this, *page_records);
  } else {
    file_system_.restore_state(mount.client_state);
    restore_tables(*this, mount.tables);
  }
  // The new supervisor now has the records of all pages.
  channel_->get_restart_memory().set_responsible_supervisor(supervisor.get_lifetime_descriptor());
  // The previous one then exits, but only after its notifications in progress, which SIGKILL could abort.
  ::close(mount.supervisor_lifetime_descriptor);
  if (mount.supervisor_id != 0 && !mount.is_restart()) reap_child_in_background(mount.supervisor_id);
  if (mount.is_restart()) {
    replay_task_.spawn(replay_requests(*channel_, file_system_));
  } else {
    upgrader_->finish_upgrade(mount);
  }
  return {};
}

Task<Status> RequestServer::serve() {
  TaskScope receiver;
  const Future<Status> receiver_status;
  receiver.spawn([this, receiver_status]() -> Task<> {
    receiver_status.set(co_await receive_requests());
    stop();
  });
  if (SyncDevice* device = channel_->get_sync_device()) {
    // The kernel keeps an error until a syncfs(2) has returned it.
    receiver.spawn(device->serve([this]() -> Task<Status> {
      const Status status = co_await files_->commit_all(/*thread=*/0, /*is_result_seen=*/true);
      if (!status.is_ok()) co_await report_to_all_syncfs_calls(state_->notifier, channel_->get_mount_point());
      co_return status;
    }));
  }
  co_await is_stopped_.wait();
  channel_->get_restart_memory().get_header().is_restartable = false;
  upgrader_->shut_down();
  // The kernel sends the stores to mappings only as requests.
  TaskScope write_backs;
  write_backs.spawn([this, receiver_status]() -> Task<> {
    co_await state_->pages.shut_down();
    receiver_status.set({});
  });
  const Status status = co_await receiver_status.wait();
  write_backs.cancel();
  receiver.cancel();
  const auto drain = [this]() -> Task<bool> {
    co_await operations_.join();
    co_return true;
  };
  co_await run_with_deadline(drain(), get_time() + kDrainTimeout);
  co_await state_->split_io_tracker.complete_all_writes();
  co_return status;
}

void RequestServer::stop() { is_stopped_.set(true); }

Task<Status> RequestServer::receive_requests() {
  DescriptorWatcher watcher(channel_->get_descriptor());
  size_t batch_bytes = 0;
  size_t batch_request_count = 0;
  while (true) {
    const Result<size_t> size = channel_->dispatch_request();
    if (!size.is_ok()) co_return size.get_code() == ErrorCode::kNotFound ? Status() : size.get_status();
    batch_bytes += *size;
    if (*size > 0 && batch_bytes < kMaxBatchBytes && ++batch_request_count < kMaxBatchRequestCount) continue;
    co_await channel_->wait_for_request(watcher, *size);
    batch_bytes = batch_request_count = 0;
    // Meanwhile requests wait in the kernel, where a write's data stays in the application's own memory.
    co_await file_system_.wait_for_write_admission();
  }
}

template <auto kGroup, auto kOperation, typename... Arguments>
void RequestServer::start_operation(fuse_req_t request, Arguments... arguments) {
  RequestServer& server = get_server(request);
  server.state_->sizes.record_request(fuse_req_ctx(request)->pid);
  if constexpr (!kIsRead<kOperation>) server.state_->sizes.end_read_call(fuse_req_ctx(request)->pid);
  server.operations_.start(request, [&](Request& started) {
    if (server.file_system_.squashes_root()) started.squash_root();
    return server.state_->raised_sizes.run_after_check(
        (unwrap_group(server.*kGroup).*kOperation)(started, copy_argument(arguments)...));
  });
}

template <auto kGroup, auto kOperation, typename... Arguments>
void RequestServer::start_mutation(fuse_req_t request, Arguments... arguments) {
  if (!get_server(request).refuse_invisible_caller(request)) start_operation<kGroup, kOperation>(request, arguments...);
}

bool RequestServer::refuse_invisible_caller(fuse_req_t request) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  if (caller.pid != 0 || is_unprivileged_) return false;
  if (!std::exchange(has_logged_invisible_caller_, true)) {
    DCFS_LOG_WARNING(
        "a process of user {} is outside the PID namespace of the mount, so its changes fail with EPERM. Mount in the "
        "PID namespace of the host, or pass -o {}",
        caller.uid, kUnprivilegedMountOption);
  }
  fuse_reply_err(request, EPERM);
  return true;
}

fuse_lowlevel_ops RequestServer::make_callbacks() {
  constexpr auto kNames = &RequestServer::names_;
  constexpr auto kDirectories = &RequestServer::directories_;
  constexpr auto kLocks = &RequestServer::locks_;
  constexpr auto kFiles = &RequestServer::files_;
  fuse_lowlevel_ops callbacks{};
  callbacks.lookup = start_operation<kNames, &NamespaceOperations::lookup>;
  callbacks.forget = [](fuse_req_t request, NodeId node, uint64_t count) {
    RequestServer& server = get_server(request);
    if (server.state_->remove_references(node, count)) server.file_system_.forget_pages(node);
    fuse_reply_none(request);
  };
  callbacks.getattr = start_operation<kNames, &NamespaceOperations::get_attributes>;
  callbacks.setattr = start_mutation<kNames, &NamespaceOperations::set_attributes>;
  callbacks.readlink = start_operation<kNames, &NamespaceOperations::read_symlink>;
  callbacks.statfs = start_operation<kNames, &NamespaceOperations::get_statistics>;
  callbacks.mknod = start_mutation<kNames, &NamespaceOperations::create_node>;
  callbacks.mkdir = start_mutation<kNames, &NamespaceOperations::create_directory>;
  callbacks.symlink = start_mutation<kNames, &NamespaceOperations::create_symlink>;
  callbacks.link = start_mutation<kNames, &NamespaceOperations::create_link>;
  callbacks.unlink = start_mutation<kNames, &NamespaceOperations::remove_file>;
  callbacks.rmdir = start_mutation<kNames, &NamespaceOperations::remove_directory>;
  callbacks.rename = start_mutation<kNames, &NamespaceOperations::rename>;
  callbacks.getxattr = start_operation<kNames, &NamespaceOperations::get_extended_attribute>;
  callbacks.listxattr = start_operation<kNames, &NamespaceOperations::list_extended_attributes>;
  callbacks.removexattr = start_mutation<kNames, &NamespaceOperations::remove_extended_attribute>;
  callbacks.setxattr = [](fuse_req_t request, InodeId inode, const char* name, const char* value, size_t size,
                          int flags) {
    start_mutation<kNames, &NamespaceOperations::set_extended_attribute>(request, inode, name, std::string(value, size),
                                                                         flags);
  };

  callbacks.opendir = start_operation<kDirectories, &DirectoryOperations::open>;
  callbacks.readdir = start_operation<kDirectories, &DirectoryOperations::read>;
  callbacks.fsyncdir = [](fuse_req_t request, NodeId node, int is_data_only, fuse_file_info* file) {
    if (file->fh == 0) return start_operation<kFiles, &FileOperations::sync_all>(request);
    start_operation<kDirectories, &DirectoryOperations::sync>(request, node, is_data_only, file);
  };
  callbacks.releasedir = start_operation<kDirectories, &DirectoryOperations::release>;

  callbacks.getlk = start_operation<kLocks, &LockOperations::test_record_lock>;
  callbacks.setlk = start_operation<kLocks, &LockOperations::set_record_lock>;
  callbacks.flock = start_operation<kLocks, &LockOperations::set_file_lock>;

  callbacks.open = [](fuse_req_t request, NodeId node, fuse_file_info* file) {
    if ((file->flags & O_ACCMODE) != O_RDONLY && get_server(request).refuse_invisible_caller(request)) return;
    start_operation<kFiles, &FileOperations::open>(request, node, file);
  };
  callbacks.create = start_mutation<kFiles, &FileOperations::create>;
  callbacks.read = start_operation<kFiles, &FileOperations::read>;
  callbacks.copy_file_range = start_mutation<kFiles, &FileOperations::copy_range>;
  callbacks.fallocate = start_mutation<kFiles, &FileOperations::allocate>;
  callbacks.lseek = start_operation<kFiles, &FileOperations::seek>;
  callbacks.fsync = start_operation<kFiles, &FileOperations::sync>;
  callbacks.flush = start_operation<kFiles, &FileOperations::flush>;
  callbacks.release = start_operation<kFiles, &FileOperations::release>;
  callbacks.write = [](fuse_req_t request, InodeId inode, const char* data, size_t size, off_t offset,
                       fuse_file_info* file) {
    RequestServer& server = get_server(request);
    if (!file->writepage && server.refuse_invisible_caller(request)) return;
    server.operations_.start(request, [&](Request& started) {
      if (server.file_system_.squashes_root()) started.squash_root();
      return server.files_->write(started, inode, server.channel_->take_write_payload(data, size), offset, *file);
    });
  };
  return callbacks;
}

}  // namespace dcfs::fuse
