#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "bench/full_server/scenario.h"
#include "bench/open_loop_readers.h"

namespace dcfs::bench::full_server {

// Clients on one thread, each with its own connections, that send the real server its share of their requests.
class SyntheticClients {
 public:
  SyntheticClients(const Scenario& scenario, uint32_t client_count, uint64_t seed);

  Task<Status> open_connections(TrafficClass traffic_class);
  Task<> store_dataset();
  // Makes verified reads at Poisson arrival times, whatever the response. Stripes follow a Zipf distribution.
  void start_reads(double bytes_per_second);
  // Writes pieces on a fixed schedule, or as fast as the server allows, and deletes them again.
  void start_checkpoint(double bytes_per_second);
  // Waits for the requests in flight, and returns one sample for each read or written piece.
  Task<std::vector<ReadSample>> stop_requests();

 private:
  RpcEndpoint& choose_endpoint() { return endpoints_[random_() % endpoints_.size()]; }
  // Returns false if the requests must stop.
  Task<bool> wait_until(double seconds) const;
  void record_request(double scheduled_time, const Status& status);
  Task<> issue_reads(double reads_per_second);
  Task<> write_pieces(Location location, double interval_seconds);

  const Scenario& scenario_;
  std::mt19937_64 random_;
  std::unique_ptr<Transport> transport_;
  std::deque<RpcEndpoint> endpoints_;
  std::vector<ReadSample> samples_;
  bool is_stopping_ = false;
  Semaphore read_permits_;  // Bounds the memory. A read that waits here still counts from its scheduled time.
  TaskScope scope_;
};

}  // namespace dcfs::bench::full_server
