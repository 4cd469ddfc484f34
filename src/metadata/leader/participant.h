#pragma once

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// Claims the inodes of the transactions that an earlier leader prepared. Must precede every request.
void recover_prepared_transactions(Leadership& leadership);

}  // namespace dcfs::metadata
