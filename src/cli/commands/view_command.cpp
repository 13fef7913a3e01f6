#include <iostream>
#include <nlohmann/json.hpp>

#include "base/system/notes.h"
#include "base/system/temporary_file.h"
#include "cli/commands/commands.h"
#include "cli/commands/farm_scenes.h"
#include "cli/ops/signals.h"
#include "cli/options/artist_option.h"
#include "cli/options/options.h"
#include "cli/options/shot_options.h"
#include "import/default_shot.h"
#include "live/preview/previewer.h"
#include "shading/shot/shot_json.h"
#include "shading/shot/shot_size.h"

// The other half of a host's viewer, such as hosts/hydra. Each message is a line of JSON.
//
// A request has an `edit`, which rises from 1, the file of a `stage`, whether that `has_changed`
// since the last request, and a `resolution`. It may have a `time`, a `camera` and a `shot`.
//
// The first answer names a `folder` for the host's files, which lasts as long as this process does.
// `taken` says that the files of that edit are no longer needed. Every other answer has an `edit`,
// and one of these:
//   - a `failure`;
//   - its `progress`, whether it `is_over`, and any `trouble`;
//   - a `width` and a `height`. So many pixels follow, as floats of RGBA in rows from the top.
namespace ferry {
namespace {

struct ViewOptions {
  ImportOptions import;
  ShotOptions shot;
  FarmOption farm;
  ArtistOption artist;
};

// What lies outside a crop is clear.
std::vector<float> whole_frame_of(const Image& image) {
  std::vector<float> values(size_t{4} * image.width * image.height);
  size_t channel = 0;
  for (const char* name : {"R", "G", "B", "A"}) {
    const std::vector<float>& from = image.channels.at(name);
    for (uint32_t y = image.window.y0; y < image.window.y1; ++y) {
      for (uint32_t x = image.window.x0; x < image.window.x1; ++x)
        values[4 * (size_t{y} * image.width + x) + channel] = from[image.place_of(x, y)];
    }
    ++channel;
  }
  return values;
}

class HostView {
 public:
  explicit HostView(const ViewOptions& options)
      : options_(options),
        farm_(options.farm.connect(FarmOption::Waiting::kForEver)),
        previewer_(farm_, order_of(options),
                   {std::bind_front(&HostView::send_picture, this),
                    std::bind_front(&HostView::send_news, this)}) {
    farm_.expect_bulk_data();
    send({{"folder", folder_.path().string()}});
  }

  void take(const nlohmann::json& request) {
    const uint64_t edit = request.at("edit");
    try {
      previewer_.render({.number = edit, .whole = load(request), .keeps_its_size = true});
    } catch (const std::exception& error) {
      scene_.reset();
      send({{"edit", edit}, {"failure", error.what()}});
    }
    send({{"taken", edit}});
  }

  void close() {
    if (const std::string note = previewer_.close(); !note.empty()) print_note("{}\n", note);
  }

 private:
  using Clock = FarmClient::Clock;

  // A scene that no job uses may be removed from the farm, so it is not trusted for long.
  static constexpr std::chrono::seconds kIdleSceneLife{60};

  static pb::SubmitRequest order_of(const ViewOptions& options) {
    pb::SubmitRequest order;
    order.set_artist(options.artist.name());
    order.set_shot_name("a host's view");
    return order;
  }

  // A move of the host's own camera is only another shot, so the stage is not read for it.
  LoadedShot load(const nlohmann::json& request) {
    const ShotText text(request.value("shot", nlohmann::json::object()).dump(), "the host's view");
    ImportOptions given = options_.import;
    if (request.contains("time")) given.frame = request["time"].get<double>();
    given.camera = request.value("camera", "");
    const ImportOptions import = options_.shot.import_options_for(text, given);
    if (!scene_ || request.at("has_changed") || import.frame != frame_ ||
        import.camera != camera_ || Clock::now() - used_at_ > kIdleSceneLife) {
      camera_ = import.camera;
      frame_ = import.frame;
      FarmClient farm = options_.farm.connect();
      scene_ = push_for_a_job(farm, options_.farm,
                              {.path = request.at("stage").get<std::string>(),
                               .import = import,
                               .muted_warnings = {std::string(kNoCameraWarning)}});
    }
    used_at_ = Clock::now();

    Shot shot = options_.shot.read(text, scene_->shots, given).shot;
    const std::array<uint32_t, 2> size = request.at("resolution");
    set_resolution(shot, size[0], size[1]);
    shot.overscan = {};
    shot.aovs = {};
    check_shot(shot, "the host's view");
    scene_->check(shot, "the host's view");
    return {.shot = std::move(shot),
            .scene = std::make_shared<const LiveScene>(
                LiveScene{scene_->id, scene_->name, scene_->source})};
  }

  void send_picture(const Edit& edit, const Picture& picture, bool) {
    const Image& image = picture.image;
    send({{"edit", edit.number}, {"width", image.width}, {"height", image.height}},
         whole_frame_of(image));
  }

  void send_news(const Edit& edit, const Previewer::News& news) {
    if (news.is_over && news.progress < 1)
      return send({{"edit", edit.number}, {"failure", news.trouble}});
    send({{"edit", edit.number},
          {"progress", news.progress},
          {"is_over", news.is_over},
          {"trouble", news.trouble}});
  }

  // If the host has gone, the end of the requests says so.
  void send(const nlohmann::json& answer, std::span<const float> pixels = {}) {
    const std::string line = answer.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    const std::lock_guard lock(mutex_);
    std::cout << line << '\n' << text_of(bytes_of(pixels)) << std::flush;
  }

  const ViewOptions& options_;
  const TemporaryDraft folder_;
  FarmClient farm_;
  std::mutex mutex_;
  std::optional<SceneOutline> scene_;
  std::optional<double> frame_;  // These two are those that the scene was read with.
  std::string camera_;
  Clock::time_point used_at_;
  Previewer previewer_;  // Last, because its threads use the rest.
};

void serve_a_host(const ViewOptions& options) {
  HostView view(options);
  const OnInterruption farewell([&] { view.close(); });
  std::cin.tie(nullptr);
  try {
    for (std::string line; std::getline(std::cin, line);) view.take(nlohmann::json::parse(line));
  } catch (const nlohmann::json::exception& error) {
    throw BadInput("that is no request of a host: {}", error.what());
  }
  view.close();
}

}  // namespace

void add_view_command(CLI::App& program) {
  const auto options = std::make_shared<ViewOptions>();
  CLI::App& command =
      *program.add_subcommand("view", "Render what a host's viewer asks for on standard input");
  options->shot.add_to(command);
  options->artist.add_to(command);
  options->farm.add_to(command);
  add_import_options(command, options->import);
  for (const char* hosts : {"--shot", "--resolution", "--crop", "--aovs", "--camera", "--time"})
    command.remove_option(command.get_option(hosts));
  command.footer("The Hydra delegate runs this, with the options of its setting ferry:options.");
  command.callback([options] { serve_a_host(*options); });
}

}  // namespace ferry
