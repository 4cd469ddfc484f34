#include "fuse/transport/channel.h"

#include <linux/fuse.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <fstream>

#include "common/log.h"
#include "common/mount_privileges.h"
#include "common/pointer_array.h"
#include "fuse/restart/request_slots.h"
#include "fuse/transport/block_mount.h"
#include "fuse/transport/loop_device.h"
#include "fuse/transport/superblock_error.h"
#include "runtime/async/executor.h"

namespace dcfs::fuse {

namespace {

// FUSE_DIRECT_IO_ALLOW_MMAP of protocol 7.39, as a bit of `flags2`. Older kernels ignore it.
constexpr uint32_t kAllowSharedMmapFlag = 1U << (36 - 32);
constexpr uint32_t kDefaultPageLimit = 256;
// The protocol's maximum. Write-backs share these slots with asynchronous calls, which may wait for those write-backs.
constexpr uint32_t kMaxBackgroundRequestCount = UINT16_MAX;
// Requests are read to this offset, so that the payload of a WRITE starts on a block boundary.
constexpr size_t kRequestOffset = kBlockSize - sizeof(fuse_in_header) - sizeof(fuse_write_in);
// A payload keeps its whole receive buffer alive, so one that leaves more than this unused is copied.
constexpr size_t kMaxUnusedBufferBytes = 128 * kKiB;

// Returns the most pages that a request may pin: those of 1 MiB at any alignment, if the kernel allows that many. Each
// vector of a call takes a page, so larger pages do not lower the count.
uint32_t choose_max_page_count() {
  uint32_t limit = 0;
  if (!(std::ifstream("/proc/sys/fs/fuse/max_pages_limit") >> limit)) limit = kDefaultPageLimit;
  return std::clamp<uint32_t>(limit, 2, kMiB / kBlockSize + 1);
}

// Like writev(2). The first segment is the header.
ssize_t send_reply(int device, RequestSlots& slots, std::span<const iovec> segments) {
  const ssize_t result = ::writev(device, segments.data(), static_cast<int>(segments.size()));
  const int error_number = errno;
  slots.erase_request(static_cast<const fuse_out_header*>(segments.front().iov_base)->unique);
  errno = error_number;
  return result;
}

// For a mount that libfuse has not made, and so does not unmount.
void detach_mount(const std::filesystem::path& path) {
  if (::umount2(path.c_str(), MNT_DETACH) == 0 || errno != EPERM) return;
  std::vector<std::string> arguments{"fusermount3", "-uqz", "--", path};
  pid_t process_id = 0;
  if (posix_spawnp(&process_id, "fusermount3", nullptr, nullptr, make_pointer_array(arguments).data(), environ) == 0) {
    ::waitpid(process_id, nullptr, 0);
  }
}

}  // namespace

// With one page to spare, the byte limit splits a call before the page limit can, whatever the alignment of the
// caller's buffer. A call at a block-aligned offset is therefore split only on block boundaries.
Channel::Channel(void* context, uint32_t max_page_count)
    : mount_namespace_(pin_mount_namespace()),
      context_(context),
      max_page_count_(max_page_count),
      max_io_size_(std::min<uint32_t>((max_page_count_ - 1) * getpagesize(), kMiB)) {}

Channel::~Channel() {
  if (session_ == nullptr) return;
  worker_descriptor_.reset();
  if (parallel_reader_) {
    parallel_reader_->deactivate();
    for (const std::string& request : parallel_reader_->list_requests())
      reply_by_id(reinterpret_cast<const fuse_in_header*>(request.data())->unique, ENOTCONN);
  }
  release_responder_.reset();
  parallel_reader_.reset();
  // libfuse unmounts by path. Once the connection has ended, it only frees memory.
  pollfd connection{.fd = get_descriptor()};
  const bool is_connected = ::poll(&connection, 1, 0) == 0;
  if (sync_device_ && !is_connected) sync_device_->finish();
  sync_device_.reset();
  if (!is_block_mount_ && (!is_connected || mount_point_.leads_to_mount())) fuse_session_unmount(session_);
  fuse_session_destroy(session_);
  // The end of a block mount waits for the reply to DESTROY, unless the connection is closed.
  if ((is_block_mount_ || is_inherited_) && is_connected && mount_point_.leads_to_mount()) {
    detach_mount(mount_point_.get_path());
  }
}

Result<std::unique_ptr<Channel>> Channel::mount(const std::filesystem::path& mount_point,
                                                const KernelOptions& fuse_options, fuse_lowlevel_ops operations,
                                                void* context, const ChannelState* inherited) {
  operations.init = [](void* channel, fuse_conn_info* connection) {
    static_cast<Channel*>(channel)->negotiate_features(*connection);
  };
  operations.retrieve_reply = [](fuse_req_t request, void* channel, fuse_ino_t, off_t, fuse_bufvec*) {
    ++static_cast<Channel*>(channel)->received_barrier_count_;
    static_cast<Channel*>(channel)->barrier_received_.notify_all();
    fuse_reply_none(request);
  };
  std::unique_ptr<Channel> channel(
      new Channel(context, inherited ? inherited->max_page_count : choose_max_page_count()));
  DCFS_RETURN_IF_ERROR(channel->start_session(mount_point, fuse_options, operations, inherited));
  // The kernel ignores the second reply.
  if (inherited) channel->dispatch_saved_request(inherited->init_request);
  return channel;
}

Status Channel::create_session(const std::string& libfuse_options, const fuse_lowlevel_ops& operations) {
  std::string program = "dcfs";
  std::string options = fmt::format("-o{},max_read={}", libfuse_options, max_io_size_);
  std::array argument_values{program.data(), options.data()};
  fuse_args arguments{.argc = argument_values.size(), .argv = argument_values.data(), .allocated = 0};
  session_ = fuse_session_new(&arguments, &operations, sizeof(operations), this);
  fuse_opt_free_args(&arguments);
  if (session_ == nullptr) return make_error(ErrorCode::kIoError, "cannot create a FUSE session with {}", options);
  return {};
}

Status Channel::start_session(const std::filesystem::path& mount_point, const KernelOptions& fuse_options,
                              const fuse_lowlevel_ops& operations, const ChannelState* inherited) {
  can_map_direct_io_files_ = !fuse_options.refuses_writable_mappings;
  if (inherited) DCFS_RETURN_IF_ERROR(create_session(fuse_options.libfuse_options, operations));
  DCFS_ASSIGN_OR_RETURN(restart_memory_,
                        inherited ? RestartMemory::attach(UniqueDescriptor(inherited->restart_memory_descriptor))
                                  : RestartMemory::create());
  DCFS_RETURN_IF_ERROR(inherited ? adopt_session(*inherited) : mount_session(mount_point, fuse_options, operations));
  commits_each_write_ = !is_block_mount_ && !fuse_options.is_asynchronous;
  mount_point_ = inherited ? MountPoint(inherited->mount_path, inherited->mount_device) : MountPoint(mount_point);
  request_slots_ = restart_memory_.open_request_slots(get_descriptor());

  fuse_custom_io io{};
  io.read = [](int descriptor, void* buffer, size_t size, void*) { return ::read(descriptor, buffer, size); };
  io.writev = [](int /*descriptor*/, iovec* segments, int count, void* channel) {
    return static_cast<Channel*>(channel)->write_reply({segments, static_cast<size_t>(count)});
  };
  if (const int result = fuse_session_custom_io(session_, &io, get_descriptor()); result != 0) {
    return make_system_error(-result, "cannot install the FUSE reply hook");
  }
  worker_descriptor_ = std::make_shared<UniqueDescriptor>(fcntl(get_descriptor(), F_DUPFD_CLOEXEC, 0));
  if (worker_descriptor_->get() < 0 || fcntl(get_descriptor(), F_SETFL, O_NONBLOCK) != 0) {
    return make_system_error(errno, "cannot configure /dev/fuse");
  }
  create_parallel_reader();
  mount_point_.get_path().native().copy(restart_memory_.get_header().mount_path.data(), PATH_MAX - 1);
  restart_memory_.get_header().raised_device = mount_point_.get_device();
  if (!sync_device_) return {};
  restart_memory_.get_header().mount_device = mount_point_.get_device();
  release_responder_.emplace(
      get_descriptor(), get_receive_buffer_size() - kRequestOffset, [this] { std::ignore = dispatch_request(); },
      request_slots_, [this] { parallel_reader_->deactivate(); });
  return inherited ? Status() : sync_device_->start();
}

void Channel::create_parallel_reader() {
  const auto read = [this, device = get_descriptor()](std::span<char> buffer, const std::function<void()>& on_start) {
    return release_responder_ ? release_responder_->read_from_device(buffer, on_start)
                              : request_slots_->read_request(device, buffer, on_start);
  };
  const ParallelReader::Options options{.buffer_size = get_receive_buffer_size(),
                                        .request_offset = kRequestOffset,
                                        .max_unused_bytes = kMaxUnusedBufferBytes};
  parallel_reader_ = std::make_unique<ParallelReader>(get_descriptor(), read, options);
}

Status Channel::adopt_session(const ChannelState& state) {
  is_inherited_ = true;
  is_block_mount_ = state.is_block_mount;
  if (state.loop_descriptor >= 0) {
    DCFS_ASSIGN_OR_RETURN(sync_device_,
                          SyncDevice::adopt(UniqueDescriptor(state.loop_descriptor),
                                            UniqueDescriptor(state.backing_connection_descriptor), restart_memory_));
  }
  if (fuse_session_mount(session_, fmt::format("/dev/fd/{}", state.connection_descriptor).c_str()) == 0) return {};
  return make_error(ErrorCode::kIoError, "cannot use the inherited descriptor {} of /dev/fuse",
                    state.connection_descriptor);
}

ChannelState Channel::get_state() const {
  return {.connection_descriptor = get_descriptor(),
          .init_request = init_request_,
          .max_page_count = max_page_count_,
          .mount_path = mount_point_.get_path(),
          .mount_device = mount_point_.get_device(),
          .is_block_mount = is_block_mount_,
          .loop_descriptor = sync_device_ ? sync_device_->get_descriptor() : -1,
          .backing_connection_descriptor = sync_device_ ? sync_device_->get_backing_connection() : -1,
          .restart_memory_descriptor = restart_memory_.get_descriptor()};
}

std::unique_lock<std::mutex> Channel::suspend_reading(std::vector<std::string>& requests) {
  parallel_reader_->deactivate();
  std::ranges::move(parallel_reader_->list_requests(), std::back_inserter(requests));
  return release_responder_ ? release_responder_->suspend_reading(requests) : std::unique_lock<std::mutex>();
}

Result<UniqueDescriptor> Channel::mount_on_loop_device(const std::filesystem::path& mount_point,
                                                       const KernelOptions& fuse_options) {
  if (::geteuid() != 0) return make_error(ErrorCode::kUnsupported, "user {} is not root", ::geteuid());
  if (kernel_sends_syncfs() && !fuse_options.forces_sync_device) {
    DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor device, attach_empty_loop_device());
    return mount_on_block_device(device.get(), mount_point, fuse_options, max_io_size_);
  }
  DCFS_ASSIGN_OR_RETURN(std::unique_ptr<SyncDevice> device, SyncDevice::create(restart_memory_));
  Result<UniqueDescriptor> connection =
      mount_on_block_device(device->get_descriptor(), mount_point, fuse_options, max_io_size_);
  if (connection.is_ok()) sync_device_ = std::move(device);
  return connection;
}

