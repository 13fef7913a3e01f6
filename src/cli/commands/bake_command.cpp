#include <chrono>
#include <memory>

#include "base/system/notes.h"
#include "base/system/resources.h"
#include "cli/commands/commands.h"
#include "cli/commands/local_scene.h"
#include "cli/options/options.h"
#include "import/bake_files.h"
#include "scene/scene_folder.h"

namespace ferry {
namespace {

struct BakeCommandOptions {
  std::vector<std::string> files;
  std::string output;
  BakeOptions bake{memory_limit() / 2};
  ImportOptions import;
  ThreadsOption threads;
};

void bake(const BakeCommandOptions& options) {
  const auto start = std::chrono::steady_clock::now();
  const std::vector<std::filesystem::path> files(options.files.begin(), options.files.end());
  for (const std::filesystem::path& file : files) check_import_options(file, options.import);
  const std::string output = numbered(options.output, options.import.frame);
  Warnings warnings;
  const BlobId id = bake_files(files, output, options.bake, warnings, options.import);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
  print_warnings(warnings);

  const SceneFolder scene(output);
  const SceneIndex& index = *scene.index();
  print_note("Baked {} into {} in {}: {} triangles, {} instances, {}. Its id is {}.\n",
             scene.name(), output, format_duration(elapsed.count()),
             format_count(static_cast<double>(index.counts().triangles)),
             format_count(static_cast<double>(index.counts().instances)),
             format_size(index.geometry_bytes() + index.texture_bytes()), id.hex());
}

}  // namespace

void add_bake_command(CLI::App& program) {
  const auto options = std::make_shared<BakeCommandOptions>();
  CLI::App& command =
      *program.add_subcommand("bake", "Turn a pbrt-v4, glTF or USD file into a scene");
  command.add_option("FILE", options->files, "A pbrt, glTF or USD file, or several")
      ->type_name("FILE")
      ->required();
  command
      .add_option("-o,--output", options->output, "The scene's folder; an old scene is replaced")
      ->type_name("DIR")
      ->required();
  add_bake_options(command, options->bake);
  add_import_options(command, options->import);
  options->threads.add_to(command);
  command.footer(
      "Several files must differ only in camera and lights. They become one scene, with a shot\n"
      "named after each. The result does not depend on --memory, --threads or the machine,\n"
      "but for the last bits of what USD's own library computes.");
  command.callback([options] { options->threads.run([&] { bake(*options); }); });
}

}  // namespace ferry
