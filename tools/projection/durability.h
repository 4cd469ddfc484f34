#pragma once

#include <cstdint>

namespace dcfs::projection {

struct FailureRates {
  double drive_failures_per_year = 0.01;   // Of one drive: one a week among 5,760.
  double server_losses_per_year = 0.05;    // Of one server with all of its data: one a month among 240.
  double correlation = 0.01;               // The probability that a server's loss takes a further server with it.
  double unreadable_bit_fraction = 1e-17;  // Found only when a rebuild reads them.
};

struct DurabilityInputs {
  uint32_t server_count = 0;
  uint32_t drives_per_server = 0;
  uint32_t data_count = 0;
  uint32_t parity_count = 0;
  double group_count = 0;
  double slot_bytes = 0;
  // The time from a loss until the affected groups have their pieces back.
  double drive_seconds = 0;
  double server_seconds = 0;
  double urgent_seconds = 0;  // For groups without a spare piece.
};

// Returns the probability that some stripe is lost within a year. It sums over every sequence of drive and server
// losses in which each follows within the rebuild of the ones before, and counts a group as exposed for the whole of
// it.
double estimate_yearly_loss_probability(const DurabilityInputs& inputs, const FailureRates& rates);

}  // namespace dcfs::projection
