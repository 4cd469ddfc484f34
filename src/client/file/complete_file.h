#pragma once

#include "client/types/file_types.h"
#include "client/write/write_pipeline.h"

namespace dcfs::features {

// CreateInode.extents.
inline constexpr Feature kCreationWithContents{4};

}  // namespace dcfs::features

namespace dcfs::client {

// See FileSystem::create_complete_file().
Task<Result<proto::Attributes>> create_complete_file(WriteContext context, InodeId directory, std::string name,
                                                     NewInode inode, Buffer data, DataLoader load_data,
                                                     MutationGuard guard);

}  // namespace dcfs::client
