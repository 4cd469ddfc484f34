#pragma once

namespace dcfs::python {

// If SIGTERM has its default action, makes the process commit the writes that libdcfs has buffered before that action.
// The other threads run until then. A handler that the program installs later replaces this one. Requires the GIL.
void install_termination_handler();

}  // namespace dcfs::python
