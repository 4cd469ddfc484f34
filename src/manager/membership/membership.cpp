#include "manager/membership/membership.h"

#include <algorithm>
#include <cmath>

#include "cluster/map/racks.h"
#include "cluster/recovery/generation.h"
#include "manager/membership/mode_rules.h"
#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

// Downtime is measured in grace periods, but a very short grace period does not make every restart look like flapping.
constexpr Duration kMinDowntimeUnit = 10s;
constexpr double kDowntimeHalfLife = 10;
constexpr double kProbationStartScore = 1.5;
constexpr double kProbationEndScore = 0.25;
// Even the shortest outage causes a rebuild if it overlaps another, so no slots move back for one half-life after it.
constexpr double kMinOutageScore = 0.5;
// A drive on probation is reformatted only below this score. Each further failure thus costs it one half-life.
constexpr double kMaxReformatScore = 1;
// If many servers flap, the cause is not in them, and moving their pieces would only fill the others.
constexpr size_t kMinProbationLimit = 2;
constexpr size_t kServersPerProbation = 20;
// A drive takes writes a little beyond the fill limit, so that space credit is honoured despite uneven fill. Once
// faults have used the reserve, the margin counts from the reference fill, for credit from before and for compaction.
constexpr double kFullMargin = 0.04;
constexpr double kFullHysteresis = 0.02;

Duration get_downtime_unit(const ClusterSettings& settings) {
  return std::max(settings.grace_period, kMinDowntimeUnit);
}

uint64_t to_milliseconds(Milliseconds duration) { return static_cast<uint64_t>(duration.count()); }

bool was_recovered(const ManagerState& state) {
  const proto::RaftGroupRecord* manager = state.get_map().get_raft_groups().find(kManagerRaftGroup);
  return manager != nullptr && manager->generation().first_term() != 0;
}

// A recovery by format version 1 marked no drive. The leader's first update, which raises the version, makes up for it.
bool lacks_survey_marks(const ManagerState& state) {
  return state.get_cluster().format_version() == 1 && was_recovered(state);
}

bool is_working(const proto::DriveReport& report) { return report.failure().empty() && report.format_id() != 0; }

Status validate_heartbeat(const proto::Heartbeat::Request& heartbeat) {
  const proto::ServerRecord& server = heartbeat.server();
  if (server.address().empty() || server.data_address().empty() || heartbeat.incarnation() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the heartbeat of server {} lacks an address or an incarnation",
                      server.id());
  }
  if (server.has_rack() && server.has_placement_rack())
    return make_error(ErrorCode::kInvalidArgument, "server {} has both a rack and a placement_rack", server.id());
  std::set<uint32_t> indexes;
  std::set<uint64_t> format_ids;
  for (const proto::DriveReport& report : heartbeat.drives()) {
    const bool is_distinct =
        indexes.insert(report.index()).second && (!is_working(report) || format_ids.insert(report.format_id()).second);
    if (!is_distinct || (is_working(report) && report.capacity_bytes() == 0)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "server {} reports a duplicate or zero-sized drive with index {} and format_id {}", server.id(),
                        report.index(), report.format_id());
    }
  }
  return {};
}

Status check_unused_addresses(const ManagerState& state, const proto::ServerRecord& claimed) {
  for (const auto& [id, server] : state.get_servers()) {
    if (id == claimed.id() || server.record->state() != proto::UP) continue;
    for (const std::string& address : {claimed.address(), claimed.data_address()}) {
      if (address != server.record->address() && address != server.record->data_address()) continue;
      return make_error(ErrorCode::kAlreadyExists, "server {} claims the address {}, which server {} has", claimed.id(),
                        address, id);
    }
  }
  return {};
}

const proto::DriveReport* find_working_report(const proto::Heartbeat::Request& heartbeat, uint64_t format_id) {
  const auto position = std::ranges::find_if(heartbeat.drives(), [&](const proto::DriveReport& report) {
    return is_working(report) && report.format_id() == format_id;
  });
  return position == heartbeat.drives().end() ? nullptr : &*position;
}

const ManagerState::Drive* find_last_drive(const ManagerState& state, ServerId id, uint32_t index) {
  const ManagerState::Server* server = state.find_server(id);
  if (server == nullptr) return nullptr;
  const auto position = std::find_if(server->drives.rbegin(), server->drives.rend(),
                                     [&](DriveId drive) { return state.get_drive(drive).record->index() == index; });
  return position == server->drives.rend() ? nullptr : &state.get_drive(*position);
}

