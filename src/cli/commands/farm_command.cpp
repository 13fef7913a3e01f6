#include "base/error.h"
#include "cli/commands/commands.h"
#include "cli/ops/local_farm/local_farm.h"
#include "cli/options/options.h"
#include "protocol/terms.h"

namespace ferry {
namespace {

struct FarmCommand {
  std::string dir;
  FarmChanges changes;
};

void add_dir_option(CLI::App& command, std::string& dir) {
  command.add_option("--dir", dir, "The folder for the farm's data, logs and farm.json")
      ->type_name("DIR")
      ->required();
}

void add_worker_options(CLI::App& command, FarmChanges& changes) {
  const auto add_number = [&](const char* name, std::optional<uint32_t>& number, uint64_t most,
                              const char* description) {
    const auto take = [&number, most](const std::string& text) {
      number = static_cast<uint32_t>(parse_whole_number(text, 1, most));
    };
    add_parsed_option(command, name, take, description)->type_name("N");
  };
  add_number("--workers", changes.workers, kMaxWorkers, "How many; a new farm needs this");
  add_parsed_option(
      command, "--worker-memory",
      [&changes](const std::string& text) { changes.worker_memory = parse_size(text); },
      "Each worker's cap (default: 512MB)")
      ->type_name("SIZE");
  add_number("--worker-threads", changes.worker_threads, kMaxThreads, "For each (default: 1)");
  add_replicas_option(command, [&changes](const std::string& text) { changes.replicas = text; });
  add_copies_option(command, [&changes](uint32_t copies) { changes.copies = copies; });
  command.add_flag_function(
      "--cgroup,!--no-cgroup", [&changes](int64_t count) { changes.cgroups = count > 0; },
      "Have the kernel enforce each worker's cap, with a memory cgroup inside the caller's own");
}

void bring_up(const FarmCommand& options) {
  if (const auto memory = options.changes.worker_memory) {
    check_worker_memory("--worker-memory", *memory);
  }
  const FarmRecord farm = start_local_farm(options.dir, options.changes);
  fmt::print("The farm is up at {}, with {} worker(s) of {}. To use it:\n  export FERRY_FARM={}\n",
             farm.address.coordinators.front(), farm.settings.workers,
             format_size(farm.settings.worker_memory), FarmRecord::path_in(farm.dir).string());
}

}  // namespace

void add_farm_command(CLI::App& program) {
  const auto options = std::make_shared<FarmCommand>();
  CLI::App& farm = *program.add_subcommand("farm", "Start or stop a whole farm on this machine");
  farm.require_subcommand(1);

  CLI::App& up = *farm.add_subcommand("up", "Start etcd, two coordinators and the workers");
  add_dir_option(up, options->dir);
  add_worker_options(up, options->changes);
  add_store_option(up, [options](const std::string& store) { options->changes.store = store; });
  add_outputs_option(up, [options](const std::string& place) { options->changes.outputs = place; });
  up.add_flag(
      "--secure", options->changes.secure,
      "Make secrets in DIR/secrets, and run as a farm of many machines does, with a key, TLS "
      "and tokens. farm.json is then an operator's; see `ferry token` for others");
  up.footer(
      "Returns once the farm is ready. If DIR has a farm already, that one is restarted with its\n"
      "scenes and jobs: options that are left out keep their values, and workers may be added.");
  up.callback([options] { bring_up(*options); });

  CLI::App& down = *farm.add_subcommand("down", "Stop the farm's processes, and keep its data");
  add_dir_option(down, options->dir);
  down.callback([options] {
    fmt::print("The farm is down; {} process(es) stopped.\n", stop_local_farm(options->dir));
  });
}

}  // namespace ferry
