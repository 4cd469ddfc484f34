#pragma once

#include <boost/icl/interval.hpp>

#include "drive/extent.h"

namespace dcfs::drive {

inline auto to_interval(const Extent& extent) {
  return boost::icl::interval<uint64_t>::right_open(extent.first_block, extent.get_end_block());
}

}  // namespace dcfs::drive