// Device names shift when a drive is gone, so that a working drive takes its index and the last name is left over.
// Returns that name's report, if `drive` is the latest failed drive whose index was taken.
const proto::DriveReport* find_leftover_report(const ManagerState& state, const proto::Heartbeat::Request& heartbeat,
                                               const ManagerState::Drive& drive) {
  const auto report = std::ranges::find_if(heartbeat.drives(), [&](const proto::DriveReport& other) {
    return other.format_id() == 0 && find_last_drive(state, heartbeat.server().id(), other.index()) == nullptr;
  });
  if (report == heartbeat.drives().end()) return nullptr;
  const auto is_displaced = [&](DriveId id) {
    const proto::DriveRecord& record = *state.get_drive(id).record;
    const auto occupant = std::ranges::find(heartbeat.drives(), record.index(), &proto::DriveReport::index);
    return find_working_report(heartbeat, record.format_id()) == nullptr && record.mode() != proto::REMOVED &&
           occupant != heartbeat.drives().end() && is_working(*occupant);
  };
  const auto latest = std::find_if(drive.server->drives.rbegin(), drive.server->drives.rend(), is_displaced);
  return latest != drive.server->drives.rend() && *latest == drive.record->id() ? &*report : nullptr;
}

// Explains why `heartbeat` has no working drive like `drive`.
std::string describe_absence(const proto::Heartbeat::Request& heartbeat, const proto::DriveRecord& drive) {
  const auto report = std::ranges::find(heartbeat.drives(), drive.index(), &proto::DriveReport::index);
  if (report == heartbeat.drives().end()) return "the server no longer lists it";
  return report->failure().empty() ? "a drive with another format id replaced it" : report->failure();
}

// Adds what the counters of `report` have gained, and tracks the scrub that a corrupt piece starts.
void plan_corruption(const proto::DriveReport& report, bool was_reopened, proto::DriveRecord& record,
                     proto::DriveState& state, StateUpdate& update) {
  const auto get_increase = [&](uint64_t previous, uint64_t current) {
    return was_reopened || current < previous ? current : current - previous;
  };
  const uint64_t piece_count = get_increase(state.reported_corrupt_piece_count(), report.corrupt_piece_count());
  if (const uint64_t bytes = get_increase(state.reported_repaired_bytes(), report.repaired_bytes()); bytes > 0) {
    proto::ClusterState& cluster = update.edit_cluster();
    cluster.set_rebuilt_bytes(cluster.rebuilt_bytes() + bytes);
  }
  state.set_corrupt_piece_count(state.corrupt_piece_count() + piece_count);
  state.set_reported_corrupt_piece_count(report.corrupt_piece_count());
  state.set_reported_repaired_bytes(report.repaired_bytes());
  if (piece_count > 0 && !record.needs_scrub()) {
    record.set_needs_scrub(true);
    update.add_event(fmt::format("{} has corrupt pieces: a scrub of the drive has started", describe_drive(record)));
  }
  if (was_reopened && state.has_corrupt_pieces()) record.set_needs_scrub(true);
  state.set_has_corrupt_pieces(report.has_corrupt_pieces());
  if (record.needs_scrub() && report.scrub_state() == proto::DriveReport::COMPLETED) {
    record.set_needs_scrub(false);
    update.add_event(fmt::format("the scrub of {} has ended; the drive has had {} corrupt pieces",
                                 describe_drive(record), state.corrupt_piece_count()));
  }
}

// Returns true if it has changed `state`. The text of a fault may vary while it lasts, so only its start and end count.
bool plan_metadata_disk(const proto::Heartbeat::Request& heartbeat, proto::ServerState& state, StateUpdate& update) {
  const std::string& fault = heartbeat.metadata_disk_fault();
  if (fault.empty() == state.metadata_disk_fault().empty()) return false;
  state.set_metadata_disk_fault(fault);
  update.add_event(fault.empty() ? fmt::format("the metadata disk of server {} has recovered", state.id())
                                 : fmt::format("server {} takes no new metadata replicas: {}", state.id(), fault));
  return true;
}

// `update` may be the one that raises the feature level.
bool has_placement_racks(const StateUpdate& update) {
  return FeatureLevel{update.get_change().cluster().format_version()}.has_feature(features::kPlacementRacks);
}

// Returns true if it has changed `record`. That needs no restart if the server had its rack before the finalization.
bool plan_placement_rack(const proto::ServerRecord& claimed, proto::ServerRecord& record, StateUpdate& update) {
  if (claimed.has_placement_rack() == record.has_placement_rack() &&
      claimed.placement_rack() == record.placement_rack())
    return false;
  if (claimed.has_placement_rack()) {
    record.clear_rack();
    record.set_placement_rack(claimed.placement_rack());
    update.add_event(fmt::format("server {} is in placement rack {}", record.id(), record.placement_rack()));
  } else {
    record.clear_placement_rack();
    update.add_event(fmt::format("server {} no longer has a placement rack", record.id()));
  }
  return true;
}

