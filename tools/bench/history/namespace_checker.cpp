// Searches for a linearization depth first, and never visits a state twice (Wing and Gong, 1993; Lowe, 2017).
//
// An operation with an unknown outcome may take effect at any later time, so each one can double the number of states.
// The first searches therefore try few of them. Any order that they find is valid, and a violation is reported only if
// the unrestricted search finds none either.
#include <algorithm>
#include <random>
#include <unordered_map>

#include "bench/history/entry_names.h"
#include "bench/history/file_history.h"
#include "bench/history/history_checker.h"
#include "bench/history/namespace_model.h"
#include "common/hash.h"

namespace dcfs::history {
namespace {

// A history with a violation can need exponential time. One without rarely needs ten steps per operation.
constexpr size_t kMinStepLimit = 2'000'000;
constexpr size_t kStepLimitPerOperation = 100;
constexpr size_t kMaxVariationCount = 400;
constexpr size_t kMaxStalledStepCount = 10'000;

bool is_query(const Operation& operation) { return operation.type >= OperationType::kLookup; }

TimePoint get_latest_time(const Operation& operation) {
  return operation.has_known_outcome() ? operation.end_time : TimePoint::max();
}

// Returns the renames with an unknown outcome whose source is absent from the last listing of its directory, and which
// no other operation could have removed. Finding out only at that listing that they took effect costs exponential time.
std::set<const Operation*> find_evident_renames(const std::vector<const Operation*>& operations) {
  std::map<InodeId, const Operation*> last_listings;
  std::map<EntryName, size_t> removal_counts;
  for (const Operation* operation : operations) {
    if (operation->type == OperationType::kList && operation->has_succeeded())
      last_listings[operation->inode] = operation;
    if (operation->type >= OperationType::kUnlink && operation->type <= OperationType::kExchange)
      ++removal_counts[operation->entry];
  }
  std::set<const Operation*> renames;
  for (const Operation* operation : operations) {
    if (operation->type != OperationType::kRename || operation->has_known_outcome()) continue;
    const auto listing = last_listings.find(operation->entry.directory);
    if (listing != last_listings.end() && listing->second->start_time > operation->start_time &&
        !listing->second->listing.contains(operation->entry.name) && removal_counts[operation->entry] == 1) {
      renames.insert(operation);
    }
  }
  return renames;
}

// Returns the operations that constrain or change the namespace, by start time.
std::vector<const Operation*> list_namespace_operations(const History& history) {
  std::vector<const Operation*> operations;
  for (const Operation& operation : history.operations) {
    if (!operation.is_namespace_operation() || (is_query(operation) && !operation.has_known_outcome())) continue;
    operations.push_back(&operation);
  }
  std::ranges::sort(operations, {}, &Operation::start_time);
  return operations;
}

// When a search tries the operations with an unknown outcome.
struct Strategy {
  std::set<const Operation*> eager_operations;  // As early as possible.
  bool is_restricted = true;                    // The others only just before an operation that they may interact with.
  size_t max_stalled_step_count = SIZE_MAX;     // Steps in a row that get no further in the history.
};

class LinearizationSearch {
 public:
  LinearizationSearch(const History& history, const std::vector<const Operation*>& operations, Strategy strategy)
      : strategy_(std::move(strategy)),
        model_(history),
        operations_(operations),
        independent_operations_(find_independent_operations(history)) {
    for (size_t index = 0; index < operations_.size(); ++index) pending_.insert(pending_.end(), index);
  }

  // Returns the end of the first operation that no order has explained.
  TimePoint get_furthest_deadline() const { return furthest_deadline_; }

