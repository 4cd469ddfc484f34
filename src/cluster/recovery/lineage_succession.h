#pragma once

#include "cluster/recovery/lineage.h"

namespace dcfs {

// A moved copy replaces its ancestors for their clients. A rehearsal runs beside them.
inline bool accepts_clients_of(const Lineage& lineage, uint64_t client_lineage_id) {
  return lineage.is_rehearsal ? lineage.id == client_lineage_id : lineage.descends_from(client_lineage_id);
}

}  // namespace dcfs
