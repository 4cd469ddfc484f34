#include "fuse/operations/directory_operations.h"

#include <unistd.h>

#include "client/upgrade/restart_log.h"
#include "common/inode_number.h"
#include "fuse/operations/authorizer.h"

namespace dcfs::fuse {
namespace {

// rewinddir() looks like a seek to the start, after which positions stay valid. A stream that polls a changing
// directory forgets them once this many more names have one than a whole pass has seen.
constexpr size_t kMaxUnseenNameCount = 65536;
// The kernel drops the end of a reply only for a signal or a small buffer, and the stream then soon reads again.
constexpr size_t kMaxRecentReplyCount = 16;

client::RestartKey make_handle_key(uint64_t handle) { return {client::RestartRecord::kDirectoryHandle, {handle}}; }
client::RestartKey make_digest_key(uint64_t handle) { return {client::RestartRecord::kListingDigest, {handle}}; }

}  // namespace

Task<Status> DirectoryOperations::open(Request& request, NodeId node, fuse_file_info file) {
  DCFS_CO_RETURN_IF_ERROR(co_await Authorizer(file_system_, state_, request).check_access(node, R_OK));
  if (!state_.nodes.try_add_handle(node, request.get_caller().pid))
    co_return make_error(ErrorCode::kStaleInode, "the directory of node {:#x} is open through another node", node);
  file.fh = next_handle_++;
  file_system_.get_restart_log().put(make_handle_key(file.fh), node);
  if (fuse_reply_open(request.release(), &file) == 0) {
    listings_[file.fh] = std::make_shared<Listing>();
  } else {
    state_.nodes.remove_handle(node);
  }
  co_return {};
}

Task<Status> DirectoryOperations::read(Request& request, NodeId node, size_t capacity, off_t offset,
                                       fuse_file_info file) {
  const std::shared_ptr<Listing> listing = listings_.at(file.fh);
  const InodeId inode = state_.nodes.get_inode(node);
  if (offset != 0 && listing->positions.has_lost_names() && !listing->positions.find_name(offset))
    DCFS_CO_RETURN_IF_ERROR(co_await restore_positions(*listing, file.fh, inode, offset));
  DCFS_CO_ASSIGN_OR_RETURN(const size_t first_index, co_await seek(*listing, inode, offset));
  // After a crash, the record keeps describing the positions from before it.
  if (!listing->positions.has_lost_names()) {
    const NameDigest digest = listing->positions.update_digest();
    if (std::exchange(listing->logged_name_count, digest.name_count) != digest.name_count)
      file_system_.get_restart_log().put(make_digest_key(file.fh), digest.name_count, digest.hash);
  }
  std::string reply(capacity, '\0');
  size_t size = 0;
  // The next request starts at one of these positions, unless the application seeks.
  std::vector<std::pair<uint64_t, std::string>> names;
  if (const auto name = listing->positions.find_name(offset)) names.emplace_back(offset, *name);
  for (const Entry& entry : std::span(listing->page).subspan(first_index)) {
    struct stat status{};
    status.st_ino = to_inode_number(entry.inode);
    status.st_mode = entry.file_type;
    const std::string name(listing->positions.find_name(entry.position).value_or(""));
    const size_t entry_size = fuse_add_direntry(request.get_native(), reply.data() + size, capacity - size,
                                                name.c_str(), &status, entry.position);
    if (entry_size > capacity - size) break;
    size += entry_size;
    names.emplace_back(entry.position, name);
  }
  update_restart_record({file.fh, node, listing->positions.get_issued_count(), std::move(names)});
  request.reply_bytes(std::string_view(reply).substr(0, size));
  co_return {};
}

void DirectoryOperations::update_restart_record(Reply reply) {
  const auto put_record = [this](const Reply& saved) {
    file_system_.get_restart_log().put(make_handle_key(saved.handle), saved.node, saved.issued_count, saved.names);
  };
  put_record(reply);
  if (!reply.names.empty()) reply.names = {reply.names.back()};
  std::erase_if(recent_replies_,
                [&](const Reply& other) { return other.handle == reply.handle || !listings_.contains(other.handle); });
  recent_replies_.push_back(std::move(reply));
  if (recent_replies_.size() <= kMaxRecentReplyCount) return;
  put_record(recent_replies_.front());
  recent_replies_.pop_front();
}

Task<Result<size_t>> DirectoryOperations::seek(Listing& listing, InodeId inode, uint64_t position) {
  if (position == 0) {
    const std::optional<size_t> seen_count = listing.is_last_page ? listing.loaded_entry_count : std::nullopt;
    if (seen_count && listing.positions.get_count() > *seen_count + kMaxUnseenNameCount) listing = {};
  }
  if (position != 0 && listing.positions.has_lost_names() && !listing.positions.find_name(position)) {
    co_return make_error(ErrorCode::kIoError, "position {} of directory {} was lost in a crash of the mount", position,
                         to_inode_number(inode));
  }
  // A position from another stream counts the entries before it.
  while (position != 0 && !listing.positions.find_name(position)) {
    DCFS_CO_RETURN_IF_ERROR(co_await load_page(listing, inode, listing.positions.get_last_position()));
    if (listing.is_last_page && !listing.positions.find_name(position)) co_return listing.page.size();
  }
  if (const auto entry = std::ranges::find(listing.page, position, &Entry::position); entry != listing.page.end()) {
    const size_t next_index = entry - listing.page.begin() + 1;
    if (next_index < listing.page.size() || listing.is_last_page) co_return next_index;
  }
  DCFS_CO_RETURN_IF_ERROR(co_await load_page(listing, inode, position));
  co_return 0;
}

Task<Status> DirectoryOperations::restore_positions(Listing& listing, uint64_t handle, InodeId inode,
                                                    uint64_t position) {
  NameDigest expected;
  for (const auto& record : file_system_.get_restart_log().list_entries(client::RestartRecord::kListingDigest)) {
    if (record.ids[0] == handle) record.decode(expected.name_count, expected.hash);
  }
  if (position >= DirectoryPositions::kFirstPosition + expected.name_count) co_return {};
  NameDigest actual;
  std::vector<std::string> names;
  for (bool is_last = false; !is_last && names.size() < expected.name_count;) {
    DCFS_CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                             co_await file_system_.read_directory(inode, names.empty() ? "" : names.back()));
    for (const proto::ReadDirectory::Entry& entry : page.entries) {
      if (names.size() < expected.name_count) actual.add_name(names.emplace_back(entry.name()));
    }
    is_last = page.is_last;
  }
  if (actual == expected) listing.positions.restore_first_names(std::move(names));
  co_return {};
}

