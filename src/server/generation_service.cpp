#include "server/generation_service.h"

#include <algorithm>
#include <bit>

#include "cluster/generation.h"
#include "common/log.h"

namespace dcfs {
namespace {

// Exists only after a recovery. Its values are RaftGeneration records, and its keys their decimal Raft group ids.
constexpr char kStoreName[] = "generations";
// Its value is decimal. A store without it has version 1.
constexpr char kVersionKey[] = "v";
constexpr char kFormatVersion[] = "1";
constexpr size_t kMaxSeedsAtStart = 16;
// A starting server waits this long for silent seeds, unless another one is in contact with the manager.
constexpr Duration kQueryTimeout = 500ms;
constexpr Duration kPollInterval = 1s;
constexpr size_t kMaxPeerCount = 4096;

}  // namespace

GenerationService::GenerationService(ClusterClient& cluster, KeyValueEngine& engine, RaftHost& raft,
                                     proto::ServerRecord server, std::vector<Address> seeds)
    : cluster_(cluster),
      engine_(engine),
      raft_(raft),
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
  if (!store_names.empty()) co_await query_seeds_at_start();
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
  store->scan("0", ":", [&](std::string_view, std::string_view value) {
    proto::RaftGeneration generation;
    if (generation.ParseFromArray(value.data(), static_cast<int>(value.size()))) add_generation(generation);
    return true;
  });
  WriteBatch batch;
  batch.put(kVersionKey, kFormatVersion);
  for (const auto& [raft_group, generation] : generations_)
    batch.put(std::to_string(raft_group), generation.SerializeAsString());
  store->write(batch);
  co_return co_await store->sync();
}

// Lost replicas that return together could elect a leader before any map reaches them.
Task<> GenerationService::query_seeds_at_start() {
  const size_t query_count = std::min(seeds_.size(), kMaxSeedsAtStart);
  if (query_count == 0) co_return;
  const Future<bool> finished;
  const auto pending_count = std::make_shared<size_t>(query_count);
  for (size_t index = 0; index < query_count; ++index) {
    scope_.spawn([this, index, finished, pending_count]() -> Task<> {
      const bool has_current_map = co_await query_server(seeds_[index]);
      if (--*pending_count == 0 || has_current_map) finished.set(true);
    });
  }
  co_await finished.wait();
}

Task<bool> GenerationService::query_server(Address address) {
  proto::ListGenerations::Request request;
  request.set_caller_address(server_.address());
  const auto response =
      co_await cluster_.get_endpoint().call<proto::ListGenerations>(std::move(address), request, {kQueryTimeout});
  if (!response.is_ok()) co_return false;
  for (const proto::RaftGeneration& generation : response->generations()) co_await learn_generation(generation);
  co_return response->is_map_current();
}

void GenerationService::start() {
  service_.add_method<proto::SurveyServer>(Role::kAdministrator,
                                           [this](auto, CallContext&) { return survey_server(); });
  service_.add_method<proto::ActivateImport>(
      Role::kAdministrator, [this](auto request, CallContext&) { return activate_import(std::move(request)); });
  scope_.spawn(follow_map());
  if (!seeds_.empty()) scope_.spawn(poll_seeds());
}

Task<> GenerationService::follow_map() {
  const ClusterMap& map = cluster_.get_map();
  for (uint64_t epoch = 0;; co_await cluster_.wait_for_epoch(epoch + 1, TimePoint::max())) {
    std::vector<proto::RaftGeneration> generations;
    map.get_raft_groups().visit_changes(std::exchange(epoch, map.get_epoch()), [&](const auto& record) {
      if (record.has_generation()) generations.push_back(record.generation());
      return true;
    });
    for (const proto::RaftGeneration& generation : generations) co_await learn_generation(generation);
  }
}

