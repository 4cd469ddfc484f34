#pragma once

#include "client/file/lock_table.h"
#include "client/file/open_file_table.h"

// The implementation of FileSystem::check_quiescent(), save_state() and restore_state().
namespace dcfs::client {

struct ClientTables {
  SessionTable& sessions;
  LockTable& locks;
  OpenFileTable& files;
};

Status check_client_quiescent(const ClientTables& tables);
std::string save_client_state(const ClientTables& tables);
void restore_client_state(const ClientTables& tables, std::string_view state);

}  // namespace dcfs::client
