#include "projection/durability.h"

#include <algorithm>
#include <cmath>

namespace dcfs::projection {
namespace {

constexpr double kSecondsPerYear = 365.25 * 24 * 3600;
constexpr double kBitsPerByte = 8;

double get_probability_of_any(double expected_count) { return -std::expm1(-expected_count); }

class LossTree {
 public:
  LossTree(const DurabilityInputs& inputs, const FailureRates& rates)
      : inputs_(inputs),
        rates_(rates),
        drive_losses_per_year_(rates.drive_failures_per_year * inputs.server_count * inputs.drives_per_server),
        server_losses_per_year_(rates.server_losses_per_year * inputs.server_count) {}

  double sum_yearly_risk() const {
    const Incident none{0, inputs_.group_count, 0};
    return drive_losses_per_year_ * compute_risk(none, false) + server_losses_per_year_ * compute_risk(none, true);
  }

 private:
  struct Incident {
    uint32_t loss_count = 0;
    double group_count = 0;  // The expected number of groups that every one of the losses has hit.
    double window_seconds = 0;
  };

  // Returns the probability that `incident`, extended by the loss of a server or a drive, ends in a lost stripe.
  double compute_risk(Incident incident, bool is_server) const {
    const double other_member_count = inputs_.data_count + inputs_.parity_count - incident.loss_count;
    incident.group_count *=
        other_member_count / (inputs_.server_count - incident.loss_count) / (is_server ? 1 : inputs_.drives_per_server);
    if (++incident.loss_count > inputs_.parity_count) return get_probability_of_any(incident.group_count);

    double read_risk = 0;
    incident.window_seconds =
        std::max(incident.window_seconds, is_server ? inputs_.server_seconds : inputs_.drive_seconds);
    if (incident.loss_count == inputs_.parity_count) {
      incident.window_seconds = std::min(incident.window_seconds, inputs_.urgent_seconds);
      const double read_bits = incident.group_count * inputs_.slot_bytes * inputs_.data_count * kBitsPerByte;
      read_risk = get_probability_of_any(read_bits * rates_.unreadable_bit_fraction);
    }
    const double years = incident.window_seconds / kSecondsPerYear;
    const double server_probability = server_losses_per_year_ * years + (is_server ? rates_.correlation : 0);
    return std::min(1.0, read_risk + drive_losses_per_year_ * years * compute_risk(incident, false) +
                             server_probability * compute_risk(incident, true));
  }

  const DurabilityInputs& inputs_;
  const FailureRates& rates_;
  const double drive_losses_per_year_;
  const double server_losses_per_year_;
};

}  // namespace

double estimate_yearly_loss_probability(const DurabilityInputs& inputs, const FailureRates& rates) {
  return get_probability_of_any(LossTree(inputs, rates).sum_yearly_risk());
}

}  // namespace dcfs::projection
