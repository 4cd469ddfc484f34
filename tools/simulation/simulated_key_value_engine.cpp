#include "simulation/simulated_key_value_engine.h"

#include <deque>
#include <set>

#include "simulation/simulator.h"

namespace dcfs {
namespace {

constexpr Duration kMinimumSyncTime = 100us;
constexpr Duration kMaximumSyncTime = 1ms;
constexpr int kPairsPerBlock = 8;

using Pairs = std::map<std::string, std::string, std::less<>>;
// The values that a batch replaced, in the order of its updates.
using UndoRecord = std::vector<std::pair<std::string, std::optional<std::string>>>;

Status make_full_disk_error() { return {ErrorCode::kNoSpace, "the simulated disk is full"}; }

std::optional<std::string> get_value(const Pairs& pairs, std::string_view key) {
  const auto pair = pairs.find(key);
  return pair == pairs.end() ? std::nullopt : std::optional(pair->second);
}

void scan_pairs(const Pairs& pairs, std::string_view begin, std::string_view end,
                const KeyValueReader::Visitor& visitor) {
  for (auto pair = pairs.lower_bound(begin); pair != pairs.end() && pair->first < end; ++pair) {
    if (!visitor(pair->first, pair->second)) return;
  }
}

void set_value(Pairs& pairs, const std::string& key, std::optional<std::string> value) {
  if (value) {
    pairs.insert_or_assign(key, *std::move(value));
  } else {
    pairs.erase(key);
  }
}

void block_thread(Duration duration) {
  if (duration > 0s) dynamic_cast<SimulatedProcess&>(Executor::get_current()).consume_cpu(duration);
}

// Its scans bypass the cache, and wait for `block_latency` for each kPairsPerBlock pairs.
class Snapshot : public KeyValueReader {
 public:
  Snapshot(Pairs pairs, Duration block_latency) : pairs_(std::move(pairs)), block_latency_(block_latency) {}

  std::optional<std::string> get(std::string_view key) const override { return get_value(pairs_, key); }
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override {
    Duration duration{};
    scan_pairs(pairs_, begin, end, [&](std::string_view key, std::string_view value) {
      duration += block_latency_ / kPairsPerBlock;
      return visitor(key, value);
    });
    if (background_duration_) {
      *background_duration_ += duration;
    } else {
      block_thread(duration);
    }
  }

  Task<Status> read_in_background(ReadFunction function) const override {
    background_duration_ = 0s;
    function(*this);
    if (const Duration duration = *std::exchange(background_duration_, {}); duration > 0s) co_await sleep_for(duration);
    co_return Status();
  }

 private:
  Pairs pairs_;
  Duration block_latency_;
  mutable std::optional<Duration> background_duration_;
};

struct KeyRead {
  std::string key;
  bool is_scanned = false;
};

// Appends each key that is read to a list.
class KeyRecorder : public KeyValueReader {
 public:
  KeyRecorder(const Pairs& pairs, std::vector<KeyRead>& reads) : pairs_(pairs), reads_(reads) {}

  std::optional<std::string> get(std::string_view key) const override {
    return get_value(pairs_, reads_.emplace_back(std::string(key)).key);
  }
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override {
    scan_pairs(pairs_, begin, end, [&](std::string_view key, std::string_view value) {
      reads_.push_back({std::string(key), /*is_scanned=*/true});
      return visitor(key, value);
    });
  }

 private:
  const Pairs& pairs_;
  std::vector<KeyRead>& reads_;
};

}  // namespace

struct SimulatedKeyValueEngine::Contents {
  Pairs pairs;
  std::deque<UndoRecord> unsynced_batches;
  uint64_t synced_batch_count = 0;
  Status status;
  Status damage;
};

class SimulatedKeyValueEngine::Store : public KeyValueStore {
 public:
  Store(SimulatedKeyValueEngine& engine, std::shared_ptr<Contents> contents)
      : engine_(engine), contents_(std::move(contents)) {}

  Status get_status() const override { return write_status_.is_ok() ? contents_->status : write_status_; }

  std::optional<std::string> get(std::string_view key) const override {
    if (needs_prefetch() && cached_keys_.emplace(key).second) block_thread(engine_.cold_read_latency_);
    return get_status().is_ok() ? get_value(contents_->pairs, key) : std::nullopt;
  }

  bool needs_prefetch() const override { return engine_.cold_read_latency_ > 0s; }

  Task<> prefetch(ReadFunction function) const override {
    std::vector<KeyRead> reads;
    function(KeyRecorder(contents_->pairs, reads));
    for (auto& [key, is_scanned] : reads) {
      if (is_scanned && !needs_prefetch()) continue;
      if (!cached_keys_.contains(key))
        co_await sleep_for(engine_.cold_read_latency_ / (is_scanned ? kPairsPerBlock : 1));
      cached_keys_.insert(std::move(key));
    }
  }

  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override {
    if (!get_status().is_ok()) return;
    scan_pairs(contents_->pairs, begin, end, [&](std::string_view key, std::string_view value) {
      if (needs_prefetch() && cached_keys_.emplace(key).second)
        block_thread(engine_.cold_read_latency_ / kPairsPerBlock);
      return visitor(key, value);
    });
  }

