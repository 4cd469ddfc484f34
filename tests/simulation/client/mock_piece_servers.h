#pragma once

#include <map>
#include <numeric>

#include "cluster/cluster_client.h"
#include "codec/stripe_codec.h"
#include "proto/storage.pb.h"
#include "simulation/simulator.h"

namespace dcfs {

// A server with one first-in, first-out drive, whose id is the server's id + 1. It keeps pieces in memory.
class MockPieceServer {
 public:
  MockPieceServer(SimulatedProcess& process, const ClusterMap& map)
      : map_(map), transport_(process.create_transport(Role::kServer)), endpoint_(*transport_), service_(endpoint_) {
    DCFS_CHECK(endpoint_.listen(process.get_host() + ":1").is_ok());
    service_.add_method<proto::WatchMap>(Role::kClient, std::bind_front(&MockPieceServer::watch_map, this));
    service_.add_method<proto::ReadPiece>(Role::kClient, std::bind_front(&MockPieceServer::read_piece, this));
    service_.add_method<proto::WritePiece>(Role::kClient, std::bind_front(&MockPieceServer::write_piece, this));
    service_.add_method<proto::VerifyPieces>(Role::kClient, std::bind_front(&MockPieceServer::verify_pieces, this));
    service_.add_method<proto::ProbeDrives>(Role::kClient, std::bind_front(&MockPieceServer::probe_drives, this));
  }

  std::map<StripeId, EncodedPiece> pieces;
  uint64_t bandwidth = 1000 * kMiB;
  Status read_error;
  Status write_error;
  bool is_long_poll_stalled = false;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t reported_piece_count = 0;
  uint64_t probe_count = 0;
  Duration max_queue_delay{};

 private:
  Task<> transfer(uint64_t bytes) {
    max_queue_delay = std::max(max_queue_delay, idle_time_ - get_time());
    idle_time_ = std::max(idle_time_, get_time()) + Duration(1s) * bytes / bandwidth;
    return sleep_until(idle_time_);
  }

  Task<Result<proto::WatchMap::Response>> watch_map(proto::WatchMap::Request request, CallContext&) {
    const TimePoint deadline = get_time() + request.wait_ms() * 1ms;
    while ((is_long_poll_stalled || map_.get_epoch() == request.since_epoch()) && get_time() < deadline) {
      co_await sleep_for(10ms);
    }
    proto::WatchMap::Response response;
    *response.mutable_delta() = map_.make_delta(request.since_epoch());
    co_return response;
  }

  Task<Result<proto::ReadPiece::Response>> read_piece(proto::ReadPiece::Request request, CallContext& context) {
    DCFS_CO_RETURN_IF_ERROR(read_error);
    if (!pieces.contains(request.stripe_id())) co_return make_error(ErrorCode::kNotFound, "no such piece");
    const EncodedPiece& piece = pieces[request.stripe_id()];
    const size_t stride = piece.checksums.size() / (get_total_size(piece.data) / kBlockSize);
    proto::ReadPiece::Response response;
    response.set_checksums(
        piece.checksums.substr(request.offset() / kBlockSize * stride, request.length() / kBlockSize * stride));
    const BlockSet omitted = *parse_block_set(request.omitted_blocks());
    const Buffer data = flatten_chain(slice_chain(piece.data, request.offset(), request.length()));
    for (uint32_t position = 0; position < request.length(); position += kBlockSize) {
      if (!omitted[(request.offset() + position) / kBlockSize])
        context.response_payload.push_back(data.slice(position, kBlockSize));
    }
    read_bytes += get_total_size(context.response_payload);
    co_await transfer(get_total_size(context.response_payload));
    co_return response;
  }

  Task<Result<proto::WritePiece::Response>> write_piece(proto::WritePiece::Request request, CallContext& context) {
    DCFS_CO_RETURN_IF_ERROR(write_error);
    if (request.group_version() != map_.get_groups().find(request.stripe().group_id())->version()) {
      co_return make_error(ErrorCode::kStaleVersion, "outdated group version");
    }
    written_bytes += context.request_payload.size();
    co_await transfer(context.request_payload.size());
    pieces[request.stripe().id()] = {{context.request_payload}, request.checksums()};
    co_return proto::WritePiece::Response();
  }

