#include "client/file/file_attributes.h"

#include <algorithm>

#include "cluster/files/attribute_changes.h"
#include "common/file_mode.h"
#include "common/scope_exit.h"

namespace dcfs::client {
namespace {

// Other clients can see the change before this mount's kernel has the reply, and drops these pages itself.
Task<> invalidate_changed_pages(OpenFile& file, const proto::SetAttributes::Request& request) {
  if (const Range hole = Range::from_proto(request.punch_hole()).intersect({0, kMaxFileSize}); !hole.is_empty()) {
    co_await file.pages.invalidate(file.inode, hole.expand_to_blocks());
  }
  // A truncation blocks write-backs, so the mount has dropped the writable pages before its request if it could.
  if (request.has_size() && request.size() < file.size_watch.get_known_size().size &&
      file.get_possibly_dirty_pages().is_empty()) {
    co_await file.pages.invalidate(file.inode, {align_down(request.size(), kBlockSize), kWholeFile.end});
  }
}

Task<Result<proto::Attributes>> change_attributes(OpenFile& file, const proto::SetAttributes::Request& request,
                                                  MutationGuard guard, LeasePin* pin) {
  const Semaphore::Permit lock = co_await file.lock_exclusively();
  co_await invalidate_changed_pages(file, request);
  std::shared_ptr<MetadataClient::AttributeChange> change;
  if (!changes_contents(request) && !file.pipeline.is_empty() && !file.range_locks.contains(is_any_range_lock)) {
    file.may_have_set_id_bits |= get_set_id_bits(request.permissions()) != 0;
    change = std::make_shared<MetadataClient::AttributeChange>(request, guard);
    file.pipeline.seal_with_change(change);
  }
  DCFS_CO_RETURN_IF_ERROR(co_await file.sync());
  if (auto result = change ? std::move(change->result) : std::nullopt) co_return *std::move(result);
  while (file.range_locks.contains(is_any_range_lock)) co_await file.range_locks.wait_for_existing(is_any_range_lock);
  TaskScope deadlock_check;
  if (pin != nullptr) {
    DCFS_CO_RETURN_IF_ERROR(co_await pin->acquire());
    deadlock_check.spawn(pin->release_if_deadlocked());
  }
  // Appends rely on the size that came with the lease. The next grant brings the new one, whatever happens here. A
  // pinned lease cannot be granted again, so it stays if the response brings that size.
  const bool changes_size = request.has_size() || request.has_minimum_size();
  bool has_response = false;
  if (changes_size && pin == nullptr) file.leases.clear();
  const ScopeExit clear_pinned_leases([&] {
    if (changes_size && pin != nullptr && !has_response) file.leases.clear();
  });
  file.may_have_set_id_bits |= get_set_id_bits(request.permissions()) != 0;
  DCFS_CO_ASSIGN_OR_RETURN(auto changed, co_await file.context.metadata.set_attributes(request, std::move(guard)));
  has_response = true;
  file.pipeline.record_own_change(changed.attributes);
  if (request.has_size() && request.size() == 0) {
    // The file no longer lacks any write.
    file.forget_unseen_loss();
    file.handles.clear_earlier_losses();
  }
  if (changes_contents(request)) file.size_watch.record_change(FileSize::from_proto(changed.attributes));
  if (changed.is_size_watched) file.size_watch.record_other_watcher();
  co_return std::move(changed.attributes);
}

}  // namespace

// The announcement waits for other mounts, so it runs without the mutex.
Task<Result<proto::Attributes>> set_file_attributes(OpenFile& file, const proto::SetAttributes::Request& request,
                                                    MutationGuard guard, LeasePin* pin) {
  DCFS_CO_ASSIGN_OR_RETURN(proto::Attributes attributes,
                           co_await change_attributes(file, request, std::move(guard), pin));
  if (changes_contents(request) && file.size_watch.needs_announcement(FileSize::from_proto(attributes))) {
    DCFS_CO_RETURN_IF_ERROR(co_await file.size_watch.announce());
  }
  co_return attributes;
}

Task<Status> set_file_capabilities(OpenFile& file, const proto::SetExtendedAttribute::Request& request,
                                   MutationGuard guard) {
  const Semaphore::Permit lock = co_await file.lock_exclusively();
  // A buffered write that is lost later must not leave the capabilities on other contents.
  DCFS_CO_RETURN_IF_ERROR(co_await file.sync());
  file.may_have_capabilities |= request.has_value();
  co_return co_await file.context.metadata.set_extended_attribute(request, std::move(guard));
}

void overlay_buffered_changes(OpenFile& file, proto::Attributes& attributes) {
  attributes.set_size(
      std::max({attributes.size(), file.pipeline.get_buffered_end(), file.range_locks.get_written_end()}));
  file.size_watch.observe_size(FileSize::from_proto(attributes));
  // An overwrite counts twice until its commit. Too few bytes would make programs skip data as if it were a hole.
  const uint64_t uncommitted_bytes = file.pipeline.get_buffered_byte_count() +
                                     file.get_possibly_dirty_pages().get_byte_count() +
                                     (file.range_locks.contains(is_write_lock) ? kBlockSize : 0);
  attributes.set_allocated_bytes(std::min(attributes.allocated_bytes() + uncommitted_bytes, attributes.size()));
  file.pipeline.overlay_attributes(attributes, file.range_locks.contains(&LockedRange::has_pending_data));
}

}  // namespace dcfs::client
