#include "simulation/random_faults/workload.h"

#include <sys/stat.h>

#include "bench/history/write_pattern.h"

namespace dcfs::faults {
namespace {

using history::kCellSize;

constexpr uint64_t kDirectoryCount = 3;
constexpr uint64_t kDatasetFileCount = 6;
constexpr uint64_t kCheckpointCount = 12;
constexpr uint64_t kTreeNameCount = 3;
constexpr size_t kRememberedInodeCount = 6;
constexpr uint64_t kMaxCallLength = 256 * kKiB;
constexpr uint64_t kMarkerPollCount = 50;
constexpr Duration kMarkerPollInterval = 150ms;
constexpr Duration kMaxMarkerUpdateInterval = 10s;
constexpr Duration kBurstPhaseInterval = 1s;

}  // namespace

Workload::Workload(SimulatedCluster& cluster, Recorder& recorder, uint64_t seed, uint64_t stripe_size,
                   const PeerIdentity& client_identity)
    : cluster_(cluster),
      recorder_(recorder),
      client_identity_(client_identity),
      random_(seed),
      stripe_size_(stripe_size),
      shared_file_count_(random_.draw_scaled(1, 8)),
      shared_file_size_(random_.draw_scaled(2 * kBlockSize, std::min(2 * stripe_size, kMaxCallLength))),
      truncation_percent_(random_.draw_element<uint32_t>({0, 2, 10})),
      split_call_percent_(random_.draw_element<uint32_t>({0, 25})) {
  for (uint64_t count = random_.draw_integer(2, 4); count > 0; --count) active_clients_.push_back(&add_client());
  cluster_.run(get_client(0).get_client(), [&] { return create_initial_files(get_client(0)); });
  for (RecordingClient* client : active_clients_) start_workers(*client);
}

Workload::~Workload() {
  for (RecordingClient& client : clients_) cluster_.crash_client(client.get_client());
}

RecordingClient& Workload::add_client() {
  return clients_.emplace_back(recorder_,
                               cluster_.add_unconnected_client(client_identity_.role, client_identity_.key_digest));
}

void Workload::replace_client(size_t index) {
  cluster_.crash_client(get_client(index).get_client());
  active_clients_[index] = &add_client();
  start_workers(get_client(index));
}

void Workload::begin_burst(const Burst& burst) {
  burst_file_count_ = burst_writer_count_ = burst.client_count * burst.files_per_client;
  const uint64_t file_size = align_up(burst.byte_count / burst_file_count_, kCellSize);
  for (uint64_t count = 0; count < burst.client_count; ++count) {
    RecordingClient& client = add_client();
    cluster_.set_limits(client.get_client(), burst.client_limits);
    client.get_client().process->run_function([&] {
      for (uint64_t index = 0; index < burst.files_per_client; ++index) {
        client.get_client().scope->spawn(use_burst_file(client, file_size, burst.reads_back));
      }
    });
  }
}

void Workload::start_workers(RecordingClient& client) {
  client.get_client().process->run_function([&] {
    for (const Step step : {&Workload::use_shared_file, &Workload::use_shared_file, &Workload::replace_checkpoint,
                            &Workload::read_complete_file, &Workload::change_tree, &Workload::poll_marker_file,
                            &Workload::update_marker_file}) {
      client.get_client().scope->spawn(run_worker(client, step));
    }
  });
}

bool Workload::stop_workers(Duration timeout) {
  is_stopping_ = true;
  const auto is_idle = [](RecordingClient* client) { return client->get_client().scope->get_task_count() == 0; };
  return cluster_.get_simulator().run_until([&] { return std::ranges::all_of(active_clients_, is_idle); }, timeout);
}

void Workload::read_everything() {
  RecordingClient& client = add_client();
  cluster_.run(client.get_client(),
               [&] { return visit_subtree(client, recorder_.get_history().root_directory, /*should_delete=*/false); });
}

void Workload::delete_everything() {
  RecordingClient& client = get_client(0);
  cluster_.run(client.get_client(),
               [&] { return visit_subtree(client, recorder_.get_history().root_directory, /*should_delete=*/true); });
}

Task<> Workload::create_initial_files(RecordingClient& client) {
  for (uint64_t index = 0; index < kDirectoryCount; ++index) {
    directories_.push_back(
        (co_await client.create_directory({recorder_.get_history().root_directory, fmt::format("directory-{}", index)}))
            .value());
  }
  tree_root_ = (co_await client.create_directory({recorder_.get_history().root_directory, "tree"})).value();
  const OpenedFile marker = (co_await client.create_file(make_entry("marker", 0))).value();
  marker_file_ = marker.inode;
  co_await client.close(marker);
  for (uint64_t index = 0; index < kDatasetFileCount; ++index) {
    co_await write_complete_file(client, make_entry("dataset", index), draw_length(stripe_size_) + 3 * stripe_size_);
  }
}

Task<> Workload::run_worker(RecordingClient& client, Step step) {
  while (!is_stopping_) {
    co_await sleep_between_operations();
    co_await (this->*step)(client);
  }
}

// Bursts make operations race with each other and with faults, and the gaps between them keep a run cheap.
Task<> Workload::sleep_between_operations() {
  co_await sleep_for(random_.draw_percent(80) ? random_.draw_duration(10us, 10ms) : random_.draw_duration(200ms, 2s));
}

Task<> Workload::use_shared_file(RecordingClient& client) {
  const EntryName entry = make_entry("shared", random_.draw_integer(0, shared_file_count_ - 1));
  std::optional<OpenedFile> file;
  if (const auto attributes = co_await client.lookup(entry)) {
    file = co_await client.open(attributes->inode_id(), {.is_writable = random_.draw_percent(70),
                                                         .is_append = random_.draw_percent(15),
                                                         .is_direct = random_.draw_percent(30),
                                                         .is_synchronous = random_.draw_percent(10)});
  } else {
    file = co_await client.create_file(entry);
  }
  if (!file) co_return;
  for (uint64_t count = random_.draw_scaled(1, 32); count > 0 && !is_stopping_; --count) {
    co_await access_shared_file(client, *file);
    co_await sleep_between_operations();
  }
  if (random_.draw_percent(3)) co_await client.remove(entry, /*is_directory=*/false);
  co_await client.close(*file);
}

Task<> Workload::access_shared_file(RecordingClient& client, OpenedFile file) {
  const uint64_t alignment = random_.draw_percent(40) ? kBlockSize : kCellSize;
  const uint64_t offset = align_down(random_.draw_integer(0, shared_file_size_), alignment);
  const uint64_t length = align_up(draw_length(shared_file_size_), alignment);
  if (random_.draw_percent(10)) {
    const uint64_t size = co_await client.get_size(file);
    co_await client.read(file, size - std::min(size, length), length + kBlockSize);
  } else if (!file.flags.is_writable || random_.draw_percent(40)) {
    co_await client.read(file, offset, length, draw_split_length(length));
  } else if (random_.draw_percent(truncation_percent_)) {
    co_await client.truncate(file, random_.draw_percent(30) ? 0 : offset);
  } else if (random_.draw_percent(15)) {
    co_await client.sync(file);
  } else {
    co_await client.write(file, offset, length, draw_split_length(length));
  }
}

// The marker changes rarely enough to stay cached. So these reads go on while a client is cut off, which soon blocks
// its other workers, and they are stale if a lease outlives its term.
Task<> Workload::poll_marker_file(RecordingClient& client) {
  const std::optional<OpenedFile> file = co_await client.open(marker_file_, {});
  if (!file) co_return;
  for (uint64_t count = 0; count < kMarkerPollCount && !is_stopping_; ++count) {
    co_await client.get_size(*file);
    co_await sleep_for(kMarkerPollInterval);
  }
  co_await client.close(*file);
}

Task<> Workload::update_marker_file(RecordingClient& client) {
  co_await sleep_for(random_.draw_integer(1, kMaxMarkerUpdateInterval / 1ms) * 1ms);
  const auto file = co_await client.open(marker_file_, {.is_writable = true, .is_append = true});
  if (!file) co_return;
  co_await client.write(*file, 0, kCellSize);
  co_await client.close(*file);
}

Task<> Workload::replace_checkpoint(RecordingClient& client) {
  const EntryName entry = make_entry("checkpoint", random_.draw_integer(0, kCheckpointCount - 1));
  if (random_.draw_percent(15)) {
    co_await client.remove(entry, /*is_directory=*/false);
  } else {
    co_await write_complete_file(client, entry, draw_length(3 * stripe_size_));
  }
  co_await sleep_between_operations();
  co_await sleep_between_operations();
}

// The file gets its name only once it is durable.
Task<> Workload::write_complete_file(RecordingClient& client, EntryName entry, uint64_t size) {
  const EntryName temporary_entry = make_entry("temporary", ++temporary_file_count_);
  const std::optional<OpenedFile> file = co_await client.create_file(temporary_entry);
  if (!file) co_return;
  for (uint64_t offset = 0; offset < size;) {
    const uint64_t length = std::min(size - offset, draw_length(kMaxCallLength));
    if (!co_await client.write(*file, offset, length)) break;
    offset += length;
  }
  if (co_await client.close(*file)) co_await client.rename(temporary_entry, entry);
}

Task<> Workload::read_complete_file(RecordingClient& client) {
  const auto attributes = co_await client.lookup(
      random_.draw_percent(50) ? make_entry("dataset", random_.draw_integer(0, kDatasetFileCount - 1))
                               : make_entry("checkpoint", random_.draw_integer(0, kCheckpointCount - 1)));
  if (!attributes) co_return;
  auto file = co_await client.open(attributes->inode_id(), {.is_direct = random_.draw_percent(80)});
  if (!file) co_return;
  file->is_complete = true;
  for (uint64_t count = random_.draw_scaled(1, 8); count > 0; --count) {
    const uint64_t offset = align_down(random_.draw_integer(0, attributes->size()), kCellSize);
    co_await client.read(*file, offset, draw_length(kMaxCallLength));
    co_await sleep_between_operations();
  }
  co_await client.close(*file);
}

Task<> Workload::use_burst_file(RecordingClient& client, uint64_t size, bool reads_back) {
  const EntryName entry = make_entry("burst", ++temporary_file_count_);
  std::optional<OpenedFile> file = co_await client.create_file(entry);
  for (uint64_t offset = 0; file && offset < size; offset += kMaxCallLength) {
    if (!co_await client.write(*file, offset, std::min(size - offset, kMaxCallLength))) break;
  }
  if (file) co_await client.close(*file);
  for (--burst_writer_count_; burst_writer_count_ > 0;) co_await sleep_for(kBurstPhaseInterval);
  if (file && reads_back) file = co_await client.open(file->inode, {.is_direct = true});
  if (file && reads_back) {
    for (uint64_t offset = 0; offset < size; offset += kMiB) co_await client.read(*file, offset, kMiB);
    co_await client.close(*file);
  }
  co_await sleep_for(kBurstPhaseInterval);
  co_await client.remove(entry, /*is_directory=*/false);
  --burst_file_count_;
}

Task<> Workload::change_tree(RecordingClient& client) {
  const EntryName entry = draw_tree_entry();
  switch (random_.draw_integer(0, 11)) {
    case 0:
      if (const auto file = co_await client.create_file(entry)) {
        remember_tree_inode(file->inode, /*is_directory=*/false);
        co_await client.write(*file, 0, draw_length(kBlockSize));
        co_await client.close(*file);
      }
      break;
    case 1:
    case 2:
      if (const auto inode = co_await client.create_directory(entry))
        remember_tree_inode(*inode, /*is_directory=*/true);
      break;
    case 3:
      if (!tree_files_.empty()) co_await client.link(random_.draw_element(tree_files_), entry);
      break;
    case 4:
    case 5:
      co_await client.remove(entry, /*is_directory=*/random_.draw_percent(60));
      break;
    case 6:
    case 7:
    case 8:
      co_await client.rename(entry, draw_tree_entry(), /*is_exchange=*/random_.draw_percent(25));
      break;
    case 9:
      for (const auto& listed : co_await client.list_directory(entry.directory)) {
        remember_tree_inode(listed.inode_id(), S_ISDIR(listed.file_type()));
      }
      break;
    case 10:
      co_await client.lookup(entry);
      break;
    default:
      co_await client.get_link_count(
          tree_files_.empty() || random_.draw_percent(50) ? entry.directory : random_.draw_element(tree_files_));
  }
}

Task<> Workload::visit_subtree(RecordingClient& client, InodeId directory, bool should_delete) {
  for (const auto& entry : co_await client.list_directory(directory)) {
    const bool is_directory = S_ISDIR(entry.file_type());
    co_await client.get_link_count(entry.inode_id());
    if (is_directory) co_await visit_subtree(client, entry.inode_id(), should_delete);
    if (should_delete) {
      co_await client.remove({directory, entry.name()}, is_directory);
    } else if (const auto file = is_directory ? std::nullopt : co_await client.open(entry.inode_id(), {})) {
      for (uint64_t offset = 0; co_await client.read(*file, offset, kMiB) == kMiB;) offset += kMiB;
      co_await client.close(*file);
    }
  }
}

EntryName Workload::make_entry(std::string_view prefix, uint64_t index) const {
  return {directories_[index % directories_.size()], fmt::format("{}-{}", prefix, index)};
}

EntryName Workload::draw_tree_entry() {
  const bool is_in_root = tree_directories_.empty() || random_.draw_percent(25);
  return {is_in_root ? tree_root_ : random_.draw_element(tree_directories_),
          fmt::format("name-{}", random_.draw_integer(1, kTreeNameCount))};
}

uint64_t Workload::draw_length(uint64_t maximum) {
  return align_up(random_.draw_scaled(std::max(kCellSize, maximum / 256), maximum), kCellSize);
}

uint64_t Workload::draw_split_length(uint64_t length) {
  if (!random_.draw_percent(split_call_percent_)) return 0;
  return align_down(random_.draw_integer(0, length - 1), kCellSize);
}

void Workload::remember_tree_inode(InodeId inode, bool is_directory) {
  std::vector<InodeId>& inodes = is_directory ? tree_directories_ : tree_files_;
  if (std::ranges::find(inodes, inode) != inodes.end()) return;
  if (inodes.size() == kRememberedInodeCount) inodes.erase(inodes.begin());
  inodes.push_back(inode);
}

}  // namespace dcfs::faults
