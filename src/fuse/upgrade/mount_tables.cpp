#include "fuse/upgrade/mount_tables.h"

#include "client/upgrade/restart_log.h"
#include "client/upgrade/state_archive.h"
#include "fuse/request_server.h"

namespace dcfs::fuse {

// Lists each member that outlasts a request. That includes the records by thread, because an upgrade can come between
// two requests of one system call.
class StateSerializer : public client::StateArchive<StateSerializer> {
 public:
  static Status check_quiescent(RequestServer& server) {
    MountState& state = server.state_.value();
    state.split_io_tracker.end_calls_of_exited_threads();
    const Channel& channel = *server.channel_;
    const size_t request_count = server.operations_.operations_.size() +
                                 server.files_.value().closes_.get_task_count() + server.replay_task_.get_task_count();
    const size_t notification_count = state.notifier.threads_->completion_handlers_.size() +
                                      (channel.sent_barrier_count_ - channel.received_barrier_count_);
    size_t call_count = state.split_io_tracker.splits_.size() + state.truncations.preparations_.size();
    for (const auto& [handle, file] : server.files_.value().open_files_) call_count += file.flushes.get_task_count();
    call_count += state.sizes.page_discards_.get_call_count() + state.sizes.check_recent_read_calls();
    // A timer ends those that no handle owns.
    for (const auto& [caller, part] : state.split_io_tracker.failed_parts_) call_count += part.handle == 0 ? 1 : 0;
    if (request_count + notification_count + call_count == 0) return {};
    return make_error(ErrorCode::kBusy, "{} requests, {} notifications and {} system calls are in progress",
                      request_count, notification_count, call_count);
  }

  static bool is_call_in_progress(const RequestServer& server, InodeId inode, uint32_t thread_id, bool is_read) {
    const MountState& state = server.state_.value();
    if (const auto reads = state.sizes.find_read_calls(inode); is_read && reads && reads->has_recent_call())
      return true;
    const auto& split_calls = state.split_io_tracker.splits_;
    const auto call = split_calls.lower_bound({.inode = inode, .thread_id = thread_id});
    return (call != split_calls.end() && call->first.inode == inode && call->first.thread_id == thread_id) ||
           state.truncations.preparations_.contains({inode, thread_id}) || has_partial_block(state, inode, thread_id) ||
           state.notifier.is_waiting_for_write_calls(inode);
  }

  static std::shared_ptr<void> suspend_optional_notifications(RequestServer& server) {
    const auto set_suspended = [&state = server.state_.value()](bool is_suspended) {
      state.sizes.set_pruning_suspended(is_suspended);
      state.raised_sizes.set_corrections_suspended(is_suspended);
    };
    set_suspended(true);
    return {nullptr, [set_suspended](void*) { set_suspended(false); }};
  }

  static void recover_from_crash(RequestServer& server, const SupervisorMemory& page_records) {
    using enum client::RestartRecord;
    const client::RestartLog& log = server.file_system_.get_restart_log();
    MountState& state = server.state_.value();
    for (const auto& record : log.list_entries(kNode)) recover_node(state, record);
    recover_locations(state, log.list_entries(kDirectoryLocation));
    for (const auto& record : log.list_entries(kDirectoryHandle)) recover_stream(server.directories_.value(), record);
    for (const auto& record : log.list_entries(kLockOwner)) {
      const auto [inode, handle, owner] = record.ids;
      (*server.locks_.record_lock_owners_)[{inode, handle}].insert(owner);
    }
    state.renames.recover_sequences();
    state.nested_mounts.load_logged_entries();
    state.lock_attribution->recover_later_openers();
    KernelState kernel{.handles = {}, .pages = list_cached_pages(page_records)};
    for (const auto& record : log.list_entries(kFileHandle)) {
      const FileHandle handle = record.ids[0];
      FileOperations::OpenFile& file = server.files_.value().open_files_[handle];
      uint32_t process_id = 0;
      record.decode(file.inode, file.flags, process_id);
      kernel.handles.push_back({handle, file.inode, file.flags});
      server.locks_.record_open(file.inode, handle, process_id);
      add_file_of_unknown_size(state.sizes, file.inode);  // The FORGET can precede the end of the RELEASE.
      if (file.flags.is_writable) state.truncation_guard.add_writable_handle(file.inode);
    }
    server.file_system_.recover_from_crash(kernel);
    start_tasks(server);
    for (const auto& [inode, file] : state.truncation_guard.files_) {
      state.sizes.files_.at(inode)->append_offsets.untracked_end_ = UINT64_MAX;
      state.sizes.pruning_tasks_.spawn(limit_append_offsets(state, inode, state.sizes.files_.at(inode)));
    }
  }

