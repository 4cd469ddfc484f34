#include <algorithm>

#include "bench/history/file_history.h"

namespace dcfs::history {
namespace {

// A mutation that leaves the file with at least `size` bytes.
struct Extension {
  const Mutation* mutation;
  uint64_t size;
};

struct SizeBounds {
  uint64_t minimum = 0;
  uint64_t maximum = UINT64_MAX;
};

SizeBounds get_observed_size(const Operation& operation) {
  if (operation.type == OperationType::kGetSize) return {operation.size, operation.size};
  if (operation.type == OperationType::kAppend) return {operation.offset, operation.offset};
  const uint64_t end = operation.get_read_end();
  return {operation.runs.empty() ? 0 : end, end < operation.offset + operation.length ? end : UINT64_MAX};
}

std::vector<Extension> list_extensions(const FileHistory& file) {
  std::vector<Extension> extensions;
  extensions.reserve(file.writes.size() + file.truncations.size());
  for (const auto& [id, write] : file.writes) extensions.push_back({&write, write.has_range ? write.end : UINT64_MAX});
  for (const Mutation& truncation : file.truncations) extensions.push_back({&truncation, truncation.begin});
  return extensions;
}

// True if the file may have been truncated to at most `size` between the two times.
bool may_have_shrunk(const FileHistory& file, uint64_t size, TimePoint start_time, TimePoint end_time) {
  return std::ranges::any_of(file.truncations, [&](const Mutation& truncation) {
    return truncation.begin <= size && truncation.latest_time >= start_time &&
           truncation.operation->start_time <= end_time;
  });
}

std::optional<Violation> check_not_too_small(const FileHistory& file, const std::vector<Extension>& extensions,
                                             const Operation& observer, uint64_t size) {
  const Operation* latest = nullptr;
  for (const auto& [mutation, extended_size] : extensions) {
    if (!mutation->is_definite || extended_size <= size || mutation->latest_time >= observer.start_time) continue;
    if (latest == nullptr || mutation->operation->start_time > latest->start_time) latest = mutation->operation;
  }
  if (latest == nullptr || may_have_shrunk(file, size, latest->start_time, observer.end_time)) return std::nullopt;
  return make_violation("P2", fmt::format("the size {} is too small", size), {latest, &observer});
}

std::optional<Violation> check_not_too_large(const FileHistory& file, const std::vector<Extension>& extensions,
                                             const Operation& observer, uint64_t size) {
  const Operation* latest = nullptr;
  for (const Mutation& truncation : file.truncations) {
    if (!truncation.is_definite || truncation.begin >= size || truncation.latest_time >= observer.start_time) continue;
    if (latest == nullptr || truncation.operation->start_time > latest->start_time) latest = truncation.operation;
  }
  const bool is_explained = size == 0 || std::ranges::any_of(extensions, [&](const Extension& extension) {
                              const Operation* operation = extension.mutation->operation;
                              return operation != &observer && extension.size >= size &&
                                     operation->start_time <= observer.end_time &&
                                     (latest == nullptr || extension.mutation->latest_time >= latest->start_time);
                            });
  if (is_explained) return std::nullopt;
  return make_violation("P2", fmt::format("the size {} is too large", size), {latest, &observer});
}

std::optional<Violation> find_overlapping_appends(const FileHistory& file) {
  std::vector<const Mutation*> appends;
  for (const auto& [id, write] : file.writes) {
    if (write.is_definite && write.operation->type == OperationType::kAppend) appends.push_back(&write);
  }
  std::ranges::sort(appends, {}, &Mutation::begin);
  for (auto left = appends.begin(); left != appends.end(); ++left) {
    for (auto right = left + 1; right != appends.end() && (*right)->begin < (*left)->end; ++right) {
      const Operation& first = *(*left)->operation;
      const Operation& second = *(*right)->operation;
      if (!may_have_shrunk(file, (*right)->begin, std::min(first.start_time, second.start_time),
                           std::max(first.end_time, second.end_time))) {
        return make_violation("P2", "two appends overlap", {&first, &second});
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Violation> find_wrong_size(const FileHistory& file) {
  const std::vector<Extension> extensions = list_extensions(file);
  for (const Operation* observer : file.size_reads) {
    const SizeBounds bounds = get_observed_size(*observer);
    if (auto violation = check_not_too_small(file, extensions, *observer, bounds.maximum)) return violation;
    if (auto violation = check_not_too_large(file, extensions, *observer, bounds.minimum)) return violation;
  }
  return find_overlapping_appends(file);
}

}  // namespace dcfs::history
