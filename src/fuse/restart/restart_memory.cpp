#include "fuse/restart/restart_memory.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include "fuse/restart/request_slots.h"

namespace dcfs::fuse {
namespace {

constexpr size_t kBackingSlotsOffset = kMiB;
constexpr size_t kSlotsOffset = 2 * kMiB;
constexpr size_t kLogOffset = 128 * kMiB;
constexpr size_t kSize = kLogOffset + RestartMemory::kLogSize;

static_assert(sizeof(RestartMemory::Header) <= kBackingSlotsOffset);

uint64_t get_pipe_id(int pipe) {
  struct stat status{};
  DCFS_CHECK(::fstat(pipe, &status) == 0);
  return status.st_ino;
}

}  // namespace

void RestartMemory::SavedText::store(std::string_view text) {
  if (text == load()) return;
  size = 0;
  if (text.size() <= bytes.size()) size = text.copy(bytes.data(), bytes.size());
}

Result<RestartMemory> RestartMemory::create() {
  UniqueDescriptor file(::memfd_create("dcfs-restart", MFD_CLOEXEC));
  if (file.get() >= 0 && ::ftruncate(file.get(), kSize) == 0) return attach(std::move(file));
  return make_system_error(errno, fmt::format("cannot create a sparse memfd of {} bytes", kSize));
}

Result<RestartMemory> RestartMemory::attach(UniqueDescriptor file) {
  void* address = ::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED)
    return make_system_error(errno, fmt::format("cannot map a sparse memfd of {} bytes", kSize));
  ::madvise(address, kSize, MADV_DONTDUMP);  // A core dump would allocate all pages.
  RestartMemory memory;
  memory.file_ = std::make_shared<UniqueDescriptor>(std::move(file));
  memory.mapping_ = {static_cast<char*>(address), [](char* mapping) { ::munmap(mapping, kSize); }};
  return memory;
}

std::shared_ptr<char> RestartMemory::get_log_memory() const { return get_region(kLogOffset); }

std::shared_ptr<RequestSlots> RestartMemory::open_request_slots(int device) const {
  return std::make_shared<RequestSlots>(get_region(kSlotsOffset), kLogOffset - kSlotsOffset, device);
}

std::shared_ptr<RequestSlots> RestartMemory::open_backing_request_slots(int device) const {
  return std::make_shared<RequestSlots>(get_region(kBackingSlotsOffset), kSlotsOffset - kBackingSlotsOffset, device);
}

std::vector<fuse_in_header> RestartMemory::list_request_headers() const {
  return RequestSlots::list_headers({mapping_.get() + kSlotsOffset, kLogOffset - kSlotsOffset});
}

std::set<uint64_t> RestartMemory::list_requested_nodes() const {
  std::set<uint64_t> nodes;
  for (const fuse_in_header& request : list_request_headers()) nodes.insert(request.nodeid);
  return nodes;
}

void RestartMemory::set_responsible_supervisor(int lifetime_pipe) const {
  get_header().lifetime_pipe_id = get_pipe_id(lifetime_pipe);
}

bool RestartMemory::is_responsible_supervisor(int lifetime_pipe) const {
  return get_header().lifetime_pipe_id == get_pipe_id(lifetime_pipe);
}

}  // namespace dcfs::fuse