Status Channel::mount_session(const std::filesystem::path& mount_point, const KernelOptions& fuse_options,
                              const fuse_lowlevel_ops& operations) {
  Result<UniqueDescriptor> connection = mount_on_loop_device(mount_point, fuse_options);
  is_block_mount_ = connection.is_ok();
  std::string libfuse_options = fuse_options.libfuse_options;
  if (!is_block_mount_) {
    const std::string reason(connection.get_status().get_message());
    if (!fuse_options.is_unprivileged) {
      return make_error(connection.get_code(),
                        "sync and syncfs commit nothing without a loop device: {}. Load the module loop and allow "
                        "access to /dev/loop*, or pass -o {} and accept the limits in docs/user/posix.md",
                        reason, kUnprivilegedMountOption);
    }
    if (fuse_options.has_sync_mode) {
      DCFS_LOG_INFO("sync and syncfs will commit nothing on this mount: {}", reason);
    } else {
      // The option `async` makes writes much faster, and is off because syncfs(2) then succeeds without a commit. Turn
      // it on if all programs use fsync(2), msync(2) or close(2) instead (journal/bugs/syncfs-commits-nothing.md).
      libfuse_options += ",sync";
      can_map_direct_io_files_ = false;
      DCFS_LOG_INFO(
          "this mount commits each write and refuses writable shared mappings, because it gets no sync or syncfs: {}. "
          "If no program relies on those calls, pass -o async",
          reason);
    }
  }
  DCFS_RETURN_IF_ERROR(create_session(libfuse_options, operations));
  // libfuse takes such a path for the descriptor of an existing mount.
  const std::string path = is_block_mount_ ? fmt::format("/dev/fd/{}", connection->release()) : mount_point.string();
  if (fuse_session_mount(session_, path.c_str()) == 0) return {};
  return make_error(ErrorCode::kIoError,
                    "cannot mount at {}: it needs access to /dev/fuse. A user other than root also needs fusermount3, "
                    "write access to the directory, and for allow_other the line user_allow_other in /etc/fuse.conf",
                    mount_point.string());
}

