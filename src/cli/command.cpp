#include "cli/command.h"

#include "admin/local/background_process.h"
#include "admin/status/status_report.h"
#include "cluster/map/settings.h"

namespace dcfs {
namespace {

template <typename T>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, T& value,
                               Result<T> (*parse)(std::string_view), const std::string& description) {
  return command.add_option_function<std::string>(
      name,
      [name, &value, parse](const std::string& text) {
        const Result<T> parsed = parse(text);
        if (!parsed.is_ok()) throw CLI::ValidationError(name, parsed.get_status().get_message());
        value = *parsed;
      },
      description);
}

// fmt::print() throws if it cannot write.
Status run_action(const std::function<Status()>& action) {
  try {
    return action();
  } catch (const std::system_error& error) {
    if (std::ferror(stdout) == 0) throw;
    std::clearerr(stdout);
    return make_system_error(error.code().value(), "cannot write to standard output");
  }
}

}  // namespace

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    const Status status = run_action(action);
    if (status.is_ok()) return;
    report_start(status);
    std::fputs(fmt::format("dcfs: {}\n", status.get_message()).c_str(), stderr);
    throw CLI::RuntimeError(1);
  });
}

CLI::App& add_client_command(CLI::App& parent, const std::string& name, const std::string& description,
                             std::function<Status(const std::filesystem::path&)> action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  const auto path = std::make_shared<std::string>("/etc/dcfs/client.toml");
  command.add_option("--config", *path, "The client configuration file")->envname("DCFS_CONFIG")->capture_default_str();
  set_action(command, [path, action = std::move(action)] { return action(*path); });
  return command;
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& size,
                             const std::string& description) {
  return add_parsed_option(command, name, size, parse_size, description)->type_name("SIZE");
}

CLI::Option* add_bandwidth_option(CLI::App& command, const std::string& name, uint64_t& bandwidth,
                                  const std::string& description) {
  return add_parsed_option(command, name, bandwidth, parse_bandwidth, description)->type_name("SIZE");
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                                 const std::string& description) {
  return add_parsed_option(command, name, duration, parse_duration, description)->type_name("DURATION");
}

void add_settings_option(CLI::App& command, std::vector<proto::SettingRecord>& settings) {
  const auto parse_assignments = [&settings](const std::vector<std::string>& assignments) {
    for (const std::string& assignment : assignments) {
      const size_t separator = assignment.find('=');
      if (separator == std::string::npos) {
        throw CLI::ValidationError("--set", fmt::format("'{}' is not KEY=VALUE", assignment));
      }
      auto& record = settings.emplace_back();
      record.set_key(normalize_setting_key(assignment.substr(0, separator)));
      record.set_value(assignment.substr(separator + 1));
    }
  };
  command.add_option_function<std::vector<std::string>>("--set", parse_assignments, "A cluster setting")
      ->type_name("KEY=VALUE");
}

std::vector<const CLI::App*> list_visible_subcommands(const CLI::App& command) {
  return command.get_subcommands([](const CLI::App* subcommand) { return !subcommand->get_group().empty(); });
}

void print_progress(const std::string& line) { std::fputs((line + '\n').c_str(), stderr); }

void print_json(const nlohmann::ordered_json& value) { fmt::print("{}\n", dump_json(value, 2)); }

}  // namespace dcfs