  void transfer_record(RequestServer& server) {
    MountState& state = server.state_.value();
    transfer(state.nodes, state.renames, state.sizes, state.ownerships, state.truncation_guard, state.split_io_tracker,
             *state.lock_attribution, server.locks_, server.names_.value().link_removals_, server.directories_.value(),
             server.files_.value(), state.nested_mounts);
    if (!is_loading()) return;
    complete_restart_log(state);
    start_tasks(server);
  }

  void transfer_record(DirectoryNodes& nodes) {
    transfer(nodes.nodes_, nodes.aliases_, nodes.nodes_by_location_, nodes.alias_count_, nodes.version_count_,
             nodes.replies_, nodes.open_nodes_);
  }
  void transfer_record(DirectoryNodes::OpenNode& node) { transfer(node.node, node.handle_count); }
  void transfer_record(DirectoryNodes::Location& location) { transfer(location.parent, location.name); }
  void transfer_record(DirectoryNodes::Move& move) { transfer(move.node, move.location_version); }
  void transfer_record(DirectoryNodes::Node& node) {
    transfer(node.inode, node.reference_count, node.replaced_node, node.location, node.location_version,
             node.is_location_confirmed);
  }
  void transfer_record(DirectoryNodes::Reply& reply) {
    transfer(reply.kind, reply.location, reply.call_hash, reply.node, reply.replaced_node, reply.move,
             reply.is_latest_request);
  }

  // The protected entries are read from the mount tables again.
  void transfer_record(NestedMounts& mounts) { transfer(mounts.vacated_entries_, mounts.current_threads_); }

  void transfer_record(RenameDetector& renames) { transfer(renames.sequences_, renames.older_sequences_); }
  void transfer_record(RenameDetector::Sequence& sequence) {
    transfer(sequence.latest.location, sequence.latest.inode, sequence.previous);
  }
  void transfer_record(RenameDetector::Source& source) { transfer(source.location, source.inode); }

  void transfer_record(CachedSizes& sizes) {
    const auto transfer_file = [&](InodeId inode) {
      std::shared_ptr<CachedSizes::File>& file = sizes.files_[inode];
      if (!file) file = std::make_shared<CachedSizes::File>(0);
      // CachedSizes::update() repeats an unfinished lowering if the maximum exceeds the size.
      uint64_t max_size =
          file->running_lowering_count > 0 || !file->late_writes.empty() ? kMaxFileSize : file->max_size;
      // The new process does not get the truncated ends, so no write may fill a hole until it has pruned the offsets.
      if (!file->append_offsets.truncated_ends_.empty()) file->min_epoch_offset = UINT64_MAX;
      transfer(file->min_size, max_size, file->append_offsets, file->reference_count, file->may_exceed_max_size,
               file->replied_threads, file->locking_thread, file->epoch, file->min_epoch_offset, file->zeroed_offset);
      if (is_loading()) file->max_size = max_size;
    };
    transfer(make_map_field(sizes.files_, transfer_file), sizes.replied_inodes_, sizes.page_truncations_.replies_);
  }
  void transfer_record(SizeEpoch& epoch) {
    transfer(epoch.session_id, epoch.session_expiry_count, epoch.truncation_count);
  }
  void transfer_record(AppendOffsets& offsets) {
    if (is_loading()) offsets.generations_.clear();
    transfer(offsets.generation_, offsets.generations_, offsets.untracked_end_, offsets.untracked_generation_);
  }
  void transfer_record(PageTruncations::Reply& reply) {
    transfer(reply.inode, reply.size, reply.cpu_time, reply.has_later_bytes);
  }

  void transfer_record(KernelOwnerships& ownerships) { transfer(ownerships.nodes_); }
  void transfer_record(KernelOwnerships::Node& node) {
    transfer(node.inode, node.reference_count, node.mode, node.user_id, node.group_id, node.size, node.device_number,
             node.access_time_ns, node.modification_time_ns, node.change_time_ns, node.state);
  }

