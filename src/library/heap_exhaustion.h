#pragma once

namespace dcfs::library {

// Makes a failed `new` on a client's own thread wait for the application to free memory. Those threads cannot handle
// std::bad_alloc, and a pause loses less than an abort. For other threads the previous new-handler stays in effect.
void install_new_handler();

}  // namespace dcfs::library