// Without FUSE_CAP_ATOMIC_O_TRUNC, a truncating open sends SETATTR, whose reply says what size the kernel must cache.
void Channel::negotiate_features(fuse_conn_info& connection) {
  connection.want = connection.capable & (FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_AUTO_INVAL_DATA |
                                          FUSE_CAP_PARALLEL_DIROPS | FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS);
  connection.max_read = connection.max_write = max_io_size_;
  connection.max_background = connection.congestion_threshold = kMaxBackgroundRequestCount;
  next_reply_kind_ = ReplyKind::kInit;
}

ssize_t Channel::write_reply(std::span<iovec> segments) {
  const ReplyKind kind = std::exchange(next_reply_kind_, ReplyKind::kOther);
  if (kind == ReplyKind::kDeferred) {
    deferred_request_id_ = static_cast<fuse_out_header*>(segments.front().iov_base)->unique;
    return 0;
  }
  if (filter_ != nullptr && filter_->try_take_reply(*static_cast<fuse_out_header*>(segments.front().iov_base)))
    return 0;
  amend_reply(kind, segments.back());
  return send_reply(get_descriptor(), *request_slots_, segments);
}

void Channel::reply_by_id(uint64_t request_id, int error_number, std::string_view payload) {
  fuse_out_header header{
      .len = static_cast<uint32_t>(sizeof(header) + payload.size()), .error = -error_number, .unique = request_id};
  std::array<iovec, 2> segments{{{&header, sizeof(header)}, {const_cast<char*>(payload.data()), payload.size()}}};
  send_reply(get_descriptor(), *request_slots_, segments);
}

