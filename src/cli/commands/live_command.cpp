#include <thread>

#include "base/system/notes.h"
#include "cli/commands/commands.h"
#include "cli/commands/session_scene.h"
#include "cli/ops/signals.h"
#include "cli/options/artist_option.h"
#include "cli/options/finishing_options.h"
#include "cli/options/options.h"
#include "import/bake_files.h"
#include "import/shot_files.h"
#include "live/live_server.h"

namespace ferry {
namespace {

constexpr std::chrono::milliseconds kPollPeriod{10};

struct LiveOptions : SessionScene::Options {
  FinishingOptions finishing;
  ArtistOption artist;
  uint16_t port = 0;
};

Session::Options session_options(const LiveOptions& options, SessionScene& scene) {
  const std::filesystem::path file = scene.shot_file();
  const auto files = std::make_shared<ShotFileCache>();
  const auto read_shot = [&scene, file, files](std::string_view text) {
    LoadedShot loaded = scene.read(ShotText(std::string(text), file));
    loaded.files = files->load(loaded.shot, file.parent_path());
    return loaded;
  };
  const auto read_final = [&scene, file](std::string_view text) {
    LoadedShot loaded = scene.read_anew(ShotText(std::string(text), file));
    loaded.files = ShotFileCache().load(loaded.shot, file.parent_path());
    return loaded;
  };
  pb::SubmitRequest order;
  order.set_artist(options.artist.name());
  // With another name than `ferry submit` would give it, --supersede does not take it for a try.
  const ChosenShot chosen{.name = file, .is_from_file = true};
  order.set_shot_name(chosen.label(options.import.frame) + " (live)");
  const auto name_final = [chosen, time = options.import.frame](pb::SubmitRequest& request) {
    request.set_shot_name(chosen.label(time));
    request.set_shot_source(chosen.source(time));
  };
  return {file,
          read_shot,
          [files, &scene] { return scene.poll() || files->poll(); },
          [files] { files->stop_watching(); },
          std::move(order),
          std::filesystem::path(options.scene).filename(),
          options.finishing.view(),
          read_final,
          name_final};
}

[[noreturn]] void serve(SessionScene& scene, Session& session, LiveServer& server,
                        const std::filesystem::path& file) {
  print_note("Open this in a browser. Each save of {} renders again, and Ctrl-C ends it.\n",
             file.string());
  fmt::print("{}\n", server.url());
  std::fflush(stdout);
  // Whatever may wait for the farm has a thread of its own, so that it never holds up an edit.
  const std::jthread errands([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kPollPeriod)) {
      scene.keep_up();
      session.follow_leader();
    }
  });
  while (true) {
    for (const std::string& warning : session.poll_file()) print_note("warning: {}\n", warning);
    server.release_old_waiters();
    std::this_thread::sleep_for(kPollPeriod);
  }
}

void live(const LiveOptions& options) {
  check_import_options(options.scene, options.import);
  SessionScene scene(options);
  const std::filesystem::path file = scene.shot_file();
  Session session(options.farm.connect(FarmOption::Waiting::kForEver).options(),
                  session_options(options, scene));
  LiveServer server(session, options.port);
  const auto close = [&] {
    if (const std::string note = session.close(); !note.empty()) print_note("\n{}\n", note);
  };
  const OnInterruption farewell(close);
  try {
    serve(scene, session, server, file);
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
