#include "cli/program.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "common/crash_handler.h"
#include "common/descriptor_limit.h"
#include "common/files.h"

namespace dcfs {
namespace {

// Servers and clients keep connections to every server.
void reserve_descriptors() {
  constexpr uint64_t kReservedDescriptorCount = 8192;
  reserve_standard_descriptors();
  const uint64_t descriptor_limit = raise_descriptor_limit();
  // Once a process has threads, each doubling of its descriptor table blocks for an RCU grace period.
  const auto last_descriptor = static_cast<int>(std::min(descriptor_limit, kReservedDescriptorCount) - 1);
  const UniqueDescriptor duplicate(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor));
}

// CLI11 reads a leading zero as the prefix of an octal number, so that "--server 010" would name server 8. It also
// reads an empty value, as from an unset shell variable, as 0 or as an absent option.
void make_integers_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!option->get_type_name().starts_with("UINT") && !option->get_type_name().starts_with("INT")) continue;
    option->transform([](std::string text) {
      const size_t start = std::min(text.find_first_not_of(" +-"), text.size());
      while (text[start] == '0' && text[start + 1] >= '0' && text[start + 1] <= '9') text.erase(start, 1);
      return text;
    });
    option->check(
        [](const std::string& text) { return text.empty() ? "the value is empty, expected an integer" : ""; });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) make_integers_decimal(*subcommand);
}

}  // namespace

std::filesystem::path get_sibling_executable_path(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

int run_program(int argc, char** argv, const std::function<void(CLI::App&)>& add_commands) {
  std::signal(SIGPIPE, SIG_IGN);
  install_crash_handler();
  reserve_descriptors();

  CLI::App app("A declustered, erasure-coded distributed file system.", "dcfs");
  app.set_version_flag("--version", "dcfs " DCFS_VERSION);
  app.require_subcommand(1);
  // A mistyped flag is the cause even when it also leaves a required one missing, which CLI11 reports first.
  app.failure_message([](const CLI::App* root, const CLI::Error& error) {
    const std::vector<std::string> unexpected = root->remaining(true);
    const std::string cause =
        unexpected.empty() ? error.what() : fmt::format("unexpected argument '{}'", unexpected[0]);
    return fmt::format("dcfs: {}\nRun with --help for usage.\n", cause);
  });
  add_commands(app);
  add_complete_command(app);
  make_integers_decimal(app);
  int exit_status = 0;
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    exit_status = app.exit(error);
  }
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return exit_status;
  std::fputs("dcfs: cannot write to standard output\n", stderr);
  return exit_status == 0 ? 1 : exit_status;
}

}  // namespace dcfs
