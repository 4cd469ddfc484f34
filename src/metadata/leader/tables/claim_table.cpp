#include "metadata/leader/tables/claim_table.h"

namespace dcfs::metadata {
namespace {

constexpr size_t to_index(ClaimMode mode) { return static_cast<size_t>(mode); }

}  // namespace

DirectoryAccess DirectoryAccess::for_name(std::string_view name) {
  DirectoryAccess access;
  if (!name.empty()) access.add_name(name);
  return access;
}

void DirectoryAccess::add_name(std::string_view name) { name_hashes.push_back(std::hash<std::string_view>()(name)); }

bool DirectoryAccess::conflicts_with(const DirectoryAccess& prepared) const {
  return changes_links || (reads_all_entries && !prepared.name_hashes.empty()) ||
         std::ranges::find_first_of(name_hashes, prepared.name_hashes) != name_hashes.end();
}

Claim::Claim(ClaimTable& table, InodeId inode_id, std::list<Node>::iterator node)
    : table_(&table), inode_id_(inode_id), node_(node) {}

Claim::Claim(Claim&& other) noexcept
    : table_(std::exchange(other.table_, nullptr)), inode_id_(other.inode_id_), node_(other.node_) {}

Claim::~Claim() {
  if (table_ != nullptr) table_->remove(inode_id_, node_);
}

// The added bytes overlap no other claim, so every blocker count stays right.
Range Claim::extend_range(uint64_t max_end) {
  Range& range = node_->range;
  for (const Node& other : table_->queues_.at(inode_id_).nodes) {
    if (other.range.end > range.end) max_end = std::min(max_end, other.range.begin);
  }
  range.end = std::max(range.end, max_end);
  return range;
}

bool Claim::has_waiters() const {
  return std::any_of(std::next(node_), table_->queues_.at(inode_id_).nodes.end(),
                     [&](const Node& later) { return has_conflict(*node_, later); });
}

void Claim::set_in_doubt(bool is_in_doubt) {
  if (std::exchange(node_->is_in_doubt, is_in_doubt) == is_in_doubt) return;
  Queue& queue = table_->queues_.at(inode_id_);
  if (!is_in_doubt) {
    --queue.in_doubt_count;
  } else {
    ++queue.in_doubt_count;
    for (Node& node : queue.nodes) node.admitted.notify_all();
  }
}

Task<Claim> ClaimTable::acquire(InodeId inode_id, ClaimMode mode, DirectoryAccess access) {
  Claim claim = enqueue(inode_id, mode, {}, std::move(access));
  while (claim.node_->blocker_count > 0) co_await claim.node_->admitted.wait();
  co_return std::move(claim);
}

Task<Result<Claim>> ClaimTable::acquire_unless_in_doubt(InodeId inode_id, ClaimMode mode, Range range,
                                                        DirectoryAccess access) {
  Claim claim = enqueue(inode_id, mode, range, std::move(access));
  while (claim.node_->blocker_count > 0) {
    if (waits_for_claim_in_doubt(queues_.at(inode_id), claim.node_)) {
      co_return make_error(ErrorCode::kUnavailable, "the coordinator of a transaction on inode {} does not answer",
                           inode_id);
    }
    co_await claim.node_->admitted.wait();
  }
  co_return std::move(claim);
}

Task<Claim> ClaimTable::acquire(InodeId inode_id, ClaimMode mode, Range range) {
  Claim claim = enqueue(inode_id, mode, range);
  while (claim.node_->blocker_count > 0) co_await claim.node_->admitted.wait();
  co_return std::move(claim);
}

Claim ClaimTable::enqueue(InodeId inode_id, ClaimMode mode, Range range, DirectoryAccess access) {
  Queue& queue = queues_[inode_id];
  const auto node = queue.nodes.emplace(queue.nodes.end());
  node->mode = mode;
  node->range = range;
  node->access = std::move(access);
  if (may_conflict(queue, mode)) {
    node->blocker_count =
        std::count_if(queue.nodes.begin(), node, [&](const Node& earlier) { return has_conflict(earlier, *node); });
  }
  ++queue.mode_counts[to_index(mode)];
  return {*this, inode_id, node};
}

bool ClaimTable::has_pending_change(InodeId inode_id) const {
  const auto queue = queues_.find(inode_id);
  if (queue == queues_.end()) return false;
  const auto& counts = queue->second.mode_counts;
  return queue->second.nodes.size() > counts[to_index(ClaimMode::kRead)] + counts[to_index(ClaimMode::kReadData)];
}

bool ClaimTable::has_claim(InodeId inode_id, ClaimMode mode) const {
  const auto queue = queues_.find(inode_id);
  return queue != queues_.end() && queue->second.mode_counts[to_index(mode)] > 0;
}

bool ClaimTable::has_conflict(const Node& left, const Node& right) {
  if (left.mode == ClaimMode::kExclusive || right.mode == ClaimMode::kExclusive) {
    return left.mode != ClaimMode::kReadData && right.mode != ClaimMode::kReadData;
  }
  if (left.mode == ClaimMode::kPreparedEntries || right.mode == ClaimMode::kPreparedEntries) {
    const auto [prepared, other] =
        left.mode == ClaimMode::kPreparedEntries ? std::tie(left, right) : std::tie(right, left);
    return other.mode == ClaimMode::kWrite || other.access.conflicts_with(prepared.access);
  }
  return (left.mode == ClaimMode::kWrite || right.mode == ClaimMode::kWrite) && left.range.overlaps(right.range);
}

bool ClaimTable::may_conflict(const Queue& queue, ClaimMode mode) {
  return std::ranges::any_of(std::array{ClaimMode::kWrite, ClaimMode::kExclusive, ClaimMode::kPreparedEntries},
                             [&](ClaimMode other) { return mode == other || queue.mode_counts[to_index(other)] > 0; });
}

bool ClaimTable::waits_for_claim_in_doubt(const Queue& queue, std::list<Node>::const_iterator node) {
  return queue.in_doubt_count > 0 && std::any_of(queue.nodes.begin(), node, [&](const Node& earlier) {
           return earlier.is_in_doubt && has_conflict(earlier, *node);
         });
}

void ClaimTable::remove(InodeId inode_id, std::list<Node>::iterator node) {
  Queue& queue = queues_.at(inode_id);
  --queue.mode_counts[to_index(node->mode)];
  queue.in_doubt_count -= node->is_in_doubt;
  if (may_conflict(queue, node->mode)) {
    for (auto later = std::next(node); later != queue.nodes.end(); ++later) {
      if (has_conflict(*node, *later) && --later->blocker_count == 0) later->admitted.notify_all();
    }
  }
  queue.nodes.erase(node);
  if (queue.nodes.empty()) queues_.erase(inode_id);
}

}  // namespace dcfs::metadata
