#include <memory>

#include "cli/commands/commands.h"
#include "cli/commands/farm_scenes.h"
#include "cli/ops/signals.h"
#include "cli/options/farm_option.h"
#include "cli/options/options.h"
#include "import/bake_files.h"

namespace ferry {
namespace {

struct PushOptions {
  PushOrder order;
  FarmOption farm;
};

ReaderPlace parse_reader(std::string_view text) {
  const size_t slash = text.find('/');
  if (slash == std::string_view::npos)
    throw BadInput("'{}' is not of the form I/N, as 3/16 is", text);
  const uint64_t count = parse_whole_number(text.substr(slash + 1), 1, ReaderPlace::kMostReaders);
  const uint64_t index = parse_whole_number(text.substr(0, slash), 0, count - 1);
  return {static_cast<uint32_t>(index), static_cast<uint32_t>(count)};
}

void push(const PushOptions& options) {
  check_import_options(options.order.path, options.order.import);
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
  add_parsed_option(
      command, "--reader",
      [options](const std::string& text) { options->order.reader = parse_reader(text); },
      "Read only share I of the source's files; run this once for each I from 0 to N - 1")
      ->type_name("I/N");
  command.add_flag("--copies", options->order.bake.reads_copies,
                   "The readers have copies of the files, at one path and with their sizes and "
                   "modification times, and not one file system");
  add_bake_options(command, options->order.bake);
  add_import_options(command, options->order.import);
  options->farm.add_to(command);
  command.footer(
      "It sends only what the farm lacks, and returns once everything is on two workers' disks.\n"
      "A source file is read here, and baked by the workers into the very scene that `ferry bake`\n"
      "would give. After an edit, only the files that it touched are read, sent and baked again.\n"
      "Several readers share the reading, and each returns once the scene is held. One that dies\n"
      "can be run again, and the others take over its files if it stays silent for 15 s.\n"
      "A name means the last scene pushed under it.");
  command.callback([options] { push(*options); });
}

}  // namespace ferry
