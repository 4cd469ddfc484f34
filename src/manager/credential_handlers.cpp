#include "cluster/access/team_credentials.h"
#include "cluster/files/volumes.h"
#include "manager/leader.h"

namespace dcfs::manager {
namespace {

using proto::CredentialRecord;

// Every process has all records, also the revoked ones.
constexpr size_t kMaxCredentialCount = 10'000;
constexpr int kMaxGrantCount = 64;
constexpr Duration kMaxLifetime = 36500 * 24h;
constexpr Duration kExpiryWarningPeriod = 7 * 24h;
constexpr Duration kExpiryCheckInterval = 500ms;

int64_t get_wall_time_ns() { return Executor::get_current().get_wall_time(); }

// Revoked credentials may share their name with a later one. After a recovery, all records have the same epoch.
const CredentialRecord* find_latest_credential(const ClusterMap& map, std::string_view name) {
  const CredentialRecord* latest = nullptr;
  map.get_credentials().visit_changes(0, [&](const CredentialRecord& credential) {
    if (credential.name() == name && (latest == nullptr || latest->state() == CredentialRecord::REVOKED))
      latest = &credential;
    return true;
  });
  return latest;
}

Status check_feature_level(const ClusterMap& map) {
  if (map.has_feature(features::kTeamCredentials)) return {};
  return make_error(ErrorCode::kInvalidArgument, "credentials need feature level {}", features::kTeamCredentials.level);
}

Status set_lifetime(CredentialRecord& credential, uint64_t lifetime_ms) {
  if (lifetime_ms == 0) return {};
  if (std::cmp_greater(lifetime_ms, kMaxLifetime / 1ms)) {
    return make_error(ErrorCode::kInvalidArgument, "the lifetime of {} ms exceeds the maximum of {}", lifetime_ms,
                      format_duration(kMaxLifetime));
  }
  const Duration lifetime = std::chrono::milliseconds(lifetime_ms);
  credential.set_expiry_time_ns(get_wall_time_ns() + lifetime / 1ns);
  credential.set_is_expiry_announced(lifetime <= kExpiryWarningPeriod);
  return {};
}

bool expires_within(const CredentialRecord& credential, Duration period) {
  return credential.expiry_time_ns() != 0 && credential.expiry_time_ns() <= get_wall_time_ns() + period / 1ns;
}

Result<CredentialRecord> make_credential(const proto::CreateCredential::Request& request) {
  CredentialRecord credential = request.credential();
  DCFS_RETURN_IF_ERROR(check_resource_name("credential", credential.name()));
  if (credential.name() == kSharedClientName) {
    return make_error(ErrorCode::kInvalidArgument, "the name {} stands for client.pem", kSharedClientName);
  }
  if (credential.grants().empty() || credential.grants_size() > kMaxGrantCount) {
    return make_error(ErrorCode::kInvalidArgument, "the credential has {} volumes, expected 1 to {}",
                      credential.grants_size(), kMaxGrantCount);
  }
  if (check_grant(credential, /*volume_id=*/0, /*is_write=*/false).is_ok()) {
    return Status(ErrorCode::kInvalidArgument, "/ is not a volume, and cannot be granted");
  }
  PeerIdentity holder{.role = Role::kTeam};
  if (credential.key_digest().size() == holder.key_digest.size())
    std::ranges::copy(credential.key_digest(), holder.key_digest.begin());
  credential.set_id(holder.get_credential_id());
  if (credential.id() == 0) return Status(ErrorCode::kInvalidArgument, "key_digest is not a SHA-256 digest");
  DCFS_RETURN_IF_ERROR(set_lifetime(credential, request.lifetime_ms()));
  return credential;
}

Status activate_credential(CredentialRecord& credential, const proto::UpdateCredential::Request& request) {
  if (credential.state() == CredentialRecord::REVOKED && credential.id() != 0) {
    return make_error(ErrorCode::kInvalidArgument, "credential {} was revoked permanently: create a new one",
                      credential.name());
  }
  if (request.removes_expiry()) credential.clear_expiry_time_ns();
  DCFS_RETURN_IF_ERROR(set_lifetime(credential, request.lifetime_ms()));
  if (expires_within(credential, 0s)) {
    return make_error(ErrorCode::kInvalidArgument, "credential {} has expired, and needs --lifetime",
                      credential.name());
  }
  credential.set_state(CredentialRecord::ACTIVE);
  return {};
}

}  // namespace

Task<> Leader::commit_credential(CredentialRecord credential, std::string change) {
  return commit_edit([credential = std::move(credential), change = std::move(change)](StateUpdate& update) {
    update.put_credential(credential);
    update.add_event(fmt::format("credential {} {}", credential.name(), change));
  });
}

Task<> Leader::expire_credentials() {
  const auto& credentials = state_.get_map().get_credentials().get_records();
  while (credentials.empty()) co_await epoch_advanced_.wait();
  while (true) {
    co_await sleep_for(kExpiryCheckInterval);
    const Semaphore::Permit lock = co_await change_lock_.acquire();
    for (const auto& [id, stored] : credentials) {
      const bool has_expired = expires_within(stored, 0s);
      const bool needs_warning = !stored.is_expiry_announced() && expires_within(stored, kExpiryWarningPeriod);
      if (stored.state() != CredentialRecord::ACTIVE || (!has_expired && !needs_warning)) continue;
      CredentialRecord credential = stored;
      credential.set_is_expiry_announced(true);
      if (has_expired) credential.set_state(CredentialRecord::EXPIRED);
      co_await commit_credential(std::move(credential), has_expired ? "has expired" : "expires within a week");
    }
  }
}

Leader::Answer<proto::CreateCredential> Leader::handle(proto::CreateCredential::Request request) {
  const ClusterMap& map = state_.get_map();
  DCFS_CO_RETURN_IF_ERROR(check_feature_level(map));
  DCFS_CO_ASSIGN_OR_RETURN(CredentialRecord credential, make_credential(request));
  const Semaphore::Permit lock = co_await change_lock_.acquire();
  if (map.get_credentials().find(credential.id()) != nullptr) co_return proto::CreateCredential::Response();
  if (const auto* other = find_latest_credential(map, credential.name());
      other != nullptr && other->state() != CredentialRecord::REVOKED) {
    co_return make_error(ErrorCode::kAlreadyExists, "credential {} already exists", credential.name());
  }
  if (map.get_credentials().get_records().size() >= kMaxCredentialCount) {
    co_return make_error(ErrorCode::kNoSpace, "the cluster has had the maximum of {} credentials", kMaxCredentialCount);
  }
  co_await commit_credential(std::move(credential), "was created");
  co_return proto::CreateCredential::Response();
}

Leader::Answer<proto::UpdateCredential> Leader::handle(proto::UpdateCredential::Request request) {
  DCFS_CO_RETURN_IF_ERROR(check_feature_level(state_.get_map()));
  const Semaphore::Permit lock = co_await change_lock_.acquire();
  const CredentialRecord* stored = find_latest_credential(state_.get_map(), request.name());
  if (stored == nullptr && request.name() != kSharedClientName) {
    co_return make_error(ErrorCode::kNotFound, "credential {:?} does not exist", request.name());
  }
  CredentialRecord credential = stored == nullptr ? CredentialRecord() : *stored;
  credential.set_name(request.name());
  if (credential.epoch() > request.known_epoch()) {
    co_return make_error(ErrorCode::kStaleVersion, "credential {} has changed after known_epoch", request.name());
  }
  if (request.revokes()) {
    // A new epoch would displace a later revocation from the restore marks.
    if (credential.state() == CredentialRecord::REVOKED && credential.id() != 0)
      co_return proto::UpdateCredential::Response();
    credential.set_state(CredentialRecord::REVOKED);
  } else {
    DCFS_CO_RETURN_IF_ERROR(activate_credential(credential, request));
  }
  co_await commit_credential(std::move(credential), request.revokes() ? "was revoked" : "was extended");
  co_return proto::UpdateCredential::Response();
}

Leader::Answer<proto::ListCredentials> Leader::handle(proto::ListCredentials::Request /*request*/) {
  DCFS_CO_RETURN_IF_ERROR(co_await replica_.confirm_leadership());
  proto::ListCredentials::Response response;
  response.set_map_epoch(state_.get_map().get_epoch());
  for (const auto& [id, credential] : state_.get_map().get_credentials().get_records())
    *response.add_credentials() = credential;
  co_return response;
}

}  // namespace dcfs::manager
