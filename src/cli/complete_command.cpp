#include "cli/command.h"
#include "cluster/map/settings.h"

namespace dcfs {
namespace {

std::vector<std::string> list_setting_keys(std::string_view suffix) {
  std::vector<std::string> keys;
  for (const SettingDescription& setting : describe_settings({})) keys.push_back(setting.key + std::string(suffix));
  return keys;
}

// Returns nothing where a value is expected, so that the shell offers file names.
std::vector<std::string> list_candidates(const CLI::App& app, std::span<const std::string> previous_words,
                                         std::string_view prefix) {
  const CLI::App* command = &app;
  for (const std::string& word : previous_words) {
    const std::vector<const CLI::App*> subcommands = list_visible_subcommands(*command);
    const auto match = std::ranges::find(subcommands, word, &CLI::App::get_name);
    if (match != subcommands.end()) command = *match;
  }
  const std::string last_word = previous_words.empty() ? "" : previous_words.back();
  if (last_word == "--set") return list_setting_keys("=");
  if (last_word == "set" && !prefix.starts_with('-')) return list_setting_keys("");

  std::vector<std::string> candidates;
  if (prefix.starts_with('-')) {
    for (const CLI::Option* option : command->get_options()) {
      for (const std::string& name : option->get_lnames()) candidates.push_back("--" + name);
    }
  } else {
    for (const CLI::App* subcommand : list_visible_subcommands(*command)) candidates.push_back(subcommand->get_name());
  }
  return candidates;
}

}  // namespace

void add_complete_command(CLI::App& app) {
  const auto previous_words = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *app.add_subcommand("complete", "Print the completions of the last word, for a shell")->group("");
  command.add_option("WORD", *previous_words, "The arguments of dcfs up to the cursor, after --")->required();
  command.callback([&app, previous_words] {
    const std::string prefix = previous_words->back();
    previous_words->pop_back();
    for (const std::string& candidate : list_candidates(app, *previous_words, prefix)) {
      if (candidate.starts_with(prefix)) fmt::print("{}\n", candidate);
    }
  });
}

}  // namespace dcfs
