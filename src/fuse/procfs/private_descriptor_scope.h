#pragma once

#if __has_feature(thread_sanitizer)
extern "C" void __tsan_ignore_thread_begin();
extern "C" void __tsan_ignore_thread_end();
#endif

namespace dcfs::fuse {

// Spans the use of descriptors by a thread that has its own table. ThreadSanitizer assumes one table for each process,
// and would report a race with another thread that uses the same number.
struct [[maybe_unused]] PrivateDescriptorScope {
#if __has_feature(thread_sanitizer)
  PrivateDescriptorScope() { __tsan_ignore_thread_begin(); }
  ~PrivateDescriptorScope() { __tsan_ignore_thread_end(); }
#endif
};

}  // namespace dcfs::fuse
