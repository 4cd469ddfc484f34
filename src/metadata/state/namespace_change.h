#pragma once

#include "metadata/state/update.h"

// Every namespace operation is a NamespaceChange on each shard that it touches, planned by the leader that received it.
// A change whose expectations no longer hold fails with kStaleVersion, and is planned again.
namespace dcfs::metadata {

// Returns an error unless entries can be added to the inode.
Status check_live_directory(const proto::Attributes& attributes);

void create_root(Update& update);
// Does nothing if it exists. It does not count as an inode of the shard.
void create_trash_directory(Update& update);
Status change_namespace(Update& update, const proto::ShardCommand::ChangeNamespace& command);

// Validates and stores a change. The leader proposes nothing that could invalidate it until finish_transaction().
Status prepare_transaction(Update& update, const proto::PrepareTransaction::Request& request);
void finish_transaction(Update& update, const proto::FinishTransaction::Request& request);

}  // namespace dcfs::metadata
