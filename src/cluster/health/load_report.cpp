#include "cluster/health/load_report.h"

#include <algorithm>

namespace dcfs {
namespace {

constexpr Duration kMinBottleneckDelay = 100ms;

void serialize_resource_load(const ResourceLoad& load, proto::ResourceLoad& result) {
  result.set_bandwidth(static_cast<uint64_t>(load.bandwidth));
  result.set_queue_delay_us(serialize_delay_us(load.queue_delay));
}

ResourceLoad parse_resource_load(const proto::ResourceLoad& load) {
  return {static_cast<double>(load.bandwidth()), load.queue_delay_us() * 1us};
}

}  // namespace

double compute_price(const ResourceLoad& load, uint64_t byte_count) {
  if (load.bandwidth == 0) return 0;
  return (to_seconds(load.queue_delay) + static_cast<double>(byte_count) / load.bandwidth) / load.bandwidth;
}

double TransferPath::compute_price(uint64_t byte_count) const {
  return dcfs::compute_price(drive, byte_count) + dcfs::compute_price(link, byte_count);
}

bool TransferPath::exceeds_price(uint64_t byte_count, double max_price) const {
  return std::max(drive.queue_delay, link.queue_delay) > kMinBottleneckDelay && compute_price(byte_count) > max_price;
}

void TransferPath::raise_delay(Duration delay) {
  const bool is_link_price_higher = dcfs::compute_price(link, kBlockSize) > dcfs::compute_price(drive, kBlockSize);
  ResourceLoad& resource = is_link_price_higher ? link : drive;
  resource.queue_delay = std::max(resource.queue_delay, delay);
}

proto::LinkLoad serialize_link_load(const LinkLoad& load) {
  proto::LinkLoad result;
  serialize_resource_load(load.inbound, *result.mutable_inbound());
  serialize_resource_load(load.outbound, *result.mutable_outbound());
  return result;
}

LinkLoad parse_link_load(const proto::LinkLoad& load) {
  return {parse_resource_load(load.inbound()), parse_resource_load(load.outbound())};
}

uint32_t serialize_delay_us(Duration delay) { return std::min<int64_t>(delay / 1us, UINT32_MAX); }

}  // namespace dcfs
