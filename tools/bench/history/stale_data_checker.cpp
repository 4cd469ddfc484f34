// Checks each range that the same operations cover as a register with unique values. The operations that write or read
// one value must be contiguous in the linear order, so two values conflict if each has an operation that ends before
// an operation of the other starts (Gibbons and Korach, "Testing shared memories", 1997).
#include <algorithm>

#include "bench/history/file_history.h"

namespace dcfs::history {
namespace {

// A mutation, with the reads that returned its value.
struct Value {
  explicit Value(const Mutation& source)
      : mutation(&source),
        first_end_time(source.latest_time),
        first_to_end(source.operation),
        last_to_start(source.operation),
        is_durable(source.is_definite) {}

  TimePoint get_last_start_time() const { return last_to_start->start_time; }

  void add_read(const Operation& read) {
    if (read.end_time < first_end_time) {
      first_end_time = read.end_time;
      first_to_end = &read;
    }
    if (read.start_time > get_last_start_time()) last_to_start = &read;
    is_durable |= read.client != mutation->operation->client;
  }

  const Mutation* mutation;
  TimePoint first_end_time;
  const Operation* first_to_end;
  const Operation* last_to_start;
  bool is_durable;  // Otherwise its client may have lost it.
};

struct Segment {
  std::map<WriteId, Value> writes;
  std::vector<const Operation*> zero_reads;
};

// Durable values in the order of first_end_time.
class ValueOrder {
 public:
  explicit ValueOrder(std::vector<Value> values) : values_(std::move(values)) {
    std::ranges::sort(values_, {}, &Value::first_end_time);
    for (const Value& value : values_) {
      const Value* latest = latest_in_prefix_.back();
      const bool is_later = latest == nullptr || value.get_last_start_time() > latest->get_last_start_time();
      latest_in_prefix_.push_back(is_later ? &value : latest);
    }
  }

  const std::vector<Value>& get_values() const { return values_; }

  // Returns the one that was current last among the values that were in effect before `time`, or null.
  const Value* find_latest_before(TimePoint time) const {
    return latest_in_prefix_[std::ranges::lower_bound(values_, time, {}, &Value::first_end_time) - values_.begin()];
  }

 private:
  std::vector<Value> values_;
  std::vector<const Value*> latest_in_prefix_{nullptr};  // By the length of the prefix.
};

// By start offset. The last segment only marks the end.
std::map<uint64_t, Segment> split_into_segments(const FileHistory& file) {
  std::map<uint64_t, Segment> segments;
  for (const auto& [id, write] : file.writes) segments.insert({{write.begin, {}}, {write.end, {}}});
  for (const Mutation& truncation : file.truncations) segments.try_emplace(truncation.begin);
  for (const Operation* read : file.reads) {
    for (const DataRun& run : read->runs) segments.insert({{run.offset, {}}, {run.get_end(), {}}});
  }
  for (const auto& [id, write] : file.writes) {
    if (!write.has_range) continue;
    for (auto position = segments.find(write.begin); position->first < write.end; ++position) {
      position->second.writes.emplace(id, Value(write));
    }
  }
  for (const Operation* read : file.reads) {
    for (const DataRun& run : read->runs) {
      if (run.write_id == DataRun::kGarbage) continue;  // A short count has truncated the cell.
      for (auto position = segments.find(run.offset); position->first < run.get_end(); ++position) {
        if (run.write_id == DataRun::kZeros) {
          position->second.zero_reads.push_back(read);
        } else {
          position->second.writes.at(run.write_id).add_read(*read);
        }
      }
    }
  }
  return segments;
}

Violation make_conflict(uint64_t offset, const Value& left, const Value& right) {
  std::vector<const Operation*> operations{left.mutation->operation,  left.first_to_end,  left.last_to_start,
                                           right.mutation->operation, right.first_to_end, right.last_to_start};
  operations.erase(std::unique(operations.begin(), operations.end()), operations.end());
  return make_violation("P2", fmt::format("stale or lost data at offset {}: no order of two values fits", offset),
                        operations);
}

std::optional<Violation> check_segment(const FileHistory& file, uint64_t offset, const Segment& segment) {
  std::vector<Value> durable_values;
  for (const auto& [id, value] : segment.writes) {
    if (value.is_durable) durable_values.push_back(value);
  }
  for (const Mutation& truncation : file.truncations) {
    if (truncation.is_definite && truncation.begin <= offset) durable_values.emplace_back(truncation);
  }
  const ValueOrder order(std::move(durable_values));

  // The conflict is symmetric, so each value is compared only with those that are ordered before it.
  for (const Value& value : order.get_values()) {
    const Value* other = order.find_latest_before(std::min(value.get_last_start_time(), value.first_end_time));
    if (other != nullptr && other->get_last_start_time() > value.first_end_time) {
      return make_conflict(offset, *other, value);
    }
  }
  // A write that may have been lost hides nothing, but its own client must not read it once it is overwritten.
  for (const auto& [id, value] : segment.writes) {
    if (value.is_durable) continue;
    const Value* other = order.find_latest_before(value.get_last_start_time());
    if (other != nullptr && other->mutation->operation->start_time > value.first_end_time) {
      return make_conflict(offset, value, *other);
    }
  }
  for (const Operation* read : segment.zero_reads) {
    const Value* latest = order.find_latest_before(read->start_time);
    if (latest == nullptr || std::ranges::any_of(file.truncations, [&](const Mutation& truncation) {
          return truncation.begin <= offset && truncation.latest_time >= latest->get_last_start_time() &&
                 truncation.operation->start_time <= read->end_time;
        })) {
      continue;
    }
    return make_violation("P2", fmt::format("stale or lost data at offset {}: zeros instead of a write", offset),
                          {latest->mutation->operation, read});
  }
  return std::nullopt;
}

}  // namespace

std::optional<Violation> find_stale_data(const FileHistory& file) {
  for (const auto& [offset, segment] : split_into_segments(file)) {
    if (auto violation = check_segment(file, offset, segment)) return violation;
  }
  return std::nullopt;
}

}  // namespace dcfs::history
