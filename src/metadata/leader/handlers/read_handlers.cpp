// A read takes a claim, and then reads the state and grants its leases without suspending.
#include <sys/stat.h>

#include "common/timeouts.h"
#include "metadata/leader/allocation_count.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/handlers/namespace_plan.h"
#include "metadata/leader/handlers/participant.h"
#include "metadata/leader/prefetch.h"
#include "metadata/leader/recall.h"
#include "metadata/leader/response_limits.h"
#include "metadata/state/extents.h"

namespace dcfs::metadata {
namespace {

// A listing that waits for the disk, because it was not prefetched, omits the remaining attributes after this time.
constexpr Duration kMaxColdListingDuration = timeouts::kRaftHeartbeatInterval;

// A read that could wait for the disk is left to GetExtents.
void add_only_extent(const KeyValueReader& state, const proto::InodeRecord& inode, proto::LeasedAttributes& leased) {
  const uint64_t size = inode.attributes().size();
  if (!leased.has_read_lease() || size > kMaxSmallFileSize || state.needs_prefetch()) return;
  visit_extents(state, inode, {0, size}, [&](proto::Extent extent) {
    if (extent.length() == size) *leased.mutable_only_extent() = std::move(extent);
    return false;
  });
}

// Returns nothing if the attributes cannot be had without waiting.
std::optional<proto::LeasedAttributes> lease_child(Leadership& leadership, InodeId inode_id, SessionId session_id,
                                                   bool with_extent) {
  if (get_owner_shard(inode_id) != leadership.shard_id || leadership.discarding_inode_ids.contains(inode_id) ||
      leadership.claims.has_claim(inode_id, ClaimMode::kExclusive) ||
      leadership.claims.has_claim(inode_id, ClaimMode::kPreparedEntries) ||
      leadership.write_leases.has_other_holder(inode_id, session_id)) {
    return std::nullopt;
  }
  const auto inode = read_inode(leadership.get_state(), inode_id);
  if (!inode.is_ok()) return std::nullopt;
  proto::LeasedAttributes leased = leadership.lease_attributes(inode->attributes(), session_id);
  if (with_extent) add_only_extent(leadership.get_state(), *inode, leased);
  return leased;
}

// Returns a claim under which no other session has buffered writes to `range`.
Task<Claim> claim_for_reading(Leadership& leadership, InodeId inode_id, ClaimMode mode, Range range,
                              SessionId session_id) {
  Claim claim = co_await leadership.claims.acquire(inode_id, mode, range);
  co_await recall_write_leases(leadership, inode_id, range, session_id);
  co_return std::move(claim);
}

// A read that passes the end of the file depends on the size, which any write after the end changes.
Range get_dependent_range(Range range, uint64_t file_size) {
  return (range.end > file_size ? Range{std::min(range.begin, file_size), kUnboundedEnd} : range).expand_to_blocks();
}

void list_extents(const KeyValueReader& state, const proto::InodeRecord& inode, Range range,
                  proto::GetExtents::Response& response) {
  const Range requested = range.expand_to_blocks();
  Range covered{requested.begin, response.inode().has_read_lease() ? kUnboundedEnd : requested.end};
  visit_extents(state, inode, covered, [&](proto::Extent extent) {
    const int max_count = extent.file_offset() < requested.end ? kMaxExtentsPerResponse : kPrefetchedExtentCount;
    if (response.extents_size() >= max_count) {
      covered.end = std::min(covered.end, align_up(extent.file_offset(), kBlockSize));
    }
    if (extent.file_offset() >= covered.end) return false;
    *response.add_extents() = clip_extent(std::move(extent), covered);
    return true;
  });
  *response.mutable_covered() = covered.to_proto();
}

// A page takes milliseconds, so many in one turn of the event loop would delay Raft's heartbeats into an election.
Task<> wait_for_listing_turn(Leadership& leadership) {
  const KeyedMutex::Guard guard = co_await leadership.key_mutex.lock(make_key(Table::kEntries));
  co_await yield_now();
}

Response<proto::Lookup> read_state(Leadership& leadership, const proto::Lookup::Request& request) {
  const SessionId session_id = request.header().session_id();
  DCFS_CO_RETURN_IF_ERROR(check_name(request.name()));
  DCFS_CO_ASSIGN_OR_RETURN(const Claim claim, co_await claim_for_query(leadership, request.directory_id(),
                                                                       DirectoryAccess::for_name(request.name())));
  DCFS_CO_ASSIGN_OR_RETURN(const auto directory, read_directory(leadership.get_state(), request.directory_id()));
  proto::Lookup::Response response;
  *response.mutable_directory() = leadership.lease_attributes(directory.attributes(), session_id);
  response.set_inode_id(read_entry(leadership.get_state(), request.directory_id(), request.name()).inode_id());
  if (response.inode_id() == 0) co_return response;
  if (auto child = lease_child(leadership, response.inode_id(), session_id, request.with_extents()))
    *response.mutable_inode() = *std::move(child);
  co_return response;
}

Response<proto::GetAttributes> read_state(Leadership& leadership, const proto::GetAttributes::Request& request) {
  const SessionId session_id = request.header().session_id();
  leadership.size_watches.add(request.inode_id(), session_id, request.watch_listing(), request.is_executed());
  if (request.checks_execution()) {
    DCFS_CO_ASSIGN_OR_RETURN(
        const Claim claim, co_await leadership.claims.acquire_unless_in_doubt(request.inode_id(), ClaimMode::kUpdate));
    co_await recall_read_leases(leadership, request.inode_id(), session_id);
    DCFS_CO_RETURN_IF_ERROR(co_await check_not_executed(leadership, request.inode_id(), session_id));
  }
  // Every open reads the attributes. Taking the leases of active writers each time would keep them from writing.
  if (!request.ignores_buffered_writes() && leadership.write_leases.has_other_holder(request.inode_id(), session_id)) {
    co_await wait_for_buffered_writes(leadership, request.inode_id());
  }
  if (!request.ignores_buffered_writes() && leadership.discarding_inode_ids.contains(request.inode_id())) {
    co_await count_allocated_bytes(leadership, request.inode_id());
  }
  DCFS_CO_ASSIGN_OR_RETURN(const Claim claim, co_await claim_for_attributes(leadership, request.inode_id()));
  DCFS_CO_ASSIGN_OR_RETURN(const auto inode, read_inode(leadership.get_state(), request.inode_id()));
  proto::GetAttributes::Response response;
  *response.mutable_inode() = leadership.lease_attributes(inode.attributes(), session_id);
  correct_allocated_bytes(leadership, *response.mutable_inode()->mutable_attributes());
  co_return response;
}

Response<proto::GetExtents> read_extents_with_lease(Leadership& leadership, const proto::GetExtents::Request& request) {
  const SessionId session_id = request.header().session_id();
  const InodeId inode_id = request.inode_id();
  const Claim claim = co_await claim_for_reading(leadership, inode_id, ClaimMode::kReadData, kWholeFile, session_id);
  DCFS_CO_ASSIGN_OR_RETURN(const auto inode, read_regular_file(leadership.get_state(), inode_id));
  proto::GetExtents::Response response;
  *response.mutable_inode()->mutable_attributes() = inode.attributes();
  // Write claims wait behind this one, and recall the lease once they are admitted. Others may be past their recalls.
  if (!leadership.claims.has_claim(inode_id, ClaimMode::kUpdate) &&
      !leadership.claims.has_claim(inode_id, ClaimMode::kExclusive)) {
    if (auto order = leadership.read_leases.grant(inode_id, session_id, /*ignores_contention=*/true)) {
      *response.mutable_inode()->mutable_read_lease() = *std::move(order);
    }
  }
  list_extents(leadership.get_state(), inode, Range::from_proto(request.range()), response);
  co_return response;
}

Response<proto::GetExtents> read_state(Leadership& leadership, const proto::GetExtents::Request& request) {
  const SessionId session_id = request.header().session_id();
  const Range range = Range::from_proto(request.range());
  DCFS_CO_RETURN_IF_ERROR(check_range(request.range()));
  DCFS_CO_RETURN_IF_ERROR(co_await wait_for_creation(leadership, request.inode_id()));
  if (request.needs_read_lease()) co_return co_await read_extents_with_lease(leadership, request);
  // The range to claim depends on the size, which a truncation can reduce until the claim is admitted.
  std::optional<Claim> claim;
  Range claimed;
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto inode, read_regular_file(leadership.get_state(), request.inode_id()));
    const Range dependent = get_dependent_range(range, inode.attributes().size());
    // The holder of a write lease needs no claim, and must not queue behind one that is waiting for that lease.
    if ((claim && claimed.contains(dependent)) ||
        leadership.write_leases.has_range_locked(session_id, request.inode_id(), dependent)) {
      proto::GetExtents::Response response;
      *response.mutable_inode() = leadership.lease_attributes(inode.attributes(), session_id);
      list_extents(leadership.get_state(), inode, range, response);
      co_return response;
    }
    claim.reset();
    claimed = dependent;
    claim.emplace(
        co_await claim_for_reading(leadership, request.inode_id(), ClaimMode::kReadData, claimed, session_id));
  }
}

