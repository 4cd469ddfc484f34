#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>
#include <utility>
#include <vector>

#include "proto/monitoring.pb.h"

namespace dcfs::manager {

struct Load {
  double read_bytes = 0;
  double written_bytes = 0;
  double metadata_calls = 0;

  Load operator*(double factor) const { return {read_bytes * factor, written_bytes * factor, metadata_calls * factor}; }
  void operator+=(const Load& other) {
    read_bytes += other.read_bytes;
    written_bytes += other.written_bytes;
    metadata_calls += other.metadata_calls;
  }
  proto::ClientLoad to_proto() const {
    proto::ClientLoad load;
    load.set_read_bytes(read_bytes);
    load.set_written_bytes(written_bytes);
    load.set_metadata_calls(metadata_calls);
    return load;
  }
};

// Sums the loads of clients by `Key`, and selects the greatest sums.
template <typename Key>
class LoadRanking {
 public:
  static constexpr ptrdiff_t kRowCountPerMeasure = 20;

  void add_client(const Key& key, const Load& load) {
    Sum& sum = sums_[key];
    sum.load += load;
    ++sum.client_count;
  }

  // Adds the rows with the most bytes, and then those of the rest with the most metadata calls. Calls
  // `set_subject(row, key)` for each.
  void select_rows(google::protobuf::RepeatedPtrField<proto::GetBusiestClients::Row>& rows, auto set_subject) const {
    std::vector<std::pair<Key, Sum>> entries(sums_.begin(), sums_.end());
    auto end = entries.begin();
    const auto select_greatest = [&](auto get_measure) {
      const auto begin = std::exchange(end, end + std::min(kRowCountPerMeasure, entries.end() - end));
      std::ranges::partial_sort(begin, end, entries.end(), std::greater(),
                                [&](const auto& entry) { return get_measure(entry.second.load); });
    };
    select_greatest([](const Load& load) { return load.read_bytes + load.written_bytes; });
    select_greatest([](const Load& load) { return load.metadata_calls; });
    for (const auto& [key, sum] : std::ranges::subrange(entries.begin(), end)) {
      proto::GetBusiestClients::Row& row = *rows.Add();
      *row.mutable_load() = sum.load.to_proto();
      row.set_client_count(sum.client_count);
      set_subject(row, key);
    }
  }

 private:
  struct Sum {
    Load load;
    uint32_t client_count = 0;
  };

  boost::unordered_flat_map<Key, Sum> sums_;
};

}  // namespace dcfs::manager
