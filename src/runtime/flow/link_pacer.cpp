#include "runtime/flow/link_pacer.h"

namespace dcfs {

Task<> LinkPacer::wait_for_turn(TrafficClass traffic_class, uint64_t byte_count) {
  const auto class_index = static_cast<size_t>(traffic_class);
  if (scope_.get_task_count() == 0) {
    const TimePoint now = get_time();
    if (rate_.try_reserve_bytes(byte_count, ClassArbiter::get_guaranteed_share(class_index), now) == now) co_return;
    scope_.spawn(release_requests(), TrafficClass::kControl);
  }
  Request request;
  request.byte_count = byte_count;
  queues_[class_index].push_back(request);
  co_await request.waiter;
}

ClassArbiter::ClassSet LinkPacer::get_waiting_classes() const {
  ClassArbiter::ClassSet classes;
  for (size_t index = 0; index < kTrafficClassCount; ++index) classes[index] = !queues_[index].empty();
  return classes;
}

Task<> LinkPacer::release_requests() {
  for (ClassArbiter::ClassSet classes; (classes = get_waiting_classes()).any();) {
    const size_t class_index = arbiter_.select_class(classes);
    Request& request = queues_[class_index].front();
    const TimePoint now = get_time();
    const double share = ClassArbiter::get_guaranteed_share(class_index);
    if (const TimePoint retry_time = rate_.try_reserve_bytes(request.byte_count, share, now); retry_time > now) {
      co_await sleep_until(retry_time);
      continue;
    }
    arbiter_.charge_class(class_index, static_cast<double>(request.byte_count), classes, rate_.get_bytes_per_second());
    request.unlink();
    request.waiter.wake();
  }
}

}  // namespace dcfs
