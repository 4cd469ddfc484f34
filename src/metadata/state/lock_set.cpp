#include "metadata/state/lock_set.h"

#include <bit>
#include <set>

namespace dcfs::metadata {
namespace {

constexpr int kMaxInlineLockCount = 64;

Range get_range(const proto::HeldLock& held) { return Range::from_proto(held.lock().range()); }
uint32_t get_length_class(const proto::HeldLock& held) { return std::bit_width(get_range(held).get_length()); }

// The locks of one owner are disjoint.
auto get_identity(const proto::HeldLock& held) {
  return std::tuple(get_range(held).begin, held.session_id(), held.lock().owner(), held.lock().is_flock());
}

}  // namespace

LockSet::LockSet(const KeyValueReader& state, InodeId inode_id)
    : state_(state),
      inode_id_(inode_id),
      list_(read_record<proto::LockList>(state, make_key(Table::kLocks, inode_id)).value_or(proto::LockList())) {}

int LockSet::get_count() const {
  int count = list_.locks_size();
  for (const proto::LockCount& overflow : list_.overflow_counts()) count += static_cast<int>(overflow.count());
  return count;
}

void LockSet::visit(Range range, const std::function<bool(const proto::HeldLock&)>& visitor) const {
  bool should_continue = true;
  const auto visit_if_near = [&](const proto::HeldLock& held) {
    if (get_range(held).begin <= range.end && range.begin <= get_range(held).end) should_continue = visitor(held);
    return should_continue;
  };
  if (!std::ranges::all_of(list_.locks(), visit_if_near)) return;
  std::set<uint32_t> length_classes;
  for (const proto::LockCount& overflow : list_.overflow_counts()) length_classes.insert(overflow.length_class());
  for (const uint32_t length_class : length_classes) {
    const uint64_t max_length = kUnboundedEnd >> (std::numeric_limits<uint64_t>::digits - length_class);
    state_.scan(
        make_key(Table::kOverflowLocks, inode_id_, length_class, range.begin - std::min(range.begin, max_length)),
        make_prefix_end(make_key(Table::kOverflowLocks, inode_id_, length_class, range.end)),
        [&](std::string_view, std::string_view value) { return visit_if_near(parse_record<proto::HeldLock>(value)); });
    if (!should_continue) return;
  }
}

void LockSet::add_lock(Update& update, const proto::HeldLock& held) {
  if (list_.locks_size() < kMaxInlineLockCount || update.get_format_version() == 1) {
    *list_.add_locks() = held;
  } else {
    update.put(make_overflow_key(held), held);
    change_overflow_count(held, 1);
  }
}

void LockSet::replace(Update& update, SessionId session_id, const LockChanges& changes) {
  auto& locks = *list_.mutable_locks();
  auto remainder = changes.remainders.begin();
  for (const proto::HeldLock& held : changes.removed) {
    const auto position = std::ranges::find(locks, get_identity(held), get_identity);
    if (position == locks.end()) {
      update.erase(make_overflow_key(held));
      change_overflow_count(held, -1);
      continue;
    }
    auto index = position - locks.begin();
    locks.erase(position);
    // In version 1 the remainders of a lock take its position in the list.
    while (update.get_format_version() == 1 && remainder != changes.remainders.end() &&
           get_range(held).contains(get_range(*remainder))) {
      *locks.Add() = *remainder++;
      std::rotate(locks.pointer_begin() + index++, locks.pointer_end() - 1, locks.pointer_end());
    }
  }
  for (; remainder != changes.remainders.end(); ++remainder) add_lock(update, *remainder);
  for (const proto::HeldLock& held : changes.added) add_lock(update, held);

  if (get_count() == 0) {
    update.erase(make_key(Table::kLocks, inode_id_));
  } else {
    update.put(make_key(Table::kLocks, inode_id_), list_);
  }
  const auto is_of_session = [session_id](const auto& entry) { return entry.session_id() == session_id; };
  const std::string index_key = make_key(Table::kSessionLocks, session_id, inode_id_);
  if (std::ranges::any_of(list_.locks(), is_of_session) ||
      std::ranges::any_of(list_.overflow_counts(), is_of_session)) {
    update.put(index_key, "");
  } else {
    update.erase(index_key);
  }
}

std::string LockSet::make_overflow_key(const proto::HeldLock& held) const {
  const auto [begin, session_id, owner, is_flock] = get_identity(held);
  return make_key(Table::kOverflowLocks, inode_id_, get_length_class(held), begin, session_id, owner, is_flock);
}

void LockSet::change_overflow_count(const proto::HeldLock& held, int difference) {
  auto& counts = *list_.mutable_overflow_counts();
  auto position = std::ranges::find_if(counts, [&](const proto::LockCount& overflow) {
    return overflow.session_id() == held.session_id() && overflow.length_class() == get_length_class(held);
  });
  if (position == counts.end()) {
    counts.Add()->set_session_id(held.session_id());
    position = std::prev(counts.end());
    position->set_length_class(get_length_class(held));
  }
  position->set_count(position->count() + difference);
  if (position->count() == 0) counts.erase(position);
}

}  // namespace dcfs::metadata
