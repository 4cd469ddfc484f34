#include <algorithm>

#include "manager/leader.h"
#include "manager/membership/upgrade_rules.h"

namespace dcfs::manager {

Leader::Answer<proto::FinalizeUpgrade> Leader::handle(proto::FinalizeUpgrade::Request request) {
  // A server may have been stopped for a rollback since its last heartbeat.
  const auto has_reported = [this, start_time = get_time()](const auto& entry) {
    return entry.second.record->state() != proto::UP ||
           controller_.get_detector().get_silence(entry.first) < get_time() - start_time;
  };
  const auto have_all_reported = [&] { return std::ranges::all_of(state_.get_servers(), has_reported); };
  if (!co_await wait_until(have_all_reported, get_report_deadline())) {
    co_return Status(ErrorCode::kUnavailable, "the manager's leader lacks a current heartbeat of some servers");
  }

  const Semaphore::Permit lock = co_await change_lock_.acquire();
  const ClusterSettings current = state_.get_settings();
  ClusterSettings requested = current;
  requested.feature_level = std::max<uint64_t>(current.feature_level, request.target_level());
  if (request.has_min_client_level()) requested.min_client_level = request.min_client_level();
  DCFS_CO_RETURN_IF_ERROR(check_levels(requested));
  if (requested.min_client_level < current.min_client_level) {
    co_return make_error(ErrorCode::kInvalidArgument, "the minimum client level cannot be lowered from {} to {}",
                         current.min_client_level, requested.min_client_level);
  }
  if (requested.feature_level > current.feature_level) {
    const FeatureLevel level{request.target_level()};
    DCFS_CO_RETURN_IF_ERROR(check_servers_support(controller_.describe_cluster(), level));
    queue_edit([level](StateUpdate& update) {
      update.put_feature_level(level);
      update.add_event(fmt::format("the upgrade to feature level {} was finalized", level.number));
    });
  }
  if (requested.min_client_level > current.min_client_level) {
    queue_edit([level = requested.min_client_level](StateUpdate& update) {
      update.put_setting(std::string(kMinClientLevelKey), std::to_string(level));
      update.add_event(fmt::format("the minimum client level was raised to {}", level));
    });
  }
  co_await wait_for_next_round();
  co_return proto::FinalizeUpgrade::Response();
}

}  // namespace dcfs::manager
