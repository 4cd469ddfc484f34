#include "drive/piece_store.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "common/log.h"
#include "common/scope_exit.h"
#include "common/sparse_space_limits.h"
#include "drive/checksum_cache.h"
#include "drive/extent_discarder.h"
#include "drive/journal.h"

namespace dcfs {

namespace drive {

namespace {

// Holds the checksums of about 3,600 data pieces of 1 MiB.
constexpr uint64_t kChecksumCacheBytes = 4 * kMiB;
constexpr size_t kMaxQueuedDeletionsPerCall = 4096;
constexpr size_t kFreeExtentsPerTurn = 1024;
// The writes in flight of a sparse drive may take this part of its file system's space, which other drives share.
constexpr uint64_t kConcurrentSpaceDivisor = 32;

std::string describe_key(const PieceKey& key) {
  return fmt::format("the piece of stripe {} in group {}, slot {}", key.stripe, key.slot.group, key.slot.slot);
}

Status validate_piece(const PieceKey& key, const StripeLayout& layout, const StoredRange& piece) {
  if (!is_storable(key, layout)) {
    return make_error(ErrorCode::kInvalidArgument, "{} has an invalid slot or layout", describe_key(key));
  }
  const uint32_t checksum_size = get_piece_shape(key, layout).get_checksum_size();
  if (piece.data.size() == layout.piece_size && piece.checksums.size() == checksum_size) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} has {} data bytes and {} checksum bytes, expected {} and {}",
                    describe_key(key), piece.data.size(), piece.checksums.size(), layout.piece_size, checksum_size);
}

Status validate_range(const StripeLayout& layout, uint32_t offset, uint32_t length) {
  if (offset % kBlockSize == 0 && length % kBlockSize == 0 && uint64_t{offset} + length <= layout.piece_size) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "offset {} and length {} are not an aligned range of a piece of {} bytes", offset, length,
                    layout.piece_size);
}

// Returns the blocks that store `piece`. They share its data unless that is unaligned.
BufferChain encode_piece(const PieceShape& shape, const StoredRange& piece) {
  const bool is_aligned = reinterpret_cast<uintptr_t>(piece.data.data()) % kBlockSize == 0;
  BufferChain blocks{is_aligned ? piece.data : Buffer::copy_from(piece.data.get_span())};
  if (shape.checksum_block_count > 0) {
    blocks.push_back(Buffer::allocate_zeroed(shape.checksum_block_count * kBlockSize));
    std::memcpy(blocks.back().data(), piece.checksums.data(), piece.checksums.size());
  }
  return blocks;
}

std::string slice_checksums(const std::string& checksums, const PieceShape& shape, Extent range) {
  return checksums.substr(range.first_block * shape.checksum_stride, range.block_count * shape.checksum_stride);
}

// Returns the extents of the piece's blocks in `range` that are not in `omitted`.
ExtentList select_extents(const ExtentList& piece_extents, Extent range, const BlockSet& omitted) {
  ExtentList extents;
  for (uint64_t begin = range.first_block, end = begin; begin < range.get_end_block(); begin = ++end) {
    while (end < range.get_end_block() && !omitted[end]) ++end;
    if (end > begin) append_extents(extents, slice_extents(piece_extents, begin, end - begin));
  }
  return extents;
}

class JournaledPieceStore final : public PieceStore {
 public:
  JournaledPieceStore(BlockDevice& device, uint64_t bandwidth) : device_(device, bandwidth) {}
  // The pins of cancelled writes outlive the discarder.
  ~JournaledPieceStore() override { allocator_.set_free_observer(nullptr); }

  Task<Status> load() {
    // Waits for the cancelled writes of an earlier store on the same device.
    DCFS_CO_RETURN_IF_ERROR(co_await device_.sync());
    DCFS_CO_ASSIGN_OR_RETURN(const Superblock superblock, co_await load_superblock(device_));
    identity_ = superblock.identity;
    capacity_bytes_ = superblock.geometry.get_data_area().block_count * kBlockSize;
    DCFS_CO_RETURN_IF_ERROR(co_await journal_.emplace(device_, superblock, index_, allocator_).recover());
    if (device_.needs_discards()) start_discarder();
    co_return Status();
  }

