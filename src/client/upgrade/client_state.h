#pragma once

#include "client/file/lock_table.h"
#include "client/file/open_file_table.h"
#include "client/types/kernel_state.h"
#include "cluster/feature_level.h"

namespace dcfs::features {

// An AnnounceSize with an empty size makes the watchers read the size again.
inline constexpr Feature kOutdatedSizeAnnouncement{4};

}  // namespace dcfs::features

// The implementation of the methods of FileSystem for upgrades and restarts.
namespace dcfs::client {

class StatisticsRecorder;

struct ClientTables {
  SessionTable& sessions;
  LockTable& locks;
  OpenFileTable& files;
  StatisticsRecorder& statistics;
};

Status check_client_quiescent(const ClientTables& tables);
std::string save_client_state(const ClientTables& tables);
void restore_client_state(const ClientTables& tables, std::string_view state);

void attach_restart_log(const ClientTables& tables, std::shared_ptr<char> memory, size_t size);
// Reads the restart log of another process.
std::map<ShardId, SessionId> list_logged_sessions(std::shared_ptr<char> memory, size_t size);
void recover_from_crash(const ClientTables& tables, const KernelState& kernel);
void record_crash_loss(OpenFile& file);
Task<> wait_for_previous_mutations(ClientTables tables);

}  // namespace dcfs::client
