#pragma once

#include "fuse/coherence/calls/caller.h"
#include "fuse/coherence/calls/split_io_tracker.h"
#include "fuse/coherence/names/anonymous_lookups.h"
#include "fuse/coherence/names/directory_timeouts.h"
#include "fuse/coherence/names/kernel_ownerships.h"
#include "fuse/coherence/names/nested_mounts.h"
#include "fuse/coherence/names/node_pruner.h"
#include "fuse/coherence/names/rename_detector.h"
#include "fuse/coherence/pages/page_cache.h"
#include "fuse/coherence/sizes/raised_sizes.h"
#include "fuse/coherence/writes/truncation_guard.h"

namespace dcfs::fuse {

// What the operations of one mount share to keep the kernel's view of the inodes coherent.
struct MountState {
  MountState(FileSystem& file_system, Channel& channel, std::unique_ptr<NotifierThreads> threads,
             std::unique_ptr<SupervisorMemory> memory, std::shared_ptr<const OpenerProcessIds> opener_ids)
      : device(channel.get_mount_point().get_device()),
        lock_attribution(std::make_shared<LockAttribution>(
            device, [&file_system](FileHandle handle) { return file_system.check_readable(handle).is_ok(); },
            file_system.get_restart_log())),
        openers(std::move(opener_ids)),
        nodes(&file_system.get_restart_log(),
              std::max(channel.get_restart_memory().get_header().root_inode, kRootInode)),
        file_locations(file_system.get_restart_log()),
        renames(file_system.get_restart_log()),
        notifier(std::move(threads), channel.get_mount_point(), openers),
        sizes(file_system, channel, notifier),
        ownerships(notifier, file_system.get_restart_log()),
        nested_mounts(file_system, nodes, file_locations, notifier, channel.get_mount_point()),
        truncations(file_system, channel, sizes),
        pages(file_system, channel, notifier, sizes, truncations, std::move(memory)),
        raised_sizes(file_system, channel.get_restart_memory(), pages, sizes),
        directory_timeouts(file_system, channel.get_descriptor(), nodes, ownerships, pages),
        split_io_tracker(
            file_system, [this](InodeId inode) { return notifier.try_wait_for_write_calls(inode); },
            [&channel] { return channel.is_delaying_requests(); }) {}

  // Count the kernel's references to a node: one for each reply with an entry. The second returns true if the kernel
  // has evicted a regular file.
  void add_reference(NodeId node, proto::Attributes& attributes, pid_t thread,
                     std::optional<uint64_t> raised_size = std::nullopt) {
    ownerships.add_reference(node, attributes);
    pruner.record_reference();
    if (node != attributes.inode_id()) return;
    sizes.prepare_reply(attributes, thread, raised_size);
    sizes.add_reference(node);
  }
  bool remove_references(NodeId node, uint64_t count) {
    nodes.remove_references(node, count);
    ownerships.remove_references(node, count);
    if (!ownerships.contains(node)) {
      file_locations.erase_inode(node);
      anonymous_lookups.erase_inode(node);
    }
    return sizes.remove_references(node, count);
  }

  const dev_t device;
  const std::shared_ptr<LockAttribution> lock_attribution;
  std::shared_ptr<const OpenerProcessIds> openers;
  DirectoryNodes nodes;
  FileLocations file_locations;
  RenameDetector renames;
  AnonymousLookups anonymous_lookups;
  KernelNotifier notifier;
  CachedSizes sizes;
  KernelOwnerships ownerships;
  NodePruner pruner{notifier, ownerships};
  NestedMounts nested_mounts;
  Truncations truncations;
  TruncationGuard truncation_guard;
  PageCache pages;
  RaisedSizes raised_sizes;
  DirectoryTimeouts directory_timeouts;
  SplitIoTracker split_io_tracker;
};

}  // namespace dcfs::fuse
