#include "bench/metadata/session_group.h"

#include <algorithm>
#include <future>

namespace dcfs::bench {
namespace {

constexpr Duration kConnectTimeout = 60s;

std::vector<Address> shuffle_addresses(std::vector<Address> addresses) {
  std::ranges::shuffle(addresses, get_random());
  return addresses;
}

Task<Status> run_all(std::vector<Task<Status>> tasks) {
  for (const Status& status : co_await when_all(std::move(tasks))) DCFS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

}  // namespace

SessionGroup::Client::Client(const ClientConfig& config, const Credential& credential)
    : transport(create_tcp_transport(credential, config.encrypt_piece_traffic)),
      endpoint(*transport),
      cluster(endpoint, shuffle_addresses(config.servers), ClusterClient::MapSource::kAnyServer,
              ClusterClient::kDefaultInitialGroupCount),
      file_system(cluster, config.file_system) {}

SessionGroup::SessionGroup(ClientConfig config, Credential credential, size_t client_count, size_t thread_count)
    : config_(std::move(config)), credential_(std::move(credential)), clients_(client_count) {
  while (loops_.size() < std::min(thread_count, client_count)) loops_.push_back(std::make_unique<EventLoop>("clients"));
}

SessionGroup::~SessionGroup() {
  for (size_t index = 0; index < clients_.size(); ++index) {
    loops_[index % loops_.size()]->run_function([&] { clients_[index].reset(); });
  }
}

Status SessionGroup::run_workers(size_t worker_count, const Worker& worker) {
  return run_tasks(worker_count,
                   [&](size_t index) { return worker(clients_[index % clients_.size()]->file_system, index); });
}

Status SessionGroup::connect(size_t concurrency, Duration interval, const Worker& worker) {
  const size_t stride = concurrency * loops_.size();
  return run_tasks(std::min(stride, clients_.size()), [&](size_t first_index) -> Task<Status> {
    const TimePoint start_time = get_time();
    for (size_t index = first_index; index < clients_.size(); index += stride) {
      co_await sleep_until(start_time + interval * index);
      if (!clients_[index]) {
        clients_[index] = std::make_unique<Client>(config_, credential_);
        DCFS_CO_RETURN_IF_ERROR(co_await clients_[index]->cluster.wait_for_map(kConnectTimeout));
        DCFS_CO_RETURN_IF_ERROR(co_await clients_[index]->file_system.connect(kConnectTimeout));
      }
      if (worker) DCFS_CO_RETURN_IF_ERROR(co_await worker(clients_[index]->file_system, index));
    }
    co_return Status();
  });
}

Status SessionGroup::disconnect() {
  return run_workers(clients_.size(), [](FileSystem& file_system, size_t) { return file_system.disconnect(); });
}

Status SessionGroup::run_tasks(size_t task_count, const std::function<Task<Status>(size_t)>& make_task) {
  const auto run_share = [&](size_t loop_index) {
    return loops_[loop_index]->run_task([&] {
      std::vector<Task<Status>> tasks;
      for (size_t index = 0; index < task_count; ++index) {
        const size_t client_index = index % clients_.size();
        if (client_index % loops_.size() == loop_index) tasks.push_back(make_task(index));
      }
      return run_all(std::move(tasks));
    });
  };
  std::vector<std::future<Status>> shares;
  while (shares.size() < loops_.size()) shares.push_back(std::async(std::launch::async, run_share, shares.size()));
  for (std::future<Status>& share : shares) DCFS_RETURN_IF_ERROR(share.get());
  return {};
}

}  // namespace dcfs::bench
