#include <deque>
#include <memory>

#include "base/system/notes.h"
#include "cli/commands/commands.h"
#include "cli/commands/farm_scenes.h"
#include "cli/commands/local_scene.h"
#include "cli/commands/order_options.h"
#include "cli/commands/sequence_sender.h"
#include "cli/options/options.h"
#include "cli/options/shot_options.h"
#include "cli/options/versions_option.h"
#include "client/jobs.h"
#include "import/bake_files.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

using Clock = FarmClient::Clock;

// Enough for each frame to fill the last one's tail, and few enough to leave room for a draft.
constexpr size_t kFramesAhead = 3;
constexpr int kMostPushesOfAFrame = 5;

struct SubmitOptions {
  std::string scene;
  ImportOptions import;
  ShotOptions shot;
  FramesOption frames;
  OrderOptions order;
  SequenceOptions sequence;
  VersionsOption versions;
  // This frees the farm from a try that the artist has given up. It is off because it cancels an
  // accepted job. Turn it on when trying one shot again and again.
  // journal/live-lighting.md uses the mechanism, and journal/bugs/supersede-cancels-other-shot.md
  // says which job it takes.
  bool supersede = false;
};

// The scene of each frame. An animated source file gives every frame its own. They are pushed under
// one name, so that the farm bakes and stores again only what differs from the frame before.
class FrameScenes {
 public:
  // The passes learn of their products from the first reading.
  FrameScenes(FarmClient& farm, const SubmitOptions& options, Passes& passes)
      : farm_(farm), options_(options), passes_(passes) {}

  bool has(FrameNumber frame) const {
    return scene_ && (!is_animated_ || options_.shot.reads_alike(options_.import, frame, frame_));
  }
  const SceneOutline& of(FrameNumber frame) {
    if (has(frame)) return *scene_;
    const SceneOutline scene = is_local_scene(options_.scene) ? push(frame) : find();
    if (frame && !is_local_source(options_.scene) && !scene.name_was_removed)
      options_.shot.source_version().add_answer(options_.scene, scene.id);
    if (passes_.all().size() > 1 && !has_checked_passes_) check_passes(scene, frame);
    scene_ = scene;
    frame_ = frame;
    return *scene_;
  }
  void forget() { scene_.reset(); }

 private:
  // So that a slip in the last pass costs no tracing of the first.
  void check_passes(const SceneOutline& scene, FrameNumber frame) {
    for (const Pass& pass : passes_.all()) {
      const ChosenShot chosen = options_.shot.choose(scene.shots, frame, pass.import(),
                                                     reading_of(options_.scene, options_.frames));
      scene.check(chosen.shot, chosen.name);
    }
    has_checked_passes_ = true;
  }

  SceneOutline find() {
    passes_.learn({});
    if (options_.order.may_be_a_retry()) {
      if (auto scene = SceneOutline::look_up(farm_, options_.scene)) return std::move(*scene);
      if (auto scene = find_by_removed_name(farm_, options_.scene)) return std::move(*scene);
    }
    return find_on_farm(farm_, options_.order.farm(), options_.scene);
  }

  SceneOutline push(FrameNumber frame) {
    const auto check = [&](std::span<const NamedShot> shots) {
      for (const Pass& pass : passes_.all()) options_.shot.choose(shots, frame, pass.import());
    };
    return push_for_a_job(farm_, options_.order.farm(),
                          {.path = options_.scene,
                           .import = options_.shot.import_options(options_.import, frame),
                           .check_shots = check,
                           .muted_warnings = options_.shot.moot_warnings(),
                           .on_animated = [&] { is_animated_ = true; },
                           .on_products = std::bind_front(&Passes::learn, &passes_)});
  }

  FarmClient& farm_;
  const SubmitOptions& options_;
  Passes& passes_;
  std::optional<SceneOutline> scene_;
  FrameNumber frame_;
  bool is_animated_ = false;
  bool has_checked_passes_ = false;
};

// It names the scene by its id, as a name could come to mean another scene between two tries.
SequenceSender::Frame request_for(const SceneOutline& scene, FrameNumber frame, const Pass& pass,
                                  const SubmitOptions& options) {
  ChosenShot chosen = options.shot.choose(scene.shots, frame, pass.import(),
                                          reading_of(options.scene, options.frames));
  options.order.finishing().request_layers(chosen.shot);
  note_origin(chosen.shot, options.scene, time_of(options.import, frame),
              options.shot.import_options(options.import, frame).shutter);
  scene.check(chosen.shot, chosen.name);
  pb::SubmitRequest request = options.order.request(frame);
  request.set_scene(scene.id);
  request.set_scene_name(scene.name);
  request.set_source(scene.source);
  request.set_name_was_removed(scene.name_was_removed);
  request.set_shot(shot_to_json(chosen.shot));
  // The frame of a sequence is no try, so a later --supersede must not take it for one.
  request.set_shot_name(chosen.label(options.import.frame) + (frame ? " (frames)" : ""));
  if (!frame) request.set_shot_source(chosen.source(options.import.frame));
  return {std::move(request), chosen.files};
}

// A pass, with the names of its own files.
struct PassOrder {
  const Pass& pass;
  OrderOptions order;
};

std::vector<PassOrder> orders_for(const Passes& passes, const SubmitOptions& options) {
  std::vector<PassOrder> orders;
  for (const Pass& pass : passes.all()) {
    orders.push_back({pass, options.order.of(pass, passes)});
    orders.back().order.delivery().check_outputs(options.frames.times(options.import));
  }
  options.order.delivery().require_apart(passes, options.frames.times(options.import));
  options.versions.learn(options.shot, options.scene, orders.front().order.delivery().output());
  return orders;
}

