#pragma once

#include "proto/load.pb.h"
#include "runtime/flow/link_meter.h"

namespace dcfs {

// What a server reports about one drive and its link, for the traffic class of a request.
struct LoadReport {
  ResourceLoad drive;
  LinkLoad link;
};

// The two resources that a transfer passes on a server.
//
// The price of a resource is its wait divided by its bandwidth: how much one more byte adds to half the square of its
// wait. Choices by price therefore minimize the sum of those squares, which the bottleneck dominates. A slow resource
// takes work until its queue is long enough, and a long queue at one of many equal resources is tolerated.
struct TransferPath {
  double compute_price(uint64_t byte_count) const;
  // Never true for a wait so short that it cannot hold up a rebuild, however idle the alternatives are.
  bool exceeds_price(uint64_t byte_count, double max_price) const;
  // Attributes a measured `delay` to the resource with the higher price.
  void raise_delay(Duration delay);

  ResourceLoad drive;
  ResourceLoad link;
};

// As in TransferPath, for a transfer of `byte_count`. 0 if the bandwidth is unknown.
double compute_price(const ResourceLoad& load, uint64_t byte_count);

proto::LinkLoad serialize_link_load(const LinkLoad& load);
LinkLoad parse_link_load(const proto::LinkLoad& load);

// `response` is that of ReadPiece or WritePiece.
LoadReport parse_load_report(const auto& response) {
  return {{static_cast<double>(response.bandwidth()), response.queue_delay_us() * 1us},
          parse_link_load(response.link())};
}

// Saturates at UINT32_MAX.
uint32_t serialize_delay_us(Duration delay);

}  // namespace dcfs
