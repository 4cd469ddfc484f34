#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string_view>

// The formats that overwrite little of a drive: only its first block, or others within its first 256 KiB.
namespace dcfs::drive {

// Returns the indexes of the blocks that can hold a signature.
std::set<uint64_t> list_signature_blocks();
// Returns the name of the format whose signature is in `block`, which is at `block_index`.
std::optional<std::string_view> find_foreign_signature(uint64_t block_index, std::string_view block);

}  // namespace dcfs::drive
