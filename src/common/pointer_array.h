#pragma once

#include <string>
#include <vector>

namespace dcfs {

// Returns the null-terminated array of pointers into `strings` that execve(2) takes.
inline std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace dcfs
