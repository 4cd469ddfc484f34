#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/call_continuation.h"
#include "client/file_types.h"
#include "cluster/cluster_client.h"
#include "proto/manager.pb.h"
#include "proto/metadata.pb.h"

namespace dcfs {

class EndpointPool;
namespace proto {
class ClientStatistics;
}

struct FileSystemOptions {
  uint64_t memory_limit = kGiB;  // For buffered writes, read-ahead and cached data together. At least 64 MiB.
  EndpointPool* transfer_threads = nullptr;  // Optional. It must outlive the FileSystem.
};

// One client of the file system, by inode id. It is coherent with every other client, and checks no permissions.
// The FUSE mount and the libraries are thin layers over it. Operations run concurrently, on one executor. They may be
// cancelled, and must have ended before the FileSystem is destroyed.
class FileSystem {
 public:
  FileSystem(ClusterClient& cluster, FileSystemOptions options);
  ~FileSystem();

  // Waits until the root directory can be read.
  Task<Status> connect(Duration timeout);
  // Commits buffered writes and closes the sessions.
  Task<Status> disconnect();

  Task<Result<proto::Attributes>> lookup(InodeId directory, std::string name,
                                         RemoteWrites remote_writes = RemoteWrites::kIncluded);
  // Includes the effect of this client's buffered writes.
  Task<Result<proto::Attributes>> get_attributes(InodeId inode);
  // `changes.header` is ignored.
  Task<Result<proto::Attributes>> set_attributes(proto::SetAttributes::Request changes);
  // Returns the next entries after `after_name`. It also caches their attributes, for the lookups that follow.
  Task<Result<DirectoryPage>> read_directory(InodeId directory, std::string after_name);

  Task<Result<proto::Attributes>> create_inode(InodeId directory, std::string name, NewInode inode);
  Task<Result<proto::Attributes>> link(InodeId inode, InodeId directory, std::string name);
  Task<Status> remove(InodeId directory, std::string name, bool is_directory);
  // `request.header` is ignored.
  Task<Status> rename(proto::Rename::Request request);

  // Creates and opens a regular file. Returns kAlreadyExists if the name exists.
  Task<Result<CreatedFile>> create_file(InodeId directory, std::string name, NewInode inode, OpenFlags flags);
  // Returns kStaleInode if the file was unlinked and this client does not have it open.
  Task<Result<FileHandle>> open(InodeId inode, OpenFlags flags);
  // Returns fewer than `length` bytes only at the end of the file.
  Task<Result<BufferChain>> read(FileHandle handle, uint64_t offset, uint64_t length, CallContinuation call = {});
  // Keeps a reference to `data`, which the caller must not modify afterwards. Returns the offset that it wrote at.
  // Only `data.size()` counts toward the memory limit: from 64 KiB up, `data` should fill most of its allocation.
  Task<Result<uint64_t>> write(FileHandle handle, uint64_t offset, Buffer data, CallContinuation call = {});
  // An atomic read-modify-write of `length` bytes, also through an appending handle. `modify` is called at most once,
  // with the contents padded with zeros. It returns the offset after its last change, up to which the file is extended.
  Task<Status> update(FileHandle handle, uint64_t offset, uint64_t length,
                      std::function<uint64_t(std::span<uint8_t>)> modify);
  // Tells that the thread's last read or write of `inode` does not continue. Until then, or until a timeout, sync and
  // set_attributes wait for it.
  void end_call(InodeId inode, uint64_t thread_id);
  // For a caller that queues requests: waits while too many writes wait for memory. The next part of a cut call may be
  // in that queue, so the holds on cut blocks do not time out meanwhile.
  Task<> wait_for_write_admission();
  // Makes the file's writes so far durable: fsync, and each close of a descriptor. Once writes made through `handle`
  // have been lost, it fails every time.
  Task<Status> sync(FileHandle handle);
  // Syncs, then frees the handle whatever the result.
  Task<Status> close(FileHandle handle);

  Task<Result<std::string>> get_extended_attribute(InodeId inode, std::string name);
  Task<Result<std::vector<std::string>>> list_extended_attributes(InodeId inode);
  // `request.header` is ignored.
  Task<Status> set_extended_attribute(proto::SetExtendedAttribute::Request request);
  // Returns the conflicting lock, or nothing on success. `request.header` is ignored.
  Task<Result<std::optional<proto::FileLock>>> set_lock(proto::SetLock::Request request);
  // Releases the locks of `owner` on `inode`. Makes no call if it has none.
  Task<Status> release_locks(InodeId inode, uint64_t owner, bool is_flock);

  Task<Result<proto::GetCapacity::Response>> get_capacity();
  // Returns all committed extents of a file, in ascending order.
  Task<Result<std::vector<proto::Extent>>> list_extents(InodeId inode);
  // Returns the statistics of the reads, writes and syncs since the previous call.
  proto::ClientStatistics take_statistics();

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace dcfs
