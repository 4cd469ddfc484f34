#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace dcfs::bench {

// Returns "-" for null.
std::string format_number(const nlohmann::ordered_json& value, int precision);
// Formats the result of analyze_time_breakdown() as Markdown tables.
std::string format_time_breakdown(const nlohmann::ordered_json& breakdown);

}  // namespace dcfs::bench
