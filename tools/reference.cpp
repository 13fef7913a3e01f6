// Writes the reference of commands, options and config keys, from the program's own definition of
// its command line.
//
//     reference_writer reference.md

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <map>
#include <regex>
#include <sstream>

#include "base/error.h"
#include "cli/help.h"
#include "cli/options/config_file.h"
#include "cli/program.h"

namespace ferry {
namespace {

constexpr const char* kOpening = R"(# Commands, options and config keys

`./run reference` makes this page from the program, and `ferry COMMAND --help` says the same.
[troubleshooting.md](troubleshooting.md) explains the exit codes, and [shots.md](shots.md) the keys of a shot.
)";

constexpr const char* kConfigKeys = R"(
## Config keys

`--config` names one TOML file for all roles, such as [ferry.toml](../deploy/ferry.toml). Each key is an option of the role's command,
without its dashes. A key before the first section is for every role that has it. The command line wins, and a key that no role has is an error.
)";

constexpr const char* kEnvironment = R"(
## Environment

| Variable | Meaning |
|---|---|
| `FERRY_FARM` | The default of `--farm` |
| `FERRY_ALLOW` | Kinds and names that are allowed beside those of `--allow` |
| `FERRY_WHEELS` | The folder of the optional USD, denoiser and OpenColorIO libraries (default: `wheels`, beside the program) |
| `FERRY_USD_PYTHON` | The path of a [studio's own Python](hosts.md#your-own-usd), whose USD and plug-ins then read stages |
| `FERRY_USD_MAY_FORK` | If 1, several processes may share a stage under that USD's resolver or file formats |
| `FERRY_CHECK_MEMOS` | If 1, a push that [skips units of a stage](importing.md#edits-to-a-usd-stage) is compared with a fresh bake |
| `FERRY`, `FERRY_VIEW_OPTIONS` | For [the Hydra delegate](hosts.md#the-hydra-delegate): the path of `ferry`, and the options of `ferry view` |
| `OCIO` | The config for the `--ocio-` options, when there is no `--ocio` |
| `PXR_AR_DEFAULT_SEARCH_PATH` | Where USD looks for assets |
)";

// An option that this many commands have alike is described once.
constexpr size_t kLeastSharers = 3;

using Commands = std::vector<const CLI::App*>;

std::string typed(const CLI::App* command) { return CLI::detail::trim_copy(words_of(command)); }

std::string link_to(const CLI::App* command) {
  return fmt::format("[`{}`](#{})", typed(command).substr(std::string("ferry ").size()),
                     CLI::detail::find_and_replace(typed(command), " ", "-"));
}

// Those that can be run, in the order of the help.
void collect(const CLI::App& command, Commands& commands) {
  const Commands inner = command.get_subcommands(nullptr);
  if (inner.empty()) commands.push_back(&command);
  for (const CLI::App* each : inner) collect(*each, commands);
}

std::vector<const CLI::Option*> options_of(const CLI::App* command) {
  return command->get_options([&](const CLI::Option* option) {
    return !option->get_group().empty() && option != command->get_help_ptr();
  });
}

std::string cell(const std::string& text) {
  return CLI::detail::find_and_replace(CLI::detail::find_and_replace(text, "|", "\\|"), "\n", " ");
}

std::string form_of(const CLI::Option& option) {
  // CLI11 puts a flag's value in braces after its name, and its checks after the type and a colon.
  const std::regex flag_value(R"(\{.*?\})"), checks(R"(:(\{|\(|[A-Z]+ in ).*)");
  const std::string names = std::regex_replace(option.get_name(false, true), flag_value, "");
  const std::string more = option.get_expected_max() > 1 ? "..." : "";
  const std::string type = std::regex_replace(option.get_type_name(), checks, "");
  if (option.get_positional()) {
    const bool lists_words = !type.empty() && std::islower(type.front()) != 0;
    return (lists_words ? type : option.get_name()) + more;
  }
  return option.get_expected_min() == 0 ? names : names + ' ' + type + more;
}

std::string row_of(const CLI::Option& option) {
  std::string meaning = option.get_description();
  if (option.get_required() && !option.get_positional()) meaning += " (required)";
  // A default that depends on the machine is described in words.
  if (!option.get_default_str().empty() && meaning.find("default") == std::string::npos)
    meaning += fmt::format(" (default: {})", option.get_default_str());
  return fmt::format("| `{}` | {} |", cell(form_of(option)), cell(meaning));
}

// The help's last part, with its examples as a block of code.
std::string notes_of(const CLI::App* command) {
  const auto& formatter = dynamic_cast<const CLI::Formatter&>(*command->get_formatter());
  std::istringstream footer(formatter.make_footer(command));
  std::string notes;
  for (std::string line; std::getline(footer, line);) {
    if (line != "Examples:") notes += (line.starts_with("  ") ? "  " : "") + line + '\n';
  }
  return notes;
}

class Reference {
 public:
  explicit Reference(const CLI::App& program) : program_(program) {
    collect(program, commands_);
    for (const CLI::App* command : commands_) {
      for (const CLI::Option* option : options_of(command)) {
        if (!option->get_positional()) sharers_[row_of(*option)].push_back(command);
      }
    }
    std::erase_if(sharers_, [](const auto& entry) { return entry.second.size() < kLeastSharers; });
  }

  std::string text() const {
    std::string text = kOpening + contents();
    for (const CLI::App* command : commands_) text += section(command);
    return text + shared_options() + config_keys() + kEnvironment;
  }

 private:
  std::string contents() const {
    std::string text = "\n| Who | Commands |\n|---|---|";
    std::string group;
    for (const CLI::App* top : program_.get_subcommands(nullptr)) {
      Commands commands;
      collect(*top, commands);
      for (const CLI::App* command : commands) {
        const bool is_first = top->get_group() != group;
        if (is_first)
          text += fmt::format("{}\n| {} | ", group.empty() ? "" : " |", top->get_group());
        text += (is_first ? "" : ", ") + link_to(command);
        group = top->get_group();
      }
    }
    return text + " |\n\n[Shared options](#shared-options), [config keys](#config-keys) and the " +
           "[environment](#environment) come last.\n";
  }

  std::string section(const CLI::App* command) const {
    std::string rows;
    std::vector<std::string> shared;
    for (const CLI::Option* option : options_of(command)) {
      if (sharers_.contains(row_of(*option))) {
        shared.push_back('`' + option->get_name() + '`');
      } else {
        rows += row_of(*option) + '\n';
      }
    }
    std::string text =
        fmt::format("\n## `{}`\n\n{}.\n", typed(command), command->get_description());
    if (!rows.empty()) text += "\n| Argument | Meaning |\n|---|---|\n" + rows;
    if (!shared.empty())
      text += fmt::format("\n[Shared](#shared-options): {}.\n", fmt::join(shared, ", "));
    return text + '\n' + notes_of(command);
  }

  std::string shared_options() const {
    std::string text = "\n## Shared options\n\n| Option | Meaning | Commands |\n|---|---|---|\n";
    for (const auto& [row, commands] : sharers_) {
      std::vector<std::string> names;
      for (const CLI::App* command : commands) names.push_back(command->get_name());
      text += fmt::format("{} {} |\n", row, fmt::join(names, ", "));
    }
    return text;
  }

  std::string config_keys() const {
    std::string text = std::string(kConfigKeys) + "\n| Section | Keys |\n|---|---|\n";
    for (const char* name : kRoles) {
      const CLI::App* role = program_.get_subcommand(name);
      std::vector<std::string> keys;
      for (const CLI::Option* option : options_of(role)) {
        if (option->get_configurable()) keys.push_back('`' + option->get_lnames().front() + '`');
      }
      text += fmt::format("| {} | {} |\n", link_to(role), fmt::join(keys, ", "));
    }
    return text;
  }

  const CLI::App& program_;
  Commands commands_;
  std::map<std::string, Commands> sharers_;  // By an option's row.
};

}  // namespace
}  // namespace ferry

int main(int argc, char** argv) try {
  if (argc != 2) throw ferry::BadInput("usage: reference_writer OUTPUT");
  CLI::App program;
  ferry::define_program(program);
  std::ofstream output;
  output.exceptions(std::ios::failbit | std::ios::badbit);
  output.open(argv[1]);
  output << ferry::Reference(program).text() << std::flush;
} catch (const std::exception& error) {
  fmt::print(stderr, "reference_writer: {}\n", error.what());
  return 1;
}
