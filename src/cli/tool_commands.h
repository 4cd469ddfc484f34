#pragma once

#include <span>

#include "cli/command.h"

namespace dcfs {

// Lists the commands of the program dcfs-bench in the help, the manual page and the completions of `app`.
void add_tool_commands(CLI::App& app);
// Returns true if `arguments`, which begin with the program name, run such a command or complete its arguments.
bool is_tool_command(std::span<char* const> arguments);
// Replaces this process with dcfs-bench. Returns the exit status if that fails.
int execute_tool_command(char** argv);

}  // namespace dcfs
