#include "cluster/slow_drive_table.h"

#include <algorithm>
#include <cmath>

#include "runtime/async/executor.h"

namespace dcfs {

namespace {

constexpr Duration kEvidenceHalfLife = 1s;
constexpr Duration kMinEvidencePeriod = 2 * kEvidenceHalfLife;
constexpr Duration kMaxEvidencePeriod = 32 * kEvidenceHalfLife;
// Bounds the cost of ranking while many requests are late.
constexpr Duration kRankingInterval = kEvidenceHalfLife / 64;
// The slow drives are in at most this many failure domains, or are at most this fraction of all drives.
constexpr size_t kMaxSlowDomainCount = 2;
constexpr size_t kDrivesPerSlowDrive = 16;
constexpr double kOutlierFactor = 2;

}  // namespace

double SlowDriveTable::Evidence::get_discounted_seconds(TimePoint now) const {
  return to_seconds(delay) * std::exp2(to_seconds(time - now) / to_seconds(kEvidenceHalfLife));
}

void SlowDriveTable::record_delay(DriveId drive, Duration delay) {
  const proto::ServerRecord* server = map_.find_server_of_drive(drive);
  if (server == nullptr) return;
  const TimePoint now = get_time();
  Evidence& evidence = domains_[get_failure_domain(*server)];
  const bool is_new = evidence.drives.empty() || now >= evidence.expiry_time;
  if (is_new) {
    const bool is_repeated = now < evidence.expiry_time + kMaxEvidencePeriod;
    evidence.period = std::clamp(is_repeated ? 2 * evidence.period : 0s, kMinEvidencePeriod, kMaxEvidencePeriod);
    evidence.drives.clear();
  }
  if (is_new || to_seconds(delay) >= evidence.get_discounted_seconds(now)) {
    evidence.delay = delay;
    evidence.time = now;
  }
  evidence.drives.insert(drive);
  evidence.expiry_time = now + evidence.period;
  last_expiry_time_ = std::max(last_expiry_time_, evidence.expiry_time);
  if (is_new || now >= ranking_time_ + kRankingInterval) rank_domains();
}

Duration SlowDriveTable::estimate_delay(DriveId drive, Scope scope, Duration min_delay) const {
  if (domains_.empty()) return 0s;
  const TimePoint now = get_time();
  const proto::ServerRecord* server = now < last_expiry_time_ ? map_.find_server_of_drive(drive) : nullptr;
  const auto position = server == nullptr ? domains_.end() : domains_.find(get_failure_domain(*server));
  if (position == domains_.end()) return 0s;
  const Evidence& evidence = position->second;
  if (now >= evidence.expiry_time || evidence.delay < min_delay) return 0s;
  const bool has_own_evidence = evidence.drives.contains(drive);
  const bool covers_domain = scope == Scope::kDomain || (scope != Scope::kDrive && evidence.drives.size() > 1);
  if (!has_own_evidence && !covers_domain) return 0s;
  const double reference_seconds = has_own_evidence ? drive_reference_seconds_ : domain_reference_seconds_;
  if (evidence.get_discounted_seconds(ranking_time_) < kOutlierFactor * reference_seconds) return 0s;
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(evidence.get_discounted_seconds(now)));
}

void SlowDriveTable::rank_domains() {
  ranking_time_ = get_time();
  std::vector<std::pair<double, size_t>> ranking;
  for (const auto& [domain, evidence] : domains_) {
    if (ranking_time_ >= evidence.expiry_time) continue;
    ranking.emplace_back(evidence.get_discounted_seconds(ranking_time_), evidence.drives.size());
  }
  std::ranges::sort(ranking, std::greater());
  domain_reference_seconds_ = ranking.size() > kMaxSlowDomainCount ? ranking[kMaxSlowDomainCount].first : 0;
  drive_reference_seconds_ = 0;
  const size_t max_drive_count = map_.get_drives().get_records().size() / kDrivesPerSlowDrive;
  for (size_t rank = 0, drive_count = 0; rank < ranking.size() && drive_reference_seconds_ == 0; ++rank) {
    drive_count += ranking[rank].second;
    if (rank >= kMaxSlowDomainCount && drive_count > max_drive_count) drive_reference_seconds_ = ranking[rank].first;
  }
}

}  // namespace dcfs
