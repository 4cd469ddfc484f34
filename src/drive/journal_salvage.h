#pragma once

#include "drive/journal_ring.h"
#include "drive/piece_index.h"

// What can be saved of a journal that has damaged blocks.
namespace dcfs::drive {

// Searches a damaged `block` for the other fields of `record`, and returns the inline checksums that follow them. They
// may be wrong, like any stored checksum.
std::optional<std::string> salvage_inline_checksums(const PutRecord& record, const Buffer& block);

// Returns the put records of a damaged `block` whose pieces are in `data_area` and, if readable, match their checksums.
// Returns none unless the damage is one byte, or only in unused bytes.
Task<Result<std::vector<JournalRecord>>> salvage_put_records(ScheduledDevice& device, Extent data_area, Buffer block);

// A piece is back in `index` if its deletion is in a damaged block, or if its record was in a block that only an
// earlier replay found damaged. Removes those whose blocks a later record has taken, and returns the sequences of their
// records.
std::set<uint64_t> remove_overwritten_pieces(PieceIndex& index, JournalWindow window);

}  // namespace dcfs::drive
