#include "client/metadata/metadata_cache.h"

namespace dcfs::client {
namespace {

// Estimates of heap usage.
constexpr uint64_t kBytesPerInode = 640;
constexpr uint64_t kBytesPerEntry = 128;
constexpr uint64_t kBytesPerExtent = 224;

uint64_t estimate_size(const InodeContents& contents) {
  return (contents.entries.size() * kBytesPerEntry + contents.name_bytes) * (contents.listing ? 2 : 1) +
         (contents.extents.get_interval_count() + contents.covered.get_run_count()) * kBytesPerExtent;
}

}  // namespace

void assign_extents(ExtentMap& map, const google::protobuf::RepeatedPtrField<proto::Extent>& extents) {
  std::shared_ptr<const proto::Stripe> stripe;
  for (const proto::Extent& extent : extents) {
    if (!stripe || stripe->id() != extent.stripe().id()) stripe = std::make_shared<proto::Stripe>(extent.stripe());
    map.assign({extent.file_offset(), extent.file_offset() + extent.length()}, {stripe, extent.stripe_offset()});
  }
}

void InodeContents::set_entry(const std::string& name, InodeId inode) {
  if (inode == 0 && has_all_entries) {
    name_bytes -= entries.erase(name) * name.size();
  } else if (entries.insert_or_assign(name, inode).second) {
    name_bytes += name.size();
  }
}

MetadataCache::Request::Request(MetadataCache& cache, InodeId inode)
    : cache_(cache),
      session_(cache.sessions_.get_session(inode)),
      cache_generation_(session_.get_cache_generation()),
      sequence_(++cache.last_request_sequence_) {
  cache_.active_requests_.insert(sequence_);
}

MetadataCache::Request::~Request() {
  cache_.active_requests_.erase(sequence_);
  cache_.prune_invalidations();
}

const MetadataCache::CachedInode* MetadataCache::find(InodeId inode) {
  const auto position = slots_.find(inode);
  if (position == slots_.end()) return nullptr;
  const Slot& slot = position->second;
  if (!slot.session->may_use_cache() || (!bypassed_.empty() && bypassed_.contains({inode, {}}))) return nullptr;
  recency_.splice(recency_.end(), recency_, slot.recency_position);
  return &slot;
}

std::optional<InodeId> MetadataCache::find_entry(InodeId directory, const std::string& name) {
  const CachedInode* cached = find(directory);
  if (cached == nullptr || (!bypassed_.empty() && bypassed_.contains({directory, name}))) return std::nullopt;
  const InodeContents& contents = cached->contents;
  if (const auto entry = contents.entries.find(name); entry != contents.entries.end()) return entry->second;
  return contents.has_all_entries ? std::optional<InodeId>(0) : std::nullopt;
}

bool MetadataCache::has_lease_after(InodeId inode, const proto::LeaseOrder& order) const {
  const auto position = slots_.find(inode);
  return position != slots_.end() && is_ordered_before(order, position->second.lease);
}

void MetadataCache::insert(const Request& request, const proto::LeasedAttributes& leased,
                           const ContentsUpdate& update) {
  const proto::Attributes& attributes = leased.attributes();
  const InodeId inode = attributes.inode_id();
  ShardSession& session = request.session_;
  if (!leased.has_read_lease() || &sessions_.get_session(inode) != &session) return;
  session.observe_term(leased.read_lease().term());
  if (request.cache_generation_ != session.get_cache_generation() || leased.read_lease().term() != session.get_term() ||
      is_recalled(inode, leased.read_lease()) || is_outdated(attributes)) {
    return;
  }

  const auto [position, is_new] = slots_.try_emplace(inode);
  Slot& slot = position->second;
  if (is_new) {
    slot.session = &session;
    slot.recency_position = recency_.insert(recency_.end(), inode);
  }
  if (is_ordered_before(slot.lease, leased.read_lease())) slot.lease = leased.read_lease();
  if (is_new || attributes.version() > slot.attributes.version()) {
    report_change(inode);
    slot.attributes = attributes;
    slot.contents = {};
    if (attributes.size() == 0) slot.contents.covered.add(kWholeFile);
  }
  if (leased.has_only_extent() && attributes.version() == slot.attributes.version()) {
    const proto::Extent& extent = leased.only_extent();
    slot.contents.extents.assign({0, extent.length()},
                                 {std::make_shared<proto::Stripe>(extent.stripe()), extent.stripe_offset()});
    slot.contents.covered.add(kWholeFile);
  }
  if (update && attributes.version() == slot.attributes.version()) update(inode, slot.contents);
  update_charge(slot);
  evict_excess();
}

void MetadataCache::apply_changes(const proto::Changes& changes, const ContentsUpdate& update) {
  for (const proto::Attributes& attributes : changes.inodes()) {
    record_version(attributes);
    const auto position = slots_.find(attributes.inode_id());
    if (position == slots_.end() || attributes.version() <= position->second.attributes.version()) continue;
    Slot& slot = position->second;
    if (attributes.version() != slot.attributes.version() + 1 || attributes.link_count() == 0) {
      evict(attributes.inode_id());
      continue;
    }
    report_change(attributes.inode_id());
    slot.attributes = attributes;
    slot.contents.listing.reset();
    if (update) update(attributes.inode_id(), slot.contents);
    update_charge(slot);
  }
  evict_excess();
}

void MetadataCache::record_version(const proto::Attributes& attributes) {
  if (Invalidation* invalidation = record_invalidation(attributes.inode_id())) {
    invalidation->version = std::max(invalidation->version, attributes.version());
  }
}

bool MetadataCache::is_outdated(const proto::Attributes& attributes) const {
  const auto position = invalidations_.find(attributes.inode_id());
  return position != invalidations_.end() && attributes.version() < position->second.version;
}

bool MetadataCache::is_recalled(InodeId inode, const proto::LeaseOrder& grant) const {
  const auto position = invalidations_.find(inode);
  return position != invalidations_.end() && !is_ordered_before(position->second.recall, grant);
}

void MetadataCache::record_recall(InodeId inode, const proto::LeaseOrder& order) {
  Invalidation* invalidation = record_invalidation(inode);
  if (invalidation != nullptr && is_ordered_before(invalidation->recall, order)) invalidation->recall = order;
}

void MetadataCache::handle_recall(InodeId inode, const proto::LeaseOrder& order) {
  record_recall(inode, order);
  erase(inode);
}

void MetadataCache::evict(InodeId inode) {
  const auto position = slots_.find(inode);
  if (position == slots_.end()) return;
  // The session calls handle_recall(), which erases the slot.
  position->second.session->return_read_lease(inode, position->second.lease);
}

void MetadataCache::drop_shard(ShardId shard) {
  for (auto position = recency_.begin(); position != recency_.end();) {
    const InodeId inode = *position++;
    if (get_owner_shard(inode) == shard) erase(inode);
  }
}

MetadataCache::Invalidation* MetadataCache::record_invalidation(InodeId inode) {
  if (active_requests_.empty()) return nullptr;
  Invalidation& invalidation = invalidations_[inode];
  if (std::exchange(invalidation.request_sequence, last_request_sequence_) != last_request_sequence_) {
    invalidation_queue_.emplace_back(last_request_sequence_, inode);
  }
  return &invalidation;
}

void MetadataCache::prune_invalidations() {
  const uint64_t oldest = active_requests_.empty() ? last_request_sequence_ + 1 : *active_requests_.begin();
  while (!invalidation_queue_.empty() && invalidation_queue_.front().first < oldest) {
    const auto [sequence, inode] = invalidation_queue_.front();
    invalidation_queue_.pop_front();
    if (invalidations_.at(inode).request_sequence == sequence) invalidations_.erase(inode);
  }
}

void MetadataCache::update_charge(Slot& slot) {
  // One huge directory or file must not push out everything else.
  if (estimate_size(slot.contents) > capacity_ / 2) slot.contents = {};
  const uint64_t bytes = kBytesPerInode + slot.attributes.symlink_target().size() + estimate_size(slot.contents);
  charged_bytes_ += bytes - std::exchange(slot.charged_bytes, bytes);
}

void MetadataCache::evict_excess() {
  while (charged_bytes_ > capacity_) evict(recency_.front());
}

void MetadataCache::erase(InodeId inode) {
  const auto position = slots_.find(inode);
  if (position == slots_.end()) return;
  report_change(inode);
  charged_bytes_ -= position->second.charged_bytes;
  recency_.erase(position->second.recency_position);
  slots_.erase(position);
}

}  // namespace dcfs::client
