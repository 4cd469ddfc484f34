// The C API of dcfs. It reaches a cluster without a mount, and is coherent with every mount and every other client.
//
// Errors. A function returns 0 or a count on success, and a negative errno value on failure. The values are those of
// the system call of the same name. dcfs_get_error_message() then describes the cause.
//
// Paths are resolved from the root of the file system, with or without a leading slash. So are the absolute targets of
// symbolic links.
//
// Threads. Any thread may call any function at any time, except that an object must not be used during or after the
// call that frees it. Calls block, and signals do not interrupt them.
//
// fork. A child can create its own clients. Each call on an object that it inherited returns -ECHILD, and leaves the
// parent's object intact.
//
// exit. exit() commits the buffered writes of all clients. Calls that are in progress or begin later return -ESHUTDOWN.
// After _exit() or a fatal signal, writes that were neither synced nor closed may be lost.
#ifndef DCFS_DCFS_H
#define DCFS_DCFS_H

#include <stddef.h>
#include <stdint.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/types.h>
#include <time.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct dcfs_client dcfs_client;
typedef struct dcfs_file dcfs_file;
typedef struct dcfs_directory dcfs_directory;
typedef struct dcfs_read_queue dcfs_read_queue;

// Describes the last failure on the calling thread. The text is valid until that thread's next call.
const char* dcfs_get_error_message(void);

// Clients

// Connects with the client configuration file at `config_path`, or at $DCFS_CONFIG if that is NULL. Permissions are
// checked against the effective user id, groups and umask that the process has now.
int dcfs_connect(const char* config_path, dcfs_client** client);
// Frees `client`. Its connection ends once its files, directories and read queues are freed too.
int dcfs_disconnect(dcfs_client* client);
int dcfs_statvfs(dcfs_client* client, struct statvfs* statistics);

// Names

int dcfs_stat(dcfs_client* client, const char* path, struct stat* status);
int dcfs_lstat(dcfs_client* client, const char* path, struct stat* status);
// Sums the committed file bytes and the inodes of `path` and of everything below it, like `dcfs usage`.
int dcfs_get_usage(dcfs_client* client, const char* path, uint64_t* byte_count, uint64_t* inode_count);
int dcfs_mkdir(dcfs_client* client, const char* path, mode_t mode);
int dcfs_rmdir(dcfs_client* client, const char* path);
int dcfs_unlink(dcfs_client* client, const char* path);
// `flags` is 0, RENAME_NOREPLACE or RENAME_EXCHANGE.
int dcfs_rename(dcfs_client* client, const char* source_path, const char* target_path, unsigned flags);
int dcfs_link(dcfs_client* client, const char* existing_path, const char* new_path);
int dcfs_symlink(dcfs_client* client, const char* target, const char* path);
// Returns the number of bytes stored, without a terminating null byte. A longer target is cut at `capacity`.
ssize_t dcfs_readlink(dcfs_client* client, const char* path, char* buffer, size_t capacity);

// Attributes. These functions follow symbolic links.

int dcfs_chmod(dcfs_client* client, const char* path, mode_t mode);
// An id of -1 is left unchanged.
int dcfs_chown(dcfs_client* client, const char* path, uid_t user_id, gid_t group_id);
// `times` is the access time and the modification time, as in utimensat(). NULL sets both to now.
int dcfs_utimens(dcfs_client* client, const char* path, const struct timespec times[2]);
int dcfs_truncate(dcfs_client* client, const char* path, int64_t size);
// Only the "user." namespace is supported. A `capacity` of 0 asks for the size.
ssize_t dcfs_getxattr(dcfs_client* client, const char* path, const char* name, void* buffer, size_t capacity);
ssize_t dcfs_listxattr(dcfs_client* client, const char* path, char* buffer, size_t capacity);
int dcfs_setxattr(dcfs_client* client, const char* path, const char* name, const void* value, size_t size, int flags);
int dcfs_removexattr(dcfs_client* client, const char* path, const char* name);

// Directories

typedef struct dcfs_directory_entry {
  const char* name;   // Valid until the next call on the directory.
  uint64_t inode_id;  // Equals st_ino.
  mode_t file_type;   // The S_IFMT bits.
} dcfs_directory_entry;

