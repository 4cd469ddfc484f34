#include <sys/stat.h>

#include "cluster/recovery/generation.h"
#include "metadata/leader/handlers/coordinator.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/handlers/participant.h"
#include "metadata/leader/prefetch.h"

namespace dcfs::metadata {
namespace {

using proto::PurgeDirectory;

// The shard answers nothing else while it applies a page.
constexpr size_t kEntriesPerPage = 32;
// The leader scans its orphans for each of their purges.
constexpr size_t kMaxOrphanCount = 100'000;

struct Page {
  proto::Attributes directory;
  std::vector<std::pair<std::string, proto::EntryRecord>> entries;
};

// An owner could change the mode, so the mode does not restrict one.
bool is_owner(const proto::TrashUser& user, const proto::Attributes& inode) {
  return user.user_id() == 0 || user.user_id() == inode.user_id();
}

bool may_empty_directory(const proto::TrashUser& user, const proto::Attributes& directory) {
  const uint32_t needed_bits = std::ranges::count(user.group_ids(), directory.group_id()) > 0 ? S_IRWXG : S_IRWXO;
  return is_owner(user, directory) || (directory.mode() & needed_bits) == needed_bits;
}

Task<Result<bool>> passes_sticky_bit(Leadership& leadership, const proto::TrashUser& user,
                                     const proto::Attributes& directory, InodeId inode_id) {
  if ((directory.mode() & S_ISVTX) == 0 || is_owner(user, directory)) co_return true;
  DCFS_CO_ASSIGN_OR_RETURN(const auto found, co_await inspect_inode(leadership, inode_id, ""));
  co_return is_owner(user, found.inode().attributes());
}

Task<Result<Page>> read_page(Leadership& leadership, InodeId directory_id, std::string after_name) {
  if (leadership.get_state().needs_prefetch()) {
    proto::ReadDirectory::Request listing;
    listing.set_directory_id(directory_id);
    listing.set_after_name(after_name);
    listing.set_max_entry_count(kEntriesPerPage);
    listing.set_with_attributes(true);
    co_await prefetch_listing(leadership.get_state(), listing);
  }
  DCFS_CO_ASSIGN_OR_RETURN(const Claim claim,
                           co_await claim_for_query(leadership, directory_id, {.reads_all_entries = true}));
  DCFS_CO_ASSIGN_OR_RETURN(const auto directory, read_directory(leadership.get_state(), directory_id));
  Page page{.directory = directory.attributes()};
  leadership.get_state().scan(make_name_key(Table::kEntries, directory_id, after_name) + '\0',
                              make_prefix_end(make_key(Table::kEntries, directory_id)),
                              [&](std::string_view key, std::string_view value) {
                                page.entries.emplace_back(get_key_name(key), parse_record<proto::EntryRecord>(value));
                                return page.entries.size() < kEntriesPerPage;
                              });
  co_return page;
}

// A process whose working directory is in the trash can still move a subtree out of it, which must then survive.
NamespacePlan plan_ancestor_checks(const PurgeDirectory::Request& request) {
  NamespacePlan plan;
  InodeId parent_id = kTrashInode;
  for (const InodeId directory_id : request.directory_ids()) {
    plan.add_parent_check(directory_id, std::exchange(parent_id, directory_id));
  }
  return plan;
}

// A recovered shard prepares nothing until its recovery has stopped all purges. So a purge that passes this check after
// the shards of all ancestors have prepared deletes nothing that a recovery has put back into its tree.
Task<Status> check_entry_is_purging(Leadership& leadership, const PurgeDirectory::Request& request) {
  if (request.entry_name().empty()) co_return Status();
  proto::InspectInode::Response found;
  if (leadership.shard_id == kRootShard) {
    // A claim would violate the order of claims here, and only a call has a timeout.
    *found.mutable_entry() = read_entry(leadership.get_state(), kTrashInode, request.entry_name());
  } else {
    DCFS_CO_ASSIGN_OR_RETURN(found, co_await inspect_inode(leadership, kTrashInode, request.entry_name()));
  }
  if (found.entry().trash().state() == proto::TrashRecord::PURGING) co_return Status();
  co_return make_error(ErrorCode::kStaleVersion, "the purge of trash entry {} was stopped", request.entry_name());
}

Task<Status> remove_directory_if_empty(Leadership& leadership, const PurgeDirectory::Request& request) {
  const auto& directory_ids = request.directory_ids();
  const InodeId directory_id = directory_ids.rbegin()[0];
  DCFS_CO_ASSIGN_OR_RETURN(const auto directory, read_directory(leadership.get_state(), directory_id));
  if (directory.entry_count() > 0 || directory.attributes().link_count() == 0) co_return Status();
  NamespacePlan plan = plan_ancestor_checks(request);
  plan.add_set_entry(directory_ids.size() == 1 ? kTrashInode : directory_ids.rbegin()[1], request.name(), directory_id,
                     std::nullopt);
  plan.add_change_links(directory_id, -1);
  // The removal of the entry itself has claimed its name, and ends an empty tree.
  if (directory_ids.size() > 1) plan.check_before_commit = [&] { return check_entry_is_purging(leadership, request); };
  co_return (co_await execute_plan(leadership, proto::RequestHeader(), std::move(plan))).get_status();
}

}  // namespace

Response<PurgeDirectory> handle_request(Leadership& leadership, const PurgeDirectory::Request& request) {
  if (request.directory_ids().empty()) co_return Status(ErrorCode::kInvalidArgument, "directory_ids is empty");
  if (read_shard_record(leadership.get_state()).awaits_repair()) {
    co_return Status(ErrorCode::kUnavailable, describe_unfinished_recovery(leadership.shard_id));
  }
  if (leadership.orphans.size() > kMaxOrphanCount) {
    co_return make_error(ErrorCode::kUnavailable, "{} unlinked inodes await their purge", leadership.orphans.size());
  }
  const InodeId directory_id = *request.directory_ids().rbegin();
  DCFS_CO_ASSIGN_OR_RETURN(const Page page, co_await read_page(leadership, directory_id, request.after_name()));
  PurgeDirectory::Response response;
  if (!page.entries.empty() && !may_empty_directory(request.user(), page.directory)) {
    response.set_is_blocked(true);
    response.set_is_finished(true);
    co_return response;
  }
  NamespacePlan plan = plan_ancestor_checks(request);
  plan.check_before_commit = [&] { return check_entry_is_purging(leadership, request); };
  bool has_files = false;
  for (const auto& [name, entry] : page.entries) {
    response.set_last_name(name);
    DCFS_CO_ASSIGN_OR_RETURN(const bool may_remove,
                             co_await passes_sticky_bit(leadership, request.user(), page.directory, entry.inode_id()));
    if (!may_remove) {
      response.set_is_blocked(true);
    } else if (S_ISDIR(entry.file_type())) {
      PurgeDirectory::Subdirectory& subdirectory = *response.add_subdirectories();
      subdirectory.set_name(name);
      subdirectory.set_inode_id(entry.inode_id());
    } else {
      plan.add_set_entry(directory_id, name, entry.inode_id(), std::nullopt);
      plan.add_change_links(entry.inode_id(), -1);
      has_files = true;
    }
  }
  if (has_files) DCFS_CO_RETURN_IF_ERROR(co_await execute_plan(leadership, proto::RequestHeader(), std::move(plan)));
  response.set_is_finished(page.entries.size() < kEntriesPerPage && response.subdirectories().empty());
  if (response.is_finished()) DCFS_CO_RETURN_IF_ERROR(co_await remove_directory_if_empty(leadership, request));
  co_return response;
}

}  // namespace dcfs::metadata
