#include "fuse/directory_operations.h"

namespace dcfs::fuse {

namespace {

proto::ReadDirectory::Entry make_directory_entry(std::string name, InodeId inode) {
  proto::ReadDirectory::Entry entry;
  entry.set_name(std::move(name));
  entry.set_inode_id(inode);
  entry.set_file_type(S_IFDIR);
  return entry;
}

}  // namespace

Task<Status> DirectoryOperations::open(Request& request, InodeId, fuse_file_info file) {
  file.fh = next_handle_++;
  if (fuse_reply_open(request.release(), &file) == 0) listings_[file.fh] = std::make_shared<Listing>();
  co_return {};
}

Task<Status> DirectoryOperations::read(Request& request, InodeId inode, size_t capacity, off_t offset,
                                       fuse_file_info file) {
  const std::shared_ptr<Listing> listing = listings_.at(file.fh);
  size_t position = offset;
  if (position == 0) *listing = {};
  // An offset that this handle has not returned is beyond the end.
  if (position >= listing->name_ends.size()) co_return {};

  const DirectoryPage& page = listing->page;
  // `page_offset` belongs to the last entry of the previous page, which after a seek does not precede this one.
  const size_t page_end = listing->page_offset + page.entries.size();
  if (position <= listing->page_offset || (position == page_end && !page.is_last)) {
    DCFS_CO_RETURN_IF_ERROR(co_await load_page(*listing, inode, position));
    position = listing->page_offset;
  }

  std::string reply(capacity, '\0');
  size_t size = 0;
  for (; position < listing->page_offset + page.entries.size(); ++position) {
    const proto::ReadDirectory::Entry& entry = page.entries[position - listing->page_offset];
    struct stat status{};
    status.st_ino = entry.inode_id();
    status.st_mode = entry.file_type();
    const size_t entry_size = fuse_add_direntry(request.get_native(), reply.data() + size, capacity - size,
                                                entry.name().c_str(), &status, position + 1);
    if (entry_size > capacity - size) break;
    size += entry_size;
  }
  request.reply_bytes(std::string_view(reply).substr(0, size));
  co_return {};
}

Task<Status> DirectoryOperations::load_page(Listing& listing, InodeId inode, size_t offset) {
  const size_t name_begin = listing.name_ends[std::max<size_t>(offset, 1) - 1];
  std::string after_name = listing.names.substr(name_begin, listing.name_ends[offset] - name_begin);
  std::vector<proto::ReadDirectory::Entry> dot_entries;
  if (offset == 0) dot_entries.push_back(make_directory_entry(".", inode));
  if (offset == 0 || after_name == ".") {
    DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes attributes, co_await file_system_.get_attributes(inode));
    dot_entries.push_back(make_directory_entry("..", inode == kRootInode ? inode : attributes.parent_id()));
  }
  if (after_name == "." || after_name == "..") after_name.clear();

  DCFS_CO_ASSIGN_OR_RETURN(listing.page, co_await file_system_.read_directory(inode, std::move(after_name)));
  listing.page.entries.insert(listing.page.entries.begin(), dot_entries.begin(), dot_entries.end());
  listing.page_offset = listing.name_ends.size() - 1;
  for (const proto::ReadDirectory::Entry& entry : listing.page.entries) {
    listing.names += entry.name();
    listing.name_ends.push_back(listing.names.size());
  }
  co_return {};
}

// Every change of a directory is durable when it returns.
Task<Status> DirectoryOperations::sync(Request&, InodeId, int, fuse_file_info) { co_return {}; }

Task<Status> DirectoryOperations::release(Request&, InodeId, fuse_file_info file) {
  listings_.erase(file.fh);
  co_return {};
}

}  // namespace dcfs::fuse