int dcfs_opendir(dcfs_client* client, const char* path, dcfs_directory** directory);
// Returns 1 with the next entry, or 0 at the end. Omits "." and "..". An entry that exists throughout the listing is
// returned exactly once.
int dcfs_readdir(dcfs_directory* directory, dcfs_directory_entry* entry);
int dcfs_closedir(dcfs_directory* directory);

// Files

// Opens a regular file. `flags` has an access mode and any of O_CREAT, O_EXCL, O_TRUNC, O_APPEND, O_NOFOLLOW, O_SYNC,
// O_DSYNC and O_DIRECT. O_DIRECT reads bypass the cache and read-ahead, and need no alignment.
int dcfs_open(dcfs_client* client, const char* path, int flags, mode_t mode, dcfs_file** file);
// Like dcfs_open() with O_WRONLY | O_CREAT | O_TRUNC | `flags`, dcfs_write() and dcfs_close(). `flags` is 0 or O_EXCL.
// A new file of up to 4 MiB takes one metadata commit instead of two.
int dcfs_write_file(dcfs_client* client, const char* path, const void* data, size_t length, int flags, mode_t mode);
// Makes the writes durable and releases the lock. Frees `file` whatever the result.
int dcfs_close(dcfs_file* file);
// Reads return fewer than `length` bytes only at the end of the file. Writes return `length` or an error, after which
// any part may have been written. Each aligned block of 4 KiB is read and written atomically. An append is contiguous,
// and takes memory of its length beyond the client's memory_limit.
ssize_t dcfs_pread(dcfs_file* file, void* buffer, size_t length, int64_t offset);
ssize_t dcfs_pwrite(dcfs_file* file, const void* data, size_t length, int64_t offset);
// These three share the file's position, and run one at a time on each file.
ssize_t dcfs_read(dcfs_file* file, void* buffer, size_t length);
ssize_t dcfs_write(dcfs_file* file, const void* data, size_t length);
// `whence` is SEEK_SET, SEEK_CUR or SEEK_END.
int64_t dcfs_lseek(dcfs_file* file, int64_t offset, int whence);
// Also commits what other clients have buffered for the file.
int dcfs_fsync(dcfs_file* file);
int dcfs_fstat(dcfs_file* file, struct stat* status);
int dcfs_ftruncate(dcfs_file* file, int64_t size);
// `operation` is LOCK_SH, LOCK_EX or LOCK_UN, with or without LOCK_NB. Conflicts with flock() on the mounts.
int dcfs_flock(dcfs_file* file, int operation);

// Asynchronous reads

#define DCFS_MAX_READ_QUEUE_DEPTH 65536
#define DCFS_MAX_ASYNC_READ_LENGTH ((size_t)64 << 20)

typedef struct dcfs_read_request {
  dcfs_file* file;  // Must stay open until the read completes.
  void* buffer;
  size_t length;
  int64_t offset;
  uint64_t user_data;
} dcfs_read_request;

typedef struct dcfs_read_completion {
  uint64_t user_data;
  int64_t result;  // As from dcfs_pread.
} dcfs_read_completion;

// The queue holds up to `depth` reads, from their submission until their completions are returned. Meanwhile each read
// takes memory of its length, beyond the client's memory_limit.
int dcfs_create_read_queue(dcfs_client* client, size_t depth, dcfs_read_queue** queue);
// Cancels the remaining reads. Their buffers are not written to.
int dcfs_destroy_read_queue(dcfs_read_queue* queue);
// Starts all `count` reads, or none: -EAGAIN if the queue lacks the space, -EINVAL or -EBADF if a request is invalid.
int dcfs_submit_reads(dcfs_read_queue* queue, const dcfs_read_request* requests, size_t count);
// Waits until `min_count` reads have completed, or all that are in the queue, or for `timeout_ms` unless that is
// negative. Returns the number of completions stored, at most `max_count`, in any order. A buffer is written to only
// during the call that returns its completion.
ssize_t dcfs_wait_for_reads(dcfs_read_queue* queue, dcfs_read_completion* completions, size_t min_count,
                            size_t max_count, int timeout_ms);

#ifdef __cplusplus
}
#endif

#endif
