#pragma once

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// Creates the trash directory at its first use.
Task<Status> ensure_trash_directory(Leadership& leadership);

inline bool involves_trash(const proto::Rename::Request& request) {
  return request.source_directory_id() == kTrashInode || request.target_directory_id() == kTrashInode;
}

// Checks a rename into or out of the trash, and returns the entry that it stores in `target_directory`.
Task<Result<proto::EntryRecord>> make_trash_rename_entry(Leadership& leadership, const proto::Rename::Request& request,
                                                         proto::EntryRecord source,
                                                         const proto::Attributes& target_directory);

// Replaces the record of the trash entry `name`. The caller has locked that name.
Task<Status> store_trash_entry(Leadership& leadership, std::string name, proto::EntryRecord entry,
                               bool is_repair = false);
// Applies `edit` to the record of the trash entry `name`, or returns kNotFound. No restoration runs meanwhile.
Task<Status> edit_trash_record(Leadership& leadership, std::string name, std::function<void(proto::TrashRecord&)> edit);

// Runs on the root's shard, and purges the entries that have expired or whose purge was requested.
Task<> purge_trash(Leadership& leadership);
// Runs on the root's shard, so that its next leader continues the retention of each entry.
Task<> log_retention_clock(Leadership& leadership);

}  // namespace dcfs::metadata
