#pragma once

#include "metadata/leader/handlers/namespace_plan.h"

namespace dcfs::metadata {

// Executes `plan` atomically: as one log entry if it touches only this shard, and otherwise by two-phase commit with
// presumed abort. This shard's own change is never prepared: one entry validates it, applies it and records the
// decision. The outcome's changes are this shard's.
Task<Result<proto::Outcome>> execute_plan(Leadership& leadership, const proto::RequestHeader& header,
                                          NamespacePlan plan);

// Resumes the delivery of the decisions that an earlier leader recorded.
void recover_decisions(Leadership& leadership);

}  // namespace dcfs::metadata
