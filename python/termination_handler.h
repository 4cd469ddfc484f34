#pragma once

namespace dcfs::python {

// If SIGTERM has its default action, makes the process commit the writes that libdcfs has buffered before that action.
// The other threads run until then. A handler that the program installs later replaces this one. Requires the GIL.
void install_termination_handler();

// Never returns once that handler has received SIGTERM. Call it after each call of libdcfs, so that the program cannot
// handle the ESHUTDOWN of the disconnection and exit normally with a partial result.
void block_if_terminating();

}  // namespace dcfs::python
