#pragma once

#include <compare>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace dcfs::fuse {

// Consecutive names of a directory stream.
struct NameChunk {
  void add_name(std::string_view name) { name_ends.push_back(names.append(name).size()); }
  std::string_view get_name(size_t index) const;
  auto operator<=>(const NameChunk&) const = default;

  std::string names;
  std::vector<uint32_t> name_ends;
};

// Keeps one copy of equal chunks, which the streams of an unchanged directory have.
class NameChunkPool {
 public:
  // The chunk is freed with the last of its pointers, which may outlive the pool.
  std::shared_ptr<const NameChunk> share_chunk(NameChunk chunk);

 private:
  using Chunks = std::map<NameChunk, std::weak_ptr<const NameChunk>>;

  std::shared_ptr<Chunks> chunks_ = std::make_shared<Chunks>();
};

}  // namespace dcfs::fuse
