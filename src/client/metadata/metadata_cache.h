#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "client/metadata/shard_session.h"
#include "client/types/interval_map.h"

namespace dcfs::client {

// Where the first byte of a file range is stored.
struct StripeLocation {
  std::shared_ptr<const proto::Stripe> stripe;
  uint32_t stripe_offset = 0;

  StripeLocation slice(uint64_t offset, uint64_t /*length*/) const {
    return {stripe, static_cast<uint32_t>(stripe_offset + offset)};
  }
};

using ExtentMap = IntervalMap<StripeLocation>;

// Applies `extents` in order.
void assign_extents(ExtentMap& map, const google::protobuf::RepeatedPtrField<proto::Extent>& extents);

// What is known of a directory's entries or a file's extents.
struct InodeContents {
  std::unordered_map<std::string, InodeId> entries;  // 0 marks an absent name.
  std::string listed_through;                        // `entries` has all names up to this one, in listing order.
  bool has_all_entries = false;
  uint64_t name_bytes = 0;  // Of `entries`.
  // The result of ReadDirectory, without attributes, if it has only one page.
  std::optional<std::vector<proto::ReadDirectory::Entry>> listing;
  ExtentMap extents;
  RangeSet covered;  // Where a gap in `extents` is a hole.

  void set_entry(const std::string& name, InodeId inode);
};

// The attributes, entries and extents that this client holds read leases on, least recently used first to go.
//
// Everything cached for an inode belongs to one version of it. A response is cached only if nothing that happened while
// it was in flight outdates it: a recall or release ordered after its grant, a mutation of ours with a higher version,
// or the loss of all read leases.
class MetadataCache {
 public:
  struct CachedInode {
    proto::Attributes attributes;
    InodeContents contents;
  };

  // Spans a request to the shard of `inode`, from before it is sent until its response has been cached.
  class Request {
   public:
    Request(MetadataCache& cache, InodeId inode);
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request();

    ShardSession& get_session() const { return session_; }

   private:
    friend class MetadataCache;

    MetadataCache& cache_;
    ShardSession& session_;
    const uint64_t cache_generation_;
    const uint64_t sequence_;
  };

  // Hides an entry, or with an empty `name` the whole inode, while a mutation of ours is in flight. Otherwise this
  // client could report the old state after another client has seen the new one.
  class Bypass {
   public:
    Bypass(MetadataCache& cache, InodeId inode, std::string name = {})
        : cache_(cache), position_(cache.bypassed_.emplace(inode, std::move(name))) {
      cache.report_change(inode);
    }
    Bypass(const Bypass&) = delete;
    Bypass& operator=(const Bypass&) = delete;
    ~Bypass() { cache_.bypassed_.erase(position_); }

   private:
    MetadataCache& cache_;
    std::multiset<std::pair<InodeId, std::string>>::iterator position_;
  };

  using ContentsUpdate = std::function<void(InodeId, InodeContents&)>;

  MetadataCache(SessionTable& sessions, uint64_t capacity_bytes) : sessions_(sessions), capacity_(capacity_bytes) {}

  // Returns null unless the inode may be served now. The pointer is valid until the next change of the cache.
  const CachedInode* find(InodeId inode);
  // Returns the inode that `name` refers to, 0 if it is absent, or nothing if that is unknown.
  std::optional<InodeId> find_entry(InodeId directory, const std::string& name);

  bool has_lease_after(InodeId inode, const proto::LeaseOrder& order) const;

  // Caches the attributes of a response if that is safe, and then lets `update` add contents of the same version.
  void insert(const Request& request, const proto::LeasedAttributes& leased, const ContentsUpdate& update = {});
  // Applies our own mutation. `update` is called for the inodes that were cached at the preceding version.
  void apply_changes(const proto::Changes& changes, const ContentsUpdate& update = {});
  // Makes responses in flight with a lower version than `attributes` outdated.
  void record_version(const proto::Attributes& attributes);

  // Makes the grants in flight that are ordered at or before `order` count as recalled.
  void record_recall(InodeId inode, const proto::LeaseOrder& order);

  // These two judge a response whose Request still exists.
  bool is_outdated(const proto::Attributes& attributes) const;
  bool is_recalled(InodeId inode, const proto::LeaseOrder& grant) const;

  void handle_recall(InodeId inode, const proto::LeaseOrder& order);
  // Drops the inode and releases its read lease.
  void evict(InodeId inode);
  void drop_shard(ShardId shard);

  // `handler` runs before anything that is cached of an inode changes or ceases to be valid, except by the expiry of
  // its session. An inode of 0 stands for any.
  void set_change_handler(std::function<void(InodeId)> handler) { change_handler_ = std::move(handler); }
  void report_change(InodeId inode) const {
    if (change_handler_) change_handler_(inode);
  }

 private:
  struct Slot : CachedInode {
    ShardSession* session = nullptr;
    proto::LeaseOrder lease;
    uint64_t charged_bytes = 0;
    std::list<InodeId>::iterator recency_position;
  };

  // What outdates the responses for one inode to the requests up to `request_sequence`.
  struct Invalidation {
    proto::LeaseOrder recall;
    uint64_t version = 0;
    uint64_t request_sequence = 0;
  };

  Invalidation* record_invalidation(InodeId inode);
  void prune_invalidations();
  void update_charge(Slot& slot);
  void evict_excess();
  void erase(InodeId inode);

  SessionTable& sessions_;
  const uint64_t capacity_;
  uint64_t charged_bytes_ = 0;
  std::function<void(InodeId)> change_handler_;
  std::unordered_map<InodeId, Slot> slots_;
  std::list<InodeId> recency_;  // Least recently used first.
  std::multiset<std::pair<InodeId, std::string>> bypassed_;

  uint64_t last_request_sequence_ = 0;
  std::set<uint64_t> active_requests_;
  std::unordered_map<InodeId, Invalidation> invalidations_;
  std::deque<std::pair<uint64_t, InodeId>> invalidation_queue_;  // In ascending order of request sequence.
};

}  // namespace dcfs::client
