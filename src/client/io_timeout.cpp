#include "client/io_timeout.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "common/timeouts.h"

namespace dcfs {

Result<Duration> parse_io_timeout_extension(std::string_view text) {
  // No process runs this long, and no deadline overflows with it.
  constexpr Duration kUnlimited = std::chrono::years(50);
  if (boost::iequals(boost::trim_copy(std::string(text)), "unlimited")) return kUnlimited;
  const Result<Duration> timeout = parse_duration(text);
  if (!timeout.is_ok() || *timeout < timeouts::kIoErrorDeadline) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is neither 'unlimited' nor a duration of at least {}", text,
                      format_duration(timeouts::kIoErrorDeadline));
  }
  return std::min(*timeout - timeouts::kIoErrorDeadline, kUnlimited);
}

}  // namespace dcfs
