#include "cli/options/config_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>

#include "base/error.h"
#include "base/system/file.h"

namespace ferry {
namespace {

using Setting = ConfigFile::Setting;

// Returns the value as it would be typed after its option.
std::string word_for(const toml::node& value, const std::string& place) {
  if (value.is_string()) return value.as_string()->get();
  if (value.is_integer()) return fmt::to_string(value.as_integer()->get());
  if (value.is_floating_point()) return fmt::to_string(value.as_floating_point()->get());
  if (value.is_boolean()) return fmt::to_string(value.as_boolean()->get());
  throw BadInput("{}: a setting is a text, a number, true or false, or a list of those", place);
}

Setting setting_of(const std::string& path, std::string_view role, const toml::key& key,
                   const toml::node& value) {
  Setting setting{fmt::format("{}:{}", path, key.source().begin.line), std::string(role),
                  std::string(key.str())};
  if (const toml::array* list = value.as_array()) {
    for (const toml::node& item : *list) setting.words.push_back(word_for(item, setting.place));
  } else {
    setting.words = {word_for(value, setting.place)};
  }
  return setting;
}

std::vector<Setting> read_settings(const std::string& path) try {
  const toml::table file = toml::parse(text_of(read_file(path)));
  std::vector<Setting> settings;
  for (const auto& [name, entry] : file) {
    if (!entry.is_table()) {
      settings.push_back(setting_of(path, "", name, entry));
    } else if (std::ranges::count(kRoles, name.str()) > 0) {
      for (const auto& [key, value] : *entry.as_table())
        settings.insert(settings.begin(), setting_of(path, name.str(), key, value));
    } else {
      throw BadInput("{}:{}: [{}] is not [etcd], [coordinator] or [worker]", path,
                     name.source().begin.line, name.str());
    }
  }
  return settings;
} catch (const toml::parse_error& error) {
  throw BadInput("{}:{}: {}", path, error.source().begin.line, error.description());
}

bool is_for(const Setting& setting, const CLI::App& role) {
  const CLI::Option* option = role.get_option_no_throw("--" + setting.key);
  return option != nullptr && option->get_configurable() &&
         (setting.role.empty() || setting.role == role.get_name());
}

}  // namespace

ConfigFile::ConfigFile(const std::string& path, const CLI::App& program)
    : settings_(read_settings(path)) {
  for (const Setting& setting : settings_) {
    const auto takes_it = [&](const char* role) {
      return is_for(setting, *program.get_subcommand(role));
    };
    if (std::ranges::any_of(kRoles, takes_it)) continue;
    throw BadInput("{}: there is no setting '{}'; see `ferry {} --help`", setting.place,
                   setting.key, setting.role.empty() ? "ROLE" : setting.role);
  }
}

void ConfigFile::apply_to(CLI::App& role) const {
  for (const Setting& setting : settings_) {
    if (!is_for(setting, role)) continue;
    CLI::Option& option = *role.get_option("--" + setting.key);
    if (!option.empty()) continue;
    try {
      const bool is_flag = option.get_expected_min() == 0;
      for (const std::string& word : setting.words)
        option.add_result(is_flag ? option.get_flag_value(setting.key, word) : word);
      if (!option.empty()) option.run_callback();
    } catch (const std::runtime_error& error) {
      throw BadInput("{}: {}", setting.place, error.what());
    }
  }
}

void add_config_option(CLI::App& role) {
  const auto take = [&role](const std::string& path) {
    ConfigFile(path, *role.get_parent()).apply_to(role);
  };
  role.add_option_function<std::string>(
          "--config", take,
          fmt::format("A TOML file with any of these options, as `key = value` under [{}]. The "
                      "command line wins",
                      role.get_name()))
      ->type_name("FILE")
      ->configurable(false);
}

}  // namespace ferry
