#pragma once

#include "drive/superblock.h"
#include "simulation/drive/flash_device.h"
#include "simulation/drive/quota_device.h"
#include "simulation/drive/read_error_device.h"
#include "simulation/simulated_drive.h"
#include "simulation/simulator.h"
#include "support/test_pieces.h"

namespace dcfs {

// A formatted simulated drive, with blocking access to its store.
class SimulatedStore {
 public:
  explicit SimulatedStore(uint64_t size, uint64_t seed = 1, uint64_t bandwidth = 0)
      : simulator(seed),
        drive(size),
        geometry(drive::create_superblock({"", 0, 1}, size / kBlockSize)->geometry),
        bandwidth_(bandwidth) {
    EXPECT_TRUE(is_success(format(1)));
    EXPECT_TRUE(is_success(reopen()));
  }
  ~SimulatedStore() { crash(); }

  PieceStore& operator*() { return *store_; }
  PieceStore* operator->() { return store_.get(); }

  template <typename T>
  T run(Task<T> task) {
    return simulator.run_task(process_, [&] { return std::move(task); }, 1h);
  }
  // The task runs until the next crash.
  void spawn(Task<> task) {
    process_.run_function([&] { scope_.spawn(std::move(task)); });
  }

  TimePoint get_time() const { return process_.get_time(); }

  void crash() {
    process_.run_function([&] {
      scope_.cancel();
      store_.reset();
      device_.reset();
    });
  }

  Status format(uint64_t format_id) { return run(PieceStore::format(restart(), {"cluster", 7, format_id})); }
  Result<DriveIdentity> read_identity() { return run(PieceStore::read_identity(restart())); }
  Status reopen() {
    DCFS_ASSIGN_OR_RETURN(store_, run(PieceStore::open(restart(), bandwidth_)));
    return {};
  }

  // Starts a recovery for the next crash to interrupt.
  void start_opening() {
    spawn([](BlockDevice& device) -> Task<> { std::ignore = co_await PieceStore::open(device, 0); }(restart()));
  }

  Status write(const TestPiece& piece) { return run(write_test_piece(*store_, piece)); }
  Status verify(const TestPiece& piece) { return run(verify_test_piece(*store_, piece)); }
  // Writes past the store, through its device.
  Status overwrite(uint64_t offset, Buffer contents) { return run(device_->write(offset, {std::move(contents)})); }
  Status read_raw(uint64_t offset, Buffer contents) { return run(device_->read(offset, std::move(contents))); }

  Simulator simulator;
  SimulatedDrive drive;
  const drive::Geometry geometry;
  // These take effect at the next opening.
  ReadErrorDevice::Predicate should_fail_read;
  std::optional<QuotaDevice::Quota> quota;
  std::optional<FlashDevice::Controller> flash;

 private:
  BlockDevice& restart() {
    crash();
    device_ = drive.open_device();
    if (should_fail_read) device_ = std::make_unique<ReadErrorDevice>(std::move(device_), should_fail_read);
    if (quota) device_ = std::make_unique<QuotaDevice>(std::move(device_), *quota);
    if (flash) device_ = std::make_unique<FlashDevice>(std::move(device_), *flash);
    return *device_;
  }

  uint64_t bandwidth_;
  SimulatedProcess& process_ = simulator.create_process("host");
  std::unique_ptr<BlockDevice> device_;
  std::unique_ptr<PieceStore> store_;
  TaskScope scope_;
};

}  // namespace dcfs
