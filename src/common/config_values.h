#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/units.h"

namespace dcfs {

// One key of a configuration file. The same name, with dashes, can be a command-line flag.
struct ConfigKey {
  std::string_view name;
  std::string_view description;
  bool is_list = false;
  bool is_path = false;  // A relative path in a file starts at the file's directory.
};

// The values of a flat TOML file and of flags, as text. A getter that meets a missing or invalid value returns a
// default and records the first error, which get_status() returns.
class ConfigValues {
 public:
  // Keys ignore letter case, and a dash equals an underscore. An unknown key is an error.
  static Result<ConfigValues> load(const std::filesystem::path& path, std::span<const ConfigKey> keys);
  // Like load(), with `text` as the contents of the file.
  static Result<ConfigValues> parse(const std::filesystem::path& path, const std::string& text,
                                    std::span<const ConfigKey> keys);

  void set(std::string_view key, std::vector<std::string> values);
  // Writes the values as a TOML file that load() accepts.
  Status save(const std::filesystem::path& path, std::span<const ConfigKey> keys) const;

  bool contains(std::string_view key) const { return values_.contains(key); }
  // These keys are required.
  std::vector<std::string> get_list(std::string_view key);
  std::string get_text(std::string_view key);
  uint32_t get_integer(std::string_view key);
  // These keys are optional.
  using SizeParser = Result<uint64_t> (*)(std::string_view);
  uint64_t get_size(std::string_view key, uint64_t default_value, SizeParser parse = parse_size);
  bool get_boolean(std::string_view key, bool default_value);

  // Records `status` as the error of `key`, unless it is success.
  void record_error(std::string_view key, const Status& status);
  const Status& get_status() const { return status_; }

 private:
  std::string source_ = "configuration";
  std::map<std::string, std::vector<std::string>, std::less<>> values_;
  Status status_;
};

}  // namespace dcfs
