#include "cli/commands.h"
#include "cli/local_farm/etcd_members.h"

namespace ferry {
namespace {

struct EtcdCommand {
  std::vector<std::string> others;
  std::filesystem::path formed;
  Command etcd;
};

}  // namespace

void add_etcd_command(CLI::App& program) {
  const auto command = std::make_shared<EtcdCommand>();
  CLI::App& app = *program.add_subcommand(
      "etcd", "Run an etcd member, replacing it first if its data is gone, old or damaged");
  app.add_option("--others", command->others, "The other members' client URLs, with commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  app.add_option("--formed", command->formed,
                 "Until this file exists, the members are starting for the first time");
  app.add_option("command", command->etcd, "After --: etcd's path, and its options")->required();
  app.callback([command] {
    const bool is_first_start =
        !command->formed.empty() && !std::filesystem::exists(command->formed);
    become_etcd(command->etcd, command->others, is_first_start);
  });
}

}  // namespace ferry