Task<Status> DirectoryOperations::load_page(Listing& listing, InodeId inode, uint64_t position) {
  std::vector<Entry> page;
  if (position == 0) page.push_back({1, inode, S_IFDIR});
  if (position <= 1) {
    DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes attributes, co_await file_system_.get_attributes(inode));
    page.push_back({2, inode == state_.nodes.get_inode(kRootNode) ? inode : attributes.parent_id(), S_IFDIR});
  }
  const std::string after_name(
      position < DirectoryPositions::kFirstPosition ? "" : listing.positions.find_name(position).value_or(""));
  DCFS_CO_ASSIGN_OR_RETURN(const DirectoryPage loaded, co_await file_system_.read_directory(inode, after_name));
  page.reserve(page.size() + loaded.entries.size());
  for (const proto::ReadDirectory::Entry& entry : loaded.entries) {
    page.push_back({listing.positions.add_name(entry.name(), name_chunks_), entry.inode_id(), entry.file_type()});
  }
  if (position == 0) {
    listing.loaded_entry_count = loaded.entries.size();
  } else if (listing.loaded_entry_count && !listing.page.empty() && listing.page.back().position == position) {
    *listing.loaded_entry_count += loaded.entries.size();
  } else {
    listing.loaded_entry_count.reset();
  }
  listing.page = std::move(page);
  listing.is_last_page = loaded.is_last;
  co_return {};
}

// Every change of a directory is durable when it returns.
Task<Status> DirectoryOperations::sync(Request&, NodeId, int, fuse_file_info) { co_return {}; }

Task<Status> DirectoryOperations::release(Request&, NodeId node, fuse_file_info file) {
  if (listings_.erase(file.fh) > 0) state_.nodes.remove_handle(node);  // A restart can repeat the request.
  file_system_.get_restart_log().erase(make_digest_key(file.fh));
  file_system_.get_restart_log().erase(make_handle_key(file.fh));
  co_return {};
}

}  // namespace dcfs::fuse