  Task<Status> stage_piece(PieceKey key, StripeLayout layout, StoredRange piece, IoOrigin origin) override {
    DCFS_CO_RETURN_IF_ERROR(get_failure());
    DCFS_CO_RETURN_IF_ERROR(validate_piece(key, layout, piece));
    if (is_discarding_) co_return make_error(ErrorCode::kNoSpace, "the storage below the drive is full");
    const PieceShape shape = get_piece_shape(key, layout);
    DCFS_CO_ASSIGN_OR_RETURN(const ExtentList extents, allocate_extents(shape.get_block_count()));
    // Until the journal takes the extents over, an error or a cancellation frees them.
    const auto pin = allocator_.pin_allocation(extents);
    pin->deferred_extents = extents;
    if (discarder_) co_await discarder_->wait_for_discard(extents);
    Status status = co_await journal_->reserve_blocks();
    if (status.is_ok()) status = co_await write_extents(extents, encode_piece(shape, piece), origin, pin);
    if (status.get_code() == ErrorCode::kNoSpace) {
      if (refused_block_count_ == 0) DCFS_LOG_WARNING("{}; the drive counts as full meanwhile", status.get_message());
      refused_block_count_ = std::max<uint64_t>(refused_block_count_, shape.get_block_count());
    }
    DCFS_CO_RETURN_IF_ERROR(status);
    std::string inline_checksums = piece.checksums.substr(0, shape.get_inline_checksum_size());
    DCFS_CO_RETURN_IF_ERROR(journal_->append_record(PutRecord{key, layout, extents, std::move(inline_checksums)}));
    pin->deferred_extents.clear();

    // The cache may still hold the entry of an earlier piece at this block. Parity is rarely read.
    checksum_cache_.erase(extents.front().first_block);
    if (!layout.is_parity(layout.get_piece_index(key.stripe, key.slot.slot))) {
      checksum_cache_.insert(extents.front().first_block, std::move(piece.checksums));
    }
    co_return Status();
  }

  Task<Status> wait_for_commit() override { return journal_->wait_for_commit(); }

  Task<Result<StoredBlocks>> read_blocks(PieceKey key, uint32_t offset, uint32_t length, IoOrigin origin,
                                         BlockSet omitted) override {
    while (true) {
      const std::optional<PieceLocation> location = index_.find_location(key);
      if (!location) co_return make_error(ErrorCode::kNotFound, "{} is not on the drive", describe_key(key));
      DCFS_CO_RETURN_IF_ERROR(validate_range(location->layout, offset, length));
      const Extent range{offset / kBlockSize, length / kBlockSize};
      DCFS_CO_ASSIGN_OR_RETURN(std::optional<StoredBlocks> result,
                               co_await read_range(key, *location, range, omitted, origin));
      if (result) co_return *std::move(result);
    }
  }

  Task<Status> delete_pieces(std::vector<PieceKey> keys) override {
    size_t deletion_count = 0;
    for (const PieceKey& key : keys) {
      if (!index_.find_layout(key)) continue;
      DCFS_CO_RETURN_IF_ERROR(journal_->append_record(DeleteRecord{key}));
      if (++deletion_count % kMaxQueuedDeletionsPerCall == 0)
        DCFS_CO_RETURN_IF_ERROR(co_await journal_->wait_for_commit());
    }
    DCFS_CO_RETURN_IF_ERROR(co_await journal_->wait_for_commit());
    may_have_allocated_free_extents_ = true;
    co_return Status();
  }

  Task<Status> seal_group(GroupId group, uint64_t version) override {
    if (version > get_sealed_version(group)) {
      DCFS_CO_RETURN_IF_ERROR(journal_->append_record(SealRecord{group, version}));
      requested_seals_[group] = {version, ++seal_record_count_};
    }
    co_return co_await wait_for_seal(group);
  }

  uint64_t get_sealed_version(GroupId group) const override {
    const auto seal = requested_seals_.find(group);
    return seal == requested_seals_.end() ? index_.get_sealed_version(group) : seal->second.version;
  }

  std::vector<GroupId> list_sealed_groups() const override { return index_.list_sealed_groups(); }

  Task<Status> forget_group(GroupId group) override {
    if (get_sealed_version(group) > 0) {
      DCFS_CO_RETURN_IF_ERROR(journal_->append_record(ForgetRecord{group}));
      requested_seals_[group] = {0, ++seal_record_count_};
    }
    co_return co_await wait_for_seal(group);
  }

