#include <pwd.h>
#include <unistd.h>

#include <memory>

#include "base/resources.h"
#include "cli/commands.h"
#include "cli/delivery.h"
#include "cli/farm_scenes.h"
#include "cli/local_scene.h"
#include "cli/shot_options.h"
#include "cli/signals.h"
#include "client/jobs.h"
#include "import/bake_files.h"
#include "shading/shot_json.h"

namespace ferry {
namespace {

struct SubmitOptions {
  std::string scene;
  ShotOptions shot;
  Delivery delivery;
  bool detach = false;
  bool supersede = false;
  std::string artist;
  int32_t priority = 0;
  std::string request_key;
  FarmOption farm;
};

struct Order {
  std::string scene;  // The id, as a name could come to mean another scene between two tries.
  ChosenShot shot;
};

std::string user_name() {
  if (const passwd* user = ::getpwuid(::getuid())) return user->pw_name;
  return std::to_string(::getuid());
}

// A folder or file that is no scene does not hide the farm's scene of that name.
bool is_local(const std::string& scene) {
  return SceneFolder::exists_at(scene) || (is_source_file(scene) && std::filesystem::exists(scene));
}

bool holds(FarmClient& farm, const std::string& id) {
  return std::ranges::any_of(look_up_farm(farm).scenes(), [&](const pb::SceneInfo& scene) {
    return scene.id() == id && scene.held();
  });
}

// The shot is checked first, so that a slip costs no upload. A scene that is held is not pushed
// even for form's sake, since a push takes over a name.
Order order_from_disk(FarmClient& farm, const SubmitOptions& options) {
  const LocalScene local(options.scene, memory_limit() / 2);
  ChosenShot shot = options.shot.choose(local.folder().index()->shots());
  const std::string id = local.folder().index()->id().hex();
  if (!holds(farm, id)) {
    const PushedScene pushed = push_with_progress(farm, local.folder(), local.folder().name());
    fmt::print(stderr, "{}\n", describe_sent(pushed.sent));
  }
  return {id, std::move(shot)};
}

Order order_from_farm(FarmClient& farm, const SubmitOptions& options) {
  pb::ApiRequest request;
  request.mutable_scene()->set_scene(options.scene);
  pb::ApiResponse response = farm.ask(request);
  if (response.status() == pb::ApiResponse::NOT_FOUND) {
    throw BadInput(
        "{}: is not a baked folder, a .pbrt, .gltf or .glb file, or a scene on the farm; {} lists "
        "those",
        options.scene, options.farm.suggest("status"));
  }
  const pb::SceneInfo scene = FarmClient::accepted(std::move(response)).scene();
  if (scene.shots().empty()) {
    throw RefusedForNow("the farm cannot read scene '{}' for now; pushing it again will mend that",
                        options.scene);
  }
  std::vector<NamedShot> shots;
  for (const pb::SceneInfo::Shot& shot : scene.shots()) shots.push_back({shot.name(), shot.json()});
  return {scene.id(), options.shot.choose(shots)};
}

uint32_t place_order(FarmClient& farm, const Order& order, const SubmitOptions& options) {
  pb::SubmitRequest request;
  request.set_request_key(options.request_key.empty() ? draw_request_key() : options.request_key);
  request.set_scene(order.scene);
  request.set_shot(shot_to_json(order.shot.shot));
  request.set_artist(options.artist.empty() ? user_name() : options.artist);
  request.set_priority(options.priority);
  if (!order.shot.is_from_file) request.set_shot_name(order.shot.name);
  if (options.supersede) request.set_supersedes(previous_try(look_up_farm(farm), request));
  const OnInterruption note = say_if_interrupted(
      fmt::format("The farm may have the job. Submit with --request-key {} to get it once only.",
                  request.request_key()));
  const pb::JobInfo job = submit_job(farm, std::move(request), order.shot.files);
  warn_of_one_copy(job.copies(), "the job and its scene");
  return job.job();
}

void submit(const SubmitOptions& options) {
  auto start = FarmClient::Clock::now();
  options.delivery.check_outputs();
  FarmClient farm = options.farm.connect(options.detach ? FarmOption::Waiting::kForAWhile
                                                        : FarmOption::Waiting::kForEver);
  const bool local = is_local(options.scene);
  const Order order = local ? order_from_disk(farm, options) : order_from_farm(farm, options);
  if (local) start = FarmClient::Clock::now();

  const uint32_t job = place_order(farm, order, options);
  if (options.detach) return fmt::print("{}\n", job);
  fmt::print(stderr, "Submitted job {}.\n", job);
  options.delivery.await(farm, options.farm, job, start);
}

}  // namespace

void add_submit_command(CLI::App& program) {
  const auto options = std::make_shared<SubmitOptions>();
  CLI::App& command = *program.add_subcommand("submit", "Render a frame on a farm");
  command
      .add_option("SCENE", options->scene,
                  "The name or id of a scene on the farm; or a baked folder, or a .pbrt, .gltf or "
                  ".glb file, which is pushed as needed")
      ->type_name("NAME|PATH")
      ->required();
  options->delivery.add_to(command);
  command
      .add_flag("--detach", options->detach, "Print the job's number and return; see `ferry wait`")
      ->excludes("--output", "--stats");
  options->shot.add_to(command);
  command
      .add_option(
          "--artist", options->artist,
          "Whose job it is (default: your user name). With a token, it is always the token's")
      ->type_name("NAME");
  command
      .add_option("--priority", options->priority,
                  "Among your own jobs, higher goes first (default: 0)")
      ->type_name("N");
  command.add_flag(
      "--supersede", options->supersede,
      "Cancel your previous try, if this one is accepted: your latest job on a scene of this "
      "name with the same --shot. All shot files count as the same");
  command
      .add_option("--request-key", options->request_key,
                  "Submits with the same key are one job, so that a script may safely try again")
      ->type_name("TEXT");
  options->farm.add_to(command);
  command.footer(
      "The image equals that of `ferry render`, bit for bit. Ctrl-C leaves the job running.");
  command.callback([options] { submit(*options); });
}

}  // namespace ferry
