#pragma once

#include <filesystem>
#include <memory>

#include "common/files.h"
#include "common/units.h"
#include "fuse/restart/restart_memory.h"
#include "fuse/supervisor/release_responder.h"
#include "fuse/transport/channel_state.h"
#include "fuse/transport/mount_options.h"
#include "fuse/transport/mount_point.h"
#include "fuse/transport/parallel_reader.h"
#include "fuse/transport/request.h"
#include "fuse/transport/sync_device.h"
#include "runtime/async/event_loop.h"
#include "runtime/async/synchronization.h"

struct fuse_out_header;

namespace dcfs::fuse {

// The connection to the kernel: a mounted libfuse session that is read without blocking, into Buffers.
//
// libfuse 3.14 cannot ask for some features that the mount needs, so the channel adds them to its INIT and OPEN
// replies. Nor does it know SYNCFS, which the callbacks get as an FSYNCDIR of the handle 0.
class Channel {
 public:
  // A shorter copy takes less time than its handover to another thread.
  static constexpr size_t kMinOffloadedCopySize = 128 * kKiB;

  // The payload of the WRITE request that is being dispatched.
  struct WritePayload {
    Buffer data;
    bool must_clear_set_id = false;  // The writer lacks CAP_FSETID.
  };

  // Sees each request before libfuse does, and each reply of libfuse. Neither goes further if the filter takes it.
  class Filter {
   public:
    virtual ~Filter() = default;
    virtual bool is_accepting_requests() const = 0;
    virtual bool try_take_request(std::string_view request) = 0;
    virtual bool try_take_reply(const fuse_out_header& reply) = 0;
  };

  // The callbacks in `operations` get `context` from get_context(). With `inherited`, it continues that connection
  // instead of mounting.
  static Result<std::unique_ptr<Channel>> mount(const std::filesystem::path& mount_point,
                                                const KernelOptions& fuse_options, fuse_lowlevel_ops operations,
                                                void* context, const ChannelState* inherited = nullptr);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  // Unmounts, unless the path now leads to another file system. No Request may be left.
  ~Channel();

  static void* get_context(fuse_req_t request) { return static_cast<Channel*>(fuse_req_userdata(request))->context_; }
  const MountPoint& get_mount_point() const { return mount_point_; }
  uint32_t get_max_io_size() const { return max_io_size_; }
  // False before Linux 6.6, with the option readonly_mmap, and by default without a block device. All writable
  // descriptors have direct_io, so no mapping can then be shared and writable.
  bool can_map_direct_io_files() const { return can_map_direct_io_files_; }
  int get_descriptor() const { return fuse_session_fd(session_); }
  // Null if the kernel sends SYNCFS, or if the mount has no block device.
  bool is_block_mount() const { return is_block_mount_; }
  SyncDevice* get_sync_device() const { return sync_device_.get(); }

  // Reads one request and calls its callback. Returns its size, 0 if there is none, or kNotFound once unmounted.
  Result<size_t> dispatch_request();
  // Waits until dispatch_request() may find another request, after its last result `size`.
  Task<> wait_for_request(DescriptorWatcher& watcher, size_t size);
  // True if a request waits for dispatch_request().
  bool has_queued_requests() { return parallel_reader_->has_queued_requests(); }
  // ParallelReader::is_delaying_requests().
  bool is_delaying_requests() { return parallel_reader_->is_delaying_requests(); }
  // Calls the callback of a request that the filter has taken. Do not call it during another dispatch.
  void dispatch_saved_request(std::string_view request);
  // The same for a request that the filter has not seen.
  void filter_and_dispatch(std::string_view request);
  // Answers a request that libfuse has not got.
  void reply_by_id(uint64_t request_id, int error_number, std::string_view payload = {});
  const RestartMemory& get_restart_memory() const { return restart_memory_; }
  // `handler` is called once get_state() is complete, before the kernel sends any other request.
  void set_init_handler(std::function<void()> handler) { init_handler_ = std::move(handler); }
  RequestSlots& get_request_slots() const { return *request_slots_; }
  void set_filter(Filter* filter) { filter_ = filter; }
  ChannelState get_state() const;
  // Appends the requests that are read and not dispatched to `requests`. No other is read until the result is unlocked
  // and the event loop continues.
  std::unique_lock<std::mutex> suspend_reading(std::vector<std::string>& requests);
  // For the WRITE callback, with its arguments. Copies only a payload that would waste much of the receive buffer.
  WritePayload take_write_payload(const char* data, size_t size);