  std::optional<StripeLayout> find_piece(const PieceKey& key) const override { return index_.find_layout(key); }
  ExtentList list_extents(const PieceKey& key) const override {
    return index_.find_location(key).value_or(PieceLocation()).extents;
  }
  void mark_blocks_suspect(const PieceKey& key) override { journal_->add_suspect_extents(list_extents(key)); }
  const ExtentList& get_suspect_extents() const override { return journal_->get_suspect_extents(); }
  std::vector<SlotKey> list_slots() const override { return index_.list_slots(); }
  std::vector<PieceEntry> list_pieces(SlotKey slot) const override { return index_.list_pieces(slot); }
  std::vector<PieceEntry> list_unsorted_pieces(SlotKey slot) const override {
    return index_.list_unsorted_pieces(slot);
  }
  const DriveIdentity& get_identity() const override { return identity_; }

  DriveStatistics get_statistics() const override {
    DriveStatistics statistics = device_.get_statistics();
    statistics.capacity_bytes = capacity_bytes_;
    statistics.used_bytes = capacity_bytes_ - allocator_.get_free_block_count() * kBlockSize;
    statistics.has_allocation_failed = device_.has_allocation_failed();
    statistics.lacks_underlying_space = lacks_underlying_space();
    statistics.can_discard = device_.can_discard();
    statistics.has_discarded_free_extents =
        device_.can_discard() && discarder_ && discarder_->is_idle() && discards_.get_task_count() == 0;
    statistics.written_journal_bytes = journal_->count_written_blocks() * kBlockSize;
    statistics.busy_time = device_.get_busy_time();
    statistics.piece_count = index_.get_piece_count();
    statistics.damaged_journal_block_count = journal_->get_damaged_block_count();
    return statistics;
  }

  Duration estimate_queue_delay(TrafficClass traffic_class) const override {
    return device_.estimate_queue_delay(traffic_class);
  }
  uint64_t get_completed_bytes() const override { return device_.get_completed_bytes(); }
  Duration get_stall_duration() const override { return device_.get_stall_duration(); }
  void set_bandwidth(uint64_t bandwidth) override { device_.set_bandwidth(bandwidth); }
  double get_measured_bandwidth() const override { return device_.get_measured_bandwidth(); }
  Status get_failure() const override { return device_.get_failure(); }
  Task<Status> check_device() override {
    DCFS_CO_RETURN_IF_ERROR(co_await journal_->verify_device());
    if (is_discarding_) co_return Status();
    if (const auto space = device_.measure_sparse_space();
        !discarder_ && space && space->available_bytes < kLowFileSystemBytes)
      start_discarder();
    if (!lacks_underlying_space()) co_return Status();
    if (!discarder_ && std::exchange(may_have_allocated_free_extents_, false)) {
      is_discarding_ = true;
      discards_.spawn(discard_free_extents());
    } else if (refused_block_count_ > 0) {
      co_await probe_space();
    }
    co_return Status();
  }
  Task<Status> verify_journal() override { return journal_->verify_blocks(); }
  ScrubProgress get_scrub_progress() const override { return journal_->get_scrub_progress(); }
  void set_scrub_progress(const ScrubProgress& progress) override { journal_->set_scrub_progress(progress); }
  const GenerationMarks& get_generation_marks() const override { return journal_->get_generation_marks(); }
  void set_generation_marks(const GenerationMarks& marks) override { journal_->set_generation_marks(marks); }
  Task<Status> wait_for_generation_marks() override { return journal_->wait_for_generation_marks(); }
  void set_commit_marks(std::vector<CommitMark> marks) override { journal_->set_commit_marks(std::move(marks)); }

 private:
  // The allocator frees an extent only after its release is durable and its reads have ended.
  void start_discarder() {
    discarder_.emplace(device_, ExtentDiscarder::Options());
    allocator_.set_free_observer([this](Extent extent) { discarder_->add_free_extent(extent); });
    // A damaged journal block may become readable again, and list pieces in extents that seem free now.
    if (journal_->get_damaged_block_count() == 0) discards_.spawn(queue_free_extents());
  }

  // Pending discards are not stored, and a device may have been used before its format.
  Task<> queue_free_extents() {
    for (uint64_t first_block = 0;; co_await yield_now()) {
      const ExtentList extents = allocator_.list_free_extents(first_block, kFreeExtentsPerTurn);
      if (extents.empty()) co_return;
      for (const Extent& extent : extents) discarder_->add_free_extent(extent);
      first_block = extents.back().get_end_block();
    }
  }

