#include "fuse/operations/name_chunks.h"

namespace dcfs::fuse {

std::string_view NameChunk::get_name(size_t index) const {
  const size_t begin = index == 0 ? 0 : name_ends[index - 1];
  return std::string_view(names).substr(begin, name_ends[index] - begin);
}

std::shared_ptr<const NameChunk> NameChunkPool::share_chunk(NameChunk chunk) {
  chunk.names.shrink_to_fit();
  const auto [entry, is_new] = chunks_->try_emplace(std::move(chunk));
  if (!is_new) return entry->second.lock();
  std::shared_ptr<const NameChunk> shared(&entry->first,
                                          [chunks = chunks_, entry](const NameChunk*) { chunks->erase(entry); });
  entry->second = shared;
  return shared;
}

}  // namespace dcfs::fuse
