#include "simulation/random_faults/range_faults.h"

#include <cstring>

namespace dcfs::faults {
namespace {

constexpr uint64_t kMaxAssistantCount = 4;

Task<> alter_decoded_pieces(BufferChain& pieces) {
  if (pieces.empty()) co_return;
  const uint64_t percentile = get_random()() % 100;
  if (percentile < 5) {
    co_await sleep_for(get_random()() % 3000 * 1ms);
  } else if (percentile < 10) {
    Buffer& piece = pieces[get_random()() % pieces.size()];
    const Buffer copy = Buffer::allocate(piece.size());
    std::memcpy(copy.data(), piece.data(), piece.size());
    copy.data()[get_random()() % copy.size()] ^= 1;
    piece = copy;
  } else if (percentile < 12) {
    pieces.erase(pieces.begin());
  }
}

}  // namespace

void enable_range_faults(SimulatedClusterOptions& options, uint64_t& result_count) {
  options.edit_storage_options = [server_count = options.server_count, &result_count](StorageOptions& storage) {
    storage.alter_assistants = [server_count](std::vector<ServerId>& assistants) {
      for (uint64_t count = 1 + get_random()() % kMaxAssistantCount; count > 0; --count)
        assistants.push_back(get_random()() % server_count);
    };
    storage.alter_decoded_pieces = [&result_count](BufferChain& pieces) {
      ++result_count;
      return alter_decoded_pieces(pieces);
    };
  };
}

}  // namespace dcfs::faults