  std::optional<Violation> find_violation() {
    const size_t step_limit = kMinStepLimit + kStepLimitPerOperation * operations_.size();
    std::vector<Choice> stack{make_choice()};
    for (size_t step_count = 0; !stack.empty() && step_count < step_limit; ++step_count) {
      if (++stalled_step_count_ > strategy_.max_stalled_step_count) break;
      Choice& choice = stack.back();
      if (choice.is_complete) return std::nullopt;
      if (const auto index = std::exchange(choice.taken, std::nullopt)) toggle_pending(*index);
      last_assumption_ = choice.last_assumption;
      model_.undo_changes(choice.change_count);
      if (choice.candidates.size() == choice.unknown_count && strategy_.is_restricted)
        drop_unrelated_candidates(choice);
      if (choice.candidates.empty()) {
        stack.pop_back();
      } else if (take_next_candidate(choice)) {
        stack.push_back(make_choice());
      }
    }
    return make_violation("P2",
                          fmt::format("{} order of the namespace operations explains the first of these",
                                      stack.empty() ? "no" : "undecided: within the search limit, no"),
                          furthest_candidates_);
  }

 private:
  // A node in a list of the linearized operations with an unknown outcome.
  struct Assumption {
    size_t index = 0;
    const Assumption* previous = nullptr;
  };
  // The operations that may be linearized next.
  struct Choice {
    std::vector<size_t> candidates;  // The one that ends first is last.
    size_t unknown_count = 0;        // Of the first candidates, until they have been filtered.
    const Assumption* last_assumption = nullptr;
    std::optional<size_t> taken;
    size_t change_count = 0;
    bool is_complete = false;  // Only operations with an unknown outcome are left.
  };

  std::vector<size_t> list_candidates() const {
    std::vector<size_t> candidates;
    TimePoint deadline = TimePoint::max();
    for (const size_t index : pending_) {
      if (operations_[index]->start_time > deadline) break;
      deadline = std::min(deadline, get_latest_time(*operations_[index]));
      candidates.push_back(index);
    }
    std::ranges::sort(candidates, std::greater(), [&](size_t index) { return get_latest_time(*operations_[index]); });
    return candidates;
  }

  Choice make_choice() {
    Choice choice{.candidates = list_candidates(),
                  .last_assumption = last_assumption_,
                  .change_count = model_.get_change_count()};
    choice.unknown_count = std::ranges::count_if(
        choice.candidates, [&](size_t index) { return !operations_[index]->has_known_outcome(); });
    choice.is_complete = choice.unknown_count == choice.candidates.size();
    if (choice.is_complete) return choice;
    const TimePoint deadline = operations_[choice.candidates.back()]->end_time;
    if (deadline > furthest_deadline_) {
      furthest_deadline_ = deadline;
      stalled_step_count_ = 0;
      furthest_candidates_.clear();
      for (const size_t index : choice.candidates) furthest_candidates_.push_back(operations_[index]);
      std::ranges::reverse(furthest_candidates_);
    }
    for (const size_t index : choice.candidates) {
      if (!independent_operations_.contains(operations_[index])) continue;
      return {.candidates = {index}, .last_assumption = last_assumption_, .change_count = choice.change_count};
    }
    for (size_t position = choice.unknown_count; position-- > 0;) {
      const auto candidate = choice.candidates.begin() + static_cast<ptrdiff_t>(position);
      if (!strategy_.eager_operations.contains(operations_[*candidate])) continue;
      std::rotate(candidate, candidate + 1, choice.candidates.end());
      --choice.unknown_count;
    }
    return choice;
  }

  // Keeps the candidates with an unknown outcome that interact with one whose outcome is known, directly or in a chain.
  void drop_unrelated_candidates(Choice& choice) const {
    if (std::exchange(choice.unknown_count, 0) == 0) return;
    std::vector<size_t> related = list_candidates();
    std::erase_if(related, [&](size_t index) { return !operations_[index]->has_known_outcome(); });
    const auto known_count = std::ssize(related);
    for (size_t position = 0; position < related.size(); ++position) {
      std::erase_if(choice.candidates, [&](size_t index) {
        if (!model_.may_interact(*operations_[index], *operations_[related[position]])) return false;
        related.push_back(index);
        return true;
      });
    }
    choice.candidates.assign(related.rbegin(), related.rend() - known_count);
  }

