#include "bench/full_server/fair_server.h"

#include "admin/local/background_process.h"
#include "bench/full_server/model_drive.h"
#include "bench/full_server/scenario.h"
#include "cli/stop_signals.h"
#include "proto/storage.pb.h"
#include "server/server_runtime.h"

namespace dcfs::bench::full_server {
namespace {

// A worker would read another source after a missing or wrong piece. That ends the process here, and so fails the run.
class ReflectedConnection final : public Connection {
 public:
  ReflectedConnection(std::unique_ptr<Connection> connection, uint32_t drive_count)
      : Connection(connection->get_peer_role(), connection->get_traffic_class()),
        connection_(std::move(connection)),
        drive_count_(drive_count) {
    connection_->set_arrival_handler([this] { report_arrival(); });
  }

  DeliveryState get_delivery_state() const override { return connection_->get_delivery_state(); }

  Task<Status> send(std::vector<Frame> frames) override {
    for (Frame& frame : frames) {
      if (frame.method_id == get_method_descriptor<proto::ReadPiece>().id) redirect_read(frame.message);
      if (frame.method_id == get_method_descriptor<proto::VerifyPieces>().id) {
        fail_check("the server supplied a piece that fails its checksums");
      }
    }
    return connection_->send(std::move(frames));
  }

  Task<Result<Frame>> receive() override {
    DCFS_CO_ASSIGN_OR_RETURN(Frame frame, co_await connection_->receive());
    if (frame.error_code == ErrorCode::kNotFound || frame.error_code == ErrorCode::kIoError) {
      fail_check("the server failed to supply a piece: " + frame.message);
    }
    co_return std::move(frame);
  }

 private:
  void redirect_read(std::string& message) const {
    proto::ReadPiece::Request request;
    DCFS_CHECK(request.ParseFromString(message));
    redirect_to_dataset(request, drive_count_);
    message = request.SerializeAsString();
  }

  const std::unique_ptr<Connection> connection_;
  const uint32_t drive_count_;
};

class ReflectingTransport final : public Transport {
 public:
  ReflectingTransport(std::unique_ptr<Transport> transport, const ServerConfig& config)
      : transport_(std::move(transport)), config_(config) {}

  Task<Result<std::unique_ptr<Connection>>> connect(Address address, TrafficClass traffic_class) override {
    if (!is_rebuild_class(traffic_class)) co_return co_await transport_->connect(std::move(address), traffic_class);
    DCFS_CO_ASSIGN_OR_RETURN(auto connection,
                             co_await transport_->connect(config_.record.data_address(), traffic_class));
    co_return {std::make_unique<ReflectedConnection>(std::move(connection), config_.drives.size())};
  }

  Task<bool> probe_listener(Address address) override { return transport_->probe_listener(std::move(address)); }
  Task<bool> probe_accept(Address address) override { return transport_->probe_accept(std::move(address)); }
  void prioritize_peer(const Address& address) override { transport_->prioritize_peer(address); }
  std::array<uint8_t, 32> derive_server_secret() const override { return transport_->derive_server_secret(); }
  Result<std::unique_ptr<Listener>> listen(const Address& address, Listener::AcceptFunction on_accept) override {
    return transport_->listen(address, std::move(on_accept));
  }

 private:
  const std::unique_ptr<Transport> transport_;
  const ServerConfig& config_;
};

}  // namespace

Status run_fair_server(const std::filesystem::path& config_path) {
  DCFS_ASSIGN_OR_RETURN(ConfigValues values, ConfigValues::load(config_path, kServerConfigKeys));
  DCFS_ASSIGN_OR_RETURN(const ServerConfig config, parse_server_config(std::move(values)));
  configure_logging(LogLevel::kInfo);
  const StopSignals stop_signals;
  ServerDevices devices;
  devices.create_transport = [&](const Credential& credential, bool encrypt_piece_traffic,
                                 const SocketOptions& options) {
    return std::make_unique<ReflectingTransport>(create_tcp_transport(credential, encrypt_piece_traffic, options),
                                                 config);
  };
  devices.open_drive = [](const auto& /*path*/, uint64_t size, FileAllocation) { return create_model_drive(size); };
  DCFS_ASSIGN_OR_RETURN(const auto server, ServerRuntime::start(config, std::move(devices)));
  report_start({});
  stop_signals.wait();
  return {};
}

}  // namespace dcfs::bench::full_server
