#pragma once

#include <compare>

#include "proto/metadata.pb.h"

namespace dcfs {

// A size of one file. Of two values, the greater is the later one, unless buffered writes were lost in between.
struct FileSize {
  uint64_t truncation_count = 0;
  uint64_t size = 0;

  // Takes a proto::FileSize or proto::Attributes.
  static FileSize from_proto(const auto& message) { return {message.truncation_count(), message.size()}; }
  proto::FileSize to_proto() const {
    proto::FileSize message;
    message.set_truncation_count(truncation_count);
    message.set_size(size);
    return message;
  }

  auto operator<=>(const FileSize&) const = default;
};

}  // namespace dcfs
