#pragma once

#include "metadata/leader/leadership.h"
#include "proto/recovery.pb.h"
#include "proto/relay.pb.h"

// The methods of proto/metadata.proto and proto/metadata_state.proto. Each runs in the leadership's scope, and its
// request outlives it.
namespace dcfs::metadata {

template <typename Method>
using Response = Task<Result<typename Method::Response>>;

// In session_handlers.cpp.
Response<proto::OpenSession> handle_request(Leadership& leadership, const proto::OpenSession::Request& request);
Response<proto::RenewSession> handle_request(Leadership& leadership, const proto::RenewSession::Request& request);
Response<proto::RenewSessions> handle_request(Leadership& leadership, const proto::RenewSessions::Request& request);
Response<proto::WaitForRecalledSessions> handle_request(Leadership& leadership,
                                                        const proto::WaitForRecalledSessions::Request& request);
Response<proto::CloseSession> handle_request(Leadership& leadership, const proto::CloseSession::Request& request);
Response<proto::WaitForRecalls> handle_request(Leadership& leadership, const proto::WaitForRecalls::Request& request);
Response<proto::ReleaseLeases> handle_request(Leadership& leadership, const proto::ReleaseLeases::Request& request);

// In recount_handler.cpp.
Response<proto::RecountShard> handle_request(Leadership& leadership, const proto::RecountShard::Request& request);

// In read_handlers.cpp.
Response<proto::Lookup> handle_request(Leadership& leadership, const proto::Lookup::Request& request);
Response<proto::GetAttributes> handle_request(Leadership& leadership, const proto::GetAttributes::Request& request);
Response<proto::GetExtents> handle_request(Leadership& leadership, const proto::GetExtents::Request& request);
Response<proto::ReadDirectory> handle_request(Leadership& leadership, const proto::ReadDirectory::Request& request);
Response<proto::GetExtendedAttributes> handle_request(Leadership& leadership,
                                                      const proto::GetExtendedAttributes::Request& request);

// In entry_handlers.cpp and rename_handler.cpp.
Response<proto::CreateInode> handle_request(Leadership& leadership, const proto::CreateInode::Request& request);
// Awaits `creation`, which serves `request`. After a refusal, it queues the deletion of the request's stripes.
Response<proto::CreateInode> free_stripes_if_refused(Leadership& leadership, const proto::CreateInode::Request& request,
                                                     CredentialId credential_id, Response<proto::CreateInode> creation);
Response<proto::Link> handle_request(Leadership& leadership, const proto::Link::Request& request);
Response<proto::Remove> handle_request(Leadership& leadership, const proto::Remove::Request& request);
Response<proto::Rename> handle_request(Leadership& leadership, const proto::Rename::Request& request);

// In inode_handlers.cpp.
Response<proto::SetAttributes> handle_request(Leadership& leadership, const proto::SetAttributes::Request& request);
Response<proto::SetExtendedAttribute> handle_request(Leadership& leadership,
                                                     const proto::SetExtendedAttribute::Request& request);
Response<proto::AcquireWriteLease> handle_request(Leadership& leadership,
                                                  const proto::AcquireWriteLease::Request& request);
Response<proto::AnnounceSize> handle_request(Leadership& leadership, const proto::AnnounceSize::Request& request);
Response<proto::Commit> handle_request(Leadership& leadership, const proto::Commit::Request& request);
Response<proto::SetLock> handle_request(Leadership& leadership, const proto::SetLock::Request& request);

// In stripe_handlers.cpp.
Response<proto::AllocateStripeIds> handle_request(Leadership& leadership,
                                                  const proto::AllocateStripeIds::Request& request);
Response<proto::ResolveStripes> handle_request(Leadership& leadership, const proto::ResolveStripes::Request& request);
Response<proto::CountStripes> handle_request(Leadership& leadership, const proto::CountStripes::Request& request);
Response<proto::ListStripes> handle_request(Leadership& leadership, const proto::ListStripes::Request& request);
Response<proto::ListDanglingExtents> handle_request(Leadership& leadership,
                                                    const proto::ListDanglingExtents::Request& request);
Response<proto::GetShardStatistics> handle_request(Leadership& leadership,
                                                   const proto::GetShardStatistics::Request& request);

// In volumes/volume_handlers.cpp and volumes/tree_summary.cpp.
Response<proto::CreateVolume> handle_request(Leadership& leadership, const proto::CreateVolume::Request& request);
Response<proto::UpdateVolume> handle_request(Leadership& leadership, const proto::UpdateVolume::Request& request);
Response<proto::DeleteVolume> handle_request(Leadership& leadership, const proto::DeleteVolume::Request& request);
Response<proto::ListVolumes> handle_request(Leadership& leadership, const proto::ListVolumes::Request& request);
Response<proto::GetShardUsage> handle_request(Leadership& leadership, const proto::GetShardUsage::Request& request);
Response<proto::SetQuotaShares> handle_request(Leadership& leadership, const proto::SetQuotaShares::Request& request);
Response<proto::SummarizeTrees> handle_request(Leadership& leadership, const proto::SummarizeTrees::Request& request);

// In trash/.
Response<proto::ListTrash> handle_request(Leadership& leadership, const proto::ListTrash::Request& request);
Response<proto::PurgeTrashEntry> handle_request(Leadership& leadership, const proto::PurgeTrashEntry::Request& request);
Response<proto::PurgeDirectory> handle_request(Leadership& leadership, const proto::PurgeDirectory::Request& request);
Response<proto::RestartTrashRetention> handle_request(Leadership& leadership,
                                                      const proto::RestartTrashRetention::Request& request);

// In backup_handlers.cpp.
Response<proto::ProtectBackup> handle_request(Leadership& leadership, const proto::ProtectBackup::Request& request);
Response<proto::ReleaseBackupPins> handle_request(Leadership& leadership,
                                                  const proto::ReleaseBackupPins::Request& request);

// In repair_handlers.cpp.
Response<proto::RepairNamespace> handle_request(Leadership& leadership, const proto::RepairNamespace::Request& request);
Response<proto::PurgeUnlinkedInode> handle_request(Leadership& leadership,
                                                   const proto::PurgeUnlinkedInode::Request& request);
Response<proto::EndNamespaceRepair> handle_request(Leadership& leadership,
                                                   const proto::EndNamespaceRepair::Request& request);

// In namespace_plan.cpp, participant.cpp and coordinator.cpp.
Response<proto::InspectInode> handle_request(Leadership& leadership, const proto::InspectInode::Request& request);
Response<proto::PrepareTransaction> handle_request(Leadership& leadership,
                                                   const proto::PrepareTransaction::Request& request);
Response<proto::FinishTransaction> handle_request(Leadership& leadership,
                                                  const proto::FinishTransaction::Request& request);
Response<proto::GetTransactionState> handle_request(Leadership& leadership,
                                                    const proto::GetTransactionState::Request& request);

}  // namespace dcfs::metadata
