#pragma once

#include <functional>

#include "client/file/open_file.h"
#include "client/types/page_filter.h"

// The transfers between an open file and the kernel's page cache.
namespace dcfs::client {

// FileSystem::read_pages(). `read_contents` returns the bytes of `range`. Its argument is the `read_lease_lock` of
// FileReader::read(). `guard` and `filter` are optional.
Task<Result<BufferChain>> read_leased_pages(OpenFile& file, Range range,
                                            std::function<Task<Result<BufferChain>>(RangeLock*)> read_contents,
                                            MutationGuard guard, PageFilter* filter, LoadPredicate is_load);
// FileSystem::write_back().
Task<Status> write_back_pages(OpenFile& file, uint64_t offset, Buffer data);

}  // namespace dcfs::client
