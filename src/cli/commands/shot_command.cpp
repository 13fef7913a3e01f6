#include "base/name_pattern.h"
#include "base/system/resources.h"
#include "cli/commands/commands.h"
#include "cli/commands/farm_scenes.h"
#include "cli/commands/local_scene.h"
#include "cli/options/options.h"
#include "cli/options/shot_options.h"
#include "shading/shot/printed_shot.h"

namespace ferry {
namespace {

struct ShotCommandOptions {
  std::string scene;
  ImportOptions import;
  std::string name;
  bool materials = false;
  bool objects = false;
  FarmOption farm;
};

SceneOutline find_scene(const ShotCommandOptions& options) {
  if (is_local_scene(options.scene))
    return SceneOutline::of(
        *LocalScene(options.scene, {memory_limit() / 2}, options.import).folder().index());
  FarmClient farm = options.farm.connect(FarmOption::Waiting::kForAWhile);
  return find_on_farm(farm, options.farm, options.scene);
}

void print_shot(const ShotCommandOptions& options) {
  check_import_options(options.scene, options.import);
  const SceneOutline scene = find_scene(options);
  Shot shot =
      named_shot(scene.shots, options.name.empty() ? scene.shots.front().name : options.name);
  if (options.materials) {
    for (const std::string& name : scene.names.materials.all()) shot.materials.push_back({name});
  }
  if (options.objects) {
    for (const std::string& name : scene.names.objects.all())
      shot.objects.push_back({NamePattern::escaped(name)});
  }
  fmt::print("{}", printed_shot(shot, options.name));
}

}  // namespace

void add_shot_command(CLI::App& program) {
  const auto options = std::make_shared<ShotCommandOptions>();
  CLI::App& command = *program.add_subcommand("shot", "Print a shot to start editing from");
  command
      .add_option("SCENE", options->scene,
                  "A baked folder, a pbrt, glTF or USD file, or a scene on the farm")
      ->type_name("NAME|PATH")
      ->required();
  command.add_option("--shot", options->name, "Which of the scene's shots (default: the first)")
      ->type_name("NAME");
  command.add_flag("--materials", options->materials,
                   "List the scene's materials, each as an override that changes nothing yet");
  command.add_flag("--objects", options->objects, "List the scene's objects in the same way");
  add_import_options(command, options->import);
  options->farm.add_to(command);
  command.footer("Edit it, and give the file to `ferry render` or `ferry submit` as --shot.");
  command.callback([options] { print_shot(*options); });
}

}  // namespace ferry
