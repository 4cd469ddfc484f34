#include "client/monitoring/statistics_recorder.h"

#include "cluster/client_statistics.h"

namespace dcfs::client {

void StatisticsRecorder::record_read(OpenFile& file, TimePoint start_time, const Result<BufferChain>& data) {
  const uint64_t length = data.is_ok() ? get_total_size(*data) : 0;
  record_operation(*report_.mutable_statistics()->mutable_reads(), get_time() - start_time, length, !data.is_ok());
  proto::ClientLoad& load = get_volume_load(file);
  load.set_read_bytes(load.read_bytes() + length);
}

void StatisticsRecorder::record_write(InodeId inode, TimePoint start_time, uint64_t length, const Status& status) {
  if (!status.is_ok()) length = 0;
  record_operation(*report_.mutable_statistics()->mutable_writes(), get_time() - start_time, length, !status.is_ok());
  if (const auto file = files_.find_file(inode)) {
    proto::ClientLoad& load = get_volume_load(*file);
    load.set_written_bytes(load.written_bytes() + length);
  }
}

void StatisticsRecorder::record_sync(TimePoint start_time, const Status& status) {
  record_operation(*report_.mutable_statistics()->mutable_syncs(), get_time() - start_time, 0, !status.is_ok());
}

void StatisticsRecorder::record_metadata_call(std::string_view method_name, Duration latency, bool is_unanswered,
                                              const proto::Attributes* subject) {
  auto& calls = *report_.mutable_statistics()->mutable_metadata_calls();
  record_operation(calls[find_metadata_operation(method_name)], latency, 0, is_unanswered);
  if (subject == nullptr) return;
  proto::ClientLoad& load = (*report_.mutable_volume_loads())[subject->volume_id()];
  load.set_metadata_calls(load.metadata_calls() + 1);
  // The attributes of a file with several writers are never cached.
  if (const auto file = files_.find_file(subject->inode_id())) file->reported_volume_id = subject->volume_id();
}

proto::ClientLoad& StatisticsRecorder::get_volume_load(OpenFile& file) {
  if (const auto* cached = file.reported_volume_id ? nullptr : cache_.find(file.inode))
    file.reported_volume_id = cached->attributes.volume_id();
  return (*report_.mutable_volume_loads())[file.reported_volume_id.value_or(0)];
}

}  // namespace dcfs::client
