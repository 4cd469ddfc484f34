#include "cluster/files/volumes.h"

#include <algorithm>
#include <locale>

namespace dcfs {

void add_usage(proto::Usage& total, const proto::Usage& usage, int factor) {
  total.set_file_bytes(total.file_bytes() + factor * usage.file_bytes());
  total.set_inode_count(total.inode_count() + factor * usage.inode_count());
  total.set_unlinked_bytes(total.unlinked_bytes() + factor * usage.unlinked_bytes());
}

Status check_resource_name(std::string_view kind, std::string_view name) {
  constexpr size_t kMaxLength = 63;
  const auto is_alphanumeric = [](char character) { return std::isalnum(character, std::locale::classic()); };
  const auto is_permitted = [&](char character) {
    return is_alphanumeric(character) || character == '.' || character == '_' || character == '-';
  };
  if (!name.empty() && name.size() <= kMaxLength && is_alphanumeric(name.front()) &&
      std::ranges::all_of(name, is_permitted)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid {} name {:?}: expected 1 to {} letters, digits, '.', '_' or '-', starting with a letter "
                    "or a digit",
                    kind, name, kMaxLength);
}

}  // namespace dcfs