void Channel::amend_reply(ReplyKind kind, iovec reply) const {
  if (kind == ReplyKind::kInit && reply.iov_len == sizeof(fuse_init_out)) {
    auto& init = *static_cast<fuse_init_out*>(reply.iov_base);
    init.max_pages = max_page_count_;
    init.flags |= FUSE_MAX_PAGES | FUSE_INIT_EXT;
    if (can_map_direct_io_files_) init.flags2 |= kAllowSharedMmapFlag;
  } else if (kind == ReplyKind::kOpen && !can_map_direct_io_files_) {
    // A shared mmap(2) with direct_io waits for parallel writes, and holds the lock of its address space meanwhile. A
    // write of the same process needs that lock to pin its buffer, and so does the mount to inspect it.
    // The replies to OPEN and CREATE both end with a fuse_open_out.
    auto* end = reinterpret_cast<fuse_open_out*>(static_cast<char*>(reply.iov_base) + reply.iov_len);
    end[-1].open_flags |= FOPEN_PARALLEL_DIRECT_WRITES;
  }
}

// The kernel requires a buffer for the largest request.
size_t Channel::get_receive_buffer_size() const { return kBlockSize + std::max<size_t>(max_io_size_, 128 * kKiB); }

std::span<char> Channel::prepare_receive_buffer() {
  if (receive_buffer_.size() < get_receive_buffer_size()) receive_buffer_ = Buffer::allocate(get_receive_buffer_size());
  return {reinterpret_cast<char*>(receive_buffer_.data()) + kRequestOffset, receive_buffer_.size() - kRequestOffset};
}

