#include <memory>

#include "base/error.h"
#include "cli/commands/commands.h"
#include "render/image/exr.h"
#include "render/image/image_difference.h"

namespace ferry {
namespace {

struct DiffOptions {
  std::string first;
  std::string second;
  std::vector<std::string> ignored_layers;
};

void diff(const DiffOptions& options) {
  Image first = read_exr(options.first);
  Image second = read_exr(options.second);
  for (const std::string& layer : options.ignored_layers) {
    first.remove_layer(layer);
    second.remove_layer(layer);
  }
  const std::vector<std::string> differences = describe_differences(first, second);
  if (differences.empty()) {
    fmt::print("Equal bit for bit: {} channels of {}x{} pixels.\n", first.channels.size(),
               first.window.width(), first.window.height());
    return;
  }
  fmt::print("{} and {} differ:\n", options.first, options.second);
  for (const std::string& line : differences) fmt::print("  {}\n", line);
  first.remove_layer(kDenoisedLayer);
  second.remove_layer(kDenoisedLayer);
  if (describe_differences(first, second).empty()) {
    fmt::print("All but the layer `{0}` is equal bit for bit. `--ignore {0}` leaves it out.\n",
               kDenoisedLayer);
  }
  throw CLI::RuntimeError(Failure::kExitCode);
}

}  // namespace

void add_diff_command(CLI::App& program) {
  const auto options = std::make_shared<DiffOptions>();
  CLI::App& command = *program.add_subcommand("diff", "Compare two EXR images bit for bit");
  command.add_option("A", options->first, "An EXR file")->type_name("FILE")->required();
  command.add_option("B", options->second, "Another")->type_name("FILE")->required();
  command
      .add_option("--ignore", options->ignored_layers,
                  "Leave out these layers, with commas between, such as denoised,albedo,normal")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("LAYER,");
  command.footer(
      "Exits with 0 if the windows and every channel are equal, 1 if not, and 2 if a file cannot\n"
      "be read. The headers' other attributes are not compared.");
  command.callback([options] { diff(*options); });
}

}  // namespace ferry
