#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "common/units.h"
#include "proto/metadata.pb.h"

namespace dcfs {

using FileHandle = uint64_t;

struct NewInode {
  uint32_t mode = 0;  // With the file type.
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  std::string symlink_target;
  uint64_t device_number = 0;
};

struct OpenFlags {
  bool is_writable = false;
  bool is_append = false;       // Writes ignore their offset and go to the end of the file.
  bool is_direct = false;       // Reads bypass the data cache and read-ahead.
  bool is_synchronous = false;  // Each write is durable when it returns.
  bool truncate = false;
  bool must_clear_set_id = false;  // When it truncates. The caller lacks CAP_FSETID.
};

// Whether attributes must reflect what other clients have buffered, which makes those clients commit it.
enum class RemoteWrites : uint8_t { kIncluded, kIgnored };

struct CreatedFile {
  proto::Attributes attributes;
  FileHandle handle = 0;
};

struct DirectoryPage {
  std::vector<proto::ReadDirectory::Entry> entries;
  bool is_last = false;
};

}  // namespace dcfs
