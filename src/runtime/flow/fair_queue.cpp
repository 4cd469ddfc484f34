#include "runtime/flow/fair_queue.h"

#include <algorithm>
#include <utility>

namespace dcfs {

void FairQueue::push_request(Request& request) {
  const auto [position, is_new] = flows_.try_emplace(request.flow_id);
  position->second.requests.push_back(request);
  queued_bytes_ += request.remaining_bytes;
  if (is_new) schedule_flow(position->second);
}

void FairQueue::erase_request(Request& request) {
  if (!request.is_linked()) return;
  Flow& flow = flows_.at(request.flow_id);
  const bool was_first = &flow.requests.front() == &request;
  request.unlink();
  queued_bytes_ -= std::exchange(request.remaining_bytes, 0);
  if (!was_first) return;
  schedule_.erase(flow.position);
  if (flow.requests.empty()) {
    flows_.erase(request.flow_id);
  } else {
    schedule_flow(flow);
  }
}

void FairQueue::consume_bytes(uint64_t byte_count) {
  Flow& flow = *schedule_.begin()->second;
  Request& request = flow.requests.front();
  virtual_time_ = std::max(virtual_time_, flow.start_time) + byte_count / flows_.size();
  flow.served_bytes += byte_count;
  queued_bytes_ -= byte_count;
  request.remaining_bytes -= byte_count;
  if (request.remaining_bytes == 0) erase_request(request);
}

void FairQueue::schedule_flow(Flow& flow) {
  flow.start_time = std::max(virtual_time_, flow.start_time + std::exchange(flow.served_bytes, 0));
  flow.position = schedule_.emplace(flow.start_time + flow.requests.front().remaining_bytes, &flow);
}

}  // namespace dcfs
