#include "base/system/file.h"
#include "cli/commands/commands.h"
#include "cli/commands/farm_scenes.h"
#include "cli/commands/local_scene.h"
#include "cli/options/options.h"
#include "cli/options/shot_options.h"
#include "client/farm_blob_source.h"
#include "import/exact_values.h"
#include "import/usd/layer_writer.h"
#include "import/usd/shot_differences.h"
#include "scene/body_id.h"
#include "scene/image_blob.h"
#include "shading/lights/light_groups.h"
#include "shading/shot/shot_images.h"

namespace ferry {
namespace {

constexpr size_t kMostNamedDifferences = 20;

struct LayerOptions {
  std::filesystem::path stage;
  std::filesystem::path output;
  ImportOptions import;
  ShotOptions shot;
  FarmOption farm;
};

std::shared_ptr<const SceneIndex> index_of_stage(const std::filesystem::path& file,
                                                 const ImportOptions& import,
                                                 const FarmOption& option) {
  if (!option.given()) return LocalScene(file, {memory_limit() / 2}, import).folder().index();
  FarmClient farm = option.connect();
  const SceneOutline pushed = push_for_a_job(farm, option, {.path = file, .import = import});
  return FarmBlobSource(farm, pushed.index).index();
}

Shot with_paths_of_images(const LayerOptions& options, std::span<const NamedShot> shots) {
  const std::filesystem::path file = options.shot.file(shots);
  const ShotText text(std::string(text_of(read_file(file))), file);
  Shot shot = options.shot.read(text, shots, options.import).shot;
  for_each_image(shot, [&](std::string& name, ShotFile) {
    if (!parse_blob_reference(name)) name = std::filesystem::absolute(file.parent_path() / name);
  });
  return shot;
}

// A group's gain goes into its lights, which leaves out the surfaces that were baked to glow.
bool mixes_baked_glow(const Shot& shot, const SceneIndex& scene) {
  const auto mixes = [](const GroupSetting& group) {
    return group.name == LightGroups::kDefault && group.tint * group.gain != Rgb::gray(1);
  };
  return scene.counts().emissive_triangles > 0 && std::ranges::any_of(shot.groups, mixes);
}

// What the layer says is judged by reading it back, and so by the one translator.
void write_shot_as_layer(const LayerOptions& options) {
  if (!options.stage.extension().string().starts_with(".usd") || !is_local_source(options.stage))
    throw BadInput("{}: is not the file of a USD stage", options.stage.string());
  if (options.output.extension() != ".usda" || std::filesystem::exists(options.output))
    throw BadInput("{}: give a new file whose name ends in .usda", options.output.string());
  const ImportOptions import = options.shot.import_options(options.import);
  const auto stage = index_of_stage(options.stage, import, options.farm);
  const NameList& objects = stage->names().objects;
  const ChosenShot wanted = options.shot.choose(stage->shots(), {}, options.import);
  SceneOutline::of(*stage).check(wanted.shot, wanted.name);
  usd::LayerOrder order{
      options.stage, options.import,
      usd::as_for_a_stage(named_shot(stage->shots(), stage->shots().front().name), objects),
      usd::as_for_a_stage(with_paths_of_images(options, stage->shots()), objects)};

  const TemporaryDraft folder;
  const std::filesystem::path trial = folder.path() / options.output.filename();
  write_new_file(trial, bytes_of(usd::write_layer(order, trial)));
  const auto layer = index_of_stage(trial, options.import, options.farm);
  Shot read = named_shot(layer->shots(), layer->shots().front().name);
  // No stage lists this layer: a render adds it for the catchers.
  read.aovs.shadow_catcher |= std::ranges::any_of(read.objects, &ObjectSetting::makes_catchers);
  std::vector<std::string> lost = usd::shot_differences(usd::as_for_a_stage(read, objects),
                                                        usd::as_for_a_stage(wanted.shot, objects));
  if (mixes_baked_glow(wanted.shot, *stage))
    lost.emplace_back("the gain and tint of the default group, which has glowing surfaces");
  if (lost.empty() && body_id(*layer) != body_id(*stage))
    lost.emplace_back("a change that would bake the scene otherwise, such as its shutter");
  if (!lost.empty()) {
    if (lost.size() > kMostNamedDifferences) {
      lost.resize(kMostNamedDifferences);
      lost.emplace_back("and more");
    }
    throw BadInput("{}: a layer over {} cannot say:\n  {}", wanted.name, options.stage.string(),
                   fmt::join(lost, "\n  "));
  }
  order.exact_values = exact_values_for(read, wanted.shot);
  write_new_file(options.output, bytes_of(usd::write_layer(order, options.output)));
}

}  // namespace

void add_layer_command(CLI::App& program) {
  const auto options = std::make_shared<LayerOptions>();
  CLI::App& command =
      *program.add_subcommand("layer", "Write a shot as a USD layer over its stage");
  command.add_option("STAGE", options->stage, "A USD file")->type_name("PATH")->required();
  command.add_option("-o,--output", options->output, "The layer, which must not exist yet")
      ->type_name("FILE.usda")
      ->required();
  options->shot.add_to(command);
  command.get_option("--shot")->description("The shot file")->type_name("FILE.json")->required();
  add_import_options(command, options->import);
  for (const char* choice : {"--pass", "--settings"})
    command.remove_option(command.get_option(choice));
  options->farm.add_to(command);
  command.footer(
      "The layer renders the shot's very bits, or is not written.\n"
      "With --farm the stage is read by a push, and is not baked here.");
  command.callback([options] { write_shot_as_layer(*options); });
}

}  // namespace ferry
