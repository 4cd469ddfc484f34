#include "fuse/mapped_pages.h"

#include <isa-l/crc64.h>

#include <algorithm>

namespace dcfs::fuse {
namespace {

constexpr size_t kMaxCopyBytes = 128 * kMiB;

// Never returns 0.
uint64_t compute_checksum(std::span<const uint8_t> page) {
  return std::max<uint64_t>(crc64_ecma_refl(0, page.data(), page.size()), 1);
}

// Copies the bytes of `page` that differ from `base` to `current`. Returns the offset after the last one, or 0.
size_t apply_stores(std::span<const uint8_t> page, std::span<const uint8_t> base, std::span<uint8_t> current,
                    size_t padding_offset) {
  const auto is_stored = [&](size_t index) {
    return page[index] != base[index] && (index < padding_offset || page[index] != 0);
  };
  size_t end = page.size();
  while (end > 0 && !is_stored(end - 1)) --end;
  for (size_t index = 0; index < end; ++index) current[index] = is_stored(index) ? page[index] : current[index];
  return end;
}

}  // namespace

MappedPages::MappedPages(FileSystem& file_system)
    : file_system_(file_system), zero_page_(page_size_), zero_checksum_(compute_checksum(zero_page_)) {}

void MappedPages::remove_handle(InodeId inode, FileHandle handle) {
  const auto file = files_.find(inode);
  if (file == files_.end()) return;
  file->second.handles.erase(handle);
  if (!file->second.handles.empty()) return;
  for (const auto& [page_index, copy] : file->second.copies) copies_.erase(copy);
  files_.erase(file);
}

void MappedPages::record_read(InodeId inode, uint64_t offset, uint64_t length, const BufferChain& data,
                              uint64_t cached_size) {
  const auto file = files_.find(inode);
  if (file == files_.end()) return;
  const Buffer bytes = flatten_chain(data);
  for (uint64_t position = 0; position < length; position += page_size_) {
    std::vector<uint8_t> page(page_size_);
    if (position < bytes.size()) {
      std::copy_n(bytes.data() + position, std::min(page_size_, bytes.size() - position), page.begin());
    }
    const uint64_t page_index = (offset + position) / page_size_;
    file->second.padding_offsets.erase(page_index);
    set_base(inode, file->second, page_index, std::move(page));
  }
  if (offset < cached_size && cached_size < offset + bytes.size() && cached_size % page_size_ != 0) {
    file->second.padding_offsets[cached_size / page_size_] = cached_size % page_size_;
  }
}

// The kernel has at most one request in progress for each page, and keeps `handle` open meanwhile.
Task<Status> MappedPages::write_back(InodeId inode, FileHandle handle, uint64_t offset, Buffer data) {
  if (!files_.contains(inode) || offset % page_size_ != 0) {
    co_return make_error(ErrorCode::kIoError, "write-back at offset {} of inode {:#x} is not from a mapping", offset,
                         inode);
  }
  const uint64_t first_index = offset / page_size_;
  const auto get_page = [&](uint64_t page_index) {
    const uint64_t position = (page_index - first_index) * page_size_;
    return data.get_span().subspan(position, std::min(page_size_, data.size() - position));
  };
  std::map<uint64_t, std::vector<uint8_t>> bases;
  Status status;
  const auto merge_pages = [&](std::span<uint8_t> contents) {
    const File& file = files_.at(inode);
    uint64_t changed_length = 0;
    for (uint64_t position = 0; position < contents.size(); position += page_size_) {
      const uint64_t page_index = first_index + position / page_size_;
      const std::span<uint8_t> current = contents.subspan(position, page_size_);
      const std::span<const uint8_t> found_base = find_base(file, page_index, current);
      if (found_base.empty()) {
        status = make_error(ErrorCode::kIoError,
                            "the page at offset {} of inode {:#x} has changed since it was mapped, and its copy was "
                            "evicted: the stores to it are not written",
                            offset + position, inode);
        continue;
      }
      const auto& base = bases.try_emplace(page_index, found_base.begin(), found_base.end()).first->second;
      const auto padding = file.padding_offsets.find(page_index);
      const size_t end = apply_stores(get_page(page_index), base, current,
                                      padding == file.padding_offsets.end() ? page_size_ : padding->second);
      if (end > 0) changed_length = position + end;
    }
    return changed_length;
  };
  DCFS_CO_RETURN_IF_ERROR(co_await file_system_.update(handle, offset, align_up(data.size(), page_size_), merge_pages));

  File& file = files_.at(inode);
  for (auto& [page_index, base] : bases) {
    const std::span<const uint8_t> page = get_page(page_index);
    std::ranges::copy(page, base.begin());
    file.padding_offsets.erase(page_index);
    if (page.size() < page_size_) file.padding_offsets[page_index] = page.size();
    set_base(inode, file, page_index, std::move(base));
  }
  co_return status;
}

Task<> MappedPages::restore_copy(InodeId inode, uint64_t offset) {
  auto file = files_.find(inode);
  const uint64_t page_index = offset / page_size_;
  if (file == files_.end() || offset % page_size_ == 0) co_return;
  if (!file->second.checksums.contains(page_index / kChecksumsPerGroup)) co_return;
  std::vector<uint8_t> current;
  if (find_base(file->second, page_index, current).empty()) {
    const auto data = co_await file_system_.read(*file->second.handles.begin(), page_index * page_size_, page_size_);
    file = files_.find(inode);
    // Without the copy, a write-back of the page reports the error.
    if (!data.is_ok() || file == files_.end()) co_return;
    current.resize(page_size_);
    copy_chain(*data, current);
  }
  // An existing copy becomes the latest.
  const std::span<const uint8_t> base = find_base(file->second, page_index, current);
  if (!base.empty()) set_base(inode, file->second, page_index, {base.begin(), base.end()});
}

void MappedPages::record_hole(InodeId inode, uint64_t begin, uint64_t end) {
  const auto file = files_.find(inode);
  if (file == files_.end()) return;
  for (const uint64_t offset : {begin, end}) {
    const uint64_t page_index = offset / page_size_;
    const std::span<const uint8_t> base = find_base(file->second, page_index, {});
    if (offset % page_size_ == 0 || base.empty()) continue;
    std::vector<uint8_t> page(base.begin(), base.end());
    const uint64_t page_offset = page_index * page_size_;
    std::fill(page.data() + (std::max(begin, page_offset) - page_offset),
              page.data() + std::min(end - page_offset, page_size_), 0);
    set_base(inode, file->second, page_index, std::move(page));
  }
}

std::span<const uint8_t> MappedPages::find_base(const File& file, uint64_t page_index,
                                                std::span<const uint8_t> current) const {
  if (const auto copy = file.copies.find(page_index); copy != file.copies.end()) return copy->second->bytes;
  const auto group = file.checksums.find(page_index / kChecksumsPerGroup);
  if (group == file.checksums.end()) return {};
  const uint64_t checksum = group->second[page_index % kChecksumsPerGroup];
  if (checksum == zero_checksum_) return zero_page_;
  return !current.empty() && compute_checksum(current) == checksum ? current : std::span<const uint8_t>();
}

void MappedPages::set_base(InodeId inode, File& file, uint64_t page_index, std::vector<uint8_t> bytes) {
  const uint64_t checksum = compute_checksum(bytes);
  file.checksums[page_index / kChecksumsPerGroup][page_index % kChecksumsPerGroup] = checksum;
  if (const auto previous = file.copies.extract(page_index)) copies_.erase(previous.mapped());
  if (checksum == zero_checksum_) return;
  file.copies[page_index] = copies_.insert(copies_.end(), {inode, page_index, std::move(bytes)});
  if (copies_.size() * page_size_ <= kMaxCopyBytes) return;
  files_.at(copies_.front().inode).copies.erase(copies_.front().page_index);
  copies_.pop_front();
}

}  // namespace dcfs::fuse