  Task<Result<proto::VerifyPieces::Response>> verify_pieces(proto::VerifyPieces::Request request, CallContext&) {
    reported_piece_count += request.pieces_size();
    co_return proto::VerifyPieces::Response();
  }

  Task<Result<proto::ProbeDrives::Response>> probe_drives(proto::ProbeDrives::Request, CallContext&) {
    ++probe_count;
    co_return proto::ProbeDrives::Response();
  }

  const ClusterMap& map_;
  TimePoint idle_time_ = get_time();
  std::unique_ptr<Transport> transport_;
  RpcEndpoint endpoint_;
  RpcService service_;
};

// Mock servers, random 8+2 groups over them, and a map that only the test changes. The last server is in no group: it
// is the one that a client follows the map from.
class MockPieceServers {
 public:
  static constexpr uint32_t kGroupCount = 300;

  MockPieceServers(Simulator& simulator, uint32_t member_count) : member_count_(member_count) {
    for (ServerId id = 0; id <= member_count; ++id) {
      SimulatedProcess& process = *processes_.emplace_back(&simulator.create_process(fmt::format("server{}", id)));
      process.run_function([&] { servers_.push_back(std::make_unique<MockPieceServer>(process, map_)); });
      proto::ServerRecord server;
      server.set_id(id);
      server.set_address(process.get_host() + ":1");
      server.set_data_address(server.address());
      publish(server, [](auto& delta) { return delta.mutable_servers(); });
      set_drive_state(id, proto::UP);
    }
    std::vector<DriveId> drives(member_count);
    std::iota(drives.begin(), drives.end(), 1);
    for (GroupId id = 1; id <= kGroupCount; ++id) {
      std::ranges::shuffle(drives, simulator.get_random());
      put_group(id, {drives.begin(), drives.begin() + 10});
    }
  }
  ~MockPieceServers() {
    for (ServerId id = 0; id < servers_.size(); ++id) processes_[id]->run_function([&] { servers_[id].reset(); });
  }

  const ClusterMap& get_map() const { return map_; }
  MockPieceServer& get_server(ServerId id) { return *servers_.at(id); }
  SimulatedProcess& get_process(ServerId id) { return *processes_.at(id); }
  Address get_map_address() const { return processes_.back()->get_host() + ":1"; }
  std::span<const std::unique_ptr<MockPieceServer>> get_members() const { return {servers_.data(), member_count_}; }

  void set_drive_state(ServerId id, proto::Availability state) {
    proto::DriveRecord drive;
    drive.set_id(id + 1);
    drive.set_server_id(id);
    drive.set_state(state);
    drive.set_accepts_writes(true);
    publish(drive, [](auto& delta) { return delta.mutable_drives(); });
  }

  void put_setting(std::string_view key, std::string value) {
    proto::SettingRecord setting;
    setting.set_key(std::string(key));
    setting.set_value(std::move(value));
    publish(setting, [](auto& delta) { return delta.mutable_settings(); });
  }

  // Creates the group, or gives it a new version.
  void put_group(GroupId id, const std::vector<DriveId>& drives, uint32_t parity_count = 2) {
    proto::GroupRecord group;
    group.set_id(id);
    group.set_version(map_.get_epoch());
    group.set_parity_count(parity_count);
    group.mutable_drive_ids()->Assign(drives.begin(), drives.end());
    publish(group, [](auto& delta) { return delta.mutable_groups(); });
  }

 private:
  void publish(auto record, auto get_records) {
    proto::MapDelta delta;
    delta.set_since_epoch(map_.get_epoch());
    delta.set_epoch(map_.get_epoch() + 1);
    record.set_epoch(delta.epoch());
    get_records(delta)->Add(std::move(record));
    map_.apply(delta);
  }

  uint32_t member_count_;
  ClusterMap map_;
  std::vector<SimulatedProcess*> processes_;
  std::vector<std::unique_ptr<MockPieceServer>> servers_;
};

}  // namespace dcfs
