#include "client/file/complete_file.h"

namespace dcfs::client {

Task<Result<proto::Attributes>> create_complete_file(WriteContext context, InodeId directory, std::string name,
                                                     NewInode inode, Buffer data, bool is_data_borrowed,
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
      if (std::exchange(is_data_borrowed, false)) data = Buffer::copy_from(data.get_span());
      DCFS_CO_ASSIGN_OR_RETURN(stored, co_await pipeline.store_ahead(data, std::move(reservation)));
      inode.extents = make_extents(std::vector<FileRun>{{0, data.size()}}, stored.stripes);
    }
    auto created = co_await context.metadata.create_inode(directory, name, inode, /*acquire_write_lease=*/false, guard);
    if (created.is_ok()) co_return std::move(created->attributes);
    if (created.get_code() != ErrorCode::kRangeClosed) co_return created.get_status();
    for (const proto::Extent& extent : inode.extents) context.stripe_ids.discard_range(extent.stripe().id());
  }
}

}  // namespace dcfs::client
