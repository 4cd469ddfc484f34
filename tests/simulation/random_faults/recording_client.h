#pragma once

#include "bench/history/history.h"
#include "simulation/system/support/simulated_cluster.h"

namespace dcfs::faults {

using history::EntryName;
using history::OperationType;

// Appends to a history, with simulated times that are made distinct.
class Recorder {
 public:
  explicit Recorder(Simulator& simulator) : simulator_(simulator) {}

  history::History& get_history() { return history_; }
  history::Operation& begin_operation(history::Operation operation);
  // Returns whether `status` is success.
  bool end_operation(history::Operation& operation, const Status& status);
  history::WriteId allocate_write_id() { return ++last_write_id_; }
  history::ClientId allocate_client_id() { return ++last_client_id_; }

 private:
  TimePoint get_distinct_time();

  Simulator& simulator_;
  history::History history_;
  TimePoint last_time_;
  history::WriteId last_write_id_ = 0;
  history::ClientId last_client_id_ = 0;
};

struct OpenedFile {
  InodeId inode = 0;
  FileHandle handle = 0;
  OpenFlags flags;
  bool is_complete = false;  // See history::Operation::is_file_complete.
};

// A file system client whose operations are recorded. The checker judges their errors, so they are not returned.
class RecordingClient {
 public:
  // `client` must have a file system.
  RecordingClient(Recorder& recorder, SimulatedClient& client)
      : recorder_(recorder), client_(client), id_(recorder.allocate_client_id()) {}

  history::ClientId get_id() const { return id_; }
  SimulatedClient& get_client() { return client_; }

  Task<std::optional<OpenedFile>> create_file(EntryName entry);
  Task<std::optional<InodeId>> create_directory(EntryName entry);
  Task<> link(InodeId inode, EntryName entry);
  Task<bool> remove(EntryName entry, bool is_directory);
  Task<> rename(EntryName source, EntryName target, bool is_exchange = false);
  Task<std::optional<proto::Attributes>> lookup(EntryName entry);
  Task<std::vector<proto::ReadDirectory::Entry>> list_directory(InodeId directory);
  Task<> get_link_count(InodeId inode);

  Task<std::optional<OpenedFile>> open(InodeId inode, OpenFlags flags);
  // A `cut_length` above 0 sends the call as two requests, as the kernel does. The first has that length.
  Task<bool> write(OpenedFile file, uint64_t offset, uint64_t length, uint64_t cut_length = 0);
  // Returns the number of bytes read.
  Task<uint64_t> read(OpenedFile file, uint64_t offset, uint64_t length, uint64_t cut_length = 0);
  Task<> truncate(OpenedFile file, uint64_t size);
  Task<uint64_t> get_size(OpenedFile file);
  Task<bool> sync(OpenedFile file);
  Task<bool> close(OpenedFile file);

 private:
  history::Operation& begin_operation(history::Operation operation);
  history::Operation& begin_file_operation(OperationType type, const OpenedFile& file);
  FileSystem& get_file_system() { return *client_.file_system; }

  Recorder& recorder_;
  SimulatedClient& client_;
  const history::ClientId id_;
  uint64_t last_thread_id_ = 0;
};

}  // namespace dcfs::faults