  Result<ExtentList> allocate_extents(uint64_t block_count) {
    DCFS_ASSIGN_OR_RETURN(ExtentList extents, allocator_.allocate(block_count, /*avoids_end=*/!device_.can_discard()));
    if (discarder_) discarder_->remove_extents(extents);
    return extents;
  }

  // Refuses the last space of the file system below a sparse file, which the journals and the Raft stores need.
  Task<Status> write_extents(ExtentList extents, BufferChain blocks, IoOrigin origin,
                             std::shared_ptr<ExtentAllocator::Pin> pin) {
    const uint64_t size = get_total_size(blocks);
    while (const std::optional<SparseSpace> space = device_.measure_sparse_space()) {
      if (space->available_bytes < kMinFileSystemBytes + size)
        co_return make_error(ErrorCode::kNoSpace, "the file system below the drive has only {} free",
                             format_size(space->available_bytes));
      const uint64_t max_bytes = (space->available_bytes - kMinFileSystemBytes) / kConcurrentSpaceDivisor;
      if (in_flight_bytes_ == 0 || in_flight_bytes_ + size <= max_bytes) break;
      co_await write_ended_.wait();
    }
    in_flight_bytes_ += size;
    const client::ScopeExit guard([&] {
      in_flight_bytes_ -= size;
      write_ended_.notify_all();
    });
    co_return co_await device_.write(std::move(extents), std::move(blocks), origin, std::move(pin));
  }

  bool lacks_underlying_space() const {
    return refused_block_count_ > 0 || is_discarding_ || journal_->is_waiting_for_space();
  }

  // Returns their space to the storage below the device, where the journal or another drive needs it. It runs in the
  // background, so that no cancellation ends `is_discarding_` while a discard is in flight.
  Task<> discard_free_extents() {
    std::ignore = co_await device_.discard(allocator_.list_free_extents());  // An error only leaves space allocated.
    is_discarding_ = false;
  }

  // Writes as much as the device has refused, where the next piece would go.
  Task<> probe_space() {
    if (!(co_await journal_->reserve_blocks()).is_ok() || is_discarding_) co_return;
    const Result<ExtentList> extents = allocate_extents(refused_block_count_);
    if (extents.is_ok()) {
      const auto pin = allocator_.pin_allocation(*extents);
      pin->deferred_extents = *extents;
      if (discarder_) co_await discarder_->wait_for_discard(*extents);
      const Buffer zeros = Buffer::allocate_zeroed(count_blocks(*extents) * kBlockSize);
      if (!(co_await write_extents(*extents, {zeros}, TrafficClass::kClientWrite, pin)).is_ok()) co_return;
    }
    refused_block_count_ = 0;
  }

  // Reads the logical blocks `range` of a piece. Returns nothing if `location` became outdated.
  Task<Result<std::optional<StoredBlocks>>> read_range(PieceKey key, const PieceLocation& location, Extent range,
                                                       const BlockSet& omitted, IoOrigin origin) {
    const PieceShape shape = get_piece_shape(key, location.layout);
    const auto pin = allocator_.pin_allocation(location.extents);
    const bool is_cacheable = origin.traffic_class != TrafficClass::kMaintenance;
    ExtentList extents = select_extents(location.extents, range, omitted);
    const uint64_t data_size = count_blocks(extents) * kBlockSize;
    if (const std::string* checksums = is_cacheable ? checksum_cache_.find(pin->first_block) : nullptr) {
      StoredBlocks result{.checksums = slice_checksums(*checksums, shape, range)};
      DCFS_CO_ASSIGN_OR_RETURN(result.data, co_await device_.read_scattered(std::move(extents), origin));
      co_return std::optional(std::move(result));
    }

    std::optional<std::string> checksums;
    if (shape.checksum_block_count == 0) {
      DCFS_CO_ASSIGN_OR_RETURN(checksums,
                               co_await journal_->read_inline_checksums(key, location, origin.traffic_class));
      if (!checksums) co_return std::optional<StoredBlocks>();
    }
    append_extents(extents, slice_extents(location.extents, shape.data_block_count, shape.checksum_block_count));
    DCFS_CO_ASSIGN_OR_RETURN(const BufferChain blocks, co_await device_.read_scattered(std::move(extents), origin));
    if (!checksums)
      checksums = flatten_chain(slice_chain(blocks, data_size, shape.get_checksum_size())).get_string_view();

    StoredBlocks result{slice_chain(blocks, 0, data_size), slice_checksums(*checksums, shape, range)};
    if (is_cacheable) checksum_cache_.insert(pin->first_block, *std::move(checksums));
    co_return std::optional(std::move(result));
  }