// A superseded manager would supply its own map, so its replicas cannot rely on that.
Task<> GenerationService::poll_seeds() {
  for (size_t round = 0;;) {
    co_await sleep_for(kPollInterval);
    const auto replicas = raft_.list_replicas();
    const bool hosts_manager =
        std::ranges::count(replicas, kManagerRaftGroup, &RaftHost::HostedReplica::raft_group_id) > 0;
    if (!hosts_manager && cluster_.is_map_current()) continue;
    // Each seed costs a connection, and a server without replicas has none to retire.
    const size_t seed_count =
        replicas.empty() ? std::min<size_t>(std::bit_width(round + 1), seeds_.size()) : seeds_.size();
    co_await query_server(seeds_[round++ % seed_count]);
  }
}

bool GenerationService::add_generation(const proto::RaftGeneration& generation) {
  if (generation.first_term() <= get_known_first_term(generation.raft_group_id())) return false;
  generations_[generation.raft_group_id()] = generation;
  raft_.retire_generations(generation.raft_group_id(), generation.first_term());
  return true;
}

Task<> GenerationService::learn_generation(proto::RaftGeneration generation) {
  if (!add_generation(generation)) co_return;
  is_store_synchronized_ = false;
  if (const Status status = co_await synchronize_store(); !status.is_ok()) {
    DCFS_LOG_ERROR("cannot store the generation of Raft group {}: {}", generation.raft_group_id(), status.to_string());
  }
}

uint64_t GenerationService::get_known_first_term(RaftGroupId raft_group) const {
  const auto position = generations_.find(raft_group);
  return position == generations_.end() ? 0 : position->second.first_term();
}

GenerationService::Generations GenerationService::list_generations() const {
  Generations generations;
  for (const auto& [raft_group, generation] : generations_) *generations.Add() = generation;
  return generations;
}

Task<Result<proto::ListGenerations::Response>> GenerationService::answer_peer(proto::ListGenerations::Request request) {
  if (peer_addresses_.size() < kMaxPeerCount) peer_addresses_.insert(request.caller_address());
  proto::ListGenerations::Response response;
  *response.mutable_generations() = list_generations();
  response.set_is_map_current(cluster_.is_map_current());
  co_return response;
}

Task<Result<proto::SurveyServer::Response>> GenerationService::survey_server() {
  proto::SurveyServer::Response response;
  *response.mutable_server() = server_;
  for (proto::SurveyServer::Replica& replica : raft_.survey_replicas()) *response.add_replicas() = std::move(replica);
  *response.mutable_generations() = list_generations();
  response.set_map_epoch(cluster_.get_map().get_epoch());
  response.set_is_map_current(cluster_.is_map_current());
  response.mutable_peer_addresses()->Assign(peer_addresses_.begin(), peer_addresses_.end());
  co_return response;
}

// The generation becomes known only once a complete replica of it exists, so an interrupted recovery never has the
// last copy of a state deleted.
Task<Result<proto::ActivateImport::Response>> GenerationService::activate_import(
    proto::ActivateImport::Request request) {
  const proto::RaftGeneration generation = request.generation();
  const RaftGroupId raft_group = generation.raft_group_id();
  const uint64_t first_term = generation.first_term();
  if (first_term == 0 || first_term != get_first_term(first_term)) {
    co_return make_error(ErrorCode::kInvalidArgument, "first_term {} is not a positive multiple of {}", first_term,
                         kTermsPerGeneration);
  }
  // It may have learned of this generation from a member that was activated first.
  if (first_term < get_known_first_term(raft_group)) {
    co_return make_error(ErrorCode::kStaleVersion, "first_term is {}, but {} was already recovered at term {}",
                         first_term, describe_raft_group(raft_group), get_known_first_term(raft_group));
  }
  DCFS_CO_RETURN_IF_ERROR(co_await raft_.activate_import(std::move(request)));
  co_await learn_generation(generation);
  co_return proto::ActivateImport::Response();
}

}  // namespace dcfs
