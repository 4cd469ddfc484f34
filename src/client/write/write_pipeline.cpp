#include "client/write/write_pipeline.h"

#include "cluster/files/attribute_changes.h"
#include "common/inode_number.h"
#include "common/log.h"
#include "common/timeouts.h"

namespace dcfs::client {
namespace {

// A file waits its turn once for this many bytes, so that small writes do not wait behind those of bulk writers.
constexpr uint64_t kMinPacedBytes = 256 * kKiB;
// A commit takes no further batch once it has this many extents.
constexpr int kExtentsPerCommit = 1024;
// Keeps the commit of one write well below the size limit of a log entry.
constexpr uint64_t kMaxStripesPerWrite = 32768;
// Full stripes that nobody waits for share one commit, which costs the shard several times as much as a stripe.
constexpr Duration kStreamCommitInterval = 1s;
// A pin lasts for at least this long after a check that found progress and a valid session.
constexpr Duration kMinPinLifetime =
    timeouts::kStripeRangeLifetime - timeouts::kSessionTerm - timeouts::kProgressCheckInterval;

std::vector<FileRun> list_runs(const FragmentMap& fragments) {
  std::vector<FileRun> runs;
  runs.reserve(fragments.get_interval_count());
  for (const auto& [end, fragment] : fragments.get_intervals())
    runs.push_back({fragment.range.begin, fragment.range.get_length()});
  return runs;
}

BufferChain collect_data(const FragmentMap& fragments) {
  BufferChain data;
  data.reserve(fragments.get_interval_count());
  for (const auto& [end, fragment] : fragments.get_intervals()) data.push_back(fragment.value.data);
  return data;
}

uint64_t sum_raw_bytes(const std::vector<StripeWriter::StoredStripe>& stripes) {
  uint64_t raw_bytes = 0;
  for (const StripeWriter::StoredStripe& stored : stripes) raw_bytes += stored.raw_bytes;
  return raw_bytes;
}

}  // namespace

WritePipeline::WritePipeline(WriteContext context, InodeId inode, LossHandler handle_loss,
                             std::function<void()> on_change)
    : context_(context), inode_(inode), handle_loss_(std::move(handle_loss)), on_change_(std::move(on_change)) {}

WritePipeline::~WritePipeline() { unregister_buffer(); }

void WritePipeline::insert(uint64_t offset, const Buffer& data, WriteReservation reservation, bool keeps_write_time) {
  DCFS_CHECK(!is_releasing());
  if (data.empty()) return;
  if (!keeps_write_time) record_write_time();
  const bool replaces_writes = buffer_.get_fragments().overlaps({offset, offset + data.size()});
  buffer_.insert(offset, data, std::move(reservation));
  on_change_();

  const uint64_t last_offset = offset + data.size() - 1;
  const uint64_t stripe_size = context_.scheduler.get_full_stripe_size();
  while (auto stripe = buffer_.take_full_stripe(last_offset, stripe_size)) {
    start_store(add_batch(std::move(*stripe)));
    // If only the rest of this write is left, the buffer is as young as the write. Earlier writes that it has replaced
    // are durable only with all of it.
    const FragmentMap& rest = buffer_.get_fragments();
    if (!replaces_writes && !rest.overlaps({0, offset}) && rest.get_end() <= last_offset + 1) {
      unregister_buffer();
    }
  }
  if (buffer_.get_fragments().is_empty()) {
    unregister_buffer();
  } else if (buffer_.is_fragmented(stripe_size)) {
    seal();
  } else if (!unsealed_position_) {
    unsealed_position_ = context_.scheduler.add_unsealed_file([this] { seal(); });
  }
}

Task<> WritePipeline::pace_writer(uint64_t bytes) {
  unpaced_bytes_ += bytes;
  if (unpaced_bytes_ < kMinPacedBytes) co_return;
  // The writer may hold a block that a recall waits for. The pin tells the shard that the drives are the cause.
  const ShardSession::Pin pin = context_.stripe_ids.pin_ranges(inode_);
  co_await context_.scheduler.pace_writer(std::exchange(unpaced_bytes_, 0));
}

Task<Result<WritePipeline::StoredWrite>> WritePipeline::store_ahead(Buffer data, WriteReservation reservation) {
  const uint64_t stripe_size = context_.scheduler.get_full_stripe_size();
  if (data.size() > kMaxStripesPerWrite * stripe_size) {
    co_return make_error(ErrorCode::kFileTooLarge, "an append of {} bytes exceeds {} stripes of {} bytes", data.size(),
                         kMaxStripesPerWrite, stripe_size);
  }
  StoredWrite write{.stripes = {}, .stripe_id_pin = context_.stripe_ids.pin_ranges(inode_)};
  std::deque<std::optional<StoreResult>> results;
  TimePoint progress_time = get_time();
  TaskScope stores;
  stores.spawn(track_reported_progress(progress_time));
  for (uint64_t offset = 0; offset < data.size(); offset += stripe_size) {
    DCFS_CO_RETURN_IF_ERROR(co_await context_.scheduler.wait_for_backlog());
    const uint64_t length = std::min(stripe_size, data.size() - offset);
    WriteReservation part;
    reservation.transfer(part, length);
    stores.spawn(store_part(data.slice(offset, length), std::move(part), results.emplace_back()),
                 TrafficClass::kClientWrite);
  }
  const TimePoint start = get_time();
  for (const std::optional<StoreResult>& result : results) {
    while (!result) {
      DCFS_CO_RETURN_IF_ERROR(context_.sessions.get_session(inode_).check_reachable(start));
      DCFS_CO_RETURN_IF_ERROR(context_.scheduler.check_progress(start));
      co_await progressed_.wait_until(get_time() + timeouts::kProgressCheckInterval);
    }
    DCFS_CO_RETURN_IF_ERROR(*result);
    write.stripes.insert(write.stripes.end(), (*result)->begin(), (*result)->end());
  }
  write.may_be_expired = get_time() >= progress_time + kMinPinLifetime;
  co_return write;
}

Task<> WritePipeline::track_reported_progress(TimePoint& time) {
  for (uint64_t count = context_.scheduler.get_progress_count(); get_time() < time + kMinPinLifetime;
       co_await sleep_for(timeouts::kProgressCheckInterval)) {
    if (!context_.sessions.get_session(inode_).is_valid() || context_.scheduler.get_progress_count() == count) continue;
    count = context_.scheduler.get_progress_count();
    time = get_time();
  }
}

Task<> WritePipeline::store_part(Buffer data, WriteReservation reservation, std::optional<StoreResult>& result) {
  const ByteCharge sealed_charge = context_.scheduler.charge_sealed(context_.sessions.get_session(inode_), data.size());
  BufferChain chain{std::move(data)};
  result = co_await store_data(std::move(chain));
  if (result->is_ok()) reservation.consume_space(sum_raw_bytes(**result));
  progressed_.notify_all();
}

void WritePipeline::insert_stored(uint64_t offset, Buffer data, StoredWrite write) {
  DCFS_CHECK(!is_releasing());
  seal();
  record_write_time();
  const Range range{offset, offset + data.size()};
  FragmentMap fragments;
  fragments.assign(range, {std::move(data), std::make_shared<WriteReservation>()});
  Batch& batch = add_batch(std::move(fragments));
  batch.sealed_charge = context_.scheduler.charge_sealed(context_.sessions.get_session(inode_), range.get_length());
  batch.stripe_id_pin = std::move(write.stripe_id_pin);
  batch.extents = make_extents(list_runs(batch.fragments), write.stripes);
  on_change_();
  start_commits();
}

void WritePipeline::seal() {
  unregister_buffer();
  if (!buffer_.get_fragments().is_empty()) {
    for (FragmentMap& part : buffer_.take_all(context_.scheduler.get_full_stripe_size())) {
      start_store(add_batch(std::move(part)));
    }
  }
  urgent_batch_count_ = finished_batch_count_ + batches_.size();
  commit_requested_.notify_all();
}

void WritePipeline::seal_and_release(const proto::LeaseOrder& order) {
  seal();
  release_ = order;
  start_commits();
}

void WritePipeline::seal_with_change(std::weak_ptr<MetadataClient::AttributeChange> change) {
  seal();
  change_ = std::move(change);
  change_batch_count_ = finished_batch_count_ + batches_.size();
}

Task<Status> WritePipeline::flush(bool may_time_out) {
  seal();
  const TimePoint start = get_time();
  const uint64_t target_count = finished_batch_count_ + batches_.size();
  const uint64_t initial_loss_count = loss_count_;
  while (finished_batch_count_ < target_count) {
    const Status status = co_await wait_for_progress(start);
    if (may_time_out && finished_batch_count_ < target_count) DCFS_CO_RETURN_IF_ERROR(status);
  }
  co_return loss_count_ == initial_loss_count ? Status() : last_loss_;
}

Task<Status> WritePipeline::wait_for_release() {
  const TimePoint start = get_time();
  while (is_releasing() || is_change_sent_) DCFS_CO_RETURN_IF_ERROR(co_await wait_for_progress(start));
  co_return Status();
}

Task<Status> WritePipeline::wait_for_progress(TimePoint start) {
  co_await progressed_.wait_until(get_time() + timeouts::kProgressCheckInterval);
  DCFS_CO_RETURN_IF_ERROR(context_.sessions.get_session(inode_).check_reachable(start));
  // A commit may wait for other clients for as long as its shard answers.
  co_return batches_.empty() || batches_.front().extents ? Status() : context_.scheduler.check_progress(start);
}

void WritePipeline::discard_unstored_writes(const Status& cause) {
  if (is_committing_) return;
  discard(cause);
  start_commits();
}

void WritePipeline::abort(const Status& cause) {
  commit_task_.cancel();
  is_committing_ = is_release_sent_ = is_change_sent_ = false;
  release_.reset();
  discard(cause);
}

bool WritePipeline::overlaps(Range range) const {
  return buffer_.get_fragments().overlaps(range) ||
         std::ranges::any_of(batches_, [&](const Batch& batch) { return batch.fragments.overlaps(range); });
}

FragmentMap WritePipeline::get_fragments(Range range) const {
  FragmentMap fragments;
  for (const Batch& batch : batches_) fragments.assign_from(batch.fragments, range);
  fragments.assign_from(buffer_.get_fragments(), range);
  return fragments;
}

uint64_t WritePipeline::get_buffered_end() const {
  uint64_t end = buffer_.get_fragments().get_end();
  for (const Batch& batch : batches_) end = std::max(end, batch.fragments.get_end());
  return end;
}

uint64_t WritePipeline::get_buffered_byte_count() const {
  uint64_t byte_count = buffer_.get_byte_count();
  for (const Batch& batch : batches_) byte_count += batch.sealed_charge.get_bytes();
  return byte_count;
}

void WritePipeline::overlay_attributes(proto::Attributes& attributes, bool has_held_bytes) const {
  if (has_held_bytes || !is_empty()) apply_write_times(modification_time_ns_, change_time_ns_, attributes);
}

void WritePipeline::observe_attributes(const proto::Attributes& attributes) {
  if (attributes.inode_id() != inode_ || attributes.version() < committed_version_) return;
  committed_version_ = attributes.version();
  committed_size_ = attributes.size();
  has_committed_holes_ = attributes.allocated_bytes() < attributes.size();
  committed_change_time_ns_ = std::max(attributes.change_time_ns(), attributes.write_change_time_ns());
}

void WritePipeline::record_own_change(const proto::Attributes& attributes) {
  if (attributes.inode_id() != inode_) return;
  observe_attributes(attributes);
  last_own_change_ = {std::max(last_own_change_.version, attributes.version()),
                      context_.sessions.get_session(inode_).get_term()};
}

void WritePipeline::record_write_time() {
  modification_time_ns_ = Executor::get_current().get_wall_time();
  // Whatever the clocks show, the write is later than every change that this client knows of.
  change_time_ns_ = std::max({modification_time_ns_, change_time_ns_, committed_change_time_ns_ + 1});
}

WritePipeline::Batch& WritePipeline::add_batch(FragmentMap fragments) {
  Batch& batch = batches_.emplace_back();
  batch.fragments = std::move(fragments);
  for (const auto& [end, fragment] : batch.fragments.get_intervals()) {
    fragment.value.reservation->transfer_space(batch.space, fragment.range.get_length());
  }
  batch.change_time_ns = change_time_ns_;
  batch.modification_time_ns = modification_time_ns_;
  return batch;
}

Task<WritePipeline::StoreResult> WritePipeline::store_data(BufferChain data) {
  const auto on_abandoned = std::bind_front(&WritePipeline::report_abandoned_stripe, this);
  return context_.scheduler.store(inode_, std::move(data), on_abandoned);
}

void WritePipeline::start_store(Batch& batch) {
  BufferChain data = collect_data(batch.fragments);
  batch.sealed_charge = context_.scheduler.charge_sealed(context_.sessions.get_session(inode_), get_total_size(data));
  batch.extents.reset();
  batch.stripe_id_pin = context_.stripe_ids.pin_ranges(inode_);
  store_tasks_.spawn(finish_store(batch, store_data(std::move(data))), TrafficClass::kClientWrite);
}

Task<> WritePipeline::finish_store(Batch& batch, Task<StoreResult> store) {
  const StoreResult stripes = co_await store;
  if (stripes.is_ok()) {
    batch.space.record_uncommitted_store(sum_raw_bytes(*stripes));
    batch.extents = make_extents(list_runs(batch.fragments), *stripes);
  } else {
    batch.extents = stripes.get_status();
  }
  start_commits();
}

// The deletion must not wait for the commit of the rewrite, which may need the space.
void WritePipeline::report_abandoned_stripe(const proto::Stripe& stripe) {
  // The servers find the pieces of further ones by themselves.
  if (abandoned_stripes_.size() < kExtentsPerCommit) abandoned_stripes_.push_back(stripe);
  start_commits();
}

bool WritePipeline::is_commit_ready() const {
  return !abandoned_stripes_.empty() || (batches_.empty() ? is_releasing() : batches_.front().extents.has_value());
}

bool WritePipeline::may_delay_commit() const {
  return get_time() < next_commit_time_ && !is_flushing() && !is_releasing() && abandoned_stripes_.empty() &&
         context_.scheduler.has_spare_memory();
}

void WritePipeline::start_commits() {
  commit_requested_.notify_all();
  if (is_committing_ || !is_commit_ready()) return;
  is_committing_ = true;
  commit_task_.spawn(run_commits());
}

Task<> WritePipeline::run_commits() {
  while (is_commit_ready()) {
    while (may_delay_commit()) co_await commit_requested_.wait_until(next_commit_time_);
    next_commit_time_ = get_time() + kStreamCommitInterval;
    const Status status = co_await commit_stored_batches();
    if (!status.is_ok()) discard(status);
    on_change_();
    progressed_.notify_all();
  }
  is_committing_ = false;
}

Task<Status> WritePipeline::commit_stored_batches() {
  if (!batches_.empty() && batches_.front().extents) DCFS_CO_RETURN_IF_ERROR(*batches_.front().extents);
  proto::Commit::Request request;
  request.set_inode_id(inode_);
  for (proto::Stripe& stripe : std::exchange(abandoned_stripes_, {}))
    *request.add_abandoned_stripes() = std::move(stripe);
  size_t batch_count = 0;
  for (const Batch& batch : batches_) {
    if (!batch.extents || !batch.extents->is_ok() || request.extents_size() >= kExtentsPerCommit) break;
    request.mutable_extents()->Add((*batch.extents)->begin(), (*batch.extents)->end());
    request.set_modification_time_ns(batch.modification_time_ns);
    request.set_change_time_ns(batch.change_time_ns);
    ++batch_count;
  }
  if (release_ && batch_count == batches_.size()) *request.mutable_release_write_leases() = *release_;

  is_release_sent_ = request.has_release_write_leases();
  is_change_sent_ = !change_.expired() && batch_count > 0 && finished_batch_count_ + batch_count == change_batch_count_;
  const auto changes = co_await context_.metadata.commit(request, is_change_sent_ ? change_ : decltype(change_)());
  is_release_sent_ = is_change_sent_ = false;
  if (changes.get_code() == ErrorCode::kRangeClosed) {
    store_again(batch_count);
    co_return Status();
  }
  if (request.has_release_write_leases()) release_.reset();
  DCFS_CO_RETURN_IF_ERROR(changes);
  for (const proto::Attributes& attributes : changes->inodes()) record_own_change(attributes);
  for (size_t index = 0; index < batch_count; ++index) batches_.pop_front();
  finished_batch_count_ += batch_count;
  co_return Status();
}

void WritePipeline::store_again(size_t batch_count) {
  for (size_t index = 0; index < batch_count; ++index) {
    Batch& batch = batches_[index];
    for (const proto::Extent& extent : **batch.extents) context_.stripe_ids.discard_range(extent.stripe().id());
    start_store(batch);
  }
}

void WritePipeline::discard(const Status& cause) {
  progressed_.notify_all();
  if (is_empty()) return;
  store_tasks_.cancel();
  finished_batch_count_ += batches_.size();
  batches_.clear();
  buffer_ = {};
  unregister_buffer();

  const ErrorCode code = cause.get_code() == ErrorCode::kNoSpace ? ErrorCode::kNoSpace : ErrorCode::kIoError;
  last_loss_ =
      make_error(code, "buffered writes to inode {} were lost: {}", to_inode_number(inode_), cause.to_string());
  ++loss_count_;
  DCFS_LOG_WARNING("{}", last_loss_.get_message());
  handle_loss_(last_loss_);
}

void WritePipeline::unregister_buffer() {
  if (unsealed_position_) context_.scheduler.remove_unsealed_file(*std::exchange(unsealed_position_, std::nullopt));
}

}  // namespace dcfs::client