// Returns the recent downtime of a server or a drive, in grace periods.
double get_downtime_score(const auto& entry, const ClusterSettings& settings) {
  const Milliseconds unit = get_downtime_unit(settings);
  const double age = (get_time() - entry.state_time) / unit;
  return Milliseconds(entry.state.downtime_ms()) / unit * std::exp2(-age / kDowntimeHalfLife);
}

}  // namespace

std::vector<DriveId> select_stable_drives(const ManagerState& state, const std::vector<DriveId>& drives,
                                          double max_score) {
  std::vector<DriveId> stable_drives;
  std::ranges::copy_if(drives, std::back_inserter(stable_drives), [&](DriveId drive) {
    const ManagerState::Server& server = *state.get_drive(drive).server;
    return server.record->mode() == proto::IN_SERVICE && !state.get_drive(drive).is_on_probation() &&
           (state.get_drive(drive).state.is_newer_than_outage() ||
            get_downtime_score(server, state.get_settings()) < max_score) &&
           get_downtime_score(state.get_drive(drive), state.get_settings()) < max_score;
  });
  return stable_drives;
}

bool is_drained(const ManagerState& state, const ManagerState::Server& server) {
  return server.record->mode() == proto::DRAINING &&
         std::ranges::all_of(server.drives, [&](DriveId drive) { return state.get_drive(drive).groups.empty(); });
}

Membership::Membership(const ManagerState& state, const Topology& topology, SpaceAllocator& space)
    : state_(state), topology_(topology), space_(space), detector_(state) {}

std::optional<uint64_t> Membership::find_other_incarnation(const proto::Heartbeat::Request& heartbeat) const {
  if (!heartbeat.has_replaced_incarnation()) return std::nullopt;
  const ManagerState::Server* server = state_.find_server(heartbeat.server().id());
  uint64_t incarnation = server == nullptr ? 0 : server->state.incarnation();
  // The registration of the last observed heartbeat may not be applied yet.
  if (const auto* observed = find_heartbeat(heartbeat.server().id())) incarnation = observed->incarnation();
  if (incarnation == 0 || incarnation == heartbeat.incarnation() || incarnation == heartbeat.replaced_incarnation()) {
    return std::nullopt;
  }
  return incarnation;
}

Result<bool> Membership::observe_heartbeat(proto::Heartbeat::Request heartbeat) {
  DCFS_RETURN_IF_ERROR(validate_heartbeat(heartbeat));
  DCFS_RETURN_IF_ERROR(check_identity(heartbeat));
  DCFS_RETURN_IF_ERROR(check_provenance(heartbeat));
  const ServerId id = heartbeat.server().id();
  const proto::Heartbeat::Request* previous = find_heartbeat(id);
  if (previous != nullptr && previous->incarnation() == heartbeat.incarnation() &&
      previous->sequence() > heartbeat.sequence()) {
    return make_error(ErrorCode::kStaleVersion, "heartbeat {} of server {} arrived after heartbeat {}",
                      heartbeat.sequence(), id, previous->sequence());
  }
  detector_.record_heartbeat(heartbeat);
  if (const ManagerState::Server* server = state_.find_server(id); server && server->record->state() == proto::UP)
    rebuilt_bytes_at_contact_[id] = state_.get_cluster().rebuilt_bytes();
  heartbeats_[id] = std::move(heartbeat);
  StateUpdate trial(state_);
  plan_server(id, trial);
  if (!trial.is_empty()) changed_servers_.insert(id);
  return !trial.is_empty();
}

