#include "client/file/complete_file.h"

#include "common/timeouts.h"

namespace dcfs::client {
namespace {

// After any other error, a delayed copy of the request may still create the file.
bool is_creation_refused(ErrorCode code) {
  return code == ErrorCode::kQuotaExceeded || code == ErrorCode::kAlreadyExists || code == ErrorCode::kReadOnly ||
         code == ErrorCode::kPreconditionFailed;
}

// For the leaders of release 0.5.0 and earlier, which do not do it themselves.
// If this fails, the stripes are collected once their range of ids is closed.
Task<> abandon_stripes(MetadataClient& metadata, InodeId directory, const NewInode& inode) {
  proto::Commit::Request request;
  request.set_inode_id(directory);
  for (const proto::Extent& extent : inode.extents) *request.add_abandoned_stripes() = extent.stripe();
  co_await run_with_deadline(metadata.commit(std::move(request), {}), get_time() + timeouts::kPeerCallTimeout);
}

}  // namespace

Task<Result<proto::Attributes>> create_complete_file(WriteContext context, InodeId directory, std::string name,
                                                     NewInode inode, Buffer data, DataLoader load_data,
                                                     MutationGuard guard) {
  ShardSession& session = context.sessions.get_session(directory);
  if (!session.has_feature(features::kCreationWithContents)) {
    co_return make_error(ErrorCode::kUnsupported, "the cluster is below feature level {}",
                         features::kCreationWithContents.level);
  }
  // No open file keeps the session from closing, which would void the stripe ids.
  const ShardSession::Pin pin = session.pin_session();
  // The directory only selects the shard of the stripe ids. The pipeline buffers nothing, so it has no loss to report.
  WritePipeline pipeline(context, directory, [](const Status&) {}, [] {});
  while (true) {
    WritePipeline::StoredWrite stored;
    if (!data.empty()) {
      WriteReservation reservation;
      DCFS_CO_RETURN_IF_ERROR(co_await context.scheduler.admit(session, data.size(), reservation));
      DCFS_CO_RETURN_IF_ERROR(co_await context.scheduler.reserve_space(data.size(), TimePoint::max(), reservation));
      if (const DataLoader loader = std::exchange(load_data, {})) data = co_await loader();
      DCFS_CO_ASSIGN_OR_RETURN(stored, co_await pipeline.store_ahead(data, std::move(reservation)));
      inode.extents = make_extents(std::vector<FileRun>{{0, data.size()}}, stored.stripes);
    }
    auto created = co_await context.metadata.create_inode(directory, name, inode, /*acquire_write_lease=*/false, guard);
    if (created.is_ok()) co_return std::move(created->attributes);
    if (!data.empty() && is_creation_refused(created.get_code()))
      co_await abandon_stripes(context.metadata, directory, inode);
    if (created.get_code() != ErrorCode::kRangeClosed) co_return created.get_status();
    for (const proto::Extent& extent : inode.extents) context.stripe_ids.discard_range(extent.stripe().id());
  }
}

}  // namespace dcfs::client
