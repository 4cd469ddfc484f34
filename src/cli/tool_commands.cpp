#include "cli/tool_commands.h"

#include <unistd.h>

#include "cli/program.h"

namespace dcfs {

void add_tool_commands(CLI::App& app) {
  app.add_subcommand("bench", "Run a benchmark that verifies every byte");
  app.add_subcommand("simulate", "Project throughput, rebuild times and durability, by default at 20 PB");
}

bool is_tool_command(std::span<char* const> arguments) {
  const auto is_tool_name = [](std::string_view word) { return word == "bench" || word == "simulate"; };
  // Shells call `dcfs complete -- WORD...`, whose last word is the incomplete one.
  if (arguments.size() > 4 && std::string_view(arguments[1]) == "complete") return is_tool_name(arguments[3]);
  return arguments.size() > 1 && is_tool_name(arguments[1]);
}

int execute_tool_command(char** argv) {
  const std::filesystem::path path = get_sibling_executable_path("dcfs-bench");
  ::execv(path.c_str(), argv);
  fmt::print(stderr, "dcfs: {}\n", make_system_error(errno, fmt::format("cannot run {}", path.string())).get_message());
  return 1;
}

}  // namespace dcfs
