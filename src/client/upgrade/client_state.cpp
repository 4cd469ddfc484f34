#include "client/upgrade/client_state.h"

#include "client/upgrade/state_archive.h"
#include "common/inode_number.h"

namespace dcfs::client {

// The shards do not notice an upgrade: the sessions continue, with their leases, locks and open inodes. The caches of
// metadata and data are omitted. So is `last_recall_`, which makes the shards repeat each unanswered recall.
class StateSerializer : public StateArchive<StateSerializer> {
 public:
  explicit StateSerializer(const ClientTables& tables) : tables_(tables) {}

  Status check_quiescent() const {
    for (const auto& [inode, entry] : tables_.files.files_) {
      const std::shared_ptr<OpenFile> file = entry.lock();
      if (!file->pipeline.is_empty() || file->pipeline.is_releasing() || file->holds.contains(is_any_hold) ||
          file->leases.is_acquiring() || file->size_watch.announcements_.get_task_count() > 0) {
        return make_error(ErrorCode::kBusy, "inode {} has uncommitted changes", to_inode_number(inode));
      }
    }
    for (const auto& [key, locks] : tables_.locks.owners_) {
      if (locks.running_request_count + locks.running_release_count == 0) continue;
      return make_error(ErrorCode::kBusy, "a lock on inode {} is changing", to_inode_number(std::get<0>(key)));
    }
    for (const auto& [shard, session] : tables_.sessions.sessions_) {
      const bool is_current = session.is_valid() && session.acknowledged_term_ == session.term_;
      if ((session.id_ != 0 && !is_current) || !session.pending_requests_.requests_.empty()) {
        return make_error(ErrorCode::kBusy, "metadata shard {} has not answered a request", shard);
      }
    }
    return {};
  }

  // Reports the loaded pages to the kernel cache, and starts the background tasks that the loaded state needs.
  void start_tasks() const {
    OpenFileTable& files = tables_.files;
    CachedPages& pages = files.pages_;
    for (auto& [inode, file] : pages.files_) {
      for (const RangeSet& ranges : file.pages) record_cached_pages(inode, ranges, file.writable_pages);
      for (const auto& [id, invalidation] : file.invalidations) {
        pages.kernel_->record_cached_pages(inode, invalidation.range, invalidation.may_be_dirty);
        pages.tasks_.spawn(pages.run_invalidation(inode, id, invalidation));
      }
      if (const ShardId shard = get_owner_shard(inode); pages.shards_with_expiry_timer_.insert(shard).second) {
        pages.tasks_.spawn(pages.invalidate_at_expiry(tables_.sessions.get_session(inode), shard));
      }
    }
    for (const auto& [key, owner] : tables_.locks.owners_) {
      const InodeId inode = std::get<0>(key);
      pages.record_lock(inode, std::bind_front(&LockTable::has_owners, &tables_.locks, get_owner_shard(inode)));
    }
    for (const auto& [inode, file] : files.files_) files.size_tasks_.spawn(files.refresh_size(inode));
  }

  void transfer_record(SessionTable& table) {
    transfer(make_map_field(table.sessions_, [&](ShardId shard) {
      ShardSession& session = table.get_session(make_sharded_id(shard, 0));
      uint64_t progress_count = session.inherited_progress_count_ + session.observer_.get_write_progress_count();
      transfer(session.id_, session.term_, session.acknowledged_term_, session.valid_until_, session.last_answer_time_,
               session.revocation_index_, session.read_revocation_count_, session.renewal_count_,
               session.listing_count_, session.pending_requests_, progress_count, session.expiry_count_);
      if (is_loading()) session.inherited_progress_count_ = progress_count;
    }));
  }
  void transfer_record(PendingRequests& requests) {
    transfer(requests.leader_, requests.reports_, requests.round_trip_times_, requests.last_request_id_);
  }
  void transfer_record(PendingRequests::LeaderReport& report) {
    transfer(report.term, report.time_ns, report.orphan_mark, report.send_time, report.receipt_time);
  }

