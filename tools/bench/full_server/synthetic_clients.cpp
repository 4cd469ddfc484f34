#include "bench/full_server/synthetic_clients.h"

#include <algorithm>
#include <random>

#include "proto/rpc.pb.h"

namespace dcfs::bench::full_server {

SyntheticClients::SyntheticClients(const Scenario& scenario, uint32_t client_count, uint64_t seed)
    : scenario_(scenario),
      random_(seed),
      transport_(create_tcp_transport(scenario.credential, !scenario.options.is_network_trusted)),
      read_permits_(client_count) {
  while (endpoints_.size() < client_count) endpoints_.emplace_back(*transport_);
}

Task<Status> SyntheticClients::open_connections(TrafficClass traffic_class) {
  for (RpcEndpoint& endpoint : endpoints_) {
    DCFS_CO_RETURN_IF_ERROR(co_await endpoint.call<proto::Ping>(scenario_.get_data_address(kRealServer), {},
                                                                {kCallTimeout, traffic_class}));
  }
  co_return Status();
}

Task<> SyntheticClients::store_dataset() {
  TaskScope scope;
  for (uint32_t slot = 0; slot < kGroupWidth; ++slot) {
    scope.spawn([this, slot]() -> Task<> {
      RpcEndpoint& endpoint = choose_endpoint();
      for (StripeId stripe = 1; stripe <= scenario_.options.stripes_per_task && !scenario_.run.is_aborted(); ++stripe) {
        const Location location = find_dataset_piece(stripe, slot, scenario_.options.drive_count);
        scenario_.run.record(co_await scenario_.write_piece(endpoint, location, stripe));
      }
    });
  }
  co_await scope.join();
}

void SyntheticClients::start_reads(double bytes_per_second) {
  if (bytes_per_second > 0) scope_.spawn(issue_reads(bytes_per_second / scenario_.options.read_size));
}

void SyntheticClients::start_checkpoint(double bytes_per_second) {
  const std::vector<Location> locations = scenario_.list_locations(DataKind::kCheckpoint);
  for (const Location& location : locations) {
    scope_.spawn(write_pieces(location, locations.size() * kLayout.piece_size / bytes_per_second));
  }
}

Task<std::vector<ReadSample>> SyntheticClients::stop_requests() {
  is_stopping_ = true;
  co_await scope_.join();
  co_return std::move(samples_);
}

Task<bool> SyntheticClients::wait_until(double seconds) const {
  const std::chrono::duration<double> delay(seconds - scenario_.run.get_seconds());
  if (delay > 0s) co_await sleep_for(std::chrono::ceil<Duration>(delay));
  co_return !is_stopping_ && !scenario_.run.is_aborted();
}

void SyntheticClients::record_request(double scheduled_time, const Status& status) {
  scenario_.run.record(status);
  samples_.push_back({scheduled_time, scenario_.run.get_seconds() - scheduled_time});
}

Task<> SyntheticClients::issue_reads(double reads_per_second) {
  const FullServerOptions& options = scenario_.options;
  std::vector<double> weights(options.stripes_per_task);
  for (size_t index = 0; index < weights.size(); ++index) weights[index] = 1.0 / (index + 1);
  std::discrete_distribution<StripeId> stripe_distribution(weights.begin(), weights.end());
  std::exponential_distribution<double> gap_distribution(reads_per_second);
  const auto length = static_cast<uint32_t>(options.read_size);
  for (double time = scenario_.run.get_seconds(); co_await wait_until(time); time += gap_distribution(random_)) {
    const StripeId stripe = 1 + stripe_distribution(random_);
    const uint32_t slot = kLayout.get_slot(stripe, random_() % kLayout.data_count);
    const BlockSpan span{static_cast<uint32_t>(random_() % (kLayout.piece_size / length)) * length, length};
    Semaphore::Permit permit = co_await read_permits_.acquire();
    scope_.spawn([this, time, stripe, slot, span, permit = std::move(permit)]() -> Task<> {
      const Location location = find_dataset_piece(stripe, slot, scenario_.options.drive_count);
      record_request(time, co_await scenario_.read_and_verify(choose_endpoint(), location, stripe, span,
                                                              TrafficClass::kClientRead));
    });
  }
}

Task<> SyntheticClients::write_pieces(Location location, double interval_seconds) {
  // The checkpoint's groups of one drive together hold about as much as one task.
  const uint32_t stripe_count = divide_round_up(scenario_.options.stripes_per_task, kGroupWidth);
  RpcEndpoint& endpoint = endpoints_[location.group % endpoints_.size()];
  double time = scenario_.run.get_seconds() + std::uniform_real_distribution(0.0, interval_seconds)(random_);
  for (uint64_t count = 0; co_await wait_until(time); ++count, time += interval_seconds) {
    const StripeId stripe = 1 + count % stripe_count;
    record_request(time, co_await scenario_.write_piece(endpoint, location, stripe));
    if (stripe == stripe_count)
      scenario_.run.record(co_await scenario_.delete_stripes(endpoint, location.group, stripe));
  }
}

}  // namespace dcfs::bench::full_server
