#pragma once

// Selects the libfuse API version. Every file of this directory includes libfuse through this header.
#define FUSE_USE_VERSION 314

#include <fuse_lowlevel.h>

#include <string_view>
#include <vector>

#include "client/types/posix_types.h"
#include "common/buffer.h"
#include "common/status.h"
#include "common/units.h"
#include "proto/metadata.pb.h"

namespace dcfs::fuse {

// One request from the kernel, which gets exactly one reply: destruction fails it if it has none.
//
// The kernel caches an entry or attributes only for the `timeout` of their reply, which comes from DirectoryTimeouts.
class Request {
 public:
  explicit Request(fuse_req_t request) : request_(request) {}
  Request(Request&& other) noexcept
      : request_(std::exchange(other.request_, nullptr)),
        may_be_cancelled_(other.may_be_cancelled_),
        is_squashed_(other.is_squashed_) {}
  ~Request();

  fuse_req_t get_native() const { return request_; }
  fuse_ctx get_caller() const;
  // If the caller is root, and no thread of this process, it becomes the unprivileged user kSquashedId.
  void squash_root();
  bool is_squashed() const { return is_squashed_; }
  // The effective group is first.
  std::vector<gid_t> list_caller_groups() const;
  bool is_interrupted() const { return fuse_req_interrupted(request_) != 0; }
  bool has_reply() const { return request_ == nullptr; }
  // For a request that the kernel makes for all users of a file, and does not repeat. Its caller is any of them.
  void forbid_cancellation() { may_be_cancelled_ = false; }
  bool may_be_cancelled() const { return may_be_cancelled_; }

  // For libfuse's other reply functions.
  fuse_req_t release() { return std::exchange(request_, nullptr); }
  // 0 is success.
  void reply_errno(int error_number) { fuse_reply_err(release(), error_number); }
  // Returns false if the kernel no longer waits for the reply, and so takes no reference to `node`.
  bool reply_entry(const proto::Attributes& attributes, fuse_ino_t node, Duration timeout = {});
  void reply_attributes(const proto::Attributes& attributes, Duration timeout = {});
  void reply_bytes(std::string_view bytes) { fuse_reply_buf(release(), bytes.data(), bytes.size()); }
  void reply_data(const BufferChain& data);

 private:
  fuse_req_t request_;
  bool may_be_cancelled_ = true;
  bool is_squashed_ = false;
};

fuse_entry_param make_entry(const proto::Attributes& attributes);

}  // namespace dcfs::fuse
