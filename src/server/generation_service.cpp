#include "server/generation_service.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <bit>
#include <ranges>

#include "cluster/recovery/address_check.h"
#include "cluster/recovery/generation.h"
#include "common/hash.h"
#include "common/log.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

// Has a RaftGeneration under the decimal id of each recovered Raft group.
constexpr char kStoreName[] = "generations";
constexpr char kKnownServersKey[] = "k";
constexpr char kWitnessStateKey[] = "w";
// Its value is decimal. A store without it has version 1.
constexpr char kVersionKey[] = "v";
constexpr char kFormatVersion[] = "1";
constexpr size_t kMaxSeedsAtStart = 16;
// A starting server waits this long for silent seeds, unless another one is in contact with the manager.
constexpr Duration kQueryTimeout = 500ms;
constexpr Duration kPollInterval = 1s;
constexpr size_t kMaxCallerCount = 4096;
constexpr size_t kStoredPeerCount = 8;
constexpr size_t kMaxContactsPerPoll = 32;
constexpr Duration kMaxContactInterval = 8 * kPollInterval;

// Each server has its own sample, which changes little as the cluster grows.
GenerationService::Addresses sample_peers(const ClusterMap& map, ServerId own_id) {
  std::map<uint64_t, const Address*> sample;
  for (const auto& [id, server] : map.get_servers().get_records()) {
    if (id == own_id || server.mode() == proto::REMOVED || server.address().empty()) continue;
    sample[mix_bits(uint64_t{own_id} << 32 | id)] = &server.address();
    if (sample.size() > kStoredPeerCount) sample.erase(sample.begin());
  }
  GenerationService::Addresses addresses;
  for (const auto& [hash, address] : sample) *addresses.Add() = *address;
  return addresses;
}

Task<Result<bool>> has_drive_of_lineage(RpcEndpoint& endpoint, proto::ServerRecord server, uint64_t lineage_id) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto survey, co_await endpoint.call<proto::SurveyDrives>(
                                                  server.data_address(), make_request_with_level<proto::SurveyDrives>(),
                                                  {timeouts::kRecoveryStepTimeout}));
  co_return lineage_id != 0 &&
      std::ranges::count(survey.drives(), lineage_id, &proto::SurveyDrives::Drive::lineage_id) > 0;
}

// Takes the parts of `other` that are later. Returns false if there are none.
bool merge_witness_state(const proto::WitnessState& other, proto::WitnessState& state) {
  const bool has_later_set = other.witness_set().version() > state.witness_set().version();
  const bool has_later_fence = other.fence().first_term() > state.fence().first_term();
  if (has_later_set) *state.mutable_witness_set() = other.witness_set();
  if (has_later_fence) *state.mutable_fence() = other.fence();
  return has_later_set || has_later_fence;
}

bool is_from_rehearsal(const auto& message) {
  return std::ranges::any_of(message.generations(), &proto::RaftGeneration::is_rehearsal);
}

// Its index is 0 until the server has been a witness, and in release 0.5.0.
CommitMark make_fence_mark(const proto::WitnessState& state) {
  return {
      .replica_id = ~state.lineage_id(), .term = state.fence().first_term(), .index = state.witness_set().version()};
}

}  // namespace

GenerationService::GenerationService(ClusterClient& cluster, KeyValueEngine& engine, RaftHost& raft,
                                     proto::ServerRecord server, std::vector<Address> seeds,
                                     CommitMarkTable& commit_marks)
    : cluster_(cluster),
      engine_(engine),
      raft_(raft),
      commit_marks_(commit_marks),
      server_(std::move(server)),
      seeds_(std::move(seeds)),
      service_(cluster.get_endpoint()) {
  std::erase(seeds_, server_.address());
}

Task<Status> GenerationService::load_generations() {
  DCFS_CO_ASSIGN_OR_RETURN(const auto store_names, engine_.list_stores());
  is_store_synchronized_ = std::ranges::count(store_names, kStoreName) == 0;
  if (const Status status = co_await synchronize_store(); !status.is_ok()) {
    if (status.get_code() == ErrorCode::kUnsupported) co_return status;
    DCFS_LOG_ERROR("cannot read the store '{}': {}", kStoreName, status.to_string());
  }
  service_.add_method<proto::ListGenerations>(
      Role::kServer, [this](auto request, CallContext&) { return answer_peer(std::move(request)); });
  for (const Address& address : known_servers_.manager_addresses()) cluster_.suggest_manager_replica(address);
  if (std::ranges::count(store_names, kStoreName) == std::ssize(store_names)) co_return Status();
  std::set<Address> addresses(seeds_.begin(), seeds_.begin() + std::min(seeds_.size(), kMaxSeedsAtStart));
  // The seeds may be the manager's other replicas, and have missed its recovery too.
  const std::string manager_prefix = fmt::format("{}-", kManagerRaftGroup);
  if (std::ranges::any_of(store_names, [&](const std::string& name) { return name.starts_with(manager_prefix); }))
    addresses.insert(known_servers_.peer_addresses().begin(), known_servers_.peer_addresses().end());
  co_await query_servers_at_start(std::move(addresses));
  co_return Status();
}