Status Membership::check_identity(const proto::Heartbeat::Request& heartbeat) const {
  const proto::ServerRecord& claimed = heartbeat.server();
  const ManagerState::Server* server = state_.find_server(claimed.id());
  if (server == nullptr || server->record->address() != claimed.address() ||
      server->record->data_address() != claimed.data_address()) {
    DCFS_RETURN_IF_ERROR(check_unused_addresses(state_, claimed));
  }
  if (server == nullptr) return {};
  if (server->record->mode() == proto::REMOVED) {
    return make_error(ErrorCode::kInvalidArgument, "server {} was removed; it can rejoin under a new id", claimed.id());
  }
  // Members in distinct racks are also on distinct servers, so a failure domain may shrink from the rack to the server.
  const bool is_adopting_rack_limit = claimed.has_placement_rack() && state_.get_settings().max_pieces_per_rack > 0;
  if (get_failure_domain(claimed) != get_failure_domain(*server->record) && !is_adopting_rack_limit) {
    return make_error(ErrorCode::kInvalidArgument,
                      "server {} is registered in another rack, which cannot be changed; "
                      "`placement_rack` can, and may replace `rack` once layout.max_pieces_per_rack is set",
                      claimed.id());
  }
  if (heartbeat.incarnation() == server->state.incarnation()) return {};
  DCFS_RETURN_IF_ERROR(check_rack_change(*server->record, claimed));
  // Two live processes cannot listen on one address, so a new incarnation at the same address is a restart.
  const bool is_up = server->record->state() == proto::UP;
  const bool has_moved = claimed.address() != server->record->address() && !server->record->address().empty();
  // A delayed heartbeat without `replaced_incarnation` can displace the live process, which returns once the dead one
  // counts as down.
  const bool is_previous = heartbeat.incarnation() == server->state.previous_incarnation();
  if (is_previous ? is_up || has_moved : is_up && has_moved) {
    return make_error(ErrorCode::kAlreadyExists, "another process with server id {} is registered at {}", claimed.id(),
                      server->record->address());
  }
  // Only its drives tell a server that has moved from another machine that was given its id.
  // A recovered manager may have forgotten those that it gave pieces.
  const auto is_registered = [&](const proto::DriveReport& report) {
    return find_drive(claimed.id(), report.format_id()).has_value() ||
           (was_recovered(state_) && report.piece_count() > 0 &&
            report.lineage_id() == find_lineage_id(state_.get_map()));
  };
  if (has_moved && !is_drained(state_, *server) && std::ranges::none_of(heartbeat.drives(), is_registered)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "server id {} is registered at {}, and this process has none of that server's drives; give it a "
                      "new id, or drain that server first",
                      claimed.id(), server->record->address());
  }
  return {};
}

Status Membership::check_rack_change(const proto::ServerRecord& record, const proto::ServerRecord& claimed) const {
  const ClusterSettings& settings = state_.get_settings();
  if (settings.max_pieces_per_rack == 0 || get_rack(claimed) == get_rack(record)) return {};
  std::map<ServerId, proto::ServerRecord> servers = state_.get_map().get_servers().get_records();
  const uint32_t old_width = collect_racks(settings, servers).get_max_width();
  servers[record.id()] = claimed;
  servers[record.id()].set_mode(record.mode());
  Status status = check_remaining_racks(settings, old_width, collect_racks(settings, servers).get_max_width());
  if (status.is_ok() && get_failure_domain(claimed) == get_failure_domain(record)) {
    Topology topology = topology_;
    topology.domain_racks[get_failure_domain(record)] = get_rack(claimed);
    status = space_.check_budget(topology, settings);
  }
  if (status.is_ok()) return {};
  return make_error(ErrorCode::kInvalidArgument, "server {} cannot change its placement_rack: {}", record.id(),
                    status.get_message());
}

// A manager that was never recovered has registered every server and drive before it gave them anything. A recovered
// one may have forgotten some. Each `dcfs init` uses the same ids, so the pieces of another would be read as its own.
Status Membership::check_provenance(proto::Heartbeat::Request& heartbeat) const {
  const bool is_recovered = was_recovered(state_);
  constexpr std::string_view kAdvice =
      "of another `dcfs init`; erase them, or to keep them, stop all servers, delete the directories that this `init` "
      "created replicas in, and run `dcfs metadata restore`";
  const ServerId id = heartbeat.server().id();
  const bool may_be_member = is_recovered || state_.find_server(id) != nullptr;
  for (proto::DriveReport& report : *heartbeat.mutable_drives()) {
    if (report.piece_count() == 0 || find_drive(id, report.format_id())) continue;
    if (is_recovered && shares_lineage(state_.get_map(), report.lineage_id())) continue;
    if (!may_be_member) {
      return make_error(ErrorCode::kInvalidArgument, "{} has pieces {}",
                        describe_drive(id, report.index(), report.path()), kAdvice);
    }
    report.set_failure(fmt::format("it has pieces {}", kAdvice));
  }
  for (const proto::ReplicaReport& replica : heartbeat.replicas()) {
    if (may_be_member || replica.raft_group_id() == kManagerRaftGroup) continue;
    return make_error(ErrorCode::kInvalidArgument, "server {} has a replica of Raft group {} {}", id,
                      replica.raft_group_id(), kAdvice);
  }
  return {};
}

void Membership::end_survey(DriveId drive) {
  surveyed_drives_.insert(drive);
  changed_servers_.insert(state_.get_drive(drive).record->server_id());
}

void Membership::request_mode(const ModeChange& change) {
  mode_change_ = change;
  changed_servers_.insert(change.server);
}