  void transfer_record(TruncationGuard& guard) { transfer(guard.files_); }
  void transfer_record(TruncationGuard::File& file) {
    transfer(file.handle_count, file.announced_threads, file.has_anonymous_failure);
  }

  void transfer_record(SplitIoTracker& calls) {
    transfer(calls.stalled_appends_, calls.failed_parts_, calls.last_request_id_);
  }
  void transfer_record(SplitIoTracker::FailedPart& part) {
    transfer(part.end, part.request_id, part.is_asynchronous, part.status, part.handle);
  }
  void transfer_record(SplitIoTracker::Key& key) { transfer(key.inode, key.thread_id, key.handle, key.is_write); }
  void transfer_record(SplitIoTracker::StalledAppend& append) { transfer(append.request_end, append.file_end); }

  void transfer_record(LockAttribution& attribution) { transfer(attribution.later_openers_); }
  void transfer_record(LockOperations& locks) { transfer(*locks.record_lock_owners_, *locks.opener_process_ids_); }

  void transfer_record(LinkRemovals& removals) {
    transfer(removals.linked_inodes_, make_map_field(removals.removals_, [&](InodeId inode) {
               std::shared_ptr<LinkRemovals::Removal>& removal = removals.removals_[inode];
               if (!removal) removal = std::make_shared<LinkRemovals::Removal>();
               transfer(removal->thread, removal->link_count, removal->reply_cpu_time);
             }));
  }

  // A stream loads its page again at its next request.
  void transfer_record(DirectoryOperations& directories) {
    transfer(directories.next_handle_, make_map_field(directories.listings_, [&](uint64_t handle) {
               std::shared_ptr<DirectoryOperations::Listing>& listing = directories.listings_[handle];
               if (!listing) listing = std::make_shared<DirectoryOperations::Listing>();
               transfer_positions(listing->positions, directories.name_chunks_);
             }));
  }

  void transfer_record(FileOperations& files) { transfer(files.open_files_, files.mapped_handles_); }
  void transfer_record(FileOperations::OpenFile& file) {
    transfer(file.inode, file.flags, file.second_handle, file.asynchronous_appends);
  }
  void transfer_record(AsynchronousAppends& appends) {
    transfer(appends.last_append_, appends.failed_writes_, appends.unfinished_append_, appends.unfinished_overwrite_);
  }
  void transfer_record(AsynchronousAppends::Outcome& outcome) {
    transfer(outcome.is_placement_unknown, outcome.status);
  }
  void transfer_record(AsynchronousAppends::Append& append) {
    transfer(append.thread_id, append.next_offset, append.max_end, append.status);
  }
  void transfer_record(Transfer& part) {
    transfer(part.thread_id, part.inode, part.offset, part.length, part.is_write, part.flags, part.appended_length);
  }

 private:
  // A mount of release 0.4 has logged only a part of this, and its log outlasts every upgrade.
  static void complete_restart_log(MountState& state) {
    for (const auto& [id, node] : state.ownerships.nodes_) state.ownerships.update_restart_record(id, node);
    for (const auto& [key, process_id] : state.lock_attribution->later_openers_)
      state.lock_attribution->record_open_after_loss(key.first, key.second, process_id);
  }

  static CachedSizes::File& add_file_of_unknown_size(CachedSizes& sizes, InodeId inode) {
    CachedSizes::File& file = *sizes.files_.try_emplace(inode, std::make_shared<CachedSizes::File>(0)).first->second;
    file.max_size = kMaxFileSize;
    return file;
  }

  // Of several nodes with one location or one directory, the one with the latest version is in use.
  static void recover_locations(MountState& state, const std::vector<client::RestartLog::Entry>& records) {
    DirectoryNodes& nodes = state.nodes;
    std::set<std::tuple<uint64_t, NodeId, bool>> versions;
    for (const client::RestartLog::Entry& record : records) {
      const auto cached = state.ownerships.nodes_.find(record.ids[0]);
      if (cached == state.ownerships.nodes_.end()) continue;  // The crash has preceded the reply.
      DirectoryNodes::Node& node = nodes.nodes_[cached->first];
      node.inode = cached->second.inode;
      node.reference_count = cached->second.reference_count;
      bool is_shared = false;
      record.decode(node.location.parent, node.location.name, node.location_version, is_shared);
      versions.emplace(node.location_version, cached->first, is_shared);
    }
    for (const auto& [version, id, is_shared] : versions) {
      nodes.version_count_ = version;
      nodes.nodes_by_location_[nodes.nodes_.at(id).location] = id;
      if (is_shared) nodes.restore_shared_node(id);
    }
  }

