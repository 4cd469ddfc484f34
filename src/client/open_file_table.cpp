#include "client/open_file_table.h"

#include <sys/stat.h>

namespace dcfs::client {
namespace {

constexpr size_t kMaxRecentLookupCount = 256;

Task<Status> sync_handle(std::shared_ptr<Handle> handle) {
  DCFS_CO_RETURN_IF_ERROR(handle->write_error);
  DCFS_CO_RETURN_IF_ERROR(co_await handle->file->sync());
  co_return handle->write_error;
}

Task<Status> sync_file(std::shared_ptr<OpenFile> file) { co_return co_await file->sync_all(); }

}  // namespace

Handle::Handle(std::shared_ptr<OpenFile> open_file, OpenFlags open_flags) : file(std::move(open_file)) {
  flags = open_flags;
  file->add_handle(*this);
}

Task<Result<proto::Attributes>> OpenFileTable::lookup(InodeId directory, std::string name, RemoteWrites remote_writes) {
  const TimePoint start_time = get_time();
  Result<proto::Attributes> attributes =
      co_await overlay_attributes(co_await context_.metadata.lookup(directory, name, remote_writes));
  if (attributes.is_ok() && S_ISREG(attributes->mode())) {
    if (recent_lookups_.size() == kMaxRecentLookupCount) recent_lookups_.pop_front();
    recent_lookups_.emplace_back(attributes->inode_id(), start_time);
  }
  co_return attributes;
}

Task<Result<CreatedFile>> OpenFileTable::create(InodeId directory, const std::string& name, NewInode inode,
                                                OpenFlags flags) {
  inode.mode = (inode.mode & ~S_IFMT) | S_IFREG;
  DCFS_CO_ASSIGN_OR_RETURN(auto created,
                           co_await context_.metadata.create_inode(directory, name, inode, flags.is_writable));
  // If another thread has opened the file already, it may have changed the size or released the lease.
  const bool is_first_user = !find_file(created.attributes.inode_id());
  const std::shared_ptr<OpenFile> file = get_file(created.attributes.inode_id());
  if (created.write_lease && is_first_user) file->adopt_lease(*created.write_lease, created.attributes);
  co_return CreatedFile{std::move(created.attributes), add_handle(std::make_shared<Handle>(file, flags))};
}

Task<Result<FileHandle>> OpenFileTable::open(InodeId inode, OpenFlags flags) {
  // From here on renewals list the inode, so it is not purged if it still has a link below, or has only just lost it.
  const std::shared_ptr<OpenFile> file = get_file(inode);
  const bool is_retained = std::ranges::any_of(recent_lookups_, [&](const auto& lookup) {
    return lookup.first == inode && file->get_session().delays_purges_since(lookup.second);
  });
  if (!file->has_handles() && !is_retained) {
    DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                             co_await context_.metadata.get_attributes(inode, RemoteWrites::kIgnored));
    if (S_ISDIR(attributes.mode())) co_return make_error(ErrorCode::kIsDirectory, "inode {} is a directory", inode);
    if (!S_ISREG(attributes.mode())) {
      co_return make_error(ErrorCode::kInvalidArgument, "inode {} is not a regular file", inode);
    }
    if (attributes.link_count() == 0) co_return make_error(ErrorCode::kStaleInode, "inode {} was unlinked", inode);
  }
  if (flags.truncate) {
    proto::SetAttributes::Request request;
    request.set_inode_id(inode);
    request.set_size(0);
    request.set_clear_set_id_bits(flags.must_clear_set_id);
    DCFS_CO_RETURN_IF_ERROR(co_await file->set_attributes(request));
  }
  co_return add_handle(std::make_shared<Handle>(file, flags));
}

Result<std::shared_ptr<Handle>> OpenFileTable::get_handle(FileHandle id) const {
  const auto position = handles_.find(id);
  if (position == handles_.end()) return make_error(ErrorCode::kBadHandle, "handle {} is not open", id);
  return position->second;
}

Task<Status> OpenFileTable::sync(FileHandle id) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto handle, get_handle(id));
  co_return co_await sync_handle(handle);
}

Task<Status> OpenFileTable::close(FileHandle id) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto handle, get_handle(id));
  handles_.erase(id);
  const std::shared_ptr<OpenFile> file = handle->file;
  file->begin_close(*handle);
  // The commit outlives a close that times out, and a release alone is not worth waiting for.
  if (handle->flags.is_writable || file->get_pipeline().is_releasing()) {
    tasks_.spawn([file] { return file->drain(); });
  }
  if (!handle->flags.is_writable) co_return handle->write_error;
  co_return co_await sync_handle(handle);
}

