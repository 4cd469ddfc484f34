#pragma once

#include <memory>

#include "runtime/tcp/frame_reader.h"

namespace dcfs::tcp {

// Frames in encrypted records, on a socket whose TLS session has ended. The cipher is the only pass over a payload in
// user space, and an idle connection holds no buffer for it.
class RecordConnection : public Connection {
 public:
  RecordConnection(std::unique_ptr<ByteStream> stream, const RecordSecrets& secrets, Role peer_role,
                   TrafficClass traffic_class);

  DeliveryState get_delivery_state() const override { return stream_->get_delivery_state(); }

  Task<Status> send(std::vector<Frame> frames) override;
  Task<Result<Frame>> receive() override;
  void detach_executor() override { stream_->detach_executor(); }
  void attach_executor() override { stream_->attach_executor(); }

 private:
  const std::unique_ptr<ByteStream> stream_;
  RecordCipher sending_cipher_;
  RecordCipher receiving_cipher_;
  FrameReader reader_{*stream_, &receiving_cipher_, [this] { report_arrival(); }};
};

}  // namespace dcfs::tcp