  void write(const WriteBatch& batch) override {
    if (engine_.is_full_) write_status_ = make_full_disk_error();
    if (!get_status().is_ok()) return;
    Pairs& pairs = contents_->pairs;
    UndoRecord& undo = contents_->unsynced_batches.emplace_back();
    for (const auto& [kind, key, operand] : batch.operations) {
      if (kind == WriteBatch::Kind::kEraseRange) {
        for (auto pair = pairs.lower_bound(key); pair != pairs.end() && pair->first < operand;) {
          undo.emplace_back(pair->first, std::move(pair->second));
          pair = pairs.erase(pair);
        }
      } else {
        if (needs_prefetch()) cached_keys_.insert(key);
        undo.emplace_back(key, get_value(pairs, key));
        set_value(pairs, key, kind == WriteBatch::Kind::kPut ? std::optional(operand) : std::nullopt);
      }
    }
    if (engine_.write_observer_) engine_.write_observer_(batch);
  }

  Task<Status> sync() override {
    const uint64_t batch_count = contents_->synced_batch_count + contents_->unsynced_batches.size();
    const Duration jitter(get_random()() % (kMaximumSyncTime - kMinimumSyncTime).count());
    TimePoint start_time = get_time();
    if (engine_.syncs_per_second_ > 0) {
      start_time = engine_.idle_time_ =
          std::max(engine_.idle_time_, start_time) + Duration(1s) / engine_.syncs_per_second_;
    }
    co_await sleep_until(start_time + kMinimumSyncTime + jitter + engine_.extra_delay_);
    for (; contents_->synced_batch_count < batch_count; ++contents_->synced_batch_count) {
      contents_->unsynced_batches.pop_front();
    }
    co_return get_status();
  }

  Task<Status> verify_files(Verification /*verification*/) override { co_return contents_->damage; }

  std::unique_ptr<KeyValueReader> create_snapshot() const override {
    return std::make_unique<Snapshot>(contents_->pairs, engine_.cold_read_latency_);
  }

 private:
  SimulatedKeyValueEngine& engine_;
  std::shared_ptr<Contents> contents_;
  Status write_status_;
  mutable std::set<std::string> cached_keys_;
};

SimulatedKeyValueEngine& SimulatedKeyValueEngine::operator=(const SimulatedKeyValueEngine& other) {
  if (this != &other) restore(other);
  return *this;
}

Result<std::vector<std::string>> SimulatedKeyValueEngine::list_stores() const {
  std::vector<std::string> names;
  names.reserve(stores_.size());
  for (const auto& [name, contents] : stores_) names.push_back(name);
  return names;
}

Task<Result<DiskSpace>> SimulatedKeyValueEngine::check_disk() {
  if (is_full_) co_return make_full_disk_error();
  co_return DiskSpace{.available_bytes = kGiB, .capacity_bytes = kGiB};
}

Task<Result<std::unique_ptr<KeyValueStore>>> SimulatedKeyValueEngine::open_store(std::string name) {
  co_await sleep_for(kMinimumSyncTime);
  if (is_full_) co_return make_full_disk_error();
  auto& contents = stores_[name];
  if (!contents) contents = std::make_shared<Contents>();
  DCFS_CO_RETURN_IF_ERROR(contents->status);
  DCFS_CO_RETURN_IF_ERROR(contents->damage);
  co_return std::unique_ptr<KeyValueStore>(std::make_unique<Store>(*this, contents));
}

Task<Status> SimulatedKeyValueEngine::delete_store(std::string name) {
  co_await sleep_for(kMinimumSyncTime);
  stores_.erase(name);
  co_return Status();
}

Task<Status> SimulatedKeyValueEngine::rename_store(std::string name, std::string new_name) {
  co_await sleep_for(kMinimumSyncTime);
  stores_[new_name] = stores_.at(name);
  stores_.erase(name);
  co_return Status();
}

void SimulatedKeyValueEngine::damage_files() {
  for (auto& [name, contents] : stores_) {
    contents->damage = make_error(ErrorCode::kCorruption, "simulated damage to the files of store {}", name);
  }
}

void SimulatedKeyValueEngine::lose_power(uint64_t seed) {
  std::mt19937_64 random(seed);
  for (auto& [name, contents] : stores_) {
    auto& batches = contents->unsynced_batches;
    for (uint64_t lost_count = random() % (batches.size() + 1); lost_count > 0; --lost_count) {
      UndoRecord& undo = batches.back();
      for (auto update = undo.rbegin(); update != undo.rend(); ++update) {
        set_value(contents->pairs, update->first, std::move(update->second));
      }
      batches.pop_back();
    }
    batches.clear();
  }
}

void SimulatedKeyValueEngine::restore(const SimulatedKeyValueEngine& snapshot) {
  auto stores = snapshot.stores_;
  for (auto& [name, contents] : stores) contents = std::make_shared<Contents>(*contents);
  stores_ = std::move(stores);
}

void SimulatedKeyValueEngine::corrupt_stores() {
  for (auto& [name, contents] : stores_) {
    contents->status = make_error(ErrorCode::kCorruption, "simulated corruption of store {}", name);
  }
}

}  // namespace dcfs