Task<Status> GenerationService::synchronize_store() {
  const auto permit = co_await store_mutex_.acquire();
  if (std::exchange(is_store_synchronized_, true)) co_return Status();
  Status status = co_await merge_with_store();
  if (status.get_code() == ErrorCode::kCorruption ||
      (status.get_code() == ErrorCode::kIoError && (co_await engine_.check_disk()).is_ok())) {
    DCFS_LOG_ERROR("the store '{}' is damaged, and is rebuilt from the seeds: {}", kStoreName, status.to_string());
    status = co_await engine_.delete_store(kStoreName);
    if (status.is_ok()) status = co_await merge_with_store();
  }
  if (!status.is_ok()) is_store_synchronized_ = false;
  co_return status;
}

Task<Status> GenerationService::merge_with_store() {
  DCFS_CO_ASSIGN_OR_RETURN(const auto store, co_await engine_.open_store(kStoreName));
  if (const std::string version = store->get(kVersionKey).value_or(kFormatVersion); version != kFormatVersion) {
    co_return make_error(ErrorCode::kUnsupported,
                         "the store '{}' has format version {}, but the newest supported is {}", kStoreName, version,
                         kFormatVersion);
  }
  if (!known_servers_.has_lineage_id() && known_servers_.manager_addresses().empty())
    known_servers_.ParseFromString(store->get(kKnownServersKey).value_or(""));
  if (known_servers_.has_lineage_id()) cluster_.set_stored_lineage_id(known_servers_.lineage_id());
  store->scan("0", ":", [&](std::string_view, std::string_view value) {
    proto::RaftGeneration generation;
    if (generation.ParseFromArray(value.data(), static_cast<int>(value.size()))) add_generation(generation);
    return true;
  });
  proto::WitnessState stored_state;
  stored_state.ParseFromString(store->get(kWitnessStateKey).value_or(""));
  if (witness_state_.lineage_id() == 0) witness_state_.set_lineage_id(stored_state.lineage_id());
  if (witness_state_.lineage_id() == stored_state.lineage_id()) merge_witness_state(stored_state, witness_state_);
  WriteBatch batch;
  if (witness_state_.lineage_id() != 0) batch.put(kWitnessStateKey, witness_state_.SerializeAsString());
  batch.put(kVersionKey, kFormatVersion);
  batch.put(kKnownServersKey, known_servers_.SerializeAsString());
  for (const auto& [raft_group, generation] : generations_)
    batch.put(std::to_string(raft_group), generation.SerializeAsString());
  store->write(batch);
  const uint64_t witness_set_version = witness_state_.witness_set().version();
  DCFS_CO_RETURN_IF_ERROR(co_await store->sync());
  durable_witness_set_version_ = witness_set_version;
  co_return Status();
}

void GenerationService::update_witness_state(const proto::WitnessState& state) {
  if (state.lineage_id() != witness_state_.lineage_id()) {
    witness_state_ = state;
    durable_witness_set_version_ = 0;
  } else if (!merge_witness_state(state, witness_state_)) {
    return;
  }
  commit_marks_.advance_mark(make_fence_mark(witness_state_));
  is_store_synchronized_ = false;
  scope_.spawn(write_store());
}

bool GenerationService::restore_fence_from_drives(uint64_t lineage_id) {
  const bool is_empty = witness_state_.lineage_id() == 0;
  proto::WitnessState state = witness_state_;
  if (is_empty) state.set_lineage_id(lineage_id);
  const CommitMark own_mark = make_fence_mark(state);
  const std::optional<CommitMark> drive_mark = commit_marks_.find_loaded_mark(own_mark.replica_id);
  if (!drive_mark) return false;
  // Drives that have served a witness have each of its fences.
  if (is_empty ? drive_mark->index > 0 : drive_mark->term > own_mark.term) {
    if (drive_mark->term > 0) state.mutable_fence()->set_first_term(drive_mark->term);
    update_witness_state(state);
  } else if (!is_empty) {
    commit_marks_.advance_mark(own_mark);
  }
  return true;
}

