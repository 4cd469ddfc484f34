#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace dcfs {

inline constexpr std::string_view kClearScreen = "\x1b[H\x1b[J";

// Formats a scalar, and null as "-". A string with control characters or invalid UTF-8 is quoted and escaped.
std::string format_cell(const nlohmann::ordered_json& value);

struct Column {
  std::string_view heading;
  std::string key;
  std::string (*format_value)(const nlohmann::ordered_json&) = format_cell;
};

// Returns a line of headings and an aligned line for each object in `rows`.
std::string format_table(const std::vector<Column>& columns, const nlohmann::ordered_json& rows);

// Prints the result of `make_text` every second, until the standard output fails.
void print_repeatedly(const std::function<std::string()>& make_text);

}  // namespace dcfs