void Membership::plan_changes(StateUpdate& update) {
  if (get_time() >= detector_.get_next_deadline() || !changed_servers_.empty()) {
    const bool was_mass_failure = detector_.is_mass_failure();
    detector_.advance();
    if (detector_.is_mass_failure() && !was_mass_failure) {
      update.add_event("many failure domains are down: their grace period is extended");
    }
  }
  for (const auto& [id, server] : state_.get_servers()) {
    if (detector_.get_expected_state(id) != server.record->state()) changed_servers_.insert(id);
  }
  // The servers of a new cluster register below that level, and its first groups need their racks.
  if (has_placement_racks(update) && !state_.get_map().has_feature(features::kPlacementRacks)) {
    for (const auto& [id, heartbeat] : heartbeats_) {
      if (heartbeat.server().has_placement_rack()) changed_servers_.insert(id);
    }
  }
  if (lacks_survey_marks(state_)) {
    for (const auto& [id, server] : state_.get_servers()) changed_servers_.insert(id);
  }
  for (const ServerId id : std::exchange(changed_servers_, {})) plan_server(id, update);
  mode_change_.reset();
  surveyed_drives_.clear();
}

void Membership::plan_server(ServerId id, StateUpdate& update) const {
  const ManagerState::Server* server = state_.find_server(id);
  const proto::Heartbeat::Request* heartbeat = find_heartbeat(id);
  const ServerPlan plan = server ? plan_transition(*server, update) : plan_registration(*heartbeat, update);
  if (server != nullptr) {
    for (const DriveId drive : server->drives) plan_existing_drive(plan, state_.get_drive(drive), update);
  }
  if (heartbeat == nullptr || plan.record.mode() == proto::REMOVED) return;
  for (const proto::DriveReport& report : heartbeat->drives()) {
    if (is_working(report) && !find_drive(id, report.format_id())) plan_new_drive(plan, report, update);
  }
}

Membership::ServerPlan Membership::plan_registration(const proto::Heartbeat::Request& heartbeat,
                                                     StateUpdate& update) const {
  ServerPlan plan{.record = heartbeat.server(), .state = {}};
  plan.record.set_state(proto::UP);
  plan.record.clear_mode();
  plan.state.set_id(plan.record.id());
  plan.state.set_incarnation(heartbeat.incarnation());
  update.put_server(plan.record);
  update.put_server_state(plan.state);
  update.add_event(fmt::format("server {} registered at {}", plan.record.id(), plan.record.address()));
  return plan;
}

Membership::ServerPlan Membership::plan_transition(const ManagerState::Server& server, StateUpdate& update) const {
  ServerPlan plan{.record = *server.record, .state = server.state};
  const ServerId id = plan.record.id();
  const proto::Heartbeat::Request* heartbeat = find_heartbeat(id);
  plan.has_restarted = heartbeat != nullptr && heartbeat->incarnation() != server.state.incarnation();
  if (plan.has_restarted) {
    plan.record.set_address(heartbeat->server().address());
    plan.record.set_data_address(heartbeat->server().data_address());
    plan.record.set_version(heartbeat->server().version());
    plan.state.set_previous_incarnation(server.state.incarnation());
    plan.state.set_incarnation(heartbeat->incarnation());
    update.add_event(fmt::format("server {} restarted at {}", id, plan.record.address()));
  }

  const Milliseconds unit = get_downtime_unit(state_.get_settings());
  double downtime_score = get_downtime_score(server, state_.get_settings());
  plan.record.set_state(detector_.get_expected_state(id));
  const bool has_new_state = plan.record.state() != server.record->state();
  if (has_new_state && plan.record.state() == proto::UP) {
    const Duration outage = get_time() - server.state_time + std::chrono::milliseconds(server.state.silence_ms());
    const bool is_rack_outage = detector_.get_rack_outages().get_last_outage_time(id) >= get_time() - outage;
    const bool is_shared_outage = is_rack_outage || detector_.is_mass_failure();
    if (plan.record.mode() != proto::MAINTENANCE) {
      // A shared outage is no fault of the server and never leads to probation, but it can recur like any other.
      if (!is_shared_outage) downtime_score += std::min(1.0, outage / unit);
      if (!is_shared_outage || has_rebuilt_since_contact(id).value_or(is_rack_outage))
        downtime_score = std::max(kMinOutageScore, downtime_score);
    }
    update.add_event(fmt::format("server {} is up after {}", id, format_duration(outage)));
  } else if (has_new_state) {
    update.add_event(
        fmt::format("server {} is {}: {} for {}", id, plan.record.state() == proto::DOWN ? "down" : "out",
                    detector_.is_unreachable(id) ? "its peers have been unable to reach it" : "no heartbeat",
                    format_duration(detector_.get_silence(id))));
  }
  if (plan.record.state() == proto::UP) plan_probation(plan, downtime_score, update);
  plan_server_mode(plan, update);
  if (plan.record.mode() != proto::MAINTENANCE) plan.state.clear_is_in_manual_maintenance();

  const bool has_new_rack = heartbeat != nullptr && has_placement_racks(update) &&
                            plan_placement_rack(heartbeat->server(), plan.record, update);
  const bool has_new_record =
      has_new_state || has_new_rack || plan.has_restarted || plan.record.mode() != server.record->mode();
  if (has_new_record) update.put_server(plan.record);
  const bool has_new_disk_state = heartbeat != nullptr && plan_metadata_disk(*heartbeat, plan.state, update);
  if (has_new_record || has_new_disk_state ||
      plan.state.is_in_manual_maintenance() != server.state.is_in_manual_maintenance() ||
      plan.state.is_on_probation() != server.state.is_on_probation()) {
    plan.state.set_is_unreachable(plan.record.state() != proto::UP && detector_.is_unreachable(id));
    plan.state.set_silence_ms(to_milliseconds(detector_.get_silence(id)));
    plan.state.set_downtime_ms(to_milliseconds(downtime_score * unit));
    update.put_server_state(plan.state);
  }
  return plan;
}