  static void recover_node(MountState& state, const client::RestartLog::Entry& record) {
    const NodeId id = record.ids[0];
    KernelOwnerships::Node& node = state.ownerships.nodes_[id];
    record.decode(node.inode, node.reference_count, node.mode, node.user_id, node.group_id, node.state, node.size,
                  node.device_number, node.access_time_ns, node.modification_time_ns, node.change_time_ns);
    if (id != node.inode) {
      state.nodes.nodes_[id] = {.inode = node.inode, .reference_count = node.reference_count};
      state.nodes.alias_count_ = std::max(state.nodes.alias_count_, id);
    } else if (S_ISREG(node.mode)) {
      add_file_of_unknown_size(state.sizes, id).reference_count = node.reference_count;
    }
  }

  static void recover_stream(DirectoryOperations& directories, const client::RestartLog::Entry& record) {
    NodeId node = 0;
    uint64_t issued_count = 0;
    std::vector<std::pair<uint64_t, std::string>> names;
    record.decode(node, issued_count, names);
    const auto listing = std::make_shared<DirectoryOperations::Listing>();
    listing->positions.recover(issued_count, {names.begin(), names.end()});
    directories.listings_[record.ids[0]] = listing;
    directories.state_.nodes.try_add_handle(node, /*thread=*/0);
    directories.next_handle_ = std::max(directories.next_handle_, record.ids[0] + 1);
  }

  // An append that began before the restart can have any offset, until it has released the inode's lock.
  static Task<> limit_append_offsets(MountState& state, InodeId inode, std::shared_ptr<CachedSizes::File> file) {
    co_await state.sizes.update(inode);
    co_await state.notifier.try_wait_for_write_calls(inode);
    file->append_offsets.untracked_end_ = 0;
  }

  // True if the thread's request in progress ends inside a block, which its next request may have to complete.
  static bool has_partial_block(const MountState& state, InodeId inode, uint32_t thread_id) {
    const auto in_flight_request = state.split_io_tracker.latest_arrivals_.find({inode, thread_id});
    return in_flight_request != state.split_io_tracker.latest_arrivals_.end() &&
           in_flight_request->second->range_.end % kBlockSize != 0;
  }

  // The restart log outlasts an upgrade too.
  static void recover_nested_mounts(MountState& state, const client::RestartLog& log) {
    for (const auto& record : log.list_entries(client::RestartRecord::kFileLocation)) {
      InodeId inode = 0;
      record.decode(inode);
      state.file_locations.set_inode_by_hash(record.ids[0], inode);
    }
    state.nested_mounts.start_recovery();
  }

  static void recover_append_flags(FileOperations& files, const client::RestartLog& log) {
    for (const auto& record : log.list_entries(client::RestartRecord::kAppendFlag)) {
      // A program of release 0.5.2 leaves the record when it releases the handle.
      if (const auto file = files.open_files_.find(record.ids[0]); file != files.open_files_.end())
        file->second.asynchronous_appends.has_shown_append_flag_ = true;
    }
  }

  static void start_tasks(RequestServer& server) {
    recover_append_flags(server.files_.value(), server.file_system_.get_restart_log());
    server.state_.value().split_io_tracker.read_heads_.recover_heads();
    server.state_.value().split_io_tracker.unfinished_writes_.recover_writes();
    recover_nested_mounts(server.state_.value(), server.file_system_.get_restart_log());
    CachedSizes& sizes = server.state_.value().sizes;
    sizes.page_discards_.recover_calls();
    sizes.recover_threads();
    for (auto& [handle, file] : server.files_.value().open_files_) {
      file.handle_registration = server.state_.value().raised_sizes.register_handle(file.inode, file.flags.is_writable);
      if (file.flags.is_writable) {
        // The first registration would otherwise assume that no write call is in progress.
        uint32_t& writer_count = ++sizes.files_.at(file.inode)->writer_count;
        file.writer_registration = sizes.register_writer(file.inode);
        --writer_count;
        // The predecessor may have lowered the kernel's size after a queued write was submitted.
        sizes.record_shrink(file.inode, sizes.files_.at(file.inode));
      }
    }
    for (const auto& [handle, file] : server.files_.value().open_files_) {
      if (!server.state_.value().raised_sizes.may_be_raised(file.inode))
        sizes.size_tasks_.spawn(sizes.update(file.inode));
    }
  }

