#include "common/inode_number.h"

#include <bit>
#include <charconv>

namespace dcfs {
namespace {

// The shard is in an exponential Golomb code: tier t has 64 << t shards. From its lowest bit, `number - 1` consists of
// t ones, a zero, the shard's index within its tier, and `counter - 1`.
constexpr int kFirstIndexBitCount = 6;
constexpr int kMaxTier = 4;  // It ends with shard 1,983.

constexpr uint64_t get_tier_size(int tier) { return uint64_t{1} << (kFirstIndexBitCount + tier); }
constexpr ShardId get_first_shard(int tier) { return get_tier_size(tier) - get_tier_size(0); }
constexpr int get_code_bit_count(int tier) { return 2 * tier + 1 + kFirstIndexBitCount; }

static_assert(get_code_bit_count(kMaxTier) + kShardShift < 64);

}  // namespace

uint64_t to_inode_number(InodeId id) {
  const ShardId shard = get_owner_shard(id);
  const uint64_t counter = id - make_sharded_id(shard, 0);
  if (counter == 0) return 0;
  const int tier = std::bit_width(shard / get_tier_size(0) + 1) - 1;
  const uint64_t code = uint64_t{shard - get_first_shard(tier)} << (tier + 1) | ((uint64_t{1} << tier) - 1);
  return ((counter - 1) << get_code_bit_count(tier) | code) + 1;
}

InodeId to_inode_id(uint64_t number) {
  const uint64_t bits = number - 1;
  const int tier = std::countr_one(bits);
  if (tier > kMaxTier) return 0;
  const uint64_t counter = (bits >> get_code_bit_count(tier)) + 1;
  if (get_owner_shard(counter) != 0) return 0;
  return make_sharded_id(get_first_shard(tier) + (bits >> (tier + 1)) % get_tier_size(tier), counter);
}

Status convert_inode_ids(const Status& error) {
  std::string message;
  const char* const end = error.get_message().data() + error.get_message().size();
  for (const char* position = error.get_message().data(); position != end;) {
    message += *position++;
    if (!message.ends_with("inode ") && !message.ends_with("directory ")) continue;
    InodeId id = 0;
    const std::from_chars_result result = std::from_chars(position, end, id);
    if (result.ec != std::errc()) continue;
    message += std::to_string(to_inode_number(id));
    position = result.ptr;
  }
  return {error.get_code(), std::move(message)};
}

}  // namespace dcfs
