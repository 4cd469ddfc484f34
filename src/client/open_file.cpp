#include "client/open_file.h"

#include <utility>

namespace dcfs::client {

OpenFile::OpenFile(WriteContext write_context, CachedPages& cached_pages, InodeId inode_id)
    : context(write_context),
      pages(cached_pages),
      inode(inode_id),
      session(context.sessions.get_session(inode)),
      size_watch(context.metadata, session, inode),
      leases(context.metadata, session, inode),
      pipeline(context, inode,
               [this](uint64_t first_lost_sequence, const Status& cause) {
                 // Pages may show the lost writes.
                 pages.start_invalidation(inode, kWholeFile, LeaseKind::kRead);
                 pages.start_invalidation(inode, kWholeFile, LeaseKind::kWrite);
                 handles.fail_writers_since(first_lost_sequence, cause);
               }),
      holds(session) {}

bool OpenFile::may_overlay_writes() const {
  if (pipeline.is_empty() && !holds.contains(is_write_hold)) return true;
  return session.is_valid() && !pipeline.is_releasing();
}

Task<Status> OpenFile::wait_until_overlay_allowed() {
  DCFS_CO_RETURN_IF_ERROR(co_await pipeline.wait_for_release());
  co_return co_await session.wait_until_valid(get_time() + kOperationTimeout);
}

Task<Status> OpenFile::sync() {
  co_await holds.wait_for_existing(is_write_hold);
  co_return co_await pipeline.flush(/*may_time_out=*/true);
}

Handle::Handle(std::shared_ptr<OpenFile> open_file, OpenFlags open_flags) : file(std::move(open_file)) {
  flags = open_flags;
  file->handles.add(*this);
}

}  // namespace dcfs::client
