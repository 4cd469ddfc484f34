#include <sys/stat.h>

#include "metadata/leader/handlers/handlers.h"

namespace dcfs::metadata {
namespace {

using proto::SummarizeTrees;

// About two milliseconds, during which the shard answers nothing else.
constexpr int kMaxRecordsPerCall = 2048;
// A seek costs as much as this many steps of a scan.
constexpr int kSeekCost = 8;

class TreeSummarizer {
 public:
  TreeSummarizer(const KeyValueReader& state, ShardId shard_id) : state_(state), shard_id_(shard_id) {}

  SummarizeTrees::Response summarize_work(const SummarizeTrees::Work& work) {
    for (const InodeId inode_id : work.inode_ids()) queue_inode(inode_id);
    listings_.Add(work.listings().begin(), work.listings().end());
    for (count_queued_inodes(); budget_ > 0 && !listings_.empty(); count_queued_inodes()) {
      SummarizeTrees::Listing listing = std::move(*listings_.rbegin());
      listings_.RemoveLast();
      list_entries(std::move(listing));
    }
    for (const auto& [user_id, usage] : usages_) *response_.add_usages() = make_user_usage({0, user_id}, usage);
    return std::move(response_);
  }

 private:
  void queue_inode(InodeId inode_id) {
    if (get_owner_shard(inode_id) == shard_id_) {
      inode_ids_.push_back(inode_id);
      --budget_;
    } else {
      response_.mutable_remaining_work()->add_inode_ids(inode_id);
    }
  }

  void list_entries(SummarizeTrees::Listing listing) {
    budget_ -= kSeekCost;
    state_.scan(make_name_key(Table::kEntries, listing.directory_id(), listing.after_name()) + '\0',
                make_prefix_end(make_key(Table::kEntries, listing.directory_id())),
                [&](std::string_view key, std::string_view value) {
                  const auto entry = parse_record<proto::EntryRecord>(value);
                  if (S_ISDIR(entry.file_type())) {
                    queue_inode(entry.inode_id());
                  } else {
                    response_.add_file_ids(entry.inode_id());
                  }
                  if (--budget_ > 0) return true;
                  listing.set_after_name(std::string(get_key_name(key)));
                  *listings_.Add() = listing;
                  return false;
                });
  }

  // Each run of nearby ids is read by one scan.
  void count_queued_inodes() {
    std::ranges::sort(inode_ids_);
    const auto is_gap = [](InodeId left, InodeId right) { return right - left > kSeekCost; };
    for (auto first = inode_ids_.begin(); first != inode_ids_.end();) {
      const auto last = std::min(std::adjacent_find(first, inode_ids_.end(), is_gap), inode_ids_.end() - 1);
      budget_ -= kSeekCost;
      if (first == last) {
        if (const auto value = state_.get(make_key(Table::kInodes, *first))) count_inode(*value);
      } else {
        state_.scan(make_key(Table::kInodes, *first), make_key(Table::kInodes, *last) + '\0',
                    [&](std::string_view key, std::string_view value) {
                      if (std::binary_search(first, last + 1, get_key_id(key, 0))) count_inode(value);
                      return true;
                    });
      }
      first = last + 1;
    }
    inode_ids_.clear();
  }

  void count_inode(std::string_view value) {
    const auto inode = parse_record<proto::InodeRecord>(value);
    const proto::Attributes& attributes = inode.attributes();
    if (attributes.link_count() == 0) return;
    if (is_volume_root(attributes)) {
      response_.add_volume_ids(attributes.volume_id());
    } else if (!S_ISDIR(attributes.mode()) && attributes.link_count() > 1) {
      SummarizeTrees::LinkedFile& file = *response_.add_linked_files();
      file.set_inode_id(attributes.inode_id());
      *file.mutable_usage() = make_user_usage({0, attributes.user_id()}, get_inode_usage(inode));
    } else {
      add_usage(usages_[attributes.user_id()], get_inode_usage(inode));
      if (inode.entry_count() > 0) listings_.Add()->set_directory_id(attributes.inode_id());
    }
  }

  const KeyValueReader& state_;
  const ShardId shard_id_;
  int budget_ = kMaxRecordsPerCall;
  std::vector<InodeId> inode_ids_;  // Of this shard, and not yet counted.
  std::map<uint32_t, proto::Usage> usages_;
  SummarizeTrees::Response response_;
  google::protobuf::RepeatedPtrField<SummarizeTrees::Listing>& listings_ =
      *response_.mutable_remaining_work()->mutable_listings();
};

}  // namespace

Response<SummarizeTrees> handle_request(Leadership& leadership, const SummarizeTrees::Request& request) {
  if (const int count = request.work().inode_ids_size() + request.work().listings_size(); count > kMaxRecordsPerCall) {
    co_return make_error(ErrorCode::kInvalidArgument, "work has {} elements, expected at most {}", count,
                         kMaxRecordsPerCall);
  }
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  const auto summarize = [shard_id = leadership.shard_id, work = request.work()](const KeyValueReader& state) {
    return TreeSummarizer(state, shard_id).summarize_work(work);
  };
  // As for listings, one call runs in each turn of the event loop.
  const KeyedMutex::Guard guard = co_await leadership.key_mutex.lock(make_key(Table::kUsage));
  co_await yield_now();
  if (leadership.get_state().needs_prefetch()) co_await leadership.get_state().prefetch(summarize);
  co_return summarize(leadership.get_state());
}

}  // namespace dcfs::metadata
