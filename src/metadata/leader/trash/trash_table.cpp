#include "metadata/leader/trash/trash_table.h"

#include "metadata/state/schema.h"

namespace dcfs::metadata {

void TrashTable::start_clock(const proto::RetentionClock& logged_clock) {
  clock_origin_ = get_time() - logged_clock.time_ns() * 1ns;
  restart_time_ns_ = logged_clock.restart_time_ns();
}

proto::RetentionClock TrashTable::read_clock() const {
  proto::RetentionClock clock;
  clock.set_time_ns((get_time() - clock_origin_) / 1ns);
  clock.set_restart_time_ns(restart_time_ns_);
  return clock;
}

void TrashTable::set_entry(const std::string& name, proto::EntryRecord stored) {
  unstamped_names.erase(name);
  if (!stored.has_trash()) {
    entries_.erase(name);
    changed_names.erase(name);
    return;
  }
  Entry& entry = entries_.try_emplace(name, Entry{.retention_start_ns = read_clock().time_ns()}).first->second;
  entry.stored = std::move(stored);
  const proto::TrashRecord& record = entry.stored.trash();
  if (record.has_retention_start_ns()) {
    entry.retention_start_ns = record.retention_start_ns();
  } else if (record.state() == proto::TrashRecord::RETAINED) {
    unstamped_names.insert(name);
  }
  changed_names.insert(name);
  changed.notify_all();
}

VolumeId TrashTable::get_volume_id(const std::string& name) const {
  const VolumeId volume_id = parse_trash_name(name).volume_id;
  return volumes_.contains(volume_id) ? volume_id : 0;
}

std::vector<std::string> TrashTable::list_prefixes(VolumeId volume_id) const {
  if (volume_id != 0) return {make_trash_name(volume_id)};
  std::vector<std::string> prefixes;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const std::string prefix = make_trash_name(parse_trash_name(entry->first).volume_id);
    if (get_volume_id(prefix) == 0) prefixes.push_back(prefix);
    entry = entry->first.starts_with(prefix) ? entries_.lower_bound(make_prefix_end(prefix)) : std::next(entry);
  }
  return prefixes;
}

std::string TrashTable::resolve_name(const std::string& name) const {
  if (entries_.contains(name) || !name.starts_with(make_trash_name(0))) return name;
  for (std::string& candidate : list_prefixes(0)) {
    if (entries_.contains(candidate.append(parse_trash_name(name).id))) return std::move(candidate);
  }
  return name;
}

int64_t TrashTable::get_retention_start_ns(const std::string& name) const {
  return std::max(entries_.at(name).retention_start_ns, restart_time_ns_);
}

bool TrashTable::has_expired(const std::string& name) const {
  return get_remaining_retention(name) <= 0s && get_expiry_time_ns(name) <= Executor::get_current().get_wall_time();
}

// Each change of the leader delays the retention clock slightly, which the result omits so that it stays constant.
int64_t TrashTable::get_expiry_time_ns(const std::string& name) const {
  const Duration retention = get_retention(name);
  const Duration precision = std::max<Duration>(retention / 100, 1s);
  const int64_t nominal_time_ns = entries_.at(name).stored.trash().deletion_time_ns() + retention / 1ns;
  const int64_t measured_time_ns = Executor::get_current().get_wall_time() + get_remaining_retention(name) / 1ns;
  return measured_time_ns > nominal_time_ns + precision / 1ns ? measured_time_ns : nominal_time_ns;
}

Duration TrashTable::get_retention(const std::string& name) const {
  const auto volume = volumes_.find(get_volume_id(name));
  return volume == volumes_.end() ? kDefaultTrashRetention : get_trash_retention(volume->second.settings());
}

Duration TrashTable::get_remaining_retention(const std::string& name) const {
  return get_retention(name) - (get_time() - clock_origin_ - get_retention_start_ns(name) * 1ns);
}

}  // namespace dcfs::metadata
