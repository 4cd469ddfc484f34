#pragma once

#include <functional>
#include <map>

#include "common/units.h"
#include "kv/key_value_store.h"

namespace dcfs {

// The key-value stores of a simulated server. They outlive the processes that open them. A copy is an independent
// snapshot. The engine must outlive its open stores.
class SimulatedKeyValueEngine : public KeyValueEngine {
 public:
  SimulatedKeyValueEngine() = default;
  SimulatedKeyValueEngine(const SimulatedKeyValueEngine& other) { restore(other); }
  SimulatedKeyValueEngine& operator=(const SimulatedKeyValueEngine& other);

  Result<std::vector<std::string>> list_stores() const override;
  Task<Result<std::unique_ptr<KeyValueStore>>> open_store(std::string name) override;
  Task<Status> delete_store(std::string name) override;
  Task<Status> rename_store(std::string name, std::string new_name) override;
  Task<Result<DiskSpace>> check_disk() override;

  // Drops a suffix of each store's unsynced batches, chosen from `seed`. Call it while no store is open.
  void lose_power(uint64_t seed);
  // Replaces the contents with those of `snapshot`, as a rollback or a swap for an empty disk does.
  void restore(const SimulatedKeyValueEngine& snapshot);
  // Makes every existing store fail with kCorruption, open or not. Stores created later work.
  void corrupt_stores();
  // Damages the files of every existing store. One that is open keeps working, but cannot be opened again.
  void damage_files();
  // Adds `delay` to every sync.
  void set_extra_delay(Duration delay) { extra_delay_ = delay; }
  // Makes the syncs of all stores share a FIFO queue with this rate. 0 means unlimited.
  void set_syncs_per_second(uint64_t rate) { syncs_per_second_ = rate; }
  // While the disk is full, opening a store fails with kNoSpace, and so does a write, which fails its store until that
  // is opened again.
  void set_full(bool is_full) { is_full_ = is_full; }
  // From now on, the first get() of each key blocks its thread for `latency`, unless it was prefetched or written.
  void set_cold_read_latency(Duration latency) { cold_read_latency_ = latency; }
  // Calls `observer` after each write to a store. A copy of the engine does not inherit it.
  using WriteObserver = std::function<void(const WriteBatch&)>;
  void set_write_observer(WriteObserver observer) { write_observer_ = std::move(observer); }

 private:
  struct Contents;
  class Store;

  std::map<std::string, std::shared_ptr<Contents>> stores_;
  WriteObserver write_observer_;
  Duration extra_delay_{};
  Duration cold_read_latency_{};
  uint64_t syncs_per_second_ = 0;
  TimePoint idle_time_;  // When the queue of syncs becomes empty.
  bool is_full_ = false;
};

}  // namespace dcfs
