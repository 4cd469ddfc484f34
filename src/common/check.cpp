#include "common/check.h"

#include <cstdlib>

#include "common/log.h"

namespace dcfs {

void fail_check(std::string_view message, std::source_location location) {
  DCFS_LOG_ERROR("{}:{}: {}", location.file_name(), location.line(), message);
  std::abort();
}

}  // namespace dcfs