Response<proto::ReadDirectory> read_state(Leadership& leadership, const proto::ReadDirectory::Request& request) {
  const SessionId session_id = request.header().session_id();
  const InodeId directory_id = request.directory_id();
  co_await wait_for_listing_turn(leadership);
  if (leadership.get_state().needs_prefetch()) {
    co_await prefetch_listing(leadership.get_state(), request);
    co_await wait_for_listing_turn(leadership);
  }
  DCFS_CO_ASSIGN_OR_RETURN(const Claim claim,
                           co_await claim_for_query(leadership, directory_id, {.reads_all_entries = true}));
  DCFS_CO_ASSIGN_OR_RETURN(const auto directory, read_directory(leadership.get_state(), directory_id));
  proto::ReadDirectory::Response response;
  *response.mutable_directory() = leadership.lease_attributes(directory.attributes(), session_id);
  response.set_is_last(true);
  if (directory.entry_count() == 0) co_return response;

  const int max_count = get_max_entry_count(request);
  leadership.get_state().scan(make_name_key(Table::kEntries, directory_id, request.after_name()) + '\0',
                              make_prefix_end(make_key(Table::kEntries, directory_id)),
                              [&](std::string_view key, std::string_view value) {
                                response.set_is_last(response.entries_size() < max_count);
                                if (!response.is_last()) return false;
                                const auto record = parse_record<proto::EntryRecord>(value);
                                proto::ReadDirectory::Entry& entry = *response.add_entries();
                                entry.set_name(std::string(get_key_name(key)));
                                entry.set_inode_id(record.inode_id());
                                entry.set_file_type(record.file_type());
                                return true;
                              });
  if (!request.with_attributes()) co_return response;
  const TimePoint deadline = get_time() + kMaxColdListingDuration;
  for (proto::ReadDirectory::Entry& entry : *response.mutable_entries()) {
    if (get_time() > deadline && leadership.get_state().needs_prefetch()) break;
    if (auto child = lease_child(leadership, entry.inode_id(), session_id, request.with_extents()))
      *entry.mutable_inode() = *std::move(child);
  }
  co_return response;
}