std::optional<bool> Membership::has_rebuilt_since_contact(ServerId id) const {
  const auto entry = rebuilt_bytes_at_contact_.find(id);
  if (entry == rebuilt_bytes_at_contact_.end()) return std::nullopt;
  return state_.get_cluster().rebuilt_bytes() > entry->second;
}

void Membership::plan_server_mode(ServerPlan& plan, StateUpdate& update) const {
  // Another failure domain may have entered maintenance while the server was out.
  if (is_in_maintenance(plan.record) && state_.find_server(plan.record.id())->record->state() == proto::OUT &&
      find_conflicting_maintenance(state_, plan.record)) {
    plan.record.set_mode(proto::IN_SERVICE);
    update.add_event(fmt::format("server {} is {}, because another failure domain is in maintenance", plan.record.id(),
                                 describe_mode(proto::IN_SERVICE)));
  }
  if (!mode_change_ || mode_change_->server != plan.record.id() || mode_change_->drive) return;
  if (mode_change_->mode == proto::REMOVED) plan.record.set_state(proto::OUT);
  if (mode_change_->is_manual_maintenance) plan.state.set_is_in_manual_maintenance(true);
  if (plan.record.mode() == mode_change_->mode) return;
  plan.record.set_mode(mode_change_->mode);
  update.add_event(fmt::format("server {} is {}", plan.record.id(), describe_mode(mode_change_->mode)));
}

void Membership::plan_drive_mode(const ServerPlan& server, proto::DriveRecord& record, proto::DriveState& state,
                                 StateUpdate& update) const {
  if (mode_change_ && mode_change_->drive == record.id()) {
    record.set_mode(mode_change_->mode);
    update.add_event(fmt::format("{} is {}", describe_drive(record), describe_mode(record.mode())));
  }
  if (server.record.mode() == proto::REMOVED) record.set_mode(proto::REMOVED);
  if (record.mode() == proto::REMOVED) state.set_failure("it was removed");
}

void Membership::plan_probation(ServerPlan& plan, double downtime_score, StateUpdate& update) const {
  if (plan.state.is_on_probation()) {
    if (downtime_score > kProbationEndScore) return;
    plan.state.set_is_on_probation(false);
    update.add_event(fmt::format("server {} is stable: its probation ends", plan.record.id()));
    return;
  }
  if (downtime_score < kProbationStartScore || !is_below_probation_limit(plan.record.id(), update)) return;
  plan.state.set_is_on_probation(true);
  update.add_event(fmt::format("server {} is flapping: it is on probation and its pieces move", plan.record.id()));
}

bool Membership::is_below_probation_limit(ServerId server, const StateUpdate& update) const {
  std::set<ServerId> servers{server};
  for (DriveId id = 1; id <= state_.get_drive_count(); ++id) {
    const ManagerState::Drive& drive = state_.get_drive(id);
    if (drive.is_on_probation() && drive.state.failure().empty()) servers.insert(drive.record->server_id());
  }
  for (const proto::ServerState& state : update.get_change().servers()) {
    if (state.is_on_probation()) servers.insert(state.id());
  }
  for (const proto::DriveState& state : update.get_change().drives()) {
    if (state.is_on_probation() && state.id() <= state_.get_drive_count())
      servers.insert(state_.get_drive(state.id()).record->server_id());
  }
  return servers.size() <= std::max(kMinProbationLimit, state_.get_servers().size() / kServersPerProbation);
}