uint64_t GenerationService::find_latest_witness_set_version() const {
  const CommitMark own_mark = make_fence_mark(witness_state_);
  return std::max(own_mark.index, commit_marks_.find_loaded_mark(own_mark.replica_id).value_or(own_mark).index);
}

Task<> GenerationService::write_store() {
  is_store_synchronized_ = false;
  if (const Status status = co_await synchronize_store(); !status.is_ok())
    DCFS_LOG_ERROR("cannot write the store '{}': {}", kStoreName, status.to_string());
}

// Lost replicas that return together could elect a leader before any map reaches them.
Task<> GenerationService::query_servers_at_start(std::set<Address> addresses) {
  if (addresses.empty()) co_return;
  const Future<bool> finished;
  const auto pending_count = std::make_shared<size_t>(addresses.size());
  for (const Address& address : addresses) {
    scope_.spawn([this, address, finished, pending_count]() -> Task<> {
      const bool has_current_map = co_await query_server(address);
      if (--*pending_count == 0 || has_current_map) finished.set(true);
    });
  }
  co_await finished.wait();
}

void GenerationService::describe_generations(auto& message) const {
  *message.mutable_generations() = list_generations();
  *message.mutable_manager_addresses() = list_manager_addresses();
  if (known_servers_.has_lineage_id()) message.set_lineage_id(known_servers_.lineage_id());
}

// A server that does not know its lineage cannot tell a peer from the remains of an earlier cluster, unless that peer
// is in contact with a manager. A rehearsal has one too.
Task<> GenerationService::learn_from_peer(auto message) {
  if (is_from_other_lineage(message)) message.clear_manager_addresses();
  if (!known_servers_.has_lineage_id() && (message.manager_addresses().empty() || is_from_rehearsal(message)))
    co_return;
  co_await learn_generations(message.generations(), message.manager_addresses());
}

Task<> GenerationService::join_rehearsal(Address source, uint64_t lineage_id) {
  const Status status =
      co_await check_seeds_in_rehearsal(cluster_.get_endpoint(), seeds_, std::move(source), lineage_id);
  if (known_servers_.has_lineage_id()) co_return;
  if (status.is_ok()) {
    join_lineage(lineage_id);
  } else if (!std::exchange(has_logged_rehearsal_, true)) {
    DCFS_LOG_WARNING("ignoring a rehearsal: {}", status.get_message());
  }
}

// A server without a lineage may be waiting for the restore of a copy, at an address that the original still calls.
Task<> GenerationService::learn_from_caller(proto::ListGenerations::Request request) {
  if (!known_servers_.has_lineage_id() && std::ranges::count(seeds_, request.caller_address()) == 0) {
    if (request.manager_addresses().empty() || std::exchange(is_verifying_caller_, true)) co_return;
    bool is_registered =
        co_await is_server_registered(cluster_.get_endpoint(), server_, seeds_, request.caller_address());
    // Without another seed, only drives that have served the caller's cluster show that this cluster is meant.
    if (is_registered && seeds_.empty()) {
      const Result<bool> has_drive =
          co_await has_drive_of_lineage(cluster_.get_endpoint(), server_, request.lineage_id());
      is_registered = has_drive.is_ok() && *has_drive;
      if (has_drive.is_ok() && !*has_drive && !std::exchange(has_logged_unlisted_caller_, true)) {
        DCFS_LOG_WARNING("ignoring the cluster of {}: to join it, add one of its running servers to `servers`",
                         request.caller_address());
      }
    }
    is_verifying_caller_ = false;
    if (!is_registered) co_return;
  }
  co_await learn_from_peer(std::move(request));
}

Task<bool> GenerationService::query_server(Address address) {
  proto::ListGenerations::Request request;
  request.set_caller_address(server_.address());
  describe_generations(request);
  const auto response =
      co_await cluster_.get_endpoint().call<proto::ListGenerations>(address, request, {kQueryTimeout});
  if (!response.is_ok()) co_return false;
  if (!known_servers_.has_lineage_id() && is_from_rehearsal(*response)) {
    if (response->is_map_current() && response->has_lineage_id())
      co_await join_rehearsal(address, response->lineage_id());
    if (!known_servers_.has_lineage_id()) co_return false;
  }
  co_await learn_from_peer(*response);
  co_return response->is_map_current() && !is_from_other_lineage(*response);
}

