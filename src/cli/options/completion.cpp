#include "cli/options/completion.h"

#include <algorithm>
#include <sstream>

namespace ferry {
namespace {

using Kind = Completion::Kind;

struct Place {
  const CLI::App* command;
  size_t positionals = 0;                // How many have been typed.
  const CLI::Option* awaited = nullptr;  // Its value comes next.
};

bool is_option(const std::string& word) {
  return word.starts_with('-') && word.find_first_of("0123456789") != 1;
}

const CLI::Option* option_with_value(const CLI::App& command, const std::string& name) {
  const CLI::Option* option = command.get_option_no_throw(name);
  return option != nullptr && option->get_expected_min() > 0 ? option : nullptr;
}

Place place_after(const CLI::App& program, std::span<const std::string> typed) {
  Place place{&program};
  for (const std::string& word : typed) {
    if (place.awaited != nullptr) {
      place.awaited = nullptr;
      continue;
    }
    const auto named = place.command->get_subcommands(
        [&](const CLI::App* command) { return command->get_name() == word; });
    if (!named.empty()) {
      place = {named.front()};
    } else if (is_option(word)) {
      place.awaited = option_with_value(*place.command, word);
    } else {
      ++place.positionals;
    }
  }
  return place;
}

const CLI::Option* next_positional(const Place& place) {
  size_t index = 0;
  for (const CLI::Option* option : place.command->get_options()) {
    if (!option->get_positional()) continue;
    if (index++ == place.positionals || option->get_expected_max() > 1) return option;
  }
  return nullptr;
}

Completion values(const CLI::Option& option, const std::string& begun) {
  std::string type = option.get_type_name();
  type.resize(std::min(type.size(), type.find(':')));  // CLI11 puts its checks after a colon.
  std::string earlier_items;
  if (type.ends_with(',')) {
    type.pop_back();
    earlier_items = begun.substr(0, begun.rfind(',') + 1);
  }
  Completion completion;
  std::istringstream forms(type);
  for (std::string form; std::getline(forms, form, '|');) {
    if (form.starts_with("FILE") || form == "PATH") return {Kind::kFiles};
    if (form == "DIR") return {Kind::kFolders};
    if (std::islower(form[0]) != 0) completion.words.push_back({earlier_items + form});
  }
  return completion;
}

// Each option is offered with the first sentence of its description.
Completion options(const CLI::App& command) {
  Completion completion;
  for (const CLI::Option* option : command.get_options()) {
    if (option->get_group().empty()) continue;  // It is hidden.
    const std::string& text = option->get_description();
    const std::string meaning = text.substr(0, std::min(text.find(". "), text.find('\n')));
    for (const std::string& name : option->get_snames())
      completion.words.push_back({"-" + name, meaning});
    for (const std::string& name : option->get_lnames())
      completion.words.push_back({"--" + name, meaning});
  }
  return completion;
}

Completion candidates(const Place& place, const std::string& begun) {
  if (place.awaited != nullptr) return values(*place.awaited, begun);
  if (is_option(begun)) return options(*place.command);
  if (const CLI::Option* positional = next_positional(place)) return values(*positional, begun);
  Completion commands;
  for (const CLI::App* command : place.command->get_subcommands(nullptr))
    commands.words.push_back({command->get_name(), command->get_description()});
  return commands.words.empty() ? options(*place.command) : commands;
}

}  // namespace

Completion complete(const CLI::App& program, std::span<const std::string> typed,
                    std::string begun) {
  Place place = place_after(program, typed);
  if (const size_t equals = begun.find('='); is_option(begun) && equals != std::string::npos) {
    place.awaited = option_with_value(*place.command, begun.substr(0, equals));
    if (place.awaited == nullptr) return {};
    begun.erase(0, equals + 1);
  }
  Completion completion = candidates(place, begun);
  std::erase_if(completion.words,
                [&](const Completion::Word& word) { return !word.text.starts_with(begun); });
  return completion;
}

}  // namespace ferry