// A failed drive is out at once, so each failure counts as a whole grace period. One that cannot read back its writes
// is not failed, because its other pieces may be needed. Probation moves them.
void Membership::plan_drive_probation(const ManagerState::Drive& drive, bool has_failed, bool has_unreadable_writes,
                                      proto::DriveState& state, StateUpdate& update) const {
  double score =
      std::min(get_downtime_score(drive, state_.get_settings()) + (has_failed ? 1 : 0), 2 * kMaxReformatScore);
  if (has_unreadable_writes) score = std::max(score, kProbationStartScore);
  state.set_downtime_ms(to_milliseconds(score * get_downtime_unit(state_.get_settings())));
  if (state.is_on_probation() && state.failure().empty() && score <= kProbationEndScore) {
    state.set_is_on_probation(false);
    update.add_event(fmt::format("{} is stable: its probation ends", describe_drive(*drive.record)));
  } else if (!state.is_on_probation() && (has_failed || has_unreadable_writes) && score >= kProbationStartScore &&
             is_below_probation_limit(drive.record->server_id(), update)) {
    state.set_is_on_probation(true);
    update.add_event(
        fmt::format("{} keeps failing: it is on probation and gets no data", describe_drive(*drive.record)));
  }
}

void Membership::plan_existing_drive(const ServerPlan& server, const ManagerState::Drive& drive,
                                     StateUpdate& update) const {
  proto::DriveRecord record = *drive.record;
  proto::DriveState state = drive.state;
  const bool had_failed = !state.failure().empty();
  plan_drive_mode(server, record, state, update);
  if (lacks_survey_marks(state_)) record.set_awaits_survey(true);
  if (surveyed_drives_.contains(record.id())) record.set_awaits_survey(false);
  const proto::Heartbeat::Request* heartbeat =
      record.mode() == proto::REMOVED ? nullptr : find_heartbeat(record.server_id());
  const proto::DriveReport* report = heartbeat ? find_working_report(*heartbeat, record.format_id()) : nullptr;
  if (report != nullptr) {
    if (had_failed)
      update.add_event(
          fmt::format("drive {} of server {} is back at {}", report->index(), record.server_id(), report->path()));
    // A drive that was OUT has missed deletions, even if its process only paused.
    const bool is_returning = record.state() == proto::OUT && server.record.state() == proto::UP;
    if (had_failed || is_returning || server.has_restarted) state.set_restart_epoch(update.get_epoch());
    state.clear_failure();
    if (report->has_stored_bytes() && !state.is_full())
      update.add_event(fmt::format("{} takes no data: the storage below it is full", describe_drive(record)));
    state.set_is_full(is_drive_full(*report, state.is_full()));
    record.set_index(report->index());
    record.set_path(report->path());
    record.set_capacity_bytes(report->capacity_bytes());
    plan_corruption(*report, had_failed || server.has_restarted, record, state, update);
  } else if (heartbeat != nullptr && !had_failed) {
    state.set_failure(describe_absence(*heartbeat, record));
    update.add_event(fmt::format("{} is out: {}", describe_drive(record), state.failure()));
  } else if (const auto* leftover = heartbeat ? find_leftover_report(state_, *heartbeat, drive) : nullptr) {
    record.set_index(leftover->index());
    state.set_failure(leftover->failure());
  }
  // A drive that is gone after a restart was replaced by the operator.
  const bool has_failed = heartbeat != nullptr && !had_failed && !state.failure().empty() && !server.has_restarted;
  plan_drive_probation(drive, has_failed, report != nullptr && report->has_unreadable_writes(), state, update);
  record.set_state(state.failure().empty() ? server.record.state() : proto::OUT);
  if (record.state() != proto::UP) state.clear_is_newer_than_outage();
  if (record.state() == proto::UP) {
    state.clear_outage_epoch();
  } else if (drive.is_up() && state_.get_map().has_feature(features::kDriveOutageEpochs)) {
    state.set_outage_epoch(update.get_epoch());
  }
  record.set_accepts_writes(accepts_writes(server, state) && record.mode() == proto::IN_SERVICE);
  // The decay of the downtime is no change.
  const uint64_t downtime_ms = state.downtime_ms();
  state.set_downtime_ms(drive.state.downtime_ms());
  if (record.SerializeAsString() == drive.record->SerializeAsString() &&
      state.SerializeAsString() == drive.state.SerializeAsString()) {
    return;
  }
  state.set_downtime_ms(downtime_ms);
  update.put_drive(std::move(record), state);
}