template <typename Message>
bool is_fully_leased(const Message& message) {
  bool is_leased = true;
  if constexpr (requires { message.directory(); }) is_leased = message.directory().has_read_lease();
  if constexpr (requires { message.inode(); }) is_leased &= !message.has_inode() || message.inode().has_read_lease();
  if constexpr (requires { message.entries(); }) {
    is_leased &= std::ranges::all_of(message.entries(), is_fully_leased<proto::ReadDirectory::Entry>);
  }
  return is_leased;
}

// True if nothing in the response can be changed by a commit of another session.
bool has_no_writer(const proto::Lookup::Response& /*response*/) { return true; }
bool has_no_writer(const proto::GetAttributes::Response& response) {
  return S_ISDIR(response.inode().attributes().mode());
}

// What the client may cache it may also be told, so a response that is leased throughout needs no quorum. For any
// other, a confirmation after the read proves that no later leader existed at the time of the read.
template <typename Method>
Response<Method> read_linearizably(Leadership& leadership, const typename Method::Request& request) {
  if (!leadership.is_initialized) DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  auto response = co_await read_state(leadership, request);
  const auto is_session_current = [&] {
    return request.header().lease_term() == leadership.term && leadership.sessions.find(request.header().session_id());
  };
  if (is_session_current() && response.is_ok() && is_fully_leased(*response)) co_return response;
  if constexpr (requires { has_no_writer(*response); }) {
    // A successor changes these only after this session has acknowledged it, except through our entries in flight.
    if (is_session_current() && response.is_ok() && has_no_writer(*response)) {
      if (!leadership.pending_proposal_numbers.empty()) {
        co_await leadership.wait_for_proposals();
        response = co_await read_state(leadership, request);
      }
      if (response.is_ok()) co_return response;
    }
  }
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  co_return response;
}

}  // namespace

Response<proto::Lookup> handle_request(Leadership& leadership, const proto::Lookup::Request& request) {
  return read_linearizably<proto::Lookup>(leadership, request);
}

Response<proto::GetAttributes> handle_request(Leadership& leadership, const proto::GetAttributes::Request& request) {
  return read_linearizably<proto::GetAttributes>(leadership, request);
}

Response<proto::GetExtents> handle_request(Leadership& leadership, const proto::GetExtents::Request& request) {
  return read_linearizably<proto::GetExtents>(leadership, request);
}

Response<proto::ReadDirectory> handle_request(Leadership& leadership, const proto::ReadDirectory::Request& request) {
  return read_linearizably<proto::ReadDirectory>(leadership, request);
}

Response<proto::GetExtendedAttributes> handle_request(Leadership& leadership,
                                                      const proto::GetExtendedAttributes::Request& request) {
  const InodeId inode_id = request.inode_id();
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  DCFS_CO_ASSIGN_OR_RETURN(const Claim claim, co_await claim_for_query(leadership, inode_id));
  const KeyValueReader& state = leadership.get_state();
  DCFS_CO_RETURN_IF_ERROR(read_inode(state, inode_id));
  proto::GetExtendedAttributes::Response response;
  if (!request.has_name()) {
    scan_prefix(state, make_key(Table::kExtendedAttributes, inode_id), [&](std::string_view key, std::string_view) {
      response.add_entries()->set_name(std::string(get_key_name(key)));
    });
    co_return response;
  }
  std::optional<std::string> value = state.get(make_name_key(Table::kExtendedAttributes, inode_id, request.name()));
  if (!value) co_return make_error(ErrorCode::kNoAttribute, "inode {} has no such extended attribute", inode_id);
  proto::GetExtendedAttributes::Entry& entry = *response.add_entries();
  entry.set_name(request.name());
  entry.set_value(*std::move(value));
  co_return response;
}

}  // namespace dcfs::metadata
