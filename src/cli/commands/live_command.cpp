#include <atomic>
#include <mutex>
#include <thread>

#include "base/system/notes.h"
#include "base/system/stamp.h"
#include "cli/commands/commands.h"
#include "cli/commands/farm_scenes.h"
#include "cli/commands/local_scene.h"
#include "cli/ops/signals.h"
#include "cli/options/artist_option.h"
#include "cli/options/finishing_options.h"
#include "cli/options/options.h"
#include "cli/options/shot_options.h"
#include "client/farm_blob_source.h"
#include "import/bake_files.h"
#include "import/shot_files.h"
#include "import/source_choices.h"
#include "live/glowing_objects.h"
#include "live/live_server.h"

namespace ferry {
namespace {

constexpr std::chrono::milliseconds kPollPeriod{10};
constexpr std::chrono::seconds kFirstPause{1};
constexpr std::chrono::seconds kLongestPause{30};

struct LiveOptions {
  std::string scene;
  ImportOptions import;
  ShotOptions shot;
  FinishingOptions finishing;
  ArtistOption artist;
  FarmOption farm;
  uint16_t port = 0;
};

// The scene that a shot file is laid over. A source file is read as that shot asks, and so again
// when the shot's shutter is edited, or the source is saved.
class SessionScene {
 public:
  explicit SessionScene(const LiveOptions& options) : options_(options) {
    find(options.shot.import_options(options.import));
  }

  const SceneOutline& outline() const { return outline_; }
  void mark_stale() { is_stale_ = true; }
  // Pushes the source if it has been saved, and again later if that fails, since it may name a file
  // that is being saved too. It may take long, so it alone is called without the session's lock.
  void push_if_saved() {
    if (!is_source_) return;
    const std::lock_guard lock(finding_);
    const uint64_t now = stamp();
    if (now == 0 || (now == stamp_ && FarmClient::Clock::now() < retry_at_)) return;
    pause_ = now == stamp_ ? std::min(2 * pause_, kLongestPause) : kFirstPause;
    stamp_ = now;
    retry_at_ = kNever;
    try {
      pushed_ = fetch(import_);
      trouble_ = nullptr;
    } catch (const std::exception&) {
      trouble_ = std::current_exception();
      retry_at_ = FarmClient::Clock::now() + pause_;
    }
    has_news_ = true;
  }
  // Whether a saved source has been pushed. Throws why it could not be. Each is reported once.
  bool poll() {
    const std::unique_lock lock(finding_, std::try_to_lock);
    if (!lock.owns_lock() || !has_news_) return false;
    has_news_ = false;
    if (pushed_) take(std::move(*pushed_));
    if (trouble_) std::rethrow_exception(trouble_);
    return true;
  }

  // The shot still names its images by their paths.
  LoadedShot read(const ShotOptions& given, const ShotText& text) {
    const ImportOptions wanted = given.import_options_for(text, options_.import);
    const bool is_read_otherwise = (is_animated_ && !wanted.has_shutter_of(import_)) ||
                                   choices_in(wanted) != choices_in(import_);
    if (is_stale_ || (is_source_ && is_read_otherwise)) find(wanted);
    LaidShot laid = given.read(text, outline_.shots, options_.import, !is_source_);
    return {.shot = std::move(laid.shot),
            .scene = scene_,
            .origins = std::move(laid.origins),
            .frame = laid.frame,
            .up_axis = laid.up_axis};
  }

 private:
  static constexpr auto kNever = FarmClient::Clock::time_point::max();

  struct Found {
    SceneOutline outline;
    std::shared_ptr<const LiveScene> scene;
  };

  uint64_t stamp() const { return Stamp::of_file(options_.scene).exact; }

  void find(const ImportOptions& import) {
    const std::lock_guard lock(finding_);
    is_stale_ = false;  // If this fails, the artist goes on with the scene as it was.
    take(fetch(import));
    import_ = import;
    trouble_ = nullptr;
  }

  void take(Found found) {
    outline_ = std::move(found.outline);
    scene_ = std::move(found.scene);
    pushed_.reset();
  }

  // Only this gives up on a silent farm. Otherwise an outage of any length is waited out.
  Found fetch(const ImportOptions& import) {
    FarmClient farm = options_.farm.connect();
    const auto check = [&](std::span<const NamedShot> shots) { options_.shot.file(shots); };
    SceneOutline found = is_source_ || is_local_scene(options_.scene)
                             ? push_for_a_job(farm, options_.farm,
                                              {.path = options_.scene,
                                               .import = import,
                                               .check_shots = check,
                                               .muted_warnings = options_.shot.moot_warnings(),
                                               .on_animated = [&] { is_animated_ = true; }})
                             : find_on_farm(farm, options_.farm, options_.scene);
    if (found.is_removed && !is_local_scene(options_.scene))
      throw BadInput("scene {} has been removed, and takes no new job", found.id);
    auto scene = std::make_shared<const LiveScene>(
        LiveScene{found.id, found.name, found.source, found.names.objects,
                  sampled_emitters(*FarmBlobSource(farm, found.index).index())});
    return {std::move(found), std::move(scene)};
  }

  const LiveOptions& options_;
  const bool is_source_ = is_local_source(options_.scene);
  uint64_t stamp_ = is_source_ ? stamp() : 0;
  std::atomic<bool> is_animated_ = false;
  bool is_stale_ = false;
  ImportOptions import_;  // With which it was last read.
  SceneOutline outline_;
  std::shared_ptr<const LiveScene> scene_;

  std::mutex finding_;  // It is held for each `fetch`, to change `import_`, and for all below.
  FarmClient::Clock::time_point retry_at_ = kNever;
  std::chrono::seconds pause_ = kFirstPause;
  bool has_news_ = false;
  std::optional<Found> pushed_;
  std::exception_ptr trouble_;
};

Session::Options session_options(const LiveOptions& options, SessionScene& scene) {
  const std::filesystem::path file = options.shot.file(scene.outline().shots);
  const auto files = std::make_shared<ShotFileCache>();
  const auto read = [&, file, files](const ShotOptions& given, std::string_view text) {
    LoadedShot loaded = scene.read(given, ShotText(std::string(text), file));
    scene.outline().check(loaded.shot, file);
    loaded.files = files->load(loaded.shot, file.parent_path());
    return loaded;
  };
  const auto read_final = [&scene, read, file](std::string_view text) {
    scene.mark_stale();
    return read(ShotOptions(file), text);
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
          std::bind_front(read, std::cref(options.shot)),
          [files, &scene] { return files->poll() || scene.poll(); },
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
  while (true) {
    scene.push_if_saved();
    for (const std::string& warning : session.poll_file()) print_note("warning: {}\n", warning);
    server.release_old_waiters();
    std::this_thread::sleep_for(kPollPeriod);
  }
}

void live(const LiveOptions& options) {
  check_import_options(options.scene, options.import);
  SessionScene scene(options);
  const std::filesystem::path file = options.shot.file(scene.outline().shots);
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
