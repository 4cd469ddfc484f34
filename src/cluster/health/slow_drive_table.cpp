#include "cluster/health/slow_drive_table.h"

#include <algorithm>
#include <cmath>

#include "cluster/map/racks.h"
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

struct RankedDomain {
  double delay_seconds = 0;
  size_t drive_count = 0;
  uint64_t rack = 0;

  auto operator<=>(const RankedDomain&) const = default;
};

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
  std::vector<RankedDomain> ranking;
  for (const auto& [domain, evidence] : domains_) {
    if (ranking_time_ >= evidence.expiry_time) continue;
    const uint64_t rack = get_rack(*map_.find_server_of_drive(*evidence.drives.begin()));
    ranking.push_back({evidence.get_discounted_seconds(ranking_time_), evidence.drives.size(), rack});
  }
  std::ranges::sort(ranking, std::greater());
  size_t max_domain_count = kMaxSlowDomainCount;
  // With a rack limit, as many servers may be slow as may be lost, so a whole rack takes only that many ranks.
  if (const ClusterSettings& settings = map_.get_settings(); settings.max_pieces_per_rack > 0) {
    max_domain_count = settings.parity_piece_count;
    std::map<uint64_t, uint64_t> rank_counts;  // By rack.
    for (const RankedDomain& domain : std::exchange(ranking, {})) {
      if (++rank_counts[domain.rack] <= settings.max_pieces_per_rack) ranking.push_back(domain);
    }
  }
  domain_reference_seconds_ = ranking.size() > max_domain_count ? ranking[max_domain_count].delay_seconds : 0;
  drive_reference_seconds_ = 0;
  const size_t max_drive_count = map_.get_drives().get_records().size() / kDrivesPerSlowDrive;
  for (size_t rank = 0, drive_count = 0; rank < ranking.size() && drive_reference_seconds_ == 0; ++rank) {
    drive_count += ranking[rank].drive_count;
    if (rank >= max_domain_count && drive_count > max_drive_count)
      drive_reference_seconds_ = ranking[rank].delay_seconds;
  }
}

}  // namespace dcfs
