#pragma once

#include "client/write/write_pipeline.h"

namespace dcfs::features {

// CreateInode.extents.
inline constexpr Feature kCreationWithContents{4};

}  // namespace dcfs::features

namespace dcfs::client {

// See FileSystem::create_complete_file().
Task<Result<proto::Attributes>> create_complete_file(WriteContext context, InodeId directory, std::string name,
                                                     NewInode inode, Buffer data, bool is_data_borrowed,
                                                     MutationGuard guard);

}  // namespace dcfs::client
