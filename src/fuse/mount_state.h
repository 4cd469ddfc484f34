#pragma once

#include "fuse/cut_calls.h"
#include "fuse/page_cache.h"
#include "fuse/truncation_guard.h"

namespace dcfs::fuse {

// What the operations of one mount share to keep the kernel's view of regular files coherent.
struct MountState {
  MountState(FileSystem& file_system, Channel& channel, std::unique_ptr<NotifierThreads> threads,
             const std::filesystem::path& mount_point)
      : notifier(std::move(threads), mount_point),
        sizes(file_system, notifier),
        truncations(file_system, sizes),
        pages(file_system, channel, notifier, sizes, truncations),
        cut_calls(file_system) {}

  KernelNotifier notifier;
  CachedSizes sizes;
  Truncations truncations;
  TruncationGuard truncation_guard;
  PageCache pages;
  CutCalls cut_calls;
};

}  // namespace dcfs::fuse
