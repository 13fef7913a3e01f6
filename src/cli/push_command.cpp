#include <memory>

#include "base/resources.h"
#include "cli/commands.h"
#include "cli/farm_option.h"
#include "cli/farm_scenes.h"
#include "cli/local_scene.h"
#include "cli/signals.h"

namespace ferry {
namespace {

struct PushOptions {
  std::string scene;
  std::string name;
  FarmOption farm;
};

void push(const PushOptions& options) {
  FarmClient farm = options.farm.connect();
  const LocalScene local(options.scene, memory_limit() / 2);
  const OnInterruption note =
      say_if_interrupted("The farm keeps what was sent. The same command sends the rest.");
  const PushedScene pushed = push_with_progress(
      farm, local.folder(), options.name.empty() ? local.folder().name() : options.name);
  fmt::print(stderr, "{}\n", describe_sent(pushed.sent));
  announce_scene(pushed.scene);
}

}  // namespace

void add_push_command(CLI::App& program) {
  const auto options = std::make_shared<PushOptions>();
  CLI::App& command = *program.add_subcommand("push", "Put a scene on a farm");
  command.add_option("SCENE", options->scene, "A baked folder, or a .pbrt, .gltf or .glb file")
      ->type_name("PATH")
      ->required();
  command.add_option("--name", options->name, "What to call it there (default: its own name)")
      ->type_name("NAME");
  options->farm.add_to(command);
  command.footer(
      "It sends only what the farm lacks, and returns once everything is on two workers' disks.\n"
      "A name means the last scene pushed under it.");
  command.callback([options] { push(*options); });
}

}  // namespace ferry
