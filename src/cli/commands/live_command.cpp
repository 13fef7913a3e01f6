#include <thread>

#include "base/system/notes.h"
#include "cli/commands/commands.h"
#include "cli/commands/farm_scenes.h"
#include "cli/ops/signals.h"
#include "cli/options/artist_option.h"
#include "cli/options/finishing_options.h"
#include "cli/options/options.h"
#include "cli/options/shot_options.h"
#include "client/farm_blob_source.h"
#include "import/bake_files.h"
#include "import/shot_files.h"
#include "live/glowing_objects.h"
#include "live/live_server.h"

namespace ferry {
namespace {

constexpr std::chrono::milliseconds kPollPeriod{10};

struct LiveOptions {
  std::string scene;
  ImportOptions import;
  ShotOptions shot;
  FinishingOptions finishing;
  ArtistOption artist;
  FarmOption farm;
  uint16_t port = 0;
};

// Only now may a silent farm end the command. Later, an outage of any length is waited out.
SceneOutline find_scene(const LiveOptions& options) {
  FarmClient farm = options.farm.connect();
  if (is_local_scene(options.scene)) {
    const auto check = [&](std::span<const NamedShot> shots) { options.shot.file(shots); };
    return push_for_a_job(farm, options.farm,
                          {.path = options.scene,
                           .import = options.shot.import_options(options.import),
                           .check_shots = check,
                           .muted_warnings = options.shot.moot_warnings()});
  }
  SceneOutline scene = find_on_farm(farm, options.farm, options.scene);
  if (scene.is_removed) throw BadInput("scene {} has been removed, and takes no new job", scene.id);
  return scene;
}

Session::Options session_options(const LiveOptions& options, const SceneOutline& scene) {
  const std::filesystem::path file = options.shot.file(scene.shots);
  const auto files = std::make_shared<ShotFileCache>();
  const auto read = [&, file, files](const ShotOptions& given, std::string_view text) {
    LoadedShot loaded{given.read(text, scene.shots)};
    scene.check(loaded.shot, file);
    loaded.files = files->load(loaded.shot, file.parent_path());
    return loaded;
  };
  pb::SubmitRequest order;
  order.set_scene(scene.id);
  order.set_scene_name(scene.name);
  order.set_artist(options.artist.name());
  // With another name than `ferry submit` would give it, --supersede does not take it for a try.
  const std::string label = ChosenShot{.name = file, .is_from_file = true}.label();
  order.set_shot_name(label + " (live)");
  FarmClient farm = options.farm.connect();
  return {file,
          std::bind_front(read, std::cref(options.shot)),
          [files] { return files->poll(); },
          [files] { files->stop_watching(); },
          std::move(order),
          std::filesystem::path(options.scene).filename(),
          scene.names.objects,
          options.finishing.view(),
          [read, file](std::string_view text) { return read(ShotOptions(file), text); },
          label,
          sampled_emitters(*FarmBlobSource(farm, scene.index).index())};
}

[[noreturn]] void serve(Session& session, LiveServer& server, const std::filesystem::path& file) {
  print_note("Open this in a browser. Each save of {} renders again, and Ctrl-C ends it.\n",
             file.string());
  fmt::print("{}\n", server.url());
  std::fflush(stdout);
  while (true) {
    for (const std::string& warning : session.poll_file()) print_note("warning: {}\n", warning);
    server.release_old_waiters();
    std::this_thread::sleep_for(kPollPeriod);
  }
}

void live(const LiveOptions& options) {
  check_import_options(options.scene, options.import);
  const SceneOutline scene = find_scene(options);
  Session session(options.farm.connect(FarmOption::Waiting::kForEver).options(),
                  session_options(options, scene));
  LiveServer server(session, options.port);
  const auto close = [&] {
    if (const std::string note = session.close(); !note.empty()) print_note("\n{}\n", note);
  };
  const OnInterruption farewell(close);
  try {
    serve(session, server, options.shot.file(scene.shots));
  } catch (...) {
    close();
    throw;
  }
}

}  // namespace

void add_live_command(CLI::App& program) {
  const auto options = std::make_shared<LiveOptions>();
  CLI::App& command =
      *program.add_subcommand("live", "Light a shot in a browser, and see each change at once");
  command.add_option("SCENE", options->scene, "As for `ferry submit`")
      ->type_name("NAME|PATH")
      ->required();
  options->shot.add_to(command);
  command.get_option("--shot")
      ->description("The shot file to follow and to save to. It need not exist yet")
      ->type_name("FILE.json")
      ->required();
  command.remove_option(command.get_option("--aovs"));
  command
      .add_option("--port", options->port, "Of the page, on 127.0.0.1 (default: any that is free)")
      ->type_name("N");
  options->finishing.add_view_options_to(command);
  options->artist.add_to(command);
  options->farm.add_to(command);
  add_import_options(command, options->import);
  command.footer("Options such as --spp change what is shown, but are never saved in the file.");
  command.callback([options] { live(*options); });
}

}  // namespace ferry
