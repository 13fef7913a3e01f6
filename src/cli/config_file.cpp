#include "cli/config_file.h"

#include <algorithm>
#include <set>
#include <sstream>

#include "base/error.h"
#include "base/file.h"

namespace ferry {
namespace {

// CLI11 lists the start and the end of each section among the keys.
bool is_section_mark(const CLI::ConfigItem& item) { return item.name == "++" || item.name == "--"; }

bool is_for(const CLI::ConfigItem& item, const CLI::App& role) {
  const CLI::Option* option = role.get_option_no_throw("--" + item.name);
  return option != nullptr && option->get_configurable() &&
         (item.parents.empty() || item.parents == std::vector{role.get_name()});
}

}  // namespace

ConfigFile::ConfigFile(std::string path, const CLI::App& program) : path_(std::move(path)) {
  std::istringstream text(std::string(text_of(read_file(path_))));
  items_ = CLI::ConfigTOML().from_config(text);
  std::erase_if(items_, is_section_mark);
  std::set<std::string> keys;
  for (const CLI::ConfigItem& item : items_) {
    check(item, program);
    if (!keys.insert(item.fullname()).second)
      throw BadInput("{}: '{}' is given twice", path_, item.fullname());
  }
  std::ranges::stable_partition(items_, [](const auto& item) { return !item.parents.empty(); });
}

void ConfigFile::check(const CLI::ConfigItem& item, const CLI::App& program) const {
  const auto takes_it = [&](const char* role) {
    return is_for(item, *program.get_subcommand(role));
  };
  if (std::ranges::any_of(kRoles, takes_it)) return;
  if (item.parents.empty()) {
    throw BadInput("{}: no role has the setting '{}'; see `ferry ROLE --help`", path_, item.name);
  }
  const std::string section = CLI::detail::join(item.parents, ".");
  if (std::ranges::count(kRoles, section) == 0)
    throw BadInput("{}: [{}] is not [etcd], [coordinator] or [worker]", path_, section);
  throw BadInput("{0}: [{1}] has no setting '{2}'; see `ferry {1} --help`", path_, section,
                 item.name);
}

void ConfigFile::apply_to(CLI::App& role) const {
  for (const CLI::ConfigItem& item : items_) {
    if (!is_for(item, role)) continue;
    CLI::Option& option = *role.get_option("--" + item.name);
    if (!option.empty()) continue;
    try {
      const bool is_flag = option.get_expected_min() == 0;
      is_flag ? option.add_result(option.get_flag_value(item.name, CLI::ConfigTOML().to_flag(item)))
              : option.add_result(item.inputs);
      option.run_callback();
    } catch (const std::runtime_error& error) {
      throw BadInput("{}: {}", path_, error.what());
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
