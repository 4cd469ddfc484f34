#pragma once

#include "storage/drive_thread.h"

namespace dcfs::storage {

// Lets one data thread share ranges: it serves DecodeRange, and makes the server's other threads its assistants.
class RangeService {
 public:
  RangeService(DriveThreads& threads, size_t thread_index);
  ~RangeService();

 private:
  Task<Result<proto::DecodeRange::Response>> decode_range(proto::DecodeRange::Request request, CallContext& context);

  DriveThread& thread_;
  Semaphore source_bytes_;
  RpcService service_;
};

}  // namespace dcfs::storage
