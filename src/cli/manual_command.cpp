#include <boost/algorithm/string/replace.hpp>

#include "cli/command.h"
#include "client/client_config.h"
#include "cluster/map/settings.h"

namespace dcfs {
namespace {

constexpr std::string_view kIntroduction = R"(.SH NAME
dcfs \- declustered, erasure-coded distributed file system
.SH SYNOPSIS
.B dcfs
.I COMMAND
.RI [ OPTION ...]
.br
.B mount \-t dcfs
.RB [ \-o
.IR OPTIONS ]
.I CLIENT_TOML MOUNTPOINT
.SH DESCRIPTION
One program runs the servers, mounts the file system and administers the cluster.
Sizes take a unit such as MiB or GB, and durations ms, s, m, h or d.
Every command accepts \fB\-\-help\fR, and exits with a status other than 0 if it fails.
.PP
\fBmount \-t dcfs\fR and \fBfstab\fR(5) take the options of \fBdcfs mount \-o\fR, and \fBlog=\fIFILE\fR.
)";

constexpr std::string_view kReferences = R"(.SH ENVIRONMENT
.TP
.B DCFS_CONFIG
The default of \fB\-\-config\fR for commands that talk to a cluster. Without it, /etc/dcfs/client.toml.
.TP
.B DCFS_LOG_LEVEL
debug, info, warning or error.
.SH SEE ALSO
The guides in /usr/share/doc/dcfs, starting with operator/deploy.md.
)";

std::string escape_roff(std::string_view text) {
  std::string escaped = boost::replace_all_copy(std::string(text), "\\", "\\e");
  boost::replace_all(escaped, "-", "\\-");
  return "\\&" + escaped;
}

void print_entry(std::string_view term, std::string_view description) {
  fmt::print(".TP\n\\fB{}\\fR\n{}\n", escape_roff(term), escape_roff(description));
}

void print_command(const CLI::App& command, const std::string& path) {
  const CLI::Formatter formatter;
  const std::vector<const CLI::App*> subcommands = list_visible_subcommands(command);
  if (subcommands.empty()) {
    fmt::print(".SS {}\n{}.\n", escape_roff(path), escape_roff(command.get_description()));
    for (const CLI::Option* option : command.get_options()) {
      if (option == command.get_help_ptr()) continue;
      print_entry(formatter.make_option_name(option, option->get_positional()) + formatter.make_option_opts(option),
                  option->get_description());
    }
  }
  for (const CLI::App* subcommand : subcommands) print_command(*subcommand, path + " " + subcommand->get_name());
}

void print_manual(const CLI::App& app) {
  fmt::print(".TH DCFS 1 \"\" \"{}\"\n.ad l\n{}.SH COMMANDS\n", app.version(), kIntroduction);
  print_command(app, app.get_name());
  fmt::print(
      ".SH CONFIGURATION FILES\nThey are TOML. The keys of a server's file are the options of\n"
      ".BR \"dcfs server\" ,\nwith underscores. The keys of a client's file are:\n");
  for (const ConfigKey& key : kClientConfigKeys) print_entry(key.name, key.description);
  fmt::print(".SH CLUSTER SETTINGS\n");
  for (const SettingDescription& setting : describe_settings({})) {
    print_entry(fmt::format("{} (default {})", setting.key, setting.value), setting.summary);
  }
  fmt::print("{}", kReferences);
}

void print_tools_manual(const CLI::App& app) {
  fmt::print(".SH BENCHMARKS AND PROJECTIONS\n");
  print_command(app, app.get_name());
}

void add_page_command(CLI::App& app, void (*print_page)(const CLI::App&)) {
  set_action(*app.add_subcommand("manual", "Print the manual page in roff")->group(""), [&app, print_page] {
    print_page(app);
    return Status();
  });
}

}  // namespace

void add_manual_command(CLI::App& app) { add_page_command(app, print_manual); }

void add_tools_manual_command(CLI::App& app) { add_page_command(app, print_tools_manual); }

}  // namespace dcfs
