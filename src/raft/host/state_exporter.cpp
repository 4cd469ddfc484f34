#include "raft/host/state_exporter.h"

#include <algorithm>

#include "common/timeouts.h"

namespace dcfs::raft {
namespace {

constexpr size_t kMaxExportCount = 16;
constexpr uint64_t kPageBytes = kMiB;

proto::ReadStateExport::Response scan_page(const KeyValueReader& state,
                                           const proto::ReadStateExport::Request& request) {
  proto::ReadStateExport::Response response;
  response.set_is_last(true);
  uint64_t byte_count = 0;
  state.scan(request.begin_key(), request.end_key(), [&](std::string_view key, std::string_view value) {
    auto& pair = *response.mutable_page()->add_pairs();
    pair.set_key(key.data(), key.size());
    pair.set_value(value.data(), value.size());
    byte_count += key.size() + value.size();
    response.set_is_last(byte_count < kPageBytes);
    return response.is_last();
  });
  return response;
}

}  // namespace

proto::LogPosition make_log_position(uint64_t term, uint64_t index) {
  proto::LogPosition position;
  position.set_term(term);
  position.set_index(index);
  return position;
}

struct StateExporter::Export {
  explicit Export(RaftStorage& storage)
      : store_snapshot(storage.create_store_snapshot()),
        applied_state(*store_snapshot, storage.get_state_prefix()),
        term(storage.get_term()),
        index(storage.get_applied_index()) {}

  proto::OpenStateExport::Response describe(const RaftStorage& storage) const {
    proto::OpenStateExport::Response response;
    response.set_export_id(id);
    *response.mutable_position() = make_log_position(storage.get_entry_term(index), index);
    return response;
  }

  const uint64_t id = get_random()();
  const std::unique_ptr<KeyValueReader> store_snapshot;
  const PrefixReader applied_state;
  StateCache state{applied_state};  // Never written back.
  const uint64_t term;
  uint64_t index;
  bool is_pausing = false;
  bool has_unapplied_entries = false;  // Only `state` has their updates.
  TimePoint last_use_time = get_time();
};

StateExporter::StateExporter(RaftStorage& storage, std::function<void()> on_resume)
    : storage_(storage), on_resume_(std::move(on_resume)) {}

StateExporter::~StateExporter() = default;

Result<StateExporter::Export*> StateExporter::add_export() {
  if (exports_.size() == kMaxExportCount) {
    return make_error(ErrorCode::kUnavailable, "the replica already has {} open exports", kMaxExportCount);
  }
  auto entry = std::make_unique<Export>(storage_);
  const uint64_t export_id = entry->id;
  timers_.spawn(enforce_timeouts(export_id));
  return exports_.emplace(export_id, std::move(entry)).first->second.get();
}

Result<StateExporter::Export*> StateExporter::find_export(uint64_t export_id) const {
  const auto position = exports_.find(export_id);
  if (position != exports_.end()) return position->second.get();
  return make_error(ErrorCode::kNotFound, "export_id {} is unknown or has expired", export_id);
}

Result<proto::OpenStateExport::Response> StateExporter::export_and_pause() {
  DCFS_ASSIGN_OR_RETURN(Export * entry, add_export());
  entry->is_pausing = true;
  ++pause_count_;
  return entry->describe(storage_);
}

Result<proto::OpenStateExport::Response> StateExporter::export_whole_log(StateMachine& scratch) {
  DCFS_ASSIGN_OR_RETURN(Export * entry, add_export());
  entry->has_unapplied_entries = entry->index < storage_.get_last_index();
  while (entry->index < storage_.get_last_index()) {
    const auto log_entry = storage_.read_entry(++entry->index);
    DCFS_RETURN_IF_ERROR(storage_.get_status());
    if (log_entry->has_command()) scratch.apply(entry->index, log_entry->command(), entry->state);
  }
  return entry->describe(storage_);
}

Status StateExporter::resume(uint64_t export_id) {
  DCFS_ASSIGN_OR_RETURN(Export * entry, find_export(export_id));
  end_pause(*entry);
  if (entry->term == storage_.get_term() && entry->index == storage_.get_applied_index()) return {};
  return make_error(ErrorCode::kStaleVersion, "the replica has advanced beyond index {} of term {}", entry->index,
                    entry->term);
}

void StateExporter::end_pause(Export& entry) {
  if (!std::exchange(entry.is_pausing, false)) return;
  --pause_count_;
  on_resume_();
}

Result<proto::ReadStateExport::Response> StateExporter::read_page(const proto::ReadStateExport::Request& request) {
  DCFS_ASSIGN_OR_RETURN(Export * entry, find_export(request.export_id()));
  entry->last_use_time = get_time();
  proto::ReadStateExport::Response response = scan_page(entry->state, request);
  // A failed scan looks like the end of the keys.
  DCFS_RETURN_IF_ERROR(storage_.get_status());
  return response;
}

Task<Result<proto::ReadStateExport::Response>> StateExporter::read_page_in_background(
    proto::ReadStateExport::Request request) {
  DCFS_CO_ASSIGN_OR_RETURN(Export * entry, find_export(request.export_id()));
  if (entry->has_unapplied_entries) co_return read_page(request);
  DCFS_CO_RETURN_IF_ERROR(storage_.get_status());
  entry->last_use_time = get_time();
  const auto response = std::make_shared<proto::ReadStateExport::Response>();
  DCFS_CO_RETURN_IF_ERROR(co_await entry->applied_state.read_in_background(
      [response, request](const KeyValueReader& state) { *response = scan_page(state, request); }));
  co_return std::move(*response);
}

void StateExporter::close(uint64_t export_id) {
  if (const auto entry = exports_.extract(export_id)) end_pause(*entry.mapped());
}

Task<> StateExporter::enforce_timeouts(uint64_t export_id) {
  while (exports_.contains(export_id)) {
    co_await sleep_for(timeouts::kMaxExportPause);
    const Result<Export*> entry = find_export(export_id);
    if (!entry.is_ok()) co_return;
    end_pause(**entry);
    if (get_time() > (*entry)->last_use_time + timeouts::kExportLifetime) close(export_id);
  }
}

}  // namespace dcfs::raft