  void transfer_record(LockTable& table) {
    const auto transfer_owner = [&](const LockTable::OwnerKey& key) {
      LockTable::OwnerLocks& locks = table.owners_[key];
      locks.session_pin = tables_.sessions.get_session(std::get<0>(key)).pin_session();
      transfer(locks.holder, locks.ranges, locks.may_have_other_locks);
    };
    transfer(make_map_field(table.owners_, transfer_owner), table.lost_locks_);
  }
  void transfer_record(LockHolder& holder) { transfer(holder.inode, holder.process_id, holder.is_lost); }

  void transfer_record(OpenFileTable& table) {
    std::vector<std::shared_ptr<OpenFile>> files;  // Owns them until their handles do.
    const auto transfer_file = [&](InodeId inode) { transfer_record(*files.emplace_back(table.get_file(inode))); };
    const auto transfer_handle = [&](FileHandle id) {
      std::shared_ptr<Handle>& handle = table.handles_[id];
      InodeId inode = handle ? handle->file->inode : 0;
      transfer(inode);
      if (!handle) handle = std::make_shared<Handle>(table.get_file(inode), OpenFlags());
      transfer(handle->flags, handle->write_error, handle->read_error, handle->earlier_loss);
    };
    transfer(make_map_field(table.files_, transfer_file), make_map_field(table.handles_, transfer_handle),
             table.last_handle_, table.unseen_losses_, table.recent_lookups_, table.pages_);
  }
  void transfer_record(UnseenLoss& loss) { transfer(loss.cause, loss.is_reported_by_sync_all); }
  void transfer_record(OpenFileTable::FinishedLookup& lookup) {
    transfer(lookup.inode, lookup.mode, lookup.start_time, lookup.end_time);
  }
  void transfer_record(OpenFile& file) {
    transfer(file.synced_version, file.may_have_set_id_bits, file.may_have_capabilities, file.size_watch, file.leases,
             file.pipeline);
  }
  void transfer_record(SizeWatch& watch) {
    transfer(watch.is_started_, watch.known_size_, watch.changed_size_, watch.delivered_size_,
             watch.watcher_report_count_, watch.outdated_report_count_);
  }
  void transfer_record(FileSize& size) { transfer(size.truncation_count, size.size); }
  void transfer_record(WriteLeases& leases) { transfer(leases.ranges_, leases.latest_grant_); }
  void transfer_record(WritePipeline& pipeline) {
    transfer(pipeline.committed_version_, pipeline.committed_size_, pipeline.has_committed_holes_,
             pipeline.committed_change_time_ns_, pipeline.last_own_change_.version, pipeline.last_own_change_.term);
  }

  void transfer_record(CachedPages& pages) { transfer(pages.files_, pages.last_invalidation_id_); }
  void transfer_record(CachedPages::File& file) { transfer(file.pages, file.writable_pages, file.invalidations); }
  void transfer_record(CachedPages::Invalidation& invalidation) {
    transfer(invalidation.range, invalidation.sequence, invalidation.may_be_dirty);
  }

 private:
  void record_cached_pages(InodeId inode, RangeSet ranges, const RangeSet& writable_pages) const {
    while (!ranges.is_empty()) {
      const Range run = ranges.find_run(ranges.find_next_begin(0));
      ranges.remove(run);
      tables_.files.pages_.kernel_->record_cached_pages(inode, run, writable_pages.overlaps(run));
    }
  }

  const ClientTables tables_;
};

Status check_client_quiescent(const ClientTables& tables) { return StateSerializer(tables).check_quiescent(); }

std::string save_client_state(const ClientTables& tables) {
  return StateSerializer(tables).save(tables.sessions, tables.locks, tables.files);
}

void restore_client_state(const ClientTables& tables, std::string_view state) {
  StateSerializer serializer(tables);
  serializer.load(state, tables.sessions, tables.locks, tables.files);
  serializer.start_tasks();
}

}  // namespace dcfs::client