  // Adding the names in the order of their positions reproduces those positions. In version 1, `names` also has those
  // of the full chunks.
  void transfer_positions(DirectoryPositions& positions, NameChunkPool& pool) {
    size_t chunk_count = positions.chunk_begins_.back() / kSavedChunkNameCount;
    std::vector<std::string> names;
    for (size_t index = chunk_count * kSavedChunkNameCount; index < positions.get_ordered_count(); ++index)
      names.emplace_back(positions.get_ordered_name(index));
    names.insert(names.end(), positions.inserted_names_.begin(), positions.inserted_names_.end());
    transfer(names, positions.skipped_count_, positions.recovered_names_, [&] {
      transfer(chunk_count);
      for (size_t index = 0; index < chunk_count; ++index) {
        auto chunk = is_loading() ? nullptr : make_saved_chunk(positions, index * kSavedChunkNameCount, pool);
        transfer_chunk(chunk, pool);
        if (is_loading()) positions.add_full_chunk(std::move(chunk));
      }
    });
    if (!is_loading()) return;
    for (const std::string& name : names) positions.add_name(name, pool);
  }

  // Returns a chunk with the names from the index `begin` on, which must all be in full chunks.
  std::shared_ptr<const NameChunk> make_saved_chunk(const DirectoryPositions& positions, size_t begin,
                                                    NameChunkPool& pool) {
    const size_t end = begin + kSavedChunkNameCount;
    const size_t first_index = positions.find_chunk(begin);
    std::vector<const NameChunk*> sources;
    for (size_t index = first_index; positions.chunk_begins_[index] < end; ++index)
      sources.push_back(positions.full_chunks_[index].get());
    auto& saved = saved_chunks_[{std::move(sources), begin - positions.chunk_begins_[first_index]}];
    if (saved) return saved;
    NameChunk chunk;
    for (size_t index = begin; index < end; ++index) chunk.add_name(positions.get_ordered_name(index));
    return saved = pool.share_chunk(std::move(chunk));
  }

  // Only the first stream with a chunk has its names, and the others have its index.
  void transfer_chunk(std::shared_ptr<const NameChunk>& chunk, NameChunkPool& pool) {
    size_t index = is_loading() ? 0 : chunk_indexes_.try_emplace(chunk.get(), chunks_.size()).first->second;
    transfer(index);
    if (index == chunks_.size()) {
      NameChunk contents = is_loading() ? NameChunk() : *chunk;
      transfer(contents.names, contents.name_ends);
      chunks_.push_back(is_loading() ? pool.share_chunk(std::move(contents)) : chunk);
    }
    chunk = chunks_.at(index);
  }

  static constexpr size_t kSavedChunkNameCount = 64;  // Part of the format.

  // By the chunks that have their names, and the index of their first name in the first of those.
  std::map<std::pair<std::vector<const NameChunk*>, size_t>, std::shared_ptr<const NameChunk>> saved_chunks_;
  std::vector<std::shared_ptr<const NameChunk>> chunks_;
  std::unordered_map<const NameChunk*, size_t> chunk_indexes_;
};

Status check_tables_quiescent(RequestServer& server) { return StateSerializer::check_quiescent(server); }

bool is_call_in_progress(const RequestServer& server, const fuse_in_header& request) {
  return StateSerializer::is_call_in_progress(server, request.nodeid, request.pid, request.opcode == FUSE_READ);
}

std::shared_ptr<void> suspend_optional_notifications(RequestServer& server) {
  return StateSerializer::suspend_optional_notifications(server);
}

std::string save_tables(RequestServer& server) { return StateSerializer().save(server); }

void restore_tables(RequestServer& server, std::string_view state) { StateSerializer().load(state, server); }

void recover_tables(RequestServer& server, const SupervisorMemory& page_records) {
  StateSerializer::recover_from_crash(server, page_records);
}

}  // namespace dcfs::fuse