  // Waits until the latest request for `group` is durable.
  Task<Status> wait_for_seal(GroupId group) {
    const auto request = requested_seals_.find(group);
    if (request == requested_seals_.end()) co_return get_failure();
    const uint64_t record_number = request->second.record_number;
    DCFS_CO_RETURN_IF_ERROR(co_await journal_->wait_for_commit());
    const auto latest = requested_seals_.find(group);
    if (latest != requested_seals_.end() && latest->second.record_number == record_number)
      requested_seals_.erase(latest);
    co_return Status();
  }

  struct SealRequest {
    uint64_t version = 0;  // 0 drops the seal.
    uint64_t record_number = 0;
  };

  DriveIdentity identity_;
  uint64_t capacity_bytes_ = 0;
  uint64_t refused_block_count_ = 0;             // Not 0 while the storage below the device is full.
  bool may_have_allocated_free_extents_ = true;  // In that storage.
  bool is_discarding_ = false;                   // No extent is allocated meanwhile.
  uint64_t in_flight_bytes_ = 0;                 // Of write_extents().
  Condition write_ended_;
  PieceIndex index_;
  std::map<GroupId, SealRequest> requested_seals_;  // Overrides the index until a caller has seen the commit.
  uint64_t seal_record_count_ = 0;
  ChecksumCache checksum_cache_{kChecksumCacheBytes};
  ExtentAllocator allocator_;  // Declared before the device, whose writes hold pins.
  ScheduledDevice device_;
  std::optional<Journal> journal_;
  std::optional<ExtentDiscarder> discarder_;  // If the device needs discards, or its file system was low on space.
  TaskScope discards_;
};

}  // namespace

}  // namespace drive

Task<Result<StoredRange>> PieceStore::read_piece(PieceKey key, uint32_t offset, uint32_t length, IoOrigin origin) {
  DCFS_CO_ASSIGN_OR_RETURN(StoredBlocks blocks, co_await read_blocks(key, offset, length, origin, /*omitted=*/{}));
  co_return StoredRange{flatten_chain(blocks.data), std::move(blocks.checksums)};
}

Task<Result<DriveIdentity>> PieceStore::read_identity(BlockDevice& device, std::vector<CommitMark>* commit_marks) {
  drive::ScheduledDevice scheduled_device(device, 0);
  DCFS_CO_ASSIGN_OR_RETURN(drive::Superblock superblock, co_await drive::load_superblock(scheduled_device));
  if (commit_marks != nullptr) *commit_marks = std::move(superblock.commit_marks);
  co_return std::move(superblock.identity);
}

Task<Status> PieceStore::check_for_foreign_data(BlockDevice& device, uint64_t format_id) {
  drive::ScheduledDevice scheduled_device(device, 0);
  co_return co_await drive::check_for_foreign_data(scheduled_device, format_id, scheduled_device.get_block_count());
}

Task<Status> PieceStore::format(BlockDevice& device, DriveIdentity identity) {
  drive::ScheduledDevice scheduled_device(device, 0);
  DCFS_CO_ASSIGN_OR_RETURN(drive::Superblock superblock,
                           drive::create_superblock(std::move(identity), scheduled_device.get_block_count()));
  // Waits for the cancelled writes of an earlier store. Its journal blocks are invalid under the new format id.
  DCFS_CO_RETURN_IF_ERROR(co_await scheduled_device.sync());
  drive::SuperblockWriter writer(scheduled_device, superblock);
  DCFS_CO_RETURN_IF_ERROR(co_await writer.initialize_copies({}));
  // No drive has format id 0, so this block serves only to locate the second superblock.
  const Buffer block = Buffer::allocate(kBlockSize);
  drive::encode_journal_block({.drive_block_count = superblock.geometry.block_count}, {}, block.get_span());
  const drive::Extent extent{superblock.geometry.get_journal_area().first_block, 1};
  co_return co_await scheduled_device.write({extent}, {block}, TrafficClass::kControl);
}

Task<Result<std::unique_ptr<PieceStore>>> PieceStore::open(BlockDevice& device, uint64_t bandwidth) {
  auto store = std::make_unique<drive::JournaledPieceStore>(device, bandwidth);
  DCFS_CO_RETURN_IF_ERROR(co_await store->load());
  co_return std::unique_ptr<PieceStore>(std::move(store));
}

}  // namespace dcfs
