#pragma once

#include "client/client_runtime.h"

namespace dcfs {

// Makes the user of this process the owner of the root directory, unless that has ever been modified.
Status assign_root_directory(ClientRuntime& client);

}  // namespace dcfs
