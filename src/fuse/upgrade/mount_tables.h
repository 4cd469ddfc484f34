#pragma once

#include <linux/fuse.h>

#include <memory>
#include <string>

#include "common/status.h"

// What an upgrade or a restart needs from the tables of a RequestServer.
namespace dcfs::fuse {

class RequestServer;
class SupervisorMemory;

// Returns kBusy while a request, a notification or a split call is in progress.
Status check_tables_quiescent(RequestServer& server);
// True if the thread of `request` is in a call whose earlier requests have left state that expires, or may
// have locked an inode for which the mount waits.
bool is_call_in_progress(const RequestServer& server, const fuse_in_header& request);
// Until the result is destroyed, the mount starts no optional notification.
std::shared_ptr<void> suspend_optional_notifications(RequestServer& server);

// check_tables_quiescent() must have succeeded.
std::string save_tables(RequestServer& server);
// Call it before the first request, and after FileSystem::restore_state().
void restore_tables(RequestServer& server, std::string_view state);
// Rebuilds these tables and those of the file system from the restart log and the page records of a crashed process.
void recover_tables(RequestServer& server, const SupervisorMemory& page_records);

}  // namespace dcfs::fuse