  // Replies to a READ from a worker thread, so that the kernel's copy runs on another core.
  Task<> reply_data_from_worker(Request& request, BufferChain data);

  // Returns once the operations of all requests that the kernel has queued so far have started. Does nothing unless the
  // kernel has `inode`, a regular file.
  Task<> wait_for_queued_requests(InodeId inode);

  // Both return false if the kernel no longer waits for the reply, and so will not release the handle.
  bool reply_open(Request& request, const fuse_file_info& file);
  bool reply_create(Request& request, const proto::Attributes& attributes, const fuse_file_info& file);

 private:
  friend class StateSerializer;

  enum class ReplyKind : uint8_t { kOther, kInit, kOpen, kDeferred };

  Channel(void* context, uint32_t max_page_count);
  Status create_session(const std::string& libfuse_options, const fuse_lowlevel_ops& operations);
  Status start_session(const std::filesystem::path& mount_point, const KernelOptions& fuse_options,
                       const fuse_lowlevel_ops& operations, const ChannelState* inherited);
  Status adopt_session(const ChannelState& state);
  std::span<char> prepare_receive_buffer();
  void create_parallel_reader();
  // Like read(2), into `receive_buffer_`.
  ssize_t read_request();
  void process_request(std::span<char> bytes);
  Result<UniqueDescriptor> mount_on_loop_device(const std::filesystem::path& mount_point,
                                                const KernelOptions& fuse_options);
  size_t get_receive_buffer_size() const;
  Status mount_session(const std::filesystem::path& mount_point, const KernelOptions& fuse_options,
                       const fuse_lowlevel_ops& operations);
  void negotiate_features(fuse_conn_info& connection);
  ssize_t write_reply(std::span<iovec> segments);
  void amend_reply(ReplyKind kind, iovec reply) const;

  const UniqueDescriptor mount_namespace_;
  void* context_;
  uint32_t max_page_count_;
  uint32_t max_io_size_;  // The kernel splits larger read and write calls into requests of this size.
  fuse_session* session_ = nullptr;
  MountPoint mount_point_;
  bool is_block_mount_ = false;
  // The mount gets no SYNCFS. The superblock's flag is not enough: a remount can clear it, and 0.4.0 did not set it.
  bool commits_each_write_ = false;
  bool is_inherited_ = false;
  std::string init_request_;
  std::function<void()> init_handler_;
  RestartMemory restart_memory_;
  std::shared_ptr<RequestSlots> request_slots_;
  Filter* filter_ = nullptr;
  std::unique_ptr<SyncDevice> sync_device_;
  std::unique_ptr<ParallelReader> parallel_reader_;
  bool has_contended_copy_ = false;                    // A request has waited for the copy of a large one.
  std::optional<ReleaseResponder> release_responder_;  // For the same kernels.
  Buffer receive_buffer_;
  ReplyKind next_reply_kind_ = ReplyKind::kOther;
  uint64_t deferred_request_id_ = 0;
  bool can_map_direct_io_files_ = false;
  uint64_t sent_barrier_count_ = 0;
  uint64_t received_barrier_count_ = 0;
  Condition barrier_received_;
  std::shared_ptr<UniqueDescriptor> worker_descriptor_;  // A worker may outlive the session.
};

}  // namespace dcfs::fuse
