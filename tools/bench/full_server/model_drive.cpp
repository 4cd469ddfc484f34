#include "bench/full_server/model_drive.h"

#include <sys/mman.h>

#include <algorithm>

#include "common/files.h"
#include "runtime/async/event_loop.h"
#include "runtime/async/synchronization.h"

namespace dcfs::bench::full_server {
namespace {

// A read of 128 KiB with O_DIRECT and io_uring costs 15 to 27 us, part of which is the wake-up that the model also has.
constexpr Duration kModelOperationCost = 15us;
constexpr Duration kModelLatency = 80us;
constexpr uint64_t kModelBytesPerNanosecond = 6;

class ModelDrive final : public BlockDevice {
 public:
  explicit ModelDrive(Buffer contents) : contents_(std::move(contents)) {}

  uint64_t get_size() const override { return contents_.size(); }
  Status check_identity() override { return {}; }

  // Each result has its own reference count, as the buffer of a real read does.
  Buffer get_mapped_contents() const override {
    return {std::shared_ptr<uint8_t>(contents_.data(), [owner = contents_](uint8_t*) {}), contents_.size()};
  }

  Task<Status> read(uint64_t offset, Buffer destination) override {
    co_await sleep_until(start_operation(destination.size()));
    const Buffer source = contents_.slice(offset, destination.size());
    if (source.data() != destination.data()) std::ranges::copy(source.get_span(), destination.data());
    co_return Status();
  }

  Task<Status> write(uint64_t offset, BufferChain source) override {
    const uint64_t length = get_total_size(source);
    const TimePoint completion_time = start_operation(length);
    Future<bool> completion;
    copier_.post([&executor = Executor::get_current(), destination = contents_.slice(offset, length),
                  source = std::move(source), completion]() mutable {
      copy_chain(source, destination.get_span());
      executor.post([completion = std::move(completion)] { completion.set(true); });
    });
    co_await completion.wait();
    if (completion_time > get_time()) co_await sleep_until(completion_time);
    co_return Status();
  }

  // Writes are copied in order, so an empty one completes after all earlier ones.
  Task<Status> sync() override { return write(0, {}); }

 private:
  // Returns the time of its completion.
  TimePoint start_operation(uint64_t length) {
    const TimePoint submission_time = get_time() + kModelOperationCost;
    while (get_time() < submission_time) continue;
    idle_time_ = std::max(idle_time_, submission_time) + Duration(length / kModelBytesPerNanosecond);
    return idle_time_ + kModelLatency;
  }

  const Buffer contents_;
  TimePoint idle_time_;
  EventLoop copier_{std::string(kModelDriveThreadName)};
};

}  // namespace

Result<std::unique_ptr<BlockDevice>> create_model_drive(uint64_t size) {
  void* const mapping = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return make_system_error(errno, "cannot map a model drive of " + format_size(size));
  Buffer contents({static_cast<uint8_t*>(mapping), [size](uint8_t* data) { ::munmap(data, size); }}, size);
  ::madvise(mapping, size, MADV_HUGEPAGE);
  // MADV_POPULATE_WRITE would hold the lock of the address space, for which the other drives' calls of mmap() wait.
  for (uint64_t offset = 0; offset < size; offset += kBlockSize) contents.data()[offset] = 0;
  return {std::make_unique<ModelDrive>(std::move(contents))};
}

}  // namespace dcfs::bench::full_server