void Membership::plan_new_drive(const ServerPlan& server, const proto::DriveReport& report, StateUpdate& update) const {
  proto::DriveState state;
  state.set_id(update.allocate_drive_id());
  const ManagerState::Drive* predecessor = find_last_drive(state_, server.record.id(), report.index());
  if (predecessor != nullptr && !server.has_restarted && predecessor->record->mode() == proto::IN_SERVICE) {
    const ClusterSettings& settings = state_.get_settings();
    state.set_downtime_ms(to_milliseconds(get_downtime_score(*predecessor, settings) * get_downtime_unit(settings)));
    state.set_is_on_probation(predecessor->state.is_on_probation());
  }
  if (const ManagerState::Server* entry = state_.find_server(server.record.id()); server.has_restarted) {
    state.set_is_newer_than_outage(get_downtime_score(*entry, state_.get_settings()) < kProbationEndScore);
  }
  proto::DriveRecord record;
  record.set_id(state.id());
  record.set_server_id(server.record.id());
  record.set_index(report.index());
  record.set_path(report.path());
  record.set_format_id(report.format_id());
  record.set_capacity_bytes(report.capacity_bytes());
  record.set_state(server.record.state());
  record.set_accepts_writes(accepts_writes(server, state));
  record.set_awaits_survey(report.piece_count() > 0);
  state.set_registration_epoch(update.get_epoch());
  if (state_.find_server(server.record.id()) != nullptr) {
    update.add_event(fmt::format("{} is new, and in service", describe_drive(record)));
  }
  update.put_drive(std::move(record), state);
}

bool Membership::is_drive_full(const proto::DriveReport& report, bool was_full) const {
  const double limit =
      std::min(placement::kMaxWritableFill, std::max(topology_.fill_limit, space_.get_reference_fill()) + kFullMargin);
  return report.used_bytes() > (limit - (was_full ? kFullHysteresis : 0)) * report.capacity_bytes();
}

bool Membership::accepts_writes(const ServerPlan& server, const proto::DriveState& drive) const {
  const bool is_avoided = server.state.is_on_probation() && topology_.is_probation_enforced();
  const bool is_in_service = server.record.mode() == proto::IN_SERVICE ||
                             (server.record.mode() == proto::MAINTENANCE && !topology_.is_maintenance_enforced());
  return is_in_service && drive.failure().empty() && !drive.is_full() && !is_avoided;
}

const proto::Heartbeat::Request* Membership::find_heartbeat(ServerId server) const {
  const auto position = heartbeats_.find(server);
  return position == heartbeats_.end() ? nullptr : &position->second;
}

std::optional<DriveId> Membership::find_drive(ServerId server, uint64_t format_id) const {
  const ManagerState::Server* entry = state_.find_server(server);
  if (entry == nullptr) return std::nullopt;
  const auto position =
      std::ranges::find(entry->drives, format_id, [&](DriveId id) { return state_.get_drive(id).record->format_id(); });
  return position == entry->drives.end() ? std::nullopt : std::optional(*position);
}

void Membership::request_reformats(const proto::Heartbeat::Request& heartbeat,
                                   const std::function<bool(GroupId)>& can_spare,
                                   proto::Heartbeat::Response& response) const {
  const ManagerState::Server& server = *state_.find_server(heartbeat.server().id());
  for (const proto::DriveReport& report : heartbeat.drives()) {
    if (report.failure().empty()) continue;
    // An unreadable device could be any of the server's drives that are not working, even at another index.
    const bool is_needed = std::ranges::any_of(server.drives, [&](DriveId id) {
      const ManagerState::Drive& drive = state_.get_drive(id);
      const bool is_match =
          report.format_id() == 0 ? !drive.state.failure().empty() : drive.record->format_id() == report.format_id();
      return is_match && !std::ranges::all_of(drive.groups, can_spare);
    });
    // A drive that still has groups is the only destination for their slots.
    const ManagerState::Drive* drive = find_last_drive(state_, server.record->id(), report.index());
    const bool must_wait = drive != nullptr && drive->state.is_on_probation() && drive->groups.empty() &&
                           !drive->is_leaving() && topology_.is_probation_enforced() &&
                           get_downtime_score(*drive, state_.get_settings()) > kMaxReformatScore;
    const std::optional<DriveId> id = find_drive(server.record->id(), report.format_id());
    if (is_needed || must_wait || (id && state_.get_drive(*id).is_leaving())) continue;
    if (report.format_id() == 0) {
      response.add_reformat_unreadable_indexes(report.index());
    } else {
      response.add_reformat_format_ids(report.format_id());
    }
  }
}

}  // namespace dcfs::manager
