#include "cli/terminal.h"

#include <fmt/format.h>

#include <thread>

#include "common/units.h"

namespace dcfs {

std::string format_cell(const nlohmann::ordered_json& value) {
  if (value.is_null()) return "-";
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (!value.is_string()) return value.dump();
  const std::string text = value;
  const std::string quoted_text = fmt::format("{:?}", text);
  return quoted_text == '"' + text + '"' ? text : quoted_text;
}

std::string format_table(const std::vector<Column>& columns, const nlohmann::ordered_json& rows) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const Column& column : columns) {
    std::vector<std::string> cells{std::string(column.heading)};
    for (const auto& row : rows) cells.push_back(column.format_value(row.at(column.key)));
    const size_t width = &column == &columns.back() ? 0 : std::ranges::max(cells, {}, &std::string::size).size() + 2;
    for (size_t index = 0; index < cells.size(); ++index) lines[index] += fmt::format("{:<{}}", cells[index], width);
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

void print_repeatedly(const std::function<std::string()>& make_text) {
  constexpr Duration kInterval = 1s;
  while (std::fputs(make_text().c_str(), stdout) >= 0 && std::fflush(stdout) == 0)
    std::this_thread::sleep_for(kInterval);
  // It ends normally with the reader of its pipe. main() reports any other error.
  if (errno == EPIPE) std::clearerr(stdout);
}

}  // namespace dcfs
