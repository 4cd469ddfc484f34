#include "drive/foreign_signature.h"

#include "common/units.h"

namespace dcfs::drive {
namespace {

using namespace std::string_view_literals;

struct Signature {
  std::string_view name;
  uint64_t offset;
  std::string_view magic;
};

constexpr Signature kSignatures[] = {
    {"Linux RAID 1.1", 0, "\xfc\x4e\x2b\xa9"},
    {"Ceph BlueStore", 0, "bluestore block device"},
    {"LVM", 512, "LABELONE"},
    {"swap space", 4 * kKiB - 10, "SWAPSPACE2"},
    {"a hibernation image", 4 * kKiB - 10, "S1SUSPEND"},
    {"Linux RAID 1.2", 4 * kKiB, "\xfc\x4e\x2b\xa9"},
    {"bcache", 4 * kKiB + 24, "\xc6\x85\x73\xf6\x4e\x1a\x45\xca"},
    {"bcachefs", 4 * kKiB + 24, "\xc6\x85\x73\xf6\x66\xce\x90\xa9"},
    {"GPT", 4 * kKiB, "EFI PART"},
    {"OCFS2", 8 * kKiB, "OCFSV2"},
    {"ZFS", 16 * kKiB, "\x01\x01\0\0\0\0\0\0\0\0\0\x01"sv},
    {"JFS", 32 * kKiB, "JFS1"},
    {"ISO 9660", 32 * kKiB + 1, "CD001"},
    {"UDF", 32 * kKiB + 1, "BEA01"},
    {"GFS2", 64 * kKiB, "\x01\x16\x19\x70"},
    {"ReiserFS", 64 * kKiB + 52, "ReIsEr"},
    {"Btrfs", 64 * kKiB + 64, "_BHRfS_M"},
};

}  // namespace

std::set<uint64_t> list_signature_blocks() {
  std::set<uint64_t> indexes;
  for (const Signature& signature : kSignatures) indexes.insert(signature.offset / kBlockSize);
  return indexes;
}

std::optional<std::string_view> find_foreign_signature(uint64_t block_index, std::string_view block) {
  for (const Signature& signature : kSignatures) {
    if (signature.offset / kBlockSize == block_index &&
        block.substr(signature.offset % kBlockSize).starts_with(signature.magic)) {
      return signature.name;
    }
  }
  return std::nullopt;
}

}  // namespace dcfs::drive
