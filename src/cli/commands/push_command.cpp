#include <memory>

#include "cli/commands/commands.h"
#include "cli/commands/farm_scenes.h"
#include "cli/ops/signals.h"
#include "cli/options/farm_option.h"
#include "cli/options/options.h"

namespace ferry {
namespace {

struct PushOptions {
  PushOrder order;
  FarmOption farm;
};

void push(const PushOptions& options) {
  FarmClient farm = options.farm.connect();
  const OnInterruption note =
      say_if_interrupted("The farm keeps what it has so far. The same command does the rest.");
  announce_scene(push_from_disk(farm, options.order));
}

}  // namespace

void add_push_command(CLI::App& program) {
  const auto options = std::make_shared<PushOptions>();
  CLI::App& command = *program.add_subcommand("push", "Put a scene on a farm");
  command.add_option("SCENE", options->order.path, "A baked folder, or a pbrt, glTF or USD file")
      ->type_name("PATH")
      ->required();
  command
      .add_option("--name", options->order.name, "What to call it there (default: its own name)")
      ->type_name("NAME");
  add_bake_options(command, options->order.bake);
  add_import_options(command, options->order.import);
  options->farm.add_to(command);
  command.footer(
      "It sends only what the farm lacks, and returns once everything is on two workers' disks.\n"
      "A source file is read here, a few times over, and baked by the workers into the very scene\n"
      "that `ferry bake` would give. After an edit, only what it touched is sent and baked again.\n"
      "A name means the last scene pushed under it.");
  command.callback([options] { push(*options); });
}

}  // namespace ferry
