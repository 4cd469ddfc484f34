// Searches for a linearization depth first, and never visits a state twice (Wing and Gong, 1993; Lowe, 2017).
#include <algorithm>
#include <unordered_set>

#include "bench/history/file_history.h"
#include "bench/history/history_checker.h"
#include "bench/history/namespace_model.h"
#include "common/hash.h"

namespace dcfs::history {
namespace {

// A history with a violation can need exponential time. One without rarely needs ten steps per operation.
constexpr size_t kMinStepLimit = 2'000'000;
constexpr size_t kStepLimitPerOperation = 100;

bool is_query(const Operation& operation) { return operation.type >= OperationType::kLookup; }

TimePoint get_latest_time(const Operation& operation) {
  return operation.has_known_outcome() ? operation.end_time : TimePoint::max();
}

class LinearizationSearch {
 public:
  explicit LinearizationSearch(const History& history) : model_(history) {
    for (const Operation& operation : history.operations) {
      if (!operation.is_namespace_operation() || (is_query(operation) && !operation.has_known_outcome())) continue;
      operations_.push_back(&operation);
    }
    std::ranges::sort(operations_, {}, &Operation::start_time);
    for (size_t index = 0; index < operations_.size(); ++index) pending_.insert(pending_.end(), index);
  }

  std::optional<Violation> find_violation() {
    const size_t step_limit = kMinStepLimit + kStepLimitPerOperation * operations_.size();
    std::vector<Choice> stack{make_choice()};
    for (size_t step_count = 0; !stack.empty() && step_count < step_limit; ++step_count) {
      Choice& choice = stack.back();
      if (choice.is_complete) return std::nullopt;
      if (const auto index = std::exchange(choice.taken, std::nullopt)) toggle_pending(*index);
      model_.undo_changes(choice.change_count);
      if (choice.candidates.empty()) {
        stack.pop_back();
      } else if (take_next_candidate(choice)) {
        stack.push_back(make_choice());
      }
    }
    return make_violation("P2",
                          fmt::format("{} order of the namespace operations explains the first of these",
                                      stack.empty() ? "no" : "within the search limit, no"),
                          furthest_candidates_);
  }

 private:
  // The operations that may be linearized next.
  struct Choice {
    std::vector<size_t> candidates;  // The one that ends first is last.
    std::optional<size_t> taken;
    size_t change_count = 0;
    bool is_complete = false;  // Only operations with an unknown outcome are left.
  };

  Choice make_choice() {
    Choice choice{.candidates = {}, .taken = {}, .change_count = model_.get_change_count()};
    TimePoint deadline = TimePoint::max();
    for (const size_t index : pending_) {
      if (operations_[index]->start_time > deadline) break;
      deadline = std::min(deadline, get_latest_time(*operations_[index]));
      choice.candidates.push_back(index);
    }
    choice.is_complete = deadline == TimePoint::max();
    std::ranges::sort(choice.candidates, std::greater(),
                      [&](size_t index) { return get_latest_time(*operations_[index]); });
    if (deadline > furthest_deadline_) {
      furthest_deadline_ = deadline;
      furthest_candidates_.clear();
      for (const size_t index : choice.candidates) furthest_candidates_.push_back(operations_[index]);
      std::ranges::reverse(furthest_candidates_);
    }
    return choice;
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
    return visited_states_.insert(linearized_hash_ ^ model_.get_state_hash()).second;
  }

  void toggle_pending(size_t index) {
    if (pending_.erase(index) == 0) pending_.insert(index);
    linearized_hash_ ^= mix_bits(index + 1);
  }

  NamespaceModel model_;
  std::vector<const Operation*> operations_;  // By start time.
  std::set<size_t> pending_;
  uint64_t linearized_hash_ = 0;
  std::unordered_set<uint64_t> visited_states_;
  TimePoint furthest_deadline_ = TimePoint::min();
  std::vector<const Operation*> furthest_candidates_;
};

}  // namespace

std::vector<Violation> check_namespace(const History& history) {
  std::optional<Violation> violation = LinearizationSearch(history).find_violation();
  return violation ? std::vector{std::move(*violation)} : std::vector<Violation>();
}

}  // namespace dcfs::history
