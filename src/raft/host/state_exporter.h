#pragma once

#include <map>

#include "raft/core/raft_storage.h"
#include "raft/host/replica.h"
#include "runtime/async/task_scope.h"

namespace dcfs::raft {

proto::LogPosition make_log_position(uint64_t term, uint64_t index);

// The open exports of one replica's state. proto/recovery.proto describes them.
class StateExporter {
 public:
  // `on_resume` is called when is_paused() may have become false.
  StateExporter(RaftStorage& storage, std::function<void()> on_resume);
  ~StateExporter();

  // Exports the applied state. is_paused() holds until resume() or close(), for at most a second.
  Result<proto::OpenStateExport::Response> export_and_pause();
  // Exports the state with the unapplied entries, which `scratch` applies in memory. The replica does not change.
  Result<proto::OpenStateExport::Response> export_whole_log(StateMachine& scratch);
  // The replica must apply no entry while this is true.
  bool is_paused() const { return pause_count_ > 0; }
  // Returns an error unless the replica is in the export's term and has applied nothing since the export began.
  Status resume(uint64_t export_id);
  Result<proto::ReadStateExport::Response> read_page(const proto::ReadStateExport::Request& request);
  // Does not block the thread for an export of the applied state. The exporter may be destroyed while it waits.
  Task<Result<proto::ReadStateExport::Response>> read_page_in_background(proto::ReadStateExport::Request request);
  void close(uint64_t export_id);

 private:
  struct Export;

  Result<Export*> add_export();
  Result<Export*> find_export(uint64_t export_id) const;
  void end_pause(Export& entry);
  Task<> enforce_timeouts(uint64_t export_id);

  RaftStorage& storage_;
  std::function<void()> on_resume_;
  std::map<uint64_t, std::unique_ptr<Export>> exports_;
  size_t pause_count_ = 0;
  TaskScope timers_;
};

}  // namespace dcfs::raft
