#include "simulation/storage/storage_cluster.h"

#include <algorithm>
#include <cstring>

namespace dcfs::storage {
namespace {

void require_ok(const Status& status) {
  if (!status.is_ok()) fail_check(status.to_string());
}

Task<uint64_t> find_block(SimulatedDrive& drive, std::string_view block) {
  const std::unique_ptr<BlockDevice> device = drive.open_device();
  const Buffer contents = Buffer::allocate(device->get_size());
  require_ok(co_await device->read(0, contents));
  for (uint64_t offset = 0; offset < contents.size(); offset += kBlockSize) {
    if (contents.get_string_view().substr(offset, kBlockSize) == block) co_return offset;
  }
  fail_check("the block is not on the drive");
}

}  // namespace

proto::Stripe TestStripe::serialize() const {
  proto::Stripe stripe;
  stripe.set_id(id);
  stripe.set_group_id(group);
  *stripe.mutable_layout() = serialize_layout(layout);
  return stripe;
}

StorageCluster::StorageCluster(StorageClusterOptions options)
    : simulator_(options.seed),
      control_process_(simulator_.create_process(FakeControlPlane::kHost)),
      client_process_(simulator_.create_process("client")),
      servers_(options.server_count) {
  control_process_.run_function([&] {
    control_transport_ = control_process_.create_transport(Role::kServer);
    control_ = std::make_unique<FakeControlPlane>(*control_transport_, options.server_count);
  });
  client_process_.run_function([&] {
    client_transport_ = client_process_.create_transport(Role::kServer);
    client_endpoint_ = std::make_unique<RpcEndpoint>(*client_transport_);
    client_scope_ = std::make_unique<TaskScope>();
  });
  for (ServerId id = 0; id < options.server_count; ++id) {
    Server& server = servers_[id];
    server.process = &simulator_.create_process(fmt::format("server-{}", id));
    server.drive_bandwidth = options.drive_bandwidth;
    while (server.drives.size() < options.drives_per_server) {
      server.drives.push_back(std::make_unique<SimulatedDrive>(options.drive_size));
    }
    require_ok(start_server(id));
  }
  run_for(3s);
}

StorageCluster::~StorageCluster() {
  client_process_.run_function([&] {
    client_scope_.reset();
    client_endpoint_.reset();
    client_transport_.reset();
  });
  for (ServerId id = 0; id < servers_.size(); ++id) crash_server(id);
  control_process_.run_function([&] {
    control_.reset();
    control_transport_.reset();
  });
}

Status StorageCluster::start_server(ServerId id) {
  Server& server = get_server(id);
  StorageOptions options{.cluster_id = server.cluster_id, .drive_bandwidth = server.drive_bandwidth};
  options.alter_decoded_pieces = [this, id](BufferChain& pieces) -> Task<> {
    if (alter_decoded_pieces) co_await alter_decoded_pieces(id, pieces);
  };
  options.server.set_id(id);
  options.server.set_address(FakeControlPlane::get_map_address(id));
  options.server.set_data_address(get_data_address(id));
  for (const auto& drive : server.drives) {
    options.drives.push_back(
        {fmt::format("drive-{}", options.drives.size()),
         [&drive = *drive]() -> Result<std::unique_ptr<BlockDevice>> { return drive.open_device(); }});
  }
  Status status = simulator_.run_task(*server.process, [&]() -> Task<Status> {
    server.transport = server.process->create_transport(Role::kServer);
    server.endpoint = std::make_unique<RpcEndpoint>(*server.transport);
    server.endpoints =
        std::make_unique<EndpointGroup>(*server.endpoint, server.process->get_other_threads(server.drives.size() - 1));
    DCFS_CO_RETURN_IF_ERROR(server.endpoint->listen(get_data_address(id)));
    server.cluster = std::make_unique<ClusterClient>(*server.endpoint, std::vector{options.server.address()},
                                                     ClusterClient::MapSource::kAnyServer);
    DCFS_CO_ASSIGN_OR_RETURN(server.storage,
                             co_await StorageService::start(*server.cluster, *server.endpoints, options));
    co_return Status();
  });
  if (!status.is_ok()) crash_server(id);
  return status;
}

void StorageCluster::crash_server(ServerId id) {
  Server& server = get_server(id);
  server.process->run_function([&] {
    server.storage.reset();
    server.cluster.reset();
    server.endpoints.reset();
    server.endpoint.reset();
    server.transport.reset();
  });
  server.process->resume();
  for (const auto& drive : server.drives) drive->lose_power(simulator_.get_random()());
}

void StorageCluster::publish(proto::MapDelta delta) {
  control_process_.run_function([&] { control_->publish(std::move(delta)); });
}

void StorageCluster::set_server_state(ServerId id, proto::Availability state) {
  proto::MapDelta delta;
  (*delta.add_servers() = *control_->get_map().get_servers().find(id)).set_state(state);
  publish(std::move(delta));
}

void StorageCluster::set_setting(const std::string& key, const std::string& value) {
  proto::MapDelta delta;
  proto::SettingRecord& record = *delta.add_settings();
  record.set_key(key);
  record.set_value(value);
  publish(std::move(delta));
}

DriveId StorageCluster::get_drive_id(ServerId server, uint32_t index) const {
  DriveId latest_id = 0;
  for (const auto& [id, record] : control_->get_map().get_drives().get_records()) {
    if (record.server_id() == server && record.index() == index) latest_id = id;
  }
  return latest_id;
}

const proto::DriveReport& StorageCluster::get_drive_report(ServerId server, uint32_t index) const {
  return control_->last_heartbeats.at(server).drives(static_cast<int>(index));
}

uint64_t StorageCluster::get_read_bytes(ServerId server, TrafficClass traffic_class) const {
  return get_drive_report(server).read_bytes(static_cast<int>(traffic_class));
}

proto::SlotUsage StorageCluster::get_usage(GroupId group, Placement placement) const {
  return control_->slot_usage[{placement.server, {group, placement.slot}}];
}

uint64_t StorageCluster::get_piece_count(GroupId group, Placement placement) const {
  const proto::SlotUsage usage = get_usage(group, placement);
  uint64_t piece_count = 0;
  for (const auto& stripe_class : usage.classes()) piece_count += stripe_class.piece_count();
  return piece_count;
}

GroupId StorageCluster::create_group(std::vector<ServerId> servers) {
  proto::MapDelta delta;
  proto::GroupRecord& group = *delta.add_groups();
  const GroupId id = control_->get_map().get_groups().get_records().size() + 1;
  group.set_id(id);
  group.set_version(1);
  group.set_parity_count(2);
  for (uint32_t slot = 0; slot < kWidth; ++slot)
    group.add_drive_ids(get_drive_id(servers.empty() ? slot : servers[slot]));
  publish(std::move(delta));
  return id;
}

void StorageCluster::update_group(GroupId id, const std::function<void(proto::GroupRecord&)>& change) {
  proto::MapDelta delta;
  change(*delta.add_groups() = get_group(id));
  publish(std::move(delta));
}

ServerId StorageCluster::get_member(GroupId group, uint32_t slot) const {
  return control_->get_map().find_server_of_drive(get_group(group).drive_ids(static_cast<int>(slot)))->id();
}

TestStripe StorageCluster::make_stripe(GroupId group, uint32_t piece_size, uint8_t data_count) {
  TestStripe stripe{next_stripe_id_++, group, {codec, data_count, 2, kWidth, piece_size, kBlockSize}};
  const Buffer data = Buffer::allocate(stripe.layout.get_capacity());
  for (size_t offset = 0; offset < data.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = simulator_.get_random()();
    std::memcpy(data.data() + offset, &word, sizeof(word));
  }
  stripe.pieces = encode_stripe(stripe.id, stripe.layout, {data});
  return stripe;
}

proto::WritePiece::Request StorageCluster::make_write_request(const TestStripe& stripe, uint32_t slot) const {
  proto::WritePiece::Request request;
  request.set_drive_id(get_group(stripe.group).drive_ids(static_cast<int>(slot)));
  *request.mutable_stripe() = stripe.serialize();
  request.set_piece_index(stripe.get_piece_index(slot));
  request.set_group_version(get_group(stripe.group).version());
  request.set_checksums(stripe.pieces.at(request.piece_index()).checksums);
  return request;
}

Task<Status> StorageCluster::send_write(ServerId server, proto::WritePiece::Request request, BufferChain payload) {
  const auto reply = co_await client_endpoint_->call_with_payload<proto::WritePiece>(
      get_data_address(server), std::move(request), std::move(payload), {1min, TrafficClass::kClientWrite});
  co_return reply.get_status();
}

Status StorageCluster::write_piece(const TestStripe& stripe, uint32_t slot) {
  return simulator_.run_task(client_process_, [&] {
    return send_write(get_member(stripe.group, slot), make_write_request(stripe, slot),
                      stripe.pieces[stripe.get_piece_index(slot)].data);
  });
}

TestStripe StorageCluster::commit_stripe(GroupId group, uint32_t piece_size, uint8_t data_count) {
  TestStripe stripe = make_stripe(group, piece_size, data_count);
  std::vector<Task<Status>> writes;
  for (uint32_t index = 0; index < stripe.pieces.size(); ++index) {
    const uint32_t slot = stripe.layout.get_slot(stripe.id, index);
    writes.push_back(send_write(get_member(group, slot), make_write_request(stripe, slot), stripe.pieces[index].data));
  }
  for (const Status& status : simulator_.run_task(client_process_, [&] { return when_all(std::move(writes)); })) {
    require_ok(status);
  }
  control_->stripe_states[stripe.id] = proto::ResolveStripes::REFERENCED;
  return stripe;
}

Status StorageCluster::check_piece(const TestStripe& stripe, Placement placement) {
  return simulator_.run_task(client_process_, [&] { return read_and_compare(stripe, placement); });
}

Task<Status> StorageCluster::read_and_compare(const TestStripe& stripe, Placement placement) {
  proto::ReadPiece::Request request;
  request.set_drive_id(get_drive_id(placement.server));
  request.set_group_id(stripe.group);
  request.set_slot(placement.slot);
  request.set_stripe_id(stripe.id);
  request.set_length(stripe.layout.piece_size);
  DCFS_CO_ASSIGN_OR_RETURN(const auto reply,
                           co_await client_endpoint_->call_with_payload<proto::ReadPiece>(
                               get_data_address(placement.server), request, {}, {1min, TrafficClass::kClientRead}));
  const EncodedPiece& expected = stripe.pieces.at(stripe.get_piece_index(placement.slot));
  if (reply.response.checksums() == expected.checksums &&
      reply.payload.get_string_view() == flatten_chain(expected.data).get_string_view()) {
    co_return Status();
  }
  co_return make_error(ErrorCode::kCorruption, "slot {} of stripe {} differs", placement.slot, stripe.id);
}

Result<proto::VerifyPieces::Outcome> StorageCluster::verify_piece(const TestStripe& stripe, Placement placement) {
  proto::VerifyPieces::Request request;
  request.set_drive_id(get_drive_id(placement.server));
  proto::VerifyPieces::Piece& piece = *request.add_pieces();
  *piece.mutable_stripe() = stripe.serialize();
  piece.set_piece_index(stripe.get_piece_index(placement.slot));
  DCFS_ASSIGN_OR_RETURN(const auto response, call<proto::VerifyPieces>(placement.server, request));
  return response.outcomes(0);
}

void StorageCluster::corrupt_piece(const TestStripe& stripe, Placement placement) {
  SimulatedDrive& drive = *get_server(placement.server).drives[0];
  SimulatedDrive snapshot = drive;
  const Buffer data = flatten_chain(stripe.pieces.at(stripe.get_piece_index(placement.slot)).data);
  drive.flip_bit(simulator_.run_task(
      client_process_, [&] { return find_block(snapshot, data.get_string_view().substr(0, kBlockSize)); }));
}

void StorageCluster::delete_stripe(const TestStripe& stripe, ServerId server) {
  proto::DeleteStripes::Request request;
  *request.add_stripes() = stripe.serialize();
  require_ok(call<proto::DeleteStripes>(server, request).get_status());
}

proto::GroupTask StorageCluster::announce_task(GroupId group, const std::vector<Placement>& destinations,
                                               TrafficClass traffic_class) {
  proto::GroupTask task;
  for (const Placement& placement : destinations) {
    proto::SlotAssignment& destination = *task.add_destinations();
    destination.set_slot(placement.slot);
    destination.set_drive_id(get_drive_id(placement.server));
  }
  update_group(group, [&](proto::GroupRecord& record) { *record.mutable_task_destinations() = task.destinations(); });
  for (uint32_t slot = 0; slot < kWidth; ++slot) {
    const ServerId member = get_member(group, slot);
    if (control_->get_map().get_servers().find(member)->state() != proto::UP) continue;
    proto::GroupTask::Source& source = *task.add_sources();
    source.set_slot(slot);
    source.set_drive_id(get_group(group).drive_ids(static_cast<int>(slot)));
    source.set_is_reconciled(std::ranges::count(destinations, member, &Placement::server) == 0);
  }
  task.set_group_id(group);
  task.set_group_version(get_group(group).version());
  task.set_task_id(next_task_id_++);
  task.set_map_epoch(control_->get_map().get_epoch());
  task.set_required_inventory_count(kWidth - 2);
  task.set_traffic_class(static_cast<uint32_t>(traffic_class));
  control_->results.erase(group);
  return task;
}

void StorageCluster::start_tasks(const std::vector<proto::GroupTask>& tasks, bool suspend_gentle_tasks) {
  proto::StartGroupTasks::Request request;
  request.mutable_tasks()->Add(tasks.begin(), tasks.end());
  request.set_suspend_gentle_tasks(suspend_gentle_tasks);
  const ServerId worker = control_->get_map().find_server_of_drive(tasks.front().destinations(0).drive_id())->id();
  require_ok(call<proto::StartGroupTasks>(worker, request).get_status());
}

proto::GroupTaskResult StorageCluster::wait_for_result(GroupId group) {
  DCFS_CHECK(simulator_.run_until([&] { return control_->results.contains(group); }, 5min));
  return control_->results.at(group);
}

proto::GroupTaskResult StorageCluster::run_task(const proto::GroupTask& task) {
  start_tasks({task});
  return wait_for_result(task.group_id());
}

void StorageCluster::end_task(GroupId group, bool should_swap) {
  update_group(group, [&](proto::GroupRecord& record) {
    for (const proto::SlotAssignment& destination : record.task_destinations()) {
      if (should_swap) record.set_drive_ids(static_cast<int>(destination.slot()), destination.drive_id());
    }
    record.clear_task_destinations();
    record.set_version(record.version() + 1);
  });
}

void StorageCluster::spawn(std::function<Task<>()> function) {
  client_process_.run_function([&] { client_scope_->spawn(std::move(function)); });
}

}  // namespace dcfs::storage
