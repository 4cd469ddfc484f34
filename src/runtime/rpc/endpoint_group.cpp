#include "runtime/rpc/endpoint_group.h"

namespace dcfs {

EndpointGroup::Member::Member(const Thread& thread, const RpcEndpoint& main_endpoint, RpcEndpoint*& result)
    : transport(thread.create_transport()), endpoint(*transport) {
  endpoint.share_server_state(main_endpoint);
  result = &endpoint;
}

EndpointGroup::EndpointGroup(RpcEndpoint& main_endpoint, const std::vector<Thread>& other_threads)
    : executors_{&Executor::get_current()}, endpoints_{&main_endpoint} {
  for (const Thread& thread : other_threads) {
    executors_.push_back(thread.executor);
    members_.emplace_back(*thread.executor, thread, main_endpoint, endpoints_.emplace_back());
  }
  main_endpoint.set_accept_function(std::bind_front(&EndpointGroup::assign_connection, this));
}

EndpointGroup::~EndpointGroup() { endpoints_.front()->set_accept_function(nullptr); }

void EndpointGroup::assign_connection(std::unique_ptr<Connection> connection) {
  const TrafficClass traffic_class = connection->get_traffic_class();
  const size_t index = ++connection_counts_[static_cast<size_t>(traffic_class)] % get_thread_count();
  if (index == 0 || traffic_class == TrafficClass::kControl) {
    return endpoints_.front()->serve_connection(std::move(connection));
  }
  connection->detach_executor();
  // A message must be copyable.
  const auto holder = std::make_shared<std::unique_ptr<Connection>>(std::move(connection));
  members_[index - 1].send([holder](Member& member) {
    (*holder)->attach_executor();
    member.endpoint.serve_connection(std::move(*holder));
  });
}

}  // namespace dcfs
