#pragma once

#include "cli/command.h"

namespace dcfs {

// Returns the path of `name` in the directory of this process's executable.
std::filesystem::path get_sibling_executable_path(std::string_view name);

// Runs the subcommand that `argv` selects among those of `add_commands`, and returns the exit status.
int run_program(int argc, char** argv, const std::function<void(CLI::App&)>& add_commands);

}  // namespace dcfs
