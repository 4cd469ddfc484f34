#include "bench/time_breakdown_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "common/units.h"

namespace dcfs::bench {
namespace {

using Json = nlohmann::ordered_json;
using TableRow = std::vector<std::string>;

// The first row is the header. All rows have the same length.
std::string format_table(std::vector<TableRow> rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  TableRow& separator = *rows.emplace(rows.begin() + 1);
  for (const size_t width : widths) separator.emplace_back(width, '-');
  std::string text = "\n";
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      text += fmt::format("| {:<{}} ", row[column], widths[column]);
    text += "|\n";
  }
  return text;
}

// Returns a row for each figure of the `use` and `waits` of `columns`. The first column has all of them.
std::vector<TableRow> list_activity_rows(const Json& columns) {
  std::vector<TableRow> rows;
  for (const auto& [group, prefix] : {std::pair{"use", "busy"}, {"waits", "repairs wait"}}) {
    for (const auto& figure : columns.front()[group].items()) {
      std::string name = figure.key();
      const bool is_rate = name.ends_with("_bytes_per_second");
      TableRow& row = rows.emplace_back(
          TableRow{is_rate ? name.substr(0, name.find('_')) + ", MiB/s" : fmt::format("{}: {}, %", prefix, name)});
      for (const Json& column : columns) {
        const Json value = column.contains(group) ? column[group][name] : Json();
        row.push_back(value.is_null() ? "-"
                      : is_rate       ? format_number(value.get<double>() / kMiB, 1)
                                      : format_number(100 * value.get<double>(), 0));
      }
    }
  }
  return rows;
}

std::string format_phase_times(const Json& phases) {
  std::vector<TableRow> rows{
      {"Phase", "Time, s", "Limit, s", "Ratio", "50%", "90%", "Last", "How the limit is counted"}};
  for (const auto& entry : phases.items()) {
    const Json& phase = entry.value();
    rows.push_back({entry.key(), format_number(phase["seconds"], 1), format_number(phase["limit_seconds"], 1),
                    format_number(phase["limit_ratio"], 2), format_number(phase["p50_seconds"], 1),
                    format_number(phase["p90_seconds"], 1), format_number(phase["last_seconds"], 1),
                    phase["limit_method"].is_null() ? "-" : phase["limit_method"].get<std::string>()});
  }
  return format_table(std::move(rows)) +
         "\nThe marks are the seconds at which the servers finished the rebuild, and the mounts the other phases.\n";
}

std::string format_phase_activity(const Json& phases) {
  std::vector<TableRow> rows = list_activity_rows(phases);
  TableRow& header = *rows.insert(rows.begin(), TableRow{"Mean survivor, up to the 90% mark"});
  for (const auto& entry : phases.items()) header.push_back(entry.key());
  return format_table(std::move(rows)) +
         "\nLinks omit control traffic and TCP. server_cpu is in percent of one core, and machine_cpu and steal of all "
         "cores.\n";
}

std::string format_rebuild_timeline(const Json& timeline) {
  TableRow header{"Mean survivor in the rebuild, until"};
  TableRow stored{"stored by all, MiB/s"};
  for (const Json& step : timeline) {
    header.push_back(format_number(step["end_seconds"], 1) + " s");
    stored.push_back(format_number(step["stored_bytes_per_second"].get<double>() / kMiB, 1));
  }
  std::vector<TableRow> rows = list_activity_rows(timeline);
  rows.insert(rows.begin(), {header, stored});
  return format_table(std::move(rows));
}

}  // namespace

std::string format_number(const Json& value, int precision) {
  return value.is_null() ? "-" : fmt::format("{:.{}f}", value.get<double>(), precision);
}

std::string format_time_breakdown(const Json& breakdown) {
  const Json& phases = breakdown["phases"];
  std::string text = format_phase_times(phases) + format_phase_activity(phases) +
                     format_rebuild_timeline(breakdown["rebuild_timeline"]) + "\nWhy the last were last:\n\n";
  for (const auto& entry : phases.items()) {
    for (const Json& straggler : entry.value()["stragglers"])
      text += fmt::format("- {}: {}.\n", entry.key(), straggler.get<std::string>());
  }
  return text;
}

}  // namespace dcfs::bench
