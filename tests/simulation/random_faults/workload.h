#pragma once

#include <deque>

#include "simulation/random_faults/random.h"
#include "simulation/random_faults/recording_client.h"

namespace dcfs::faults {

// New clients that write many files at once, read them back, and delete them.
struct Burst {
  uint64_t client_count = 1;
  uint64_t files_per_client = 1;
  uint64_t byte_count = 0;  // Of all files together.
  MachineLimits client_limits;
  bool reads_back = true;
};

// Random operations on several clients: on shared files, on checkpoints, and on a contended directory tree.
class Workload {
 public:
  // Creates the directories and the first files, and starts the clients. `stripe_size` scales the files.
  Workload(SimulatedCluster& cluster, Recorder& recorder, uint64_t seed, uint64_t stripe_size,
           const PeerIdentity& client_identity);
  ~Workload();

  size_t get_client_count() const { return active_clients_.size(); }
  RecordingClient& get_client(size_t index) { return *active_clients_.at(index); }
  // Crashes a client, and starts another with the same index.
  void replace_client(size_t index);
  void begin_burst(const Burst& burst);
  bool is_burst_running() const { return burst_file_count_ > 0; }

  // Lets the workers close their files. Returns false if that takes longer than `timeout`.
  bool stop_workers(Duration timeout);
  // A new client lists every directory and reads every file.
  void read_everything();
  void delete_everything();

 private:
  using Step = Task<> (Workload::*)(RecordingClient&);

  RecordingClient& add_client();
  void start_workers(RecordingClient& client);
  Task<> create_initial_files(RecordingClient& client);
  Task<> run_worker(RecordingClient& client, Step step);
  Task<> sleep_between_operations();

  Task<> use_shared_file(RecordingClient& client);
  Task<> access_shared_file(RecordingClient& client, OpenedFile file);
  Task<> poll_marker_file(RecordingClient& client);
  Task<> update_marker_file(RecordingClient& client);
  Task<> replace_checkpoint(RecordingClient& client);
  Task<> write_complete_file(RecordingClient& client, EntryName entry, uint64_t size);
  Task<> read_complete_file(RecordingClient& client);
  Task<> use_burst_file(RecordingClient& client, uint64_t size, bool reads_back);
  Task<> change_tree(RecordingClient& client);
  Task<> visit_subtree(RecordingClient& client, InodeId directory, bool should_delete);

  EntryName make_entry(std::string_view prefix, uint64_t index) const;
  EntryName draw_tree_entry();
  uint64_t draw_length(uint64_t maximum);
  uint64_t draw_split_length(uint64_t length);
  void remember_tree_inode(InodeId inode, bool is_directory);

  SimulatedCluster& cluster_;
  Recorder& recorder_;
  const PeerIdentity client_identity_;
  Random random_;
  const uint64_t stripe_size_;
  const uint64_t shared_file_count_;
  const uint64_t shared_file_size_;
  const uint32_t truncation_percent_;
  const uint32_t split_call_percent_;

  std::deque<RecordingClient> clients_;  // Crashed ones included.
  std::vector<RecordingClient*> active_clients_;
  std::vector<InodeId> directories_;       // They are never moved, and end up on different shards.
  std::vector<InodeId> tree_directories_;  // Seen recently, and perhaps removed since.
  std::vector<InodeId> tree_files_;
  InodeId tree_root_ = 0;
  InodeId marker_file_ = 0;
  uint64_t temporary_file_count_ = 0;
  uint64_t burst_file_count_ = 0;  // Not yet deleted.
  uint64_t burst_writer_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace dcfs::faults
