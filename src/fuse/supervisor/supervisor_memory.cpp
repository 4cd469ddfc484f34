#include "fuse/supervisor/supervisor_memory.h"

#include <sys/mman.h>
#include <sys/stat.h>

namespace dcfs::fuse {
namespace {

constexpr uint64_t kMagic = 0x7670757373666364;  // "dcfssupv"

static_assert(std::atomic<TimePoint>::is_always_lock_free && sizeof(SupervisorMemory::Record) == 32);

}  // namespace

Result<std::unique_ptr<SupervisorMemory>> SupervisorMemory::create() {
  UniqueDescriptor file(::memfd_create("dcfs-supervisor", MFD_CLOEXEC));
  if (file.get() < 0) return make_system_error(errno, "cannot create the supervisor's memory");
  std::unique_ptr<SupervisorMemory> memory(new SupervisorMemory(std::move(file)));
  DCFS_RETURN_IF_ERROR(memory->set_size(2 * sizeof(Header)));
  Header& header = memory->get_header();
  header.magic = kMagic;
  header.version = kVersion;
  header.invalidation_deadline = TimePoint::max();
  return memory;
}

Result<std::unique_ptr<SupervisorMemory>> SupervisorMemory::attach(UniqueDescriptor file) {
  std::unique_ptr<SupervisorMemory> memory(new SupervisorMemory(std::move(file)));
  DCFS_RETURN_IF_ERROR(memory->update_mapping());
  const Header& header = memory->get_header();
  if (header.magic == kMagic && header.version == kVersion) return memory;
  return make_error(ErrorCode::kUnsupported, "the supervisor's memory has magic {:#x} and version {}, not {:#x} and {}",
                    header.magic, header.version, kMagic, kVersion);
}

SupervisorMemory::~SupervisorMemory() {
  if (address_ != nullptr) ::munmap(address_, size_);
}

std::span<SupervisorMemory::Record> SupervisorMemory::get_records() const {
  return {reinterpret_cast<Record*>(&get_header() + 1), (size_ - sizeof(Header)) / sizeof(Record)};
}

Status SupervisorMemory::double_size() { return set_size(2 * size_); }

Status SupervisorMemory::set_size(size_t size) {
  if (::ftruncate(file_.get(), static_cast<off_t>(size)) == 0) return update_mapping();
  return make_system_error(errno, fmt::format("cannot extend the supervisor's memory to {} bytes", size));
}

Status SupervisorMemory::update_mapping() {
  struct stat status{};
  if (::fstat(file_.get(), &status) != 0) return make_system_error(errno, "cannot stat the supervisor's memory");
  void* address = address_ == nullptr
                      ? ::mmap(nullptr, status.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0)
                      : ::mremap(address_, size_, status.st_size, MREMAP_MAYMOVE);
  if (address == MAP_FAILED) {
    return make_system_error(errno, fmt::format("cannot map {} bytes of the supervisor's memory", status.st_size));
  }
  address_ = address;
  size_ = status.st_size;
  return {};
}

}  // namespace dcfs::fuse