ssize_t Channel::read_request() {
  if (std::optional<ParallelReader::ReadResult> result = parallel_reader_->take_request()) {
    receive_buffer_ = std::move(result->buffer);
    errno = result->error_number;
    return result->size;
  }
  const std::span buffer = prepare_receive_buffer();
  return release_responder_ ? release_responder_->read_request(buffer)
                            : request_slots_->read_request(get_descriptor(), buffer);
}

Result<size_t> Channel::dispatch_request() {
  if (filter_ != nullptr && !filter_->is_accepting_requests()) return 0;
  const ssize_t size = read_request();
  if (size < 0) {
    if (errno == EAGAIN) return 0;
    if (errno == ENODEV) return make_error(ErrorCode::kNotFound, "the file system was unmounted");
    return make_system_error(errno, "cannot read from /dev/fuse");
  }
  const std::span request(reinterpret_cast<char*>(receive_buffer_.data()) + kRequestOffset, size);
  if (request.size() >= kMinOffloadedCopySize && has_queued_requests()) has_contended_copy_ = true;
  if (filter_ == nullptr || !filter_->try_take_request({request.data(), request.size()})) process_request(request);
  return size;
}

Task<> Channel::wait_for_request(DescriptorWatcher& watcher, size_t size) {
  if (std::exchange(has_contended_copy_, false)) {
    std::vector<std::string> earlier_requests;
    std::unique_lock<std::mutex> lock;
    if (release_responder_) lock = release_responder_->suspend_reading(earlier_requests);
    if (earlier_requests.empty()) parallel_reader_->activate();
  }
  if (size > 0 || (filter_ != nullptr && !filter_->is_accepting_requests())) return yield_now();
  return parallel_reader_->is_in_use() ? parallel_reader_->wait_for_request() : watcher.wait_readable();
}

void Channel::dispatch_saved_request(std::string_view request) {
  const std::span buffer = prepare_receive_buffer();
  process_request(buffer.first(request.copy(buffer.data(), buffer.size())));
}

void Channel::filter_and_dispatch(std::string_view request) {
  if (filter_ == nullptr || !filter_->try_take_request(request)) dispatch_saved_request(request);
}

