#pragma once

#include <memory>
#include <string>

#include "simulation/simulated_network.h"

namespace dcfs {

// Returns a transport on `host` that behaves like the TCP transport with a credential of `role`.
std::unique_ptr<Transport> create_simulated_transport(SimulatedNetwork& network, std::string host, Role role);

}  // namespace dcfs
