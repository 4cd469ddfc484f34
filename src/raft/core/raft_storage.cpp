#include "raft/core/raft_storage.h"

#include <algorithm>

namespace dcfs::raft {
namespace {

constexpr uint64_t kFormatVersion = 1;

constexpr char kAppliedIndexKey[] = "a";
constexpr char kBaseKey[] = "b";
constexpr char kCommitIndexKey[] = "c";
constexpr char kHardStateKey[] = "h";
constexpr char kStatePrefixKey[] = "p";
constexpr char kVersionKey[] = "v";
constexpr char kLogPrefix = 'l';
// The applied state is under one of these, and a snapshot is staged under the other.
constexpr char kFirstStatePrefix = 'x';
constexpr char kSecondStatePrefix = 'y';

// No real index or term comes near this, and the margin keeps arithmetic on them from overflowing.
constexpr uint64_t kMaxIndexOrTerm = uint64_t{1} << 62;

constexpr int kMaxTermGapCount = 64;
constexpr uint64_t kMaxCachedBytes = 4 * kMiB;
constexpr uint64_t kMaxCachedEntryCount = 4096;

// Big-endian, so that keys sort by index.
std::string encode_integer(uint64_t value) {
  std::string bytes(sizeof(value), '\0');
  for (auto byte = bytes.rbegin(); byte != bytes.rend(); ++byte, value >>= 8) *byte = static_cast<char>(value);
  return bytes;
}

std::optional<uint64_t> decode_integer(const std::optional<std::string>& bytes) {
  if (!bytes || bytes->size() != sizeof(uint64_t)) return std::nullopt;
  uint64_t value = 0;
  for (const char byte : *bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

std::string make_log_key(uint64_t index) { return add_prefix(kLogPrefix, encode_integer(index)); }

bool parse_record(const std::optional<std::string>& bytes, google::protobuf::MessageLite& record) {
  return bytes && record.ParseFromString(*bytes);
}

void erase_prefix(char prefix, WriteBatch& batch) { batch.erase_range({prefix}, get_prefix_end(prefix)); }

void put_header_records(const proto::RaftHardState& hard_state, const proto::RaftLogBase& base, WriteBatch& batch) {
  batch.put(kVersionKey, encode_integer(kFormatVersion));
  batch.put(kHardStateKey, hard_state.SerializeAsString());
  batch.put(kBaseKey, base.SerializeAsString());
  batch.put(kAppliedIndexKey, encode_integer(base.index()));
  batch.put(kStatePrefixKey, {kFirstStatePrefix});
}

}  // namespace

RaftStorage::RaftStorage(std::unique_ptr<KeyValueStore> store)
    : store_(std::move(store)), state_(*store_, kFirstStatePrefix) {}

void RaftStorage::format_store(KeyValueStore& store, const Membership& initial_membership, uint64_t first_term) {
  WriteBatch batch;
  proto::RaftHardState hard_state;
  if (!initial_membership.members().empty()) {
    // This term has no leader, so no other entry can have this index and term.
    hard_state.set_term(first_term + 1);
    Entry entry;
    entry.set_term(first_term + 1);
    *entry.mutable_membership() = initial_membership;
    batch.put(make_log_key(1), entry.SerializeAsString());
  }
  put_header_records(hard_state, {}, batch);
  store.write(batch);
}

void RaftStorage::import_page(KeyValueStore& store, const proto::StatePage& page) {
  WriteBatch batch;
  for (const auto& pair : page.pairs()) batch.put(add_prefix(kFirstStatePrefix, pair.key()), pair.value());
  store.write(batch);
}

void RaftStorage::finish_import(KeyValueStore& store, const proto::RaftLogBase& base) {
  proto::RaftHardState hard_state;
  hard_state.set_term(base.term());
  WriteBatch batch;
  put_header_records(hard_state, base, batch);
  store.write(batch);
}

Result<std::unique_ptr<RaftStorage>> RaftStorage::load(std::unique_ptr<KeyValueStore> store) {
  std::unique_ptr<RaftStorage> storage(new RaftStorage(std::move(store)));
  storage->status_ = storage->load_records();
  if (storage->status_.is_ok()) storage->status_ = storage->load_log();
  DCFS_RETURN_IF_ERROR(storage->get_status());
  storage->durable_point_ = storage->get_current_point();
  storage->saved_commit_index_ =
      std::min(decode_integer(storage->store_->get(kCommitIndexKey)).value_or(0), storage->get_last_index());
  return storage;
}

Status RaftStorage::load_records() {
  const auto version = decode_integer(store_->get(kVersionKey));
  if (version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "Raft store has format version {}, but the newest supported is {}",
                      *version, kFormatVersion);
  }
  const auto applied_index = decode_integer(store_->get(kAppliedIndexKey));
  const auto state_prefix = store_->get(kStatePrefixKey);
  const bool has_state_prefix =
      state_prefix == std::string{kFirstStatePrefix} || state_prefix == std::string{kSecondStatePrefix};
  proto::RaftLogBase base;
  if (!version || !applied_index || !has_state_prefix || !parse_record(store_->get(kBaseKey), base) ||
      !parse_record(store_->get(kHardStateKey), hard_state_)) {
    return make_error(ErrorCode::kCorruption, "Raft store has a missing or invalid header record");
  }
  if (std::max({base.index(), base.term(), get_term()}) > kMaxIndexOrTerm || base.membership_index() > base.index()) {
    return make_error(ErrorCode::kCorruption, "Raft store has term {} and the invalid log base {}", get_term(),
                      base.ShortDebugString());
  }
  applied_index_ = *applied_index;
  state_.set_prefix(state_prefix->front());
  set_base(std::move(base));
  return {};
}

Status RaftStorage::load_log() {
  bool is_valid = true;
  store_->scan(make_log_key(get_base_index() + 1), get_prefix_end(kLogPrefix), [&](auto key, auto value) {
    Entry entry;
    is_valid = key == make_log_key(get_last_index() + 1) && entry.ParseFromArray(value.data(), value.size());
    if (is_valid) add_entry(std::move(entry), value.size());
    return is_valid;
  });
  if (is_valid && applied_index_ >= get_base_index() && applied_index_ <= get_last_index()) return {};
  return make_error(ErrorCode::kCorruption, "Raft log is invalid after index {} (base index {}, applied index {})",
                    get_last_index(), get_base_index(), applied_index_);
}

std::shared_ptr<const KeyValueReader> RaftStorage::create_state_snapshot() {
  struct StateSnapshot {
    StateSnapshot(std::unique_ptr<KeyValueReader> store_snapshot, char prefix)
        : store(std::move(store_snapshot)), state(*store, prefix) {}

    std::unique_ptr<KeyValueReader> store;
    PrefixReader state;
  };
  const auto snapshot = std::make_shared<StateSnapshot>(create_store_snapshot(), get_state_prefix());
  return {snapshot, &snapshot->state};
}

Status RaftStorage::get_status() const {
  DCFS_RETURN_IF_ERROR(store_->get_status());
  return status_;
}

void RaftStorage::stop(Status reason) {
  if (status_.is_ok()) status_ = std::move(reason);
}

void RaftStorage::save_commit_index(uint64_t index) {
  if (index <= saved_commit_index_) return;
  saved_commit_index_ = index;
  pending_entries_.put(kCommitIndexKey, encode_integer(index));
  needs_sync_ = true;
}

void RaftStorage::save_hard_state(proto::RaftHardState hard_state) {
  // This happens every second, which bounds the age of the stored state.
  write_state();
  hard_state_ = std::move(hard_state);
  WriteBatch batch;
  batch.put(kHardStateKey, hard_state_.SerializeAsString());
  write_durably(batch);
}

uint64_t RaftStorage::get_entry_term(uint64_t index) const {
  DCFS_CHECK(index >= get_base_index() && index <= get_last_index());
  return index == get_base_index() ? base_.term() : summaries_[index - get_base_index() - 1].term;
}

uint64_t RaftStorage::get_end_offset(uint64_t index) const {
  return index == get_base_index() ? base_offset_ : summaries_[index - get_base_index() - 1].end_offset;
}

bool RaftStorage::has_entry(uint64_t index, uint64_t term) const {
  return index < get_base_index() || (index <= get_last_index() && get_entry_term(index) == term);
}

std::shared_ptr<const Entry> RaftStorage::read_entry(uint64_t index) const {
  DCFS_CHECK(index > get_base_index() && index <= get_last_index());
  const uint64_t distance = get_last_index() - index;
  if (distance < cached_entries_.size()) return cached_entries_[cached_entries_.size() - 1 - distance];
  write_pending_entries();
  auto entry = std::make_shared<Entry>();
  if (parse_record(store_->get(make_log_key(index)), *entry)) return entry;
  status_ = make_error(ErrorCode::kCorruption, "Raft log entry {} is missing or invalid", index);
  return nullptr;
}

void RaftStorage::write_entries(uint64_t first_index, std::vector<Entry> entries) {
  DCFS_CHECK(first_index > applied_index_ && first_index <= get_last_index() + 1);
  truncate_log(first_index - 1, pending_entries_);
  for (Entry& entry : entries) {
    pending_entries_.put(make_log_key(get_last_index() + 1), entry.SerializeAsString());
    add_entry(std::move(entry), pending_entries_.operations.back().operand.size());
  }
  needs_sync_ = true;
}

void RaftStorage::add_entry(Entry entry, uint64_t encoded_size) {
  summaries_.push_back({entry.term(), get_end_offset(get_last_index()) + encoded_size});
  if (entry.has_membership()) memberships_[get_last_index()] = entry.membership();
  cached_entries_.push_back(std::make_shared<const Entry>(std::move(entry)));
  while (cached_entries_.size() > kMaxCachedEntryCount ||
         count_bytes_after(get_last_index() - cached_entries_.size()) > kMaxCachedBytes) {
    cached_entries_.pop_front();
  }
}

void RaftStorage::truncate_log(uint64_t last_index, WriteBatch& batch) {
  if (last_index == get_last_index()) return;
  batch.erase_range(make_log_key(last_index + 1), make_log_key(get_last_index() + 1));
  while (get_last_index() > last_index) {
    summaries_.pop_back();
    if (!cached_entries_.empty()) cached_entries_.pop_back();
  }
  memberships_.erase(memberships_.upper_bound(last_index), memberships_.end());
  syncing_point_.last_index = std::min(syncing_point_.last_index, last_index);
  durable_point_.last_index = std::min(durable_point_.last_index, last_index);
}

void RaftStorage::compact_log(const RaftOptions& options, uint64_t needed_index) {
  const auto exceeds_retention = [&](uint64_t base_index, uint64_t last_index, uint64_t factor) {
    return last_index - base_index > factor * options.retained_entry_count ||
           get_end_offset(last_index) - get_end_offset(base_index) > factor * options.retained_bytes;
  };
  // Compacting in large steps keeps the number of range tombstones small.
  uint64_t index = get_base_index();
  const uint64_t max_index = std::clamp(needed_index, index, applied_index_);
  if (!exceeds_retention(index, applied_index_, 2) || !exceeds_retention(index, max_index, 1)) return;
  while (index < max_index && exceeds_retention(index, applied_index_, 1)) ++index;

  write_state();
  proto::RaftLogBase base = describe_prefix(index);
  WriteBatch batch;
  batch.erase_range(make_log_key(get_base_index() + 1), make_log_key(index + 1));
  batch.put(kBaseKey, base.SerializeAsString());
  store_->write(batch);
  base_offset_ = get_end_offset(index);
  summaries_.erase(summaries_.begin(), summaries_.begin() + static_cast<ptrdiff_t>(index - get_base_index()));
  while (cached_entries_.size() > summaries_.size()) cached_entries_.pop_front();
  set_base(std::move(base));
}

void RaftStorage::set_base(proto::RaftLogBase base) {
  base_ = std::move(base);
  memberships_.erase(memberships_.begin(), memberships_.upper_bound(base_.index()));
  memberships_[base_.membership_index()] = base_.membership();
}

proto::RaftLogBase RaftStorage::describe_prefix(uint64_t index) const {
  const auto& [membership_index, membership] = *std::prev(memberships_.upper_bound(index));
  proto::RaftLogBase base;
  base.set_index(index);
  base.set_term(get_entry_term(index));
  base.set_membership_index(membership_index);
  *base.mutable_membership() = membership;
  auto& gaps = *base.mutable_term_gaps() = base_.term_gaps();
  for (uint64_t entry_index = get_base_index() + 1; entry_index <= index; ++entry_index) {
    const uint64_t term = get_entry_term(entry_index);
    if (term < get_entry_term(entry_index - 1) + kRecoveryTermGap) continue;
    if (gaps.size() == kMaxTermGapCount) gaps.DeleteSubrange(0, 1);
    proto::RaftTermGap& gap = *gaps.Add();
    gap.set_index(entry_index);
    gap.set_term(term);
  }
  return base;
}

void RaftStorage::apply_next_entry(const std::function<void(KeyValueTransaction&)>& update) {
  update(state_cache_);
  ++applied_index_;
  if (state_cache_.is_full()) write_state();
}

void RaftStorage::write_pending_entries() const {
  if (!pending_entries_.operations.empty()) store_->write(std::exchange(pending_entries_, {}));
}

void RaftStorage::write_state() {
  write_pending_entries();
  WriteBatch batch = state_cache_.take_batch(state_.get_prefix());
  batch.put(kAppliedIndexKey, encode_integer(applied_index_));
  store_->write(batch);
}

std::unique_ptr<KeyValueReader> RaftStorage::create_store_snapshot() {
  write_state();
  return store_->create_snapshot();
}

char RaftStorage::get_staging_prefix() const {
  return state_.get_prefix() == kFirstStatePrefix ? kSecondStatePrefix : kFirstStatePrefix;
}

void RaftStorage::stage_snapshot_chunk(const proto::InstallRaftSnapshot::Request& chunk) {
  WriteBatch batch;
  if (chunk.chunk_index() == 0) erase_prefix(get_staging_prefix(), batch);
  for (const auto& pair : chunk.pairs()) batch.put(add_prefix(get_staging_prefix(), pair.key()), pair.value());
  write_durably(batch);
}

void RaftStorage::install_staged_snapshot(const proto::RaftLogBase& base) {
  write_state();
  WriteBatch batch;
  truncate_log(get_base_index(), batch);
  erase_prefix(state_.get_prefix(), batch);
  state_.set_prefix(get_staging_prefix());
  applied_index_ = base.index();
  set_base(base);
  batch.put(kStatePrefixKey, {state_.get_prefix()});
  batch.put(kAppliedIndexKey, encode_integer(applied_index_));
  batch.put(kBaseKey, base.SerializeAsString());
  write_durably(batch);
}

void RaftStorage::write_durably(const WriteBatch& batch) {
  write_pending_entries();
  store_->write(batch);
  needs_sync_ = true;
}

Task<Status> RaftStorage::sync() {
  write_pending_entries();
  needs_sync_ = false;
  syncing_point_ = get_current_point();
  DCFS_CO_RETURN_IF_ERROR(co_await store_->sync());
  durable_point_ = syncing_point_;
  co_return status_;
}

}  // namespace dcfs::raft
