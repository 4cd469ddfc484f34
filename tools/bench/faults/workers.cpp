#include "bench/faults/workers.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <climits>
#include <thread>

#include "bench/faults/fault_log.h"
#include "bench/history/write_pattern.h"

namespace dcfs::bench {
namespace {

namespace fs = std::filesystem;
using history::kCellSize;

struct SharedFile {
  const char* name;
  uint64_t size;
  bool is_truncated = false;
};

// In the small files nearly all operations conflict. In the large one, the kernel splits calls into several requests.
constexpr auto kSharedFiles =
    std::to_array<SharedFile>({{"small", 32 * kKiB}, {"large", 10 * kMiB}, {"truncated", 256 * kKiB, true}});
constexpr uint64_t kMaxCallSize = 3 * kMiB;
constexpr char kLogName[] = "log";
constexpr auto kCheckpointNames = std::to_array({"even", "odd"});
constexpr uint64_t kMaxCheckpointSize = 20 * kMiB;
// New directories are spread over the shards, so operations between these cross shards.
constexpr auto kDirectoryNames = std::to_array({"names-0", "names-1", "names-2"});
constexpr uint64_t kNamesPerDirectory = 2;
constexpr uint32_t kDatasetFileCount = 16;
constexpr uint64_t kDatasetFileSize = 12 * kMiB;

// Sleeps for a random time, which bounds the load. Returns false at the deadline.
bool wait_for_next_operation(WorkerContext& context, Duration max_delay) {
  std::this_thread::sleep_for(max_delay * context.random.draw_log_uniform(0.01, 1));
  return get_history_time() < context.deadline;
}

uint64_t draw_length(RandomSource& random, uint64_t maximum, uint64_t alignment = kCellSize) {
  return align_up(static_cast<uint64_t>(random.draw_log_uniform(kCellSize, static_cast<double>(maximum))), alignment);
}

struct Access {
  uint64_t offset = 0;
  uint64_t length = 0;
  BufferShape shape;
};

Access draw_access(RandomSource& random, uint64_t file_size) {
  const uint64_t alignment = random.draw_boolean(0.3) ? kBlockSize : kCellSize;
  Access access;
  access.length = draw_length(random, std::min(file_size, kMaxCallSize), alignment);
  access.offset = align_down(random.draw_index(file_size - access.length + 1), alignment);
  if (random.draw_boolean(0.5)) access.shape.misalignment = random.draw_index(kBlockSize);
  if (random.draw_boolean(0.2)) access.shape.vector_count = random.draw_integer(2, 8);
  if (random.draw_boolean(0.1)) access.shape.vector_count = random.draw_integer(2, IOV_MAX);
  return access;
}

bool access_shared_file(WorkerContext& context, const SharedFile& description, const RecordedFile& file) {
  const auto [offset, length, shape] = draw_access(context.random, description.size);
  const uint64_t choice = context.random.draw_index(100);
  if (choice < 45) return context.calls.write(file, offset, length, shape);
  if (choice < 85) return context.calls.read(file, offset, length, false, shape).has_value();
  if (choice < 90) return context.calls.sync(file);
  if (choice < 95 && description.is_truncated) return context.calls.truncate(file, offset);
  return context.calls.get_size(file).has_value();
}

void write_shared_file(WorkerContext& context) {
  const SharedFile& description = context.random.draw_element(kSharedFiles);
  const int flags = O_RDWR | O_CREAT | (context.random.draw_boolean(0.2) ? O_DSYNC : 0);
  RecordedFile file = context.calls.open_fixed_file(context.directory / description.name, flags);
  if (!file.is_open()) return;
  for (uint64_t count = context.random.draw_integer(1, 100); count > 0; --count) {
    if (!wait_for_next_operation(context, 50ms) || !access_shared_file(context, description, file)) break;
  }
  context.calls.close(file);
}

void read_shared_file(WorkerContext& context) {
  const SharedFile& description = context.random.draw_element(kSharedFiles);
  const int flags = O_RDONLY | O_CREAT | (context.random.draw_boolean(0.5) ? O_DIRECT : 0);
  const RecordedFile file = context.calls.open_fixed_file(context.directory / description.name, flags);
  for (int count = 0; file.is_open() && count < 50 && wait_for_next_operation(context, 50ms); ++count) {
    const auto [offset, length, shape] = draw_access(context.random, description.size);
    if (!context.calls.read(file, offset, length, false, shape)) return;
  }
}

void append_to_log(WorkerContext& context) {
  RecordedFile file = context.calls.open_fixed_file(context.directory / kLogName, O_RDWR | O_CREAT | O_APPEND);
  if (!file.is_open()) return;
  while (wait_for_next_operation(context, 200ms) &&
         context.calls.append(file, draw_length(context.random, 64 * kKiB))) {
    if (context.random.draw_boolean(0.2) && !context.calls.sync(file)) break;
    if (context.random.draw_boolean(0.2) && !context.calls.get_size(file)) break;
  }
  context.calls.close(file);
}

bool read_to_end(WorkerContext& context, const RecordedFile& file) {
  for (uint64_t offset = 0; file.is_open(); offset += kMiB) {
    const std::optional<uint64_t> size = context.calls.read(file, offset, kMiB, true);
    if (size != kMiB) return size.has_value();
  }
  return false;
}

bool save_checkpoint(WorkerContext& context, const RecordedFile& directory) {
  const std::string name = context.calls.make_unique_name();
  RecordedFile file = context.calls.create_file(directory, name);
  if (!file.is_open()) return false;
  const uint64_t size = draw_length(context.random, kMaxCheckpointSize / 64) * 64;
  bool is_written = true;
  for (uint64_t offset = 0; is_written && offset < size; offset += kMiB) {
    is_written = context.calls.write(file, offset, std::min(kMiB, size - offset));
  }
  return context.calls.close(file) && is_written &&
         context.calls.rename(directory, name, directory, context.random.draw_element(kCheckpointNames));
}

// A checkpoint may be replaced while it is being read.
void cycle_checkpoints(WorkerContext& context) {
  const RecordedFile directory = context.calls.open_fixed_directory(context.directory / "checkpoints");
  while (directory.is_open() && wait_for_next_operation(context, 2s) && save_checkpoint(context, directory)) {
    read_to_end(context, context.calls.look_up(directory, context.random.draw_element(kCheckpointNames), O_RDONLY));
  }
}

// The kernel looks up both names of a rename first, and may answer from those two results. So that this cannot show,
// one name is always unique to the thread, and files and directories never share a name.
void change_name(WorkerContext& context, const RecordedFile& own_directory, const RecordedFile& directory) {
  SystemCallRecorder& calls = context.calls;
  const bool is_directory = context.random.draw_boolean(0.4);
  const std::string name = fmt::format("{}{}", is_directory ? 'd' : 'f', context.random.draw_index(kNamesPerDirectory));
  const std::string own_name = calls.make_unique_name();
  const uint64_t choice = context.random.draw_index(6);
  if (choice == 0) {
    calls.remove(directory, name, is_directory);
  } else if (choice == 1) {
    if (calls.rename(directory, name, own_directory, own_name)) calls.remove(own_directory, own_name, is_directory);
  } else if (choice == 2 && !is_directory) {
    calls.create_file(directory, name);
  } else if (choice == 3 && !is_directory) {
    const InodeId inode = calls.create_file(own_directory, own_name).inode;
    if (inode != 0) calls.link(inode, own_directory, own_name, directory, name);
    calls.remove(own_directory, own_name, is_directory);
  } else if (is_directory ? calls.create_directory(own_directory, own_name)
                          : calls.create_file(own_directory, own_name).is_open()) {
    calls.rename(own_directory, own_name, directory, name, /*is_exchange=*/choice == 4);
    calls.remove(own_directory, own_name, is_directory);
  }
  calls.look_up(directory, name, O_PATH);
}

void change_namespace(WorkerContext& context) {
  std::vector<RecordedFile> directories;
  for (const char* name : kDirectoryNames) {
    if (!directories.emplace_back(context.calls.open_fixed_directory(context.directory / name)).is_open()) return;
  }
  while (wait_for_next_operation(context, 100ms) && context.calls.list(context.random.draw_element(directories))) {
    change_name(context, context.random.draw_element(directories), context.random.draw_element(directories));
  }
}

history::WriteId get_dataset_write_id(uint32_t index) { return history::DataRun::kGarbage - 1 - index; }

RecordedFile open_dataset_file(WorkerContext& context, uint32_t index) {
  RecordedFile file = context.calls.open_fixed_file(context.root / "dataset" / std::to_string(index), O_DIRECT);
  if (file.is_open()) context.calls.assume_contents(file, get_dataset_write_id(index), kDatasetFileSize);
  return file;
}

void read_dataset(WorkerContext& context) {
  const RecordedFile file = open_dataset_file(context, context.random.draw_index(kDatasetFileCount));
  for (int count = 0; file.is_open() && count < 20 && wait_for_next_operation(context, 100ms); ++count) {
    const auto [offset, length, shape] = draw_access(context.random, kDatasetFileSize);
    if (!context.calls.read(file, offset, length, true, shape)) return;
  }
}

constexpr auto kWorkers = std::to_array<Worker>({write_shared_file, write_shared_file, read_shared_file, append_to_log,
                                                 cycle_checkpoints, change_namespace, read_dataset});

}  // namespace

std::span<const Worker> list_workers() { return kWorkers; }

bool has_dataset(const fs::path& root) {
  std::error_code error;
  return fs::exists(root / "dataset", error);
}

Status create_dataset(const fs::path& root) {
  if (has_dataset(root)) return {};
  const fs::path staging_directory = root / "dataset.new";
  DCFS_RETURN_IF_ERROR(ensure_directory(staging_directory));
  std::string data(kDatasetFileSize, '\0');
  for (uint32_t index = 0; index < kDatasetFileCount; ++index) {
    history::fill_write_data(get_dataset_write_id(index), {reinterpret_cast<uint8_t*>(data.data()), data.size()});
    DCFS_RETURN_IF_ERROR(replace_text_file(staging_directory / std::to_string(index), data));
  }
  std::error_code error;
  fs::rename(staging_directory, root / "dataset", error);
  return error ? make_system_error(error.value(), fmt::format("cannot rename {}", staging_directory.string()))
               : Status();
}

bool read_back_round(WorkerContext& context) {
  const auto read_file = [&](const char* name) {
    return read_to_end(context, context.calls.open_fixed_file(context.directory / name, O_DIRECT | O_CREAT));
  };
  const auto list_directory = [&](const char* name) {
    const RecordedFile directory = context.calls.open_fixed_directory(context.directory / name);
    return directory.is_open() && context.calls.list(directory);
  };
  const RecordedFile checkpoints = context.calls.open_fixed_directory(context.directory / "checkpoints");
  if (!checkpoints.is_open()) return false;
  for (const char* name : kCheckpointNames) read_to_end(context, context.calls.look_up(checkpoints, name, O_DIRECT));
  return std::ranges::all_of(kSharedFiles, read_file, &SharedFile::name) && read_file(kLogName) &&
         std::ranges::all_of(kDirectoryNames, list_directory);
}

bool read_back_dataset(WorkerContext& context) {
  for (uint32_t index = 0; index < kDatasetFileCount; ++index) {
    if (!read_to_end(context, open_dataset_file(context, index))) return false;
  }
  return true;
}

}  // namespace dcfs::bench