uint32_t place(FarmClient& farm, const SceneOutline& scene, FrameNumber frame, const PassOrder& own,
               const SubmitOptions& options) {
  auto [request, images] = request_for(scene, frame, own.pass, options);
  request.set_request_key(own.order.request(frame).request_key());
  options.versions.share(options.shot, options.scene, own.order.delivery().output());
  if (options.supersede) request.set_supersedes(previous_try(look_up_farm(farm), request));
  const pb::JobInfo job = own.order.place(farm, std::move(request), *images, frame);
  if (options.supersede) print_note("{}\n", fate_of_previous_try(farm, job));
  return job.job();
}

// Nothing keeps a scene on the farm between its push and its job, so one that someone removes just
// then is pushed again. `start` becomes the end of the last push.
uint32_t push_and_place(FarmClient& farm, FrameScenes& scenes, FrameNumber frame,
                        const PassOrder& own, const SubmitOptions& options,
                        Clock::time_point& start) {
  if (!is_local_scene(options.scene)) return place(farm, scenes.of(frame), frame, own, options);
  for (int pushes = 0; pushes < kMostPushesOfAFrame; ++pushes) {
    try {
      const SceneOutline& scene = scenes.of(frame);
      start = Clock::now();
      return place(farm, scene, frame, own, options);
    } catch (const NotOnTheFarm&) {
      scenes.forget();
    }
  }
  throw RefusedForNow("{}: its scene was removed from the farm each time that it was pushed",
                      options.scene);
}

void submit_sequence(const SubmitOptions& options) {
  Passes passes(options.scene, options.import);
  std::optional<SequenceSender> sender;
  const auto prepare = [&] {
    sender.emplace(options.sequence, options.frames, options.order, passes);
  };
  if (passes.can_name(options.sequence.write.value())) prepare();
  const Clock::time_point start = Clock::now();
  FarmClient farm = options.order.connect();
  FrameScenes scenes(farm, options, passes);
  if (!sender) {
    scenes.of(options.frames.frames().front());
    prepare();
  }
  const auto read = [&](size_t pass, int frame) {
    return request_for(scenes.of(frame), frame, passes.all()[pass], options);
  };
  const auto forget = [&] {
    scenes.forget();
    return is_local_scene(options.scene);
  };
  const std::vector<uint32_t> numbers =
      sender.value().send(farm, {read, [&](int frame) { return scenes.has(frame); }, forget});
  if (options.order.detaches()) fmt::print("{}\n", fmt::join(numbers, "\n"));
  for (const uint32_t number : numbers) options.order.await(farm, number, start);
}

// A refusal is final only if there is no frame of its own to wait for.
void submit(const SubmitOptions& options) {
  Passes passes(options.scene, options.import);
  std::vector<PassOrder> orders;
  if (options.order.delivery().can_be_named_by(passes)) orders = orders_for(passes, options);
  Clock::time_point start = Clock::now();
  FarmClient farm = options.order.connect_only();
  FrameScenes scenes(farm, options, passes);
  const std::vector<FrameNumber>& frames = options.frames.frames();
  if (orders.empty()) {
    options.versions.learn(options.shot, options.scene, "");
    scenes.of(frames.front());
    orders = orders_for(passes, options);
  }
  struct Placed {
    FrameNumber frame;
    const OrderOptions& order;
    uint32_t job;
    Clock::time_point at;
  };
  std::deque<Placed> placed;
  const auto deliver_oldest = [&] {
    const Placed& oldest = placed.front();
    oldest.order.await(farm, oldest.job, oldest.at, time_of(options.import, oldest.frame));
    placed.pop_front();
  };
  for (size_t next = 0; next < frames.size() * orders.size(); start = Clock::now()) {
    const FrameNumber frame = frames[next / orders.size()];
    const PassOrder& own = orders[next % orders.size()];
    try {
      const uint32_t job = push_and_place(farm, scenes, frame, own, options, start);
      placed.push_back({frame, own.order, job, start});
      ++next;
    } catch (const RefusedForNow& refusal) {
      if (placed.empty() && (next == 0 || !frame)) throw;
      if (placed.empty())
        throw RefusedForNow("from frame {} on: {}", frame.value(), refusal.what());
      deliver_oldest();
    } catch (const BadInput& error) {
      if (!placed.empty())
        print_note("Stopping after the frames that were accepted: {}\n", error.what());
      while (!placed.empty()) deliver_oldest();
      throw;
    }
    if (placed.size() > (options.order.detaches() ? 0 : kFramesAhead)) deliver_oldest();
  }
  while (!placed.empty()) deliver_oldest();
}

}  // namespace

void add_submit_command(CLI::App& program) {
  const auto options = std::make_shared<SubmitOptions>();
  CLI::App& command = *program.add_subcommand("submit", "Render a frame on a farm");
  command
      .add_option("SCENE", options->scene,
                  "The name or id of a scene on the farm; or a baked folder, or a pbrt, glTF or "
                  "USD file, which is baked and pushed as needed")
      ->type_name("NAME|PATH")
      ->required();
  options->order.add_to(command);
  options->shot.add_to(command);
  options->frames.add_to(command);
  add_import_options(command, options->import);
  command
      .add_flag(
          "--supersede", options->supersede,
          "Cancel your previous try, if this one is accepted: your latest job on this file or "
          "name with the same --shot and --time. A shot file goes by its whole path")
      ->excludes("--frames");
  options->sequence.add_to(command);
  options->versions.add_to(command, options->shot);
  command.footer(
      "The image equals that of `ferry render`, bit for bit. Ctrl-C leaves the job running.");
  command.callback([options] {
    options->order.delivery().check_for_a_new_shot();
    if (options->sequence.write) return submit_sequence(*options);
    submit(*options);
  });
}

}  // namespace ferry
