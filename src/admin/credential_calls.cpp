#include "admin/credential_calls.h"

#include "admin/recovery/drive_marks.h"
#include "client/volume/volume_calls.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

template <typename Method>
Task<Result<typename Method::Response>> call_manager(ClusterClient& cluster, typename Method::Request request) {
  DCFS_CO_RETURN_IF_ERROR(co_await require_volume_support(cluster));
  co_return co_await cluster.call_leader<Method>(kManagerRaftGroup, std::move(request), timeouts::kNoProgressTimeout);
}

}  // namespace

Task<Status> create_credential(ClusterClient& cluster, proto::CreateCredential::Request request, KeyDigest key_digest,
                               std::vector<std::string> volumes) {
  proto::CredentialRecord& credential = *request.mutable_credential();
  credential.set_key_digest(std::string(key_digest.begin(), key_digest.end()));
  for (const std::string& volume : volumes) {
    if (!volume.ends_with(":rw") && !volume.ends_with(":ro")) {
      co_return make_error(ErrorCode::kInvalidArgument, "{:?} is not VOLUME:rw or VOLUME:ro", volume);
    }
    const std::string name = volume.substr(0, volume.rfind(':'));
    DCFS_CO_ASSIGN_OR_RETURN(const VolumeId volume_id, co_await find_volume(cluster, name));
    if (check_grant(credential, volume_id, /*is_write=*/false).is_ok()) {
      co_return make_error(ErrorCode::kInvalidArgument, "volume {} is listed twice", name);
    }
    proto::CredentialRecord::Grant& grant = *credential.add_grants();
    grant.set_volume_id(volume_id);
    grant.set_is_read_only(volume.ends_with(":ro"));
  }
  co_return (co_await call_manager<proto::CreateCredential>(cluster, std::move(request))).get_status();
}

Task<Status> update_credential(ClusterClient& cluster, proto::UpdateCredential::Request request) {
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto listing, co_await list_credentials(cluster));
    request.set_known_epoch(listing.map_epoch());
    const auto response = co_await call_manager<proto::UpdateCredential>(cluster, request);
    if (response.is_ok()) break;
    if (response.get_code() != ErrorCode::kStaleVersion) co_return response.get_status();
  }
  const Result<proto::ListCredentials::Response> listing = co_await list_credentials(cluster);
  Status status = listing.get_status();
  if (listing.is_ok()) status = co_await recovery::mark_credentials(cluster, listing->map_epoch());
  co_return status.add_context("the credential has changed, but a recovery could undo that, so repeat the command");
}

Task<Result<proto::ListCredentials::Response>> list_credentials(ClusterClient& cluster) {
  return call_manager<proto::ListCredentials>(cluster, {});
}

}  // namespace dcfs
