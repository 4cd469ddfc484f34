#include "fuse/transport/request.h"

#include <climits>
#include <vector>

#include "cluster/access/team_credentials.h"
#include "fuse/procfs/thread_inspection.h"

namespace dcfs::fuse {

namespace {

constexpr double kNoCaching = 0;

}  // namespace

Request::~Request() {
  if (!has_reply()) reply_errno(ENOTCONN);
}

void Request::squash_root() {
  const fuse_ctx& caller = *fuse_req_ctx(request_);
  is_squashed_ = caller.uid == 0 && !is_own_thread(caller.pid);
}

fuse_ctx Request::get_caller() const {
  fuse_ctx caller = *fuse_req_ctx(request_);
  if (is_squashed_) caller.uid = caller.gid = kSquashedId;
  return caller;
}

std::vector<gid_t> Request::list_caller_groups() const {
  if (is_squashed_) return {kSquashedId};
  std::vector<gid_t> groups = list_supplementary_groups(get_caller().pid);
  groups.insert(groups.begin(), get_caller().gid);
  return groups;
}

bool Request::reply_entry(const proto::Attributes& attributes, fuse_ino_t node, Duration timeout) {
  fuse_entry_param entry = make_entry(attributes);
  entry.ino = node;
  entry.entry_timeout = std::chrono::duration<double>(timeout).count();
  return fuse_reply_entry(release(), &entry) == 0;
}

void Request::reply_attributes(const proto::Attributes& attributes, Duration timeout) {
  const struct stat status = make_stat(attributes);
  fuse_reply_attr(release(), &status, std::chrono::duration<double>(timeout).count());
}

void Request::reply_data(const BufferChain& data) {
  // The reply's header takes one segment.
  if (data.size() >= IOV_MAX) return reply_bytes(flatten_chain(data).get_string_view());
  std::vector<iovec> segments;
  segments.reserve(data.size());
  for (const Buffer& buffer : data) segments.push_back({buffer.data(), buffer.size()});
  fuse_reply_iov(release(), segments.data(), segments.size());
}

fuse_entry_param make_entry(const proto::Attributes& attributes) {
  // Inode ids are never reused, so they need no generation.
  return {.ino = attributes.inode_id(),
          .generation = 0,
          .attr = make_stat(attributes),
          .attr_timeout = kNoCaching,
          .entry_timeout = kNoCaching};
}

}  // namespace dcfs::fuse