  // Returns true if that leads to a new state.
  bool take_next_candidate(Choice& choice) {
    const size_t index = choice.candidates.back();
    choice.candidates.pop_back();
    const Operation& operation = *operations_[index];
    if (!model_.apply_operation(operation)) return false;
    if (model_.get_change_count() == choice.change_count) {
      if (!operation.has_known_outcome()) return false;
      // An operation that can never have an effect loses nothing by going first.
      if (is_query(operation) || !operation.has_succeeded()) choice.candidates.clear();
    }
    choice.taken = index;
    toggle_pending(index);
    if (!operation.has_known_outcome())
      last_assumption_ = &assumptions_.emplace_back(Assumption{index, last_assumption_});
    return record_visit();
  }

  // A state is not new if it was reached with a subset of the present assumptions, which left more choices.
  bool record_visit() {
    const uint64_t hash = linearized_hash_ ^ model_.get_state_hash();
    for (auto [visit, end] = visited_states_.equal_range(hash); visit != end; ++visit) {
      const Assumption* assumption = visit->second;
      while (assumption != nullptr && !pending_.contains(assumption->index)) assumption = assumption->previous;
      if (assumption == nullptr) return false;
    }
    visited_states_.emplace(hash, last_assumption_);
    return true;
  }

  void toggle_pending(size_t index) {
    if (pending_.erase(index) == 0) pending_.insert(index);
    if (operations_[index]->has_known_outcome()) linearized_hash_ ^= mix_bits(index + 1);
  }

  const Strategy strategy_;
  NamespaceModel model_;
  const std::vector<const Operation*>& operations_;
  const std::set<const Operation*> independent_operations_;  // They lose nothing by going first.
  std::set<size_t> pending_;
  uint64_t linearized_hash_ = 0;  // Of the operations with a known outcome.
  std::deque<Assumption> assumptions_;
  const Assumption* last_assumption_ = nullptr;
  std::unordered_multimap<uint64_t, const Assumption*> visited_states_;
  TimePoint furthest_deadline_ = TimePoint::min();
  size_t stalled_step_count_ = 0;
  std::vector<const Operation*> furthest_candidates_;
};

// The effect of an operation can show so much later that backtracking never returns to it. So this varies the eager
// operations at random, and keeps each variation that gets at least as far. Returns whether it found an order.
bool search_eager_operations(const History& history, const std::vector<const Operation*>& operations) {
  Strategy best{.eager_operations = find_evident_renames(operations), .max_stalled_step_count = kMaxStalledStepCount};
  TimePoint best_deadline = TimePoint::min();
  std::mt19937_64 random(operations.size());
  for (size_t attempt = 0; attempt < kMaxVariationCount; ++attempt) {
    Strategy strategy = best;
    for (const Operation* operation : operations) {
      if (attempt == 0 || operation->has_known_outcome() || random() % (2 + attempt % 16) != 0) continue;
      if (strategy.eager_operations.erase(operation) == 0) strategy.eager_operations.insert(operation);
    }
    LinearizationSearch search(history, operations, strategy);
    if (!search.find_violation()) return true;
    if (search.get_furthest_deadline() < best_deadline) continue;
    best_deadline = search.get_furthest_deadline();
    best = std::move(strategy);
  }
  return false;
}

}  // namespace

bool has_evident_namespace_order(const History& history) {
  const std::vector<const Operation*> operations = list_namespace_operations(history);
  return !LinearizationSearch(history, operations, {find_evident_renames(operations)}).find_violation();
}

std::vector<Violation> check_namespace(const History& history) {
  const std::vector<const Operation*> operations = list_namespace_operations(history);
  for (const Strategy& strategy : {Strategy{find_evident_renames(operations)}, Strategy()}) {
    if (!LinearizationSearch(history, operations, strategy).find_violation()) return {};
  }
  if (search_eager_operations(history, operations)) return {};
  std::optional<Violation> violation =
      LinearizationSearch(history, operations, {.is_restricted = false}).find_violation();
  return violation ? std::vector{std::move(*violation)} : std::vector<Violation>();
}

}  // namespace dcfs::history