void Channel::process_request(std::span<char> bytes) {
  fuse_buf request{};
  request.mem = bytes.data();
  request.size = bytes.size();
  if (auto* header = static_cast<fuse_in_header*>(request.mem); header->opcode == FUSE_INIT) {
    auto& init = *reinterpret_cast<fuse_init_in*>(header + 1);
    // A successor derives the mode from the saved request, because its release can have another default.
    if (!can_map_direct_io_files_ && (init.flags & FUSE_INIT_EXT)) init.flags2 &= ~kAllowSharedMmapFlag;
    init_request_.assign(bytes.data(), bytes.size());
    if (init_handler_) init_handler_();
    can_map_direct_io_files_ &= (init.flags & FUSE_INIT_EXT) && (init.flags2 & kAllowSharedMmapFlag);
  } else if (header->opcode == FUSE_WRITE && commits_each_write_) {
    reinterpret_cast<fuse_write_in*>(header + 1)->flags |= O_DSYNC;
  } else if (header->opcode == FUSE_SYNCFS && !sync_device_) {  // Otherwise libfuse answers ENOSYS.
    header->opcode = FUSE_FSYNCDIR;
    request.size = header->len = sizeof(fuse_in_header) + sizeof(fuse_fsync_in);
    std::memset(header + 1, 0, sizeof(fuse_fsync_in));
  } else if (std::optional<std::string> reply = make_hidden_file_reply(*header)) {
    std::array segments{iovec{reply->data(), reply->size()}};
    write_reply(segments);
    return;
  }
  fuse_session_process_buf(session_, &request);
}

Channel::WritePayload Channel::take_write_payload(const char* data, size_t size) {
  Buffer payload = receive_buffer_.slice(kBlockSize, size);
  DCFS_CHECK(payload.get_string_view().data() == data);
  fuse_write_in header{};
  std::memcpy(&header, data - sizeof(header), sizeof(header));
  if (kBlockSize + size + kMaxUnusedBufferBytes < receive_buffer_.size()) {
    payload = Buffer::copy_from(payload.get_span());
  } else {
    receive_buffer_ = {};
  }
  return {std::move(payload), (header.write_flags & FUSE_WRITE_KILL_SUIDGID) != 0};
}

Task<> Channel::reply_data_from_worker(Request& request, BufferChain data) {
  // libfuse reveals a request's id only in the header of its reply.
  next_reply_kind_ = ReplyKind::kDeferred;
  request.reply_errno(0);
  return run_blocking([descriptor = worker_descriptor_, slots = request_slots_, id = deferred_request_id_,
                       data = std::move(data)]() mutable {
    if (data.size() >= IOV_MAX) data = {flatten_chain(data)};
    fuse_out_header header{.len = static_cast<uint32_t>(sizeof(header) + get_total_size(data)), .unique = id};
    std::vector<iovec> segments{{&header, sizeof(header)}};
    for (const Buffer& buffer : data) segments.push_back({buffer.data(), buffer.size()});
    // It fails only if the kernel no longer waits for the reply.
    send_reply(descriptor->get(), *slots, segments);
  });
}

// The kernel puts its answer to an empty RETRIEVE at the end of the request queue.
Task<> Channel::wait_for_queued_requests(InodeId inode) {
  if (fuse_lowlevel_notify_retrieve(session_, inode, /*size=*/0, /*offset=*/0, this) != 0) co_return;
  const uint64_t barrier_count = ++sent_barrier_count_;
  while (received_barrier_count_ < barrier_count) co_await barrier_received_.wait();
  co_await yield_now();
}

bool Channel::reply_open(Request& request, const fuse_file_info& file) {
  next_reply_kind_ = ReplyKind::kOpen;
  return fuse_reply_open(request.release(), &file) == 0;
}

bool Channel::reply_create(Request& request, const proto::Attributes& attributes, const fuse_file_info& file) {
  const fuse_entry_param entry = make_entry(attributes);
  next_reply_kind_ = ReplyKind::kOpen;
  return fuse_reply_create(request.release(), &entry, &file) == 0;
}

}  // namespace dcfs::fuse