Task<Status> OpenFileTable::sync_all() {
  std::vector<Task<Status>> syncs;
  syncs.reserve(files_.size());
  for (const auto& [inode, file] : files_) syncs.push_back(sync_file(file.lock()));
  for (const Status& status : co_await when_all(std::move(syncs))) DCFS_CO_RETURN_IF_ERROR(status);
  for (const auto& [id, handle] : handles_) DCFS_CO_RETURN_IF_ERROR(handle->write_error);
  co_return Status();
}

Task<Result<proto::Attributes>> OpenFileTable::set_attributes(const proto::SetAttributes::Request& request) {
  const std::shared_ptr<OpenFile> file = get_file(request.inode_id());
  DCFS_CO_ASSIGN_OR_RETURN(std::optional<proto::Attributes> attributes, co_await file->set_attributes(request));
  if (attributes) co_return *std::move(attributes);
  co_return co_await overlay_attributes(co_await context_.metadata.get_attributes(request.inode_id()));
}

bool OpenFileTable::try_overlay_attributes(proto::Attributes& attributes) const {
  const std::shared_ptr<OpenFile> file = find_file(attributes.inode_id());
  if (!file) return true;
  if (!file->may_overlay_writes()) return false;
  file->overlay_attributes(attributes);
  return true;
}

Task<Result<proto::Attributes>> OpenFileTable::overlay_attributes(Result<proto::Attributes> attributes) {
  while (attributes.is_ok() && !try_overlay_attributes(*attributes)) {
    const std::shared_ptr<OpenFile> file = find_file(attributes->inode_id());
    DCFS_CO_RETURN_IF_ERROR(co_await file->wait_until_overlay_allowed());
    attributes = co_await context_.metadata.get_attributes(file->get_inode());
  }
  co_return attributes;
}

void OpenFileTable::end_call(InodeId inode, uint64_t thread_id) {
  if (const std::shared_ptr<OpenFile> file = find_file(inode)) file->end_call(thread_id);
}

void OpenFileTable::answer_recall(const proto::Recall& recall) {
  if (const std::shared_ptr<OpenFile> file = find_file(recall.inode_id())) {
    tasks_.spawn([file, recall] { return file->answer_recall(recall); });
    return;
  }
  proto::Recall release = recall;
  release.clear_keeps_leases();
  if (release.has_write_range()) *release.mutable_write_range() = kWholeFile.to_proto();
  context_.sessions.get_session(recall.inode_id()).release_lease(std::move(release));
}

void OpenFileTable::handle_fencing(ShardId shard, const std::vector<InodeId>& inodes_with_lost_locks) {
  for (const InodeId inode : list_inodes(shard)) find_file(inode)->handle_fencing();
  for (const InodeId inode : inodes_with_lost_locks) {
    if (const std::shared_ptr<OpenFile> file = find_file(inode)) file->handle_lock_loss();
  }
}

std::vector<InodeId> OpenFileTable::list_inodes(ShardId shard) const {
  std::vector<InodeId> inodes;
  for (auto position = files_.lower_bound(make_sharded_id(shard, 0));
       position != files_.end() && get_owner_shard(position->first) == shard; ++position) {
    inodes.push_back(position->first);
  }
  return inodes;
}

Task<> OpenFileTable::wait_for_read_holds(ShardId shard, uint64_t term) {
  const auto is_old_read = [term](const BlockHold& hold) {
    return hold.kind == BlockHold::Kind::kRead && hold.term < term;
  };
  for (const InodeId inode : list_inodes(shard)) {
    const std::shared_ptr<OpenFile> file = find_file(inode);
    if (file && file->get_holds().contains(is_old_read)) co_await file->get_holds().wait_for_existing(is_old_read);
  }
}

std::shared_ptr<OpenFile> OpenFileTable::find_file(InodeId inode) const {
  const auto position = files_.find(inode);
  return position == files_.end() ? nullptr : position->second.lock();
}

std::shared_ptr<OpenFile> OpenFileTable::get_file(InodeId inode) {
  if (std::shared_ptr<OpenFile> file = find_file(inode)) return file;
  std::shared_ptr<OpenFile> file(new OpenFile(context_, inode), [this](const OpenFile* unused_file) {
    files_.erase(unused_file->get_inode());
    delete unused_file;
  });
  files_[inode] = file;
  return file;
}

FileHandle OpenFileTable::add_handle(std::shared_ptr<Handle> handle) {
  handles_[++last_handle_] = std::move(handle);
  return last_handle_;
}

}  // namespace dcfs::client