void GenerationService::start() {
  settled_replicas_ = raft_.list_replicas();
  scope_.spawn(follow_map());
  scope_.spawn(poll_servers());
  scope_.spawn(store_known_servers());
}

Task<> GenerationService::follow_map() {
  const ClusterMap& map = cluster_.get_map();
  for (uint64_t epoch = 0;; co_await cluster_.wait_for_epoch(epoch + 1, TimePoint::max())) {
    const std::optional<uint64_t> lineage_id = find_lineage_id(map);
    Generations generations;
    map.get_raft_groups().visit_changes(std::exchange(epoch, map.get_epoch()), [&](const auto& record) {
      if (!lineage_id) return false;
      *generations.Add() = record.generation();
      generations.rbegin()->set_lineage_id(*lineage_id);
      return true;
    });
    co_await adopt_generations(std::move(generations));
    if (lineage_id && lineage_id == find_own_lineage_id()) settled_replicas_ = raft_.list_replicas();
  }
}

// A superseded manager would supply its own map, so its replicas cannot rely on that.
Task<> GenerationService::poll_servers() {
  for (size_t round = 0;;) {
    co_await sleep_for(kPollInterval);
    const auto replicas = raft_.list_replicas();
    const auto manager = std::ranges::find(replicas, kManagerRaftGroup, &RaftHost::HostedReplica::raft_group_id);
    if (manager != replicas.end() && manager->is_leader) {
      contact_absent_servers();
    } else {
      contact_schedules_.clear();
    }
    if (manager == replicas.end() && cluster_.is_map_current()) continue;
    for (const Address& address : known_servers_.manager_addresses()) cluster_.suggest_manager_replica(address);
    const auto query_next_server = [&](const auto& addresses) {
      if (addresses.empty()) return;
      // Each server costs a connection, and a server without replicas has none to retire.
      const size_t count = std::min<size_t>(replicas.empty() ? std::bit_width(round + 1) : SIZE_MAX, addresses.size());
      scope_.spawn([this, address = addresses[round % count]]() -> Task<> { co_await query_server(address); });
    };
    query_next_server(seeds_);
    query_next_server(known_servers_.peer_addresses());
    ++round;
  }
}

// A server that is not up may follow another generation of the manager, or know no way to this one.
void GenerationService::contact_absent_servers() {
  std::multimap<TimePoint, const proto::ServerRecord*> due_servers;
  for (const auto& [id, server] : cluster_.get_map().get_servers().get_records()) {
    if (server.state() == proto::UP || id == server_.id()) {
      contact_schedules_.erase(id);
    } else if (const TimePoint time = contact_schedules_[id].next_time; time <= get_time()) {
      due_servers.emplace(time, &server);
    }
  }
  for (const auto& [time, server] : due_servers | std::views::take(kMaxContactsPerPoll)) {
    auto& [next_time, interval] = contact_schedules_[server->id()];
    interval = std::clamp(2 * interval, kPollInterval, kMaxContactInterval);
    next_time = get_time() + interval;
    scope_.spawn([this, address = server->address()]() -> Task<> { co_await query_server(address); });
  }
}

// It waits for the first shard, because the servers of a new cluster register one by one.
Task<> GenerationService::store_known_servers() {
  for (;; co_await sleep_for(kPollInterval)) {
    proto::KnownServers servers = known_servers_;
    *servers.mutable_manager_addresses() = list_manager_addresses();
    if (servers.manager_addresses().empty() || cluster_.get_map().get_shard_count() == 0) continue;
    *servers.mutable_peer_addresses() = sample_peers(cluster_.get_map(), server_.id());
    if (google::protobuf::util::MessageDifferencer::Equals(servers, known_servers_)) continue;
    known_servers_ = std::move(servers);
    co_await write_store();
  }
}

void GenerationService::join_lineage(uint64_t lineage_id) {
  if (known_servers_.has_lineage_id() && known_servers_.lineage_id() == lineage_id) return;
  if (known_servers_.has_lineage_id()) {
    for (const RaftHost::HostedReplica& replica : settled_replicas_)
      known_servers_.mutable_replica_lineage_ids()->insert({replica.replica_id, known_servers_.lineage_id()});
  }
  known_servers_.set_lineage_id(lineage_id);
  cluster_.set_stored_lineage_id(lineage_id);
  is_store_synchronized_ = false;
  const size_t erased_count =
      std::erase_if(generations_, [&](const auto& entry) { return entry.second.lineage_id() != lineage_id; });
  // Those that format version 1 stored have no lineage, and return from the map.
  if (erased_count > 0 && !cluster_.get_map().get_unpublished_first_terms().empty())
    DCFS_LOG_ERROR("this server has stored the recoveries of another `dcfs init`: restart it");
}

