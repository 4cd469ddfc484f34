#include "drive/blank_device.h"

#include <algorithm>
#include <set>

#include "common/units.h"

namespace dcfs {
namespace {

constexpr uint64_t kWindowSize = kMiB;
constexpr uint64_t kEdgeWindowCount = 4;
constexpr uint64_t kInteriorWindowCount = 64;

struct Window {
  uint64_t offset;
  uint64_t size;
};

std::vector<Window> list_sample_windows(const BlockDevice& device) {
  const uint64_t device_size = align_down(device.get_size(), kBlockSize);
  const uint64_t window_count = divide_round_up(device_size, kWindowSize);
  if (window_count == 0) return {};
  std::set<uint64_t> indexes;
  for (uint64_t index = 0; index < std::min(kEdgeWindowCount, window_count); ++index) {
    indexes.insert({index, window_count - 1 - index});
  }
  for (uint64_t part = 0; part < kInteriorWindowCount; ++part)
    indexes.insert(window_count * part / kInteriorWindowCount);
  std::vector<Window> windows;
  windows.reserve(indexes.size());
  for (const uint64_t index : indexes) {
    windows.push_back({index * kWindowSize, std::min(kWindowSize, device_size - index * kWindowSize)});
  }
  return windows;
}

}  // namespace

Task<Status> check_device_is_blank(BlockDevice& device) {
  for (const Window& window : list_sample_windows(device)) {
    const Buffer contents = Buffer::allocate(window.size);
    DCFS_CO_RETURN_IF_ERROR(co_await device.read(window.offset, contents));
    if (const size_t offset = contents.get_string_view().find_first_not_of('\0'); offset != std::string::npos) {
      co_return make_error(ErrorCode::kAlreadyExists, "the device holds unknown data at offset {}",
                           window.offset + offset);
    }
  }
  co_return Status();
}

Task<Status> erase_device(BlockDevice& device) {
  const Buffer zeros = Buffer::allocate_zeroed(kWindowSize);
  for (const Window& window : list_sample_windows(device)) {
    DCFS_CO_RETURN_IF_ERROR(co_await device.write(window.offset, {zeros.slice(0, window.size)}));
  }
  co_return co_await device.sync();
}

}  // namespace dcfs
