#pragma once

#include <CLI/CLI.hpp>
#include <array>
#include <string>

namespace ferry {

// The commands that run a node, and so the sections of a config file.
inline constexpr std::array<const char*, 3> kRoles{"etcd", "coordinator", "worker"};

// One TOML file for every role. Its keys are the roles' options, whatever those are, so it needs no
// list of its own. A key under [ROLE] is for that role, and one before any section is for each role
// that has such an option.
class ConfigFile {
 public:
  struct Setting {
    std::string place;  // "FILE:LINE"
    std::string role;   // Empty for all.
    std::string key;
    std::vector<std::string> words;
  };

  // Throws BadInput for a key that no role would take, whichever role is about to run.
  ConfigFile(const std::string& path, const CLI::App& program);

  // Sets those of the role's options that its command line did not. Throws BadInput.
  void apply_to(CLI::App& role) const;

 private:
  std::vector<Setting> settings_;  // Those in sections first, since they win.
};

// Adds --config to a role's command.
void add_config_option(CLI::App& role);

}  // namespace ferry
