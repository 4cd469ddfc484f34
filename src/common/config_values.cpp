#include "common/config_values.h"

#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <regex>
#include <sstream>

#include "common/files.h"
#include "common/spelling.h"
#include "common/units.h"

namespace dcfs {
namespace {

Result<std::string> convert_scalar(const toml::node& node) {
  if (node.is_string()) return boost::trim_copy(node.as_string()->get());
  if (node.is_integer()) return std::to_string(node.as_integer()->get());
  if (node.is_boolean()) return std::string(node.as_boolean()->get() ? "true" : "false");
  if (node.is_array()) return Status(ErrorCode::kInvalidArgument, "expected one value, not a list");
  return Status(ErrorCode::kInvalidArgument, "expected a string in quotation marks, an integer or a boolean");
}

Result<std::vector<std::string>> convert_value(const toml::node& node, const ConfigKey& key) {
  std::vector<std::string> values;
  if (node.is_array() && key.is_list) {
    for (const toml::node& element : *node.as_array()) {
      DCFS_ASSIGN_OR_RETURN(values.emplace_back(), convert_scalar(element));
    }
  } else {
    DCFS_ASSIGN_OR_RETURN(values.emplace_back(), convert_scalar(node));
  }
  return values;
}

Result<const ConfigKey*> find_key(std::string_view spelling, std::span<const ConfigKey> keys) {
  const std::string name = boost::replace_all_copy(boost::to_lower_copy(std::string(spelling)), "-", "_");
  if (const auto key = std::ranges::find(keys, name, &ConfigKey::name); key != keys.end()) return &*key;
  std::vector<std::string_view> names;
  for (const ConfigKey& key : keys) names.emplace_back(key.name);
  return make_error(ErrorCode::kInvalidArgument, "unknown key; {}", suggest_name(name, names));
}

// The usual cause is a size, an address or a path without quotation marks.
Status describe_syntax_error(const std::filesystem::path& path, const std::string& text,
                             const toml::parse_error& error) {
  constexpr size_t kMaxQuotedLength = 120;
  const toml::source_position position = error.source().begin;
  std::istringstream lines(text);
  std::string line;
  for (size_t number = 0; number < position.line; ++number) std::getline(lines, line);
  std::string message = fmt::format("{}:{}:{}: {}", path.string(), position.line, position.column, error.description());
  std::smatch match;
  line = boost::trim_copy(line.substr(0, kMaxQuotedLength));
  if (std::regex_match(line, match, std::regex(R"(([\w-]+)\s*=\s*([\w/.][^"'#]*?)\s*(#.*)?)"))) {
    message += fmt::format("; did you mean {} = \"{}\"?", match.str(1), match.str(2));
  }
  return {ErrorCode::kInvalidArgument, std::move(message)};
}

}  // namespace

Result<ConfigValues> ConfigValues::load(const std::filesystem::path& path, std::span<const ConfigKey> keys) {
  DCFS_ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  return parse(path, text, keys);
}

Result<ConfigValues> ConfigValues::parse(const std::filesystem::path& path, const std::string& text,
                                         std::span<const ConfigKey> keys) {
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return describe_syntax_error(path, text, error);
  }
  ConfigValues config;
  config.source_ = path.string();
  for (const auto& [spelling, node] : table) {
    const std::string context = fmt::format("{}:{}: {}", path.string(), node.source().begin.line, spelling.str());
    if (node.is_table()) {
      return make_error(ErrorCode::kInvalidArgument, "{}: the file has no sections; delete the header", context);
    }
    const auto key = find_key(spelling.str(), keys);
    if (!key.is_ok()) return key.get_status().add_context(context);
    if (config.contains((*key)->name)) return make_error(ErrorCode::kInvalidArgument, "{}: duplicate key", context);
    auto values = convert_value(node, **key);
    if (!values.is_ok()) return values.get_status().add_context(context);
    for (std::string& value : *values) {
      if ((*key)->is_path && !value.empty()) value = std::filesystem::absolute(path).parent_path() / value;
    }
    config.set((*key)->name, *std::move(values));
  }
  return config;
}

void ConfigValues::set(std::string_view key, std::vector<std::string> values) {
  values_[std::string(key)] = std::move(values);
}

Status ConfigValues::save(const std::filesystem::path& path, std::span<const ConfigKey> keys) const {
  std::ostringstream text;
  for (const ConfigKey& key : keys) {
    const auto values = values_.find(key.name);
    if (values == values_.end()) continue;
    toml::array list;
    list.insert(list.end(), values->second.begin(), values->second.end());
    text << "# " << key.description << '\n'
         << (key.is_list ? toml::table{{key.name, list}} : toml::table{{key.name, values->second.at(0)}}) << '\n';
  }
  return replace_text_file(path, text.str());
}

std::vector<std::string> ConfigValues::get_list(std::string_view key) {
  const auto values = values_.find(key);
  if (values != values_.end() && !values->second.empty() && std::ranges::count(values->second, "") == 0) {
    return values->second;
  }
  record_error(key, Status(ErrorCode::kInvalidArgument, "a non-empty value is required"));
  return {""};
}

std::string ConfigValues::get_text(std::string_view key) { return get_list(key).front(); }

uint32_t ConfigValues::get_integer(std::string_view key) {
  const std::string text = get_text(key);
  uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) {
    record_error(key, make_error(ErrorCode::kInvalidArgument, "'{}' is not an integer from 0 to {}", text, UINT32_MAX));
  }
  return value;
}

uint64_t ConfigValues::get_size(std::string_view key, uint64_t default_value, SizeParser parse) {
  if (!contains(key)) return default_value;
  const Result<uint64_t> size = parse(get_text(key));
  record_error(key, size.get_status());
  return size.is_ok() ? *size : default_value;
}

bool ConfigValues::get_boolean(std::string_view key, bool default_value) {
  if (!contains(key)) return default_value;
  const std::string text = boost::to_lower_copy(get_text(key));
  if (text != "true" && text != "false") {
    record_error(key, make_error(ErrorCode::kInvalidArgument, "'{}' is neither true nor false", text));
  }
  return text == "true";
}

void ConfigValues::record_error(std::string_view key, const Status& status) {
  if (status_.is_ok()) status_ = status.add_context(fmt::format("{}: {}", source_, key));
}

}  // namespace dcfs
