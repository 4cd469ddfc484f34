#pragma once

#include <map>

#include "cluster/cluster_client.h"
#include "runtime/endpoint_pool.h"

namespace dcfs {

// One client's view of the drives that it exchanges pieces with: which to avoid, and how much it has queued on each.
// It reacts much sooner than the cluster map, and is only ever a preference.
//
// A late request may be waiting in the queue of a busy drive, where more requests would do harm. A probe bypasses that
// queue, so it tells a silent server from an overloaded one.
class DriveMonitor {
 public:
  // How often an operation with outstanding requests calls check_request().
  static constexpr Duration kCheckInterval = 20ms;

  // Counts bytes as being written to a drive, for its lifetime.
  class WriteReservation {
   public:
    WriteReservation(DriveMonitor& monitor, DriveId drive, uint64_t bytes);
    WriteReservation(const WriteReservation&) = delete;
    WriteReservation& operator=(const WriteReservation&) = delete;
    ~WriteReservation();

   private:
    DriveMonitor& monitor_;
    DriveId drive_;
    uint64_t bytes_;
  };

  // `transfer_threads`, if set, carry the read-ahead and the large writes.
  explicit DriveMonitor(ClusterClient& cluster, EndpointPool* transfer_threads = nullptr)
      : cluster_(cluster), transfer_threads_(transfer_threads) {}

  // Calls the server of `drive`, and records whether it answered. `check_reply` runs on the thread that receives the
  // reply, while the payload is in that core's cache, and must own what it uses.
  template <typename Method>
  Task<Result<Reply<Method>>> call_drive(DriveId drive, typename Method::Request request, BufferChain payload,
                                         CallOptions options,
                                         std::function<Status(const Reply<Method>&)> check_reply = nullptr,
                                         bool is_prefetch = false) {
    const proto::ServerRecord* server = cluster_.get_map().find_server_of_drive(drive);
    if (server == nullptr) co_return make_error(ErrorCode::kStaleVersion, "drive {} is not in the cluster map", drive);
    request.set_drive_id(drive);
    const bool is_offloaded = should_offload(is_prefetch, get_total_size(payload));
    auto call = [address = server->data_address(), request = std::move(request), payload = std::move(payload), options,
                 check_reply = std::move(check_reply)](RpcEndpoint& endpoint) mutable -> Task<Result<Reply<Method>>> {
      auto reply = co_await endpoint.call_with_payload<Method>(std::move(address), std::move(request),
                                                               std::move(payload), options);
      if (reply.is_ok() && check_reply) DCFS_CO_RETURN_IF_ERROR(check_reply(*reply));
      co_return reply;
    };
    auto reply = co_await (is_offloaded ? transfer_threads_->run<Result<Reply<Method>>>(server->id(), std::move(call))
                                        : call(cluster_.get_endpoint()));
    record_outcome(server->id(), reply.get_code());
    co_return reply;
  }

  // Probes the server of `drive` if it has been silent for a while since a request was sent at `send_time`, and later
  // has the map verified.
  void check_request(DriveId drive, TimePoint send_time);
  // True from when a probe is overdue or a connection fails, until the server answers.
  bool is_server_silent(DriveId drive) const;

  // Avoids a drive that is far slower than its peers, for a time that grows if it stays slow. Returns false if too many
  // drives are avoided already: the cause is then overload, which redirected requests would only make worse.
  bool try_mark_slow(DriveId drive);
  // Takes the measured `bandwidth` from a drive's reply to a read of `length` bytes. Marks the drive slow if that is
  // far below its peers', which shows long before a queue has built up.
  void record_bandwidth(DriveId drive, uint64_t bandwidth, uint32_t length);
  // According to the drive's last reply.
  bool has_low_bandwidth(DriveId drive) const;
  // Avoids the drive's failure domain for small stripes only. They can go elsewhere at no cost, so any number may be
  // marked.
  void mark_late(DriveId drive);
  // Ends the mark as slow or late that has the oldest evidence. Returns false if all evidence is recent,
  // and concerns no more failure domains than may be impaired.
  bool clear_oldest_mark();
  // Avoids writing to a drive for a moment, after it refused a piece.
  void mark_refusing(DriveId drive);
  bool should_avoid_reading(DriveId drive) const;
  bool should_avoid_writing(DriveId drive, bool is_small_stripe) const;

  // Waits until the drive's queue of this client's read-ahead has room for `bytes`.
  Task<Semaphore::Permit> admit_read_ahead(DriveId drive, uint64_t bytes);
  bool has_room_for_write(DriveId drive, uint64_t bytes) const;
  // Returns when a WriteReservation ends, or at `deadline`.
  Task<bool> wait_for_write_room(TimePoint deadline) { return write_finished_.wait_until(deadline); }

 private:
  // Enough to keep a drive busy across a round trip. More would only lengthen its queue.
  static constexpr uint64_t kMaxReadAheadBytes = 3 * kMiB;
  static constexpr uint64_t kMaxWriteBytes = 4 * kMiB;

  struct ServerState {
    TimePoint last_answer_time = TimePoint::min();
    TimePoint silent_from = TimePoint::max();
    bool is_probing = false;
  };
  struct Mark {
    bool is_set() const { return period > 0s && get_time() < end_time; }
    // The period grows if the mark is needed again soon after it ended.
    void set();

    TimePoint evidence_time = TimePoint::min();
    TimePoint end_time = TimePoint::min();
    Duration period{};
  };
  struct DriveState {
    Mark slow;
    bool has_low_bandwidth = false;
    TimePoint refusing_until = TimePoint::min();
    uint64_t write_bytes = 0;
    Semaphore read_ahead_bytes{kMaxReadAheadBytes};
  };

  bool should_offload(bool is_prefetch, size_t payload_size) const;
  bool is_late(DriveId drive) const;
  bool has_room_for_slow_drive(DriveId drive) const;
  void record_outcome(ServerId server, ErrorCode code);
  void start_probing(ServerId server, TimePoint silent_from);
  Task<> probe_until_answered(ServerId server);
  const DriveState* find_drive(DriveId drive) const;

  ClusterClient& cluster_;
  EndpointPool* transfer_threads_;
  std::map<ServerId, ServerState> servers_;
  std::map<DriveId, DriveState> drives_;
  std::map<uint64_t, Mark> late_domains_;
  double mean_bandwidth_ = 0;  // A moving average over the replies of all drives.
  Condition write_finished_;
  TaskScope probes_;
};

}  // namespace dcfs
