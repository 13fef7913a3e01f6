#include <tbb/parallel_pipeline.h>

#include <memory>

#include "cli/commands/commands.h"
#include "cli/commands/farm_scenes.h"
#include "cli/options/farm_option.h"
#include "cli/options/options.h"
#include "cli/options/output_names.h"
#include "cli/output/progress_bar.h"
#include "client/bake/farm_bake.h"
#include "harbor/plan/harbor_plan.h"
#include "scene/scene_folder.h"

namespace ferry {
namespace {

struct GenerateOptions {
  std::string scene;
  std::string output;
  std::string name;
  FarmOption farm;
  HarborOptions harbor;
  OutputFrame time;  // The harbor's frame, if --time was given.
  ThreadsOption threads;
};

// Parts are made side by side, and joined in order.
ScenePart make_all_parts(const Harbor& harbor, BlobSink& blobs, int threads) {
  ProgressBar progress("Generating");
  const uint32_t count = harbor.part_count();
  uint32_t started = 0;
  uint32_t joined = 0;
  ScenePart whole;
  const auto start = [&](tbb::flow_control& flow) {
    if (started == count) flow.stop();
    return started++;
  };
  const auto make = [&](uint32_t index) { return harbor.make_part(index, blobs); };
  const auto join = [&](ScenePart part) {
    whole.join(std::move(part));
    ++joined;
    progress.update(static_cast<double>(joined) / count, fmt::format("{}/{} parts", joined, count));
  };
  tbb::parallel_pipeline(
      4 * static_cast<size_t>(threads),
      tbb::make_filter<void, uint32_t>(tbb::filter_mode::serial_in_order, start) &
          tbb::make_filter<uint32_t, ScenePart>(tbb::filter_mode::parallel, make) &
          tbb::make_filter<ScenePart, void>(tbb::filter_mode::serial_in_order, join));
  return whole;
}

void generate_to_folder(const GenerateOptions& options) {
  const std::string output = numbered(options.output, options.time);
  const Harbor harbor(options.harbor);
  SceneFolderWriter folder(output);
  ScenePart whole;
  options.threads.run([&] { whole = make_all_parts(harbor, folder, options.threads.count()); });
  const SceneCounts counts = whole.counts;
  const size_t regions = whole.regions.size();
  const BlobId id = folder.commit(options.scene, harbor.describe(std::move(whole)));
  fmt::print("{}\n", describe_scene(output, counts.triangles, regions, id.hex()));
}

void generate_on(FarmClient& farm, std::unique_ptr<HarborPlan> plan,
                 const GenerateOptions& options) {
  ProgressBar bar("Generating");
  ReaderGroup alone(farm);
  FarmBake bake(farm, alone, std::move(plan),
                [&](const BakeProgress& progress) { bar.update(progress.fraction); });
  std::optional<SceneDescription> harbor = bake.bake();
  if (!harbor) {
    throw BadInput(
        "{}; give the workers more memory, or generate the harbor into a folder and push it",
        bake.obstacle());
  }
  Bytes index = encode_index(std::move(*harbor));
  // Nothing was sent, so the bar has that share left for the workers' copying.
  const double baked = bake.progress().fraction;
  const pb::SceneInfo scene = bake.push(
      std::move(index), {options.name.empty() ? options.scene : options.name},
      [&](const UploadProgress& copied) { bar.update(baked + (1 - baked) * copied.fraction); });
  bake.finish(scene);
  bar.finish();
  announce_scene(scene);
}

void generate_on_farm(const GenerateOptions& options) {
  auto plan = std::make_unique<HarborPlan>(options.harbor);
  FarmClient farm = options.farm.connect();
  try {
    generate_on(farm, std::move(plan), options);
  } catch (const BadInput&) {
    note_another_version(farm);
    throw;
  }
}

void generate(const GenerateOptions& options) {
  if (!options.output.empty()) return generate_to_folder(options);
  if (options.farm.given() || !options.name.empty()) return generate_on_farm(options);
  throw BadInput("where to? Give --output DIR, or --name NAME with --farm FILE or FERRY_FARM");
}

}  // namespace

void add_generate_command(CLI::App& program) {
  const auto options = std::make_shared<GenerateOptions>();
  HarborOptions& harbor = options->harbor;
  CLI::App& command = *program.add_subcommand("generate", "Make a baked scene of any size");
  command.add_option("SCENE", options->scene, "What to make")
      ->type_name("harbor")
      ->check(CLI::IsMember({"harbor"}).description(""))
      ->required();
  CLI::Option* name =
      command
          .add_option("NAME,--name", options->name,
                      "Make it on a farm, under this name: each worker makes its own part")
          ->type_name("NAME");
  CLI::Option* farm = options->farm.add_to(command);
  command.add_option("-o,--output", options->output, "The folder to make")
      ->type_name("DIR")
      ->excludes(name, farm);
  add_size_option(command, "--size", harbor.size, "Of the whole city, from 10MB up");
  add_count_option(command, "--triangles", harbor.triangles,
                   "Unique triangles; by default, as many as suit the size");
  add_parsed_option(
      command, "--seed",
      [&harbor](const std::string& text) { harbor.seed = parse_whole_number(text, 0, UINT64_MAX); },
      "Each seed makes another city")
      ->type_name("N");
  add_size_option(command, "--region-size", harbor.region_size,
                  "By default, chosen from the size of the geometry");
  CLI::Option* production = command.add_flag(
      "--production", harbor.production,
      "Add an animation's furry crowd, woods, smoke and cloud, which grow with the size");
  add_parsed_option(
      command, "--time",
      [&harbor, &time = options->time](const std::string& text) {
        harbor.frame = static_cast<uint32_t>(parse_whole_number(text, 0, kLastHarborFrame));
        time = harbor.frame;
      },
      "The production's frame, at 24 a second (default: 0)")
      ->type_name("N")
      ->needs(production);
  options->threads.add_to(command);
  command.footer(
      "The same options make the same scene on any machine. Its shots are waterfront, aerial,\n"
      "street, market and dusk. With --production it also has regatta, tavern, fur, cloud and "
      "grove.");
  command.callback([options] { generate(*options); });
}

}  // namespace ferry
