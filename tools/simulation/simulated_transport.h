#pragma once

#include <memory>

#include "simulation/simulated_network.h"

namespace dcfs {

// Returns a transport of `process` that behaves like the TCP transport with a credential of `identity`.
std::unique_ptr<Transport> create_simulated_transport(SimulatedNetwork& network, SimulatedProcess& process,
                                                      const PeerIdentity& identity);

}  // namespace dcfs
