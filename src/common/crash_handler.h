#pragma once

namespace dcfs {

// Makes an abort or a fatal fault write a backtrace to standard error before it ends the process. It leaves existing
// handlers, such as those of a sanitizer, in place.
void install_crash_handler();

}  // namespace dcfs