bool GenerationService::add_generation(const proto::RaftGeneration& generation) {
  const proto::RaftGeneration* known = find_generation(generation.raft_group_id());
  if (generation.first_term() <= (known == nullptr ? 0 : known->first_term())) return false;
  if (known_servers_.has_lineage_id() && generation.lineage_id() != known_servers_.lineage_id()) {
    if (!std::exchange(has_logged_other_lineage_, true)) {
      DCFS_LOG_WARNING(
          "ignoring a recovery from another `dcfs init`: some server has kept the `directory` of an "
          "earlier cluster, and cannot join until that is emptied");
    }
    return false;
  }
  generations_[generation.raft_group_id()] = generation;
  cluster_.add_generation(generation);
  raft_.retire_generations(generation.raft_group_id(), generation.first_term());
  return true;
}

Task<> GenerationService::adopt_generations(Generations generations, Addresses manager_addresses) {
  for (const proto::RaftGeneration& generation : generations) join_lineage(generation.lineage_id());
  return learn_generations(std::move(generations), std::move(manager_addresses));
}

const proto::RaftGeneration* GenerationService::find_generation(RaftGroupId raft_group) const {
  const auto position = generations_.find(raft_group);
  return position == generations_.end() ? nullptr : &position->second;
}

Task<> GenerationService::learn_generations(Generations generations, Addresses manager_addresses) {
  bool has_new_generation = false;
  for (const proto::RaftGeneration& generation : generations) has_new_generation |= add_generation(generation);
  for (const Address& address : manager_addresses) cluster_.suggest_manager_replica(address);
  if (!has_new_generation) co_return;
  if (cluster_.get_map().is_superseded() && !manager_addresses.empty())
    *known_servers_.mutable_manager_addresses() = std::move(manager_addresses);
  co_await write_store();
}

GenerationService::Generations GenerationService::list_generations() const {
  Generations generations;
  for (const auto& [raft_group, generation] : generations_) *generations.Add() = generation;
  return generations;
}

std::set<Address> GenerationService::list_known_addresses() const {
  std::set<Address> addresses = caller_addresses_;
  addresses.insert(seeds_.begin(), seeds_.end());
  addresses.insert(known_servers_.manager_addresses().begin(), known_servers_.manager_addresses().end());
  addresses.insert(known_servers_.peer_addresses().begin(), known_servers_.peer_addresses().end());
  return addresses;
}

std::optional<uint64_t> GenerationService::find_own_lineage_id() const {
  return known_servers_.has_lineage_id() ? std::optional(known_servers_.lineage_id()) : std::nullopt;
}

uint64_t GenerationService::get_rehearsal_lineage_id() const {
  const auto entry = std::ranges::find_if(generations_, [](const auto& other) { return other.second.is_rehearsal(); });
  return entry == generations_.end() ? 0 : entry->second.lineage_id();
}

std::optional<uint64_t> GenerationService::find_replica_lineage_id(ReplicaId replica_id) const {
  const auto entry = known_servers_.replica_lineage_ids().find(replica_id);
  return entry == known_servers_.replica_lineage_ids().end() ? find_own_lineage_id() : entry->second;
}

GenerationService::Addresses GenerationService::list_manager_addresses() const {
  Addresses addresses;
  const proto::RaftGroupRecord* record = cluster_.get_map().get_raft_groups().find(kManagerRaftGroup);
  if (record == nullptr || !cluster_.is_map_current()) return addresses;
  for (const proto::RaftMember& member : record->members()) *addresses.Add() = member.address();
  return addresses;
}

Task<Result<proto::ListGenerations::Response>> GenerationService::answer_peer(proto::ListGenerations::Request request) {
  if (caller_addresses_.size() < kMaxCallerCount && !is_from_other_lineage(request))
    caller_addresses_.insert(request.caller_address());
  // The caller does not wait for the disk.
  scope_.spawn(learn_from_caller(std::move(request)));
  proto::ListGenerations::Response response;
  describe_generations(response);
  response.set_is_map_current(cluster_.is_map_current());
  co_return response;
}

}  // namespace dcfs
