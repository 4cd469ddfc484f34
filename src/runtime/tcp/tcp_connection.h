#pragma once

#include <list>
#include <memory>

#include "runtime/async/task_scope.h"
#include "runtime/rpc/transport.h"
#include "runtime/tcp/frame_reader.h"

namespace dcfs::tcp {

// Frames over an authenticated byte stream, in plain text or in TLS.
//
// A large payload is sent without a copy, so it must stay unchanged until the peer has read it. TCP's acknowledgement
// does not show that for a peer on the same host, so the peer's connection acknowledges it as well.
class TcpConnection : public Connection {
 public:
  TcpConnection(std::unique_ptr<ByteStream> stream, Role peer_role, TrafficClass traffic_class)
      : Connection(peer_role, traffic_class), stream_(std::move(stream)) {}
  ~TcpConnection() override;

  DeliveryState get_delivery_state() const override { return stream_->get_delivery_state(); }

  Task<Status> send(std::vector<Frame> frames) override;
  Task<Result<Frame>> receive() override;
  void detach_executor() override { stream_->detach_executor(); }
  void attach_executor() override { stream_->attach_executor(); }

 private:
  struct ReferencedPayload {
    uint64_t index = 0;  // Among the large payloads that were sent.
    BufferChain buffers;
  };

  // Only the last of `frames` may have a large payload.
  Task<Status> write_frames(std::vector<Frame> frames);
  Task<> send_acknowledgements();

  std::list<ReferencedPayload> referenced_payloads_;
  // Of large payloads.
  uint64_t sent_count_ = 0;
  uint64_t pending_acknowledgement_count_ = 0;
  Semaphore write_lock_{1};
  std::unique_ptr<ByteStream> stream_;
  FrameReader reader_{*stream_, /*cipher=*/nullptr, [this] { report_arrival(); }};
  TaskScope acknowledgement_task_;
};

}  // namespace dcfs::tcp
