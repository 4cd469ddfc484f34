#pragma once

#include <span>
#include <string>
#include <string_view>

namespace dcfs {

// Returns advice for the unknown name `spelling`: "did you mean 'NAME'?" if one of `names` is similar to it, and
// otherwise "expected one of NAME, NAME".
std::string suggest_name(std::string_view spelling, std::span<const std::string_view> names);

}  // namespace dcfs
