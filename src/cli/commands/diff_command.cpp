#include <memory>

#include "base/error.h"
#include "cli/commands/commands.h"
#include "render/image/deep_image.h"
#include "render/image/exr.h"
#include "render/image/exr_reader.h"
#include "render/image/image_difference.h"

namespace ferry {
namespace {

struct DiffOptions {
  std::string first;
  std::string second;
  std::vector<std::string> ignored_layers;
};

// It holds only a band of each image.
ImageDifference compare_files(ExrReader& one, ExrReader& other, Image first, Image second) {
  ImageDifference difference(first, second);
  if (!difference.have_one_window()) return difference;
  const uint32_t end = first.window.y1;
  const uint32_t height = min(rows_in_a_band(first, 1), rows_in_a_band(second, 1));
  for (PixelRect& rows = first.window; rows.y0 < end; rows.y0 = rows.y1) {
    rows.y1 = min(rows.y0 + height, end);
    second.window = rows;
    first.allocate();
    second.allocate();
    one.read(first);
    other.read(second);
    difference.add(first, second);
  }
  return difference;
}

void diff(const DiffOptions& options) {
  ExrReader one(options.first);
  ExrReader other(options.second);
  Image first = one.header();
  Image second = other.header();
  const bool is_deep = has_deep_channels(first);
  if (is_deep != has_deep_channels(second)) {
    fmt::print("{} and {} differ: only the {} is deep.\n", options.first, options.second,
               is_deep ? "first" : "second");
    throw CLI::RuntimeError(Failure::kExitCode);
  }
  for (const std::string& layer : options.ignored_layers) {
    first.remove_layer(layer);
    second.remove_layer(layer);
  }
  const ImageDifference difference = compare_files(one, other, first, second);
  const std::vector<std::string> lines = difference.lines();
  if (lines.empty()) {
    fmt::print("Equal bit for bit: {} of {}x{} pixels.\n",
               is_deep ? "the deep samples" : fmt::format("{} channels", first.channels.size()),
               first.window.width(), first.window.height());
    return;
  }
  fmt::print("{} and {} differ:\n", options.first, options.second);
  for (const std::string& line : lines) fmt::print("  {}\n", line);
  if (!difference.has_exact_difference()) {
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
      "be read. The headers' other attributes are not compared, nor how channels lie in parts.");
  command.callback([options] { diff(*options); });
}

}  // namespace ferry
