#include "cli/commands/farm_scenes.h"

#include <fmt/format.h>

#include "base/units.h"
#include "cli/commands/local_scene.h"
#include "cli/output/progress_bar.h"
#include "client/bake/farm_bake.h"
#include "client/jobs.h"

namespace ferry {
namespace {

// It is worth saying, since more workers would shorten it, and more readers would not.
constexpr std::chrono::seconds kLongCopying{3};

using Push = std::function<pb::SceneInfo(const OnUploadProgress&)>;

struct Pushed {
  pb::SceneInfo scene;
  UploadProgress sent;
};

// Nothing is sent if the order has no need to.
Pushed push_with_progress(FarmClient& farm, const PushOrder& order, const BlobId& id,
                          const Push& push) {
  if (!order.even_if_held) {
    const pb::FarmInfo seen = look_up_farm(farm);
    for (const pb::SceneInfo& scene : seen.scenes()) {
      if (scene.id() == id.hex() && scene.held() && !scene.removed()) return {scene};
    }
  }
  ProgressBar bar("Pushing");
  Pushed pushed;
  pushed.scene = push([&](const UploadProgress& progress) {
    pushed.sent = progress;
    bar.update(progress.fraction, format_size(progress.sent_bytes) + " sent");
  });
  bar.finish();
  if (!pushed.scene.replaces().empty()) {
    fmt::print(stderr, "The name '{}' now means this scene, and no longer scene {}.\n",
               pushed.scene.name(), pushed.scene.replaces());
  }
  return pushed;
}

void report(const PushOrder& order, const Pushed& pushed, const BakeProgress& baked = {}) {
  const uint64_t sent = pushed.sent.sent_bytes + baked.sent_bytes;
  if (sent == 0) {
    if (order.even_if_held) fmt::print(stderr, "Sent nothing: the farm had it all.\n");
    return;
  }
  const uint64_t whole = pushed.scene.geometry_bytes() + pushed.scene.texture_bytes();
  const std::string work = baked.sent_bytes == 0
                               ? fmt::format("in {} blobs. Workers", pushed.sent.sent_blobs)
                               : fmt::format("of source and index. Workers baked {} and",
                                             format_size(baked.baked_bytes));
  fmt::print(stderr, "Sent {} {} copied {} among them, for a scene of {}.\n", format_size(sent),
             work, format_size(pushed.sent.copied_bytes), format_size(whole));
}

void report_reading(const PushOrder& order, const BakeProgress& baked) {
  if (!order.even_if_held || baked.files == 0) return;
  fmt::print(stderr, "Read {} of {} mesh and image files.\n", baked.files_read, baked.files);
}

pb::SceneInfo push_baked_here(FarmClient& farm, const PushOrder& order) {
  const LocalScene local(order.path, order.bake, order.import, order.muted_warnings);
  const SceneFolder& folder = local.folder();
  if (local.is_animated()) order.on_animated();
  order.check_shots(folder.index()->shots());
  const Pushed pushed =
      push_with_progress(farm, order, folder.index()->id(), [&](const OnUploadProgress& show) {
        return push_scene(farm, folder, order.name.empty() ? folder.name() : order.name, show);
      });
  report(order, pushed);
  return pushed.scene;
}

// Two sources may share every mesh and image file, and their readers must still not meet.
uint64_t purpose_of(const PushOrder& order, const std::string& name) {
  const ImportOptions& import = order.import;
  return hash_text(fmt::format("{}\n{}\n{}\n{}\n{}\n{}\n{}\n{}", name,
                               std::filesystem::absolute(order.path).lexically_normal().string(),
                               import.frame ? fmt::to_string(*import.frame) : "",
                               fmt::join(import.variants, "\n"), import.camera, import.animation,
                               import.frames_per_second, import.leave_out_unreadable));
}

std::optional<pb::SceneInfo> push_baked_there(FarmClient& farm, const PushOrder& order,
                                              const BakeOptions& options) {
  Warnings warnings(order.muted_warnings);
  SourceFiles files({&order.path, 1}, warnings, order.import);
  std::once_flag checked;
  const auto pour = [&](SceneSink& sink) {
    files.pour(sink);
    if (files.is_animated()) order.on_animated();
    std::call_once(checked, [&] { order.check_shots(files.draft_shots()); });
  };
  const TemporaryDraft scratch;
  ProgressBar bar("Baking");
  const std::string name = order.name.empty() ? files.scene_name() : order.name;
  ReaderGroup readers(farm, order.reader, purpose_of(order, name), [](const std::string& warning) {
    fmt::print(stderr, "warning: {}\n", warning);
  });
  FarmBake bake(farm, readers, {order.path.string(), pour, scratch.path()}, options,
                [&](const BakeProgress& progress) {
                  bar.update(progress.fraction, fmt::format("{}, {} sent", progress.activity,
                                                            format_size(progress.sent_bytes)));
                });
  std::optional<SceneDescription> scene = bake.bake();
  bar.finish();
  if (const std::optional<pb::SceneInfo> pushed = bake.pushed_by_another()) {
    report_reading(order, bake.progress());
    fmt::print(stderr, "Sent {} of source.\n", format_size(bake.progress().sent_bytes));
    return pushed;
  }
  if (!scene) {
    if (readers.count() > 1) throw BadInput("{}; push it without --reader", bake.obstacle());
    fmt::print(stderr, "warning: {}; baking the scene on this machine instead\n", bake.obstacle());
    return std::nullopt;
  }
  files.add_shots(*scene);
  print_warnings(warnings);
  order.check_shots(scene->shots);

  const auto baked_at = FarmClient::Clock::now();
  Bytes index = encode_index(std::move(*scene));
  const Pushed pushed = push_with_progress(
      farm, order, BlobId::of(index),
      [&](const OnUploadProgress& show) { return bake.push(std::move(index), name, show); });
  bake.finish(pushed.scene);
  if (const FarmClient::Seconds copying = FarmClient::Clock::now() - baked_at;
      copying > kLongCopying)
    fmt::print(stderr, "The second copy took {} of this push.\n", format_duration(copying.count()));
  report_reading(order, bake.progress());
  if (readers.count() > 1) {
    // This reader does not know what the others have sent, or have had baked.
    fmt::print(stderr, "Sent {} of source.\n", format_size(bake.progress().sent_bytes));
  } else {
    report(order, pushed, bake.progress());
  }
  return pushed.scene;
}

}  // namespace

pb::SceneInfo push_from_disk(FarmClient& farm, const PushOrder& order) {
  if (is_source_file(order.path) && std::filesystem::is_regular_file(order.path)) {
    BakeOptions options = order.bake;
    options.already_held = resident_bytes() + BakeRound::kLeastMemory;
    const std::optional<pb::SceneInfo> scene =
        tbb::task_arena(options.affordable_threads()).execute([&] {
          limit_allocator_slack(options.memory);
          return push_baked_there(farm, order, options);
        });
    if (scene) return *scene;
    release_free_memory();
  }
  if (order.reader.count > 1)
    throw BadInput("{}: --reader needs a source file", order.path.string());
  return push_baked_here(farm, order);
}

bool is_local_scene(const std::string& scene) {
  return SceneFolder::exists_at(scene) || (is_source_file(scene) && std::filesystem::exists(scene));
}

SceneOutline find_on_farm(FarmClient& farm, const FarmOption& option, const std::string& scene) {
  if (std::optional<SceneOutline> found = SceneOutline::look_up(farm, scene))
    return std::move(*found);
  throw BadInput(
      "{}: is not a baked folder, a {} file, or a scene on the farm; {} lists "
      "those",
      scene, source_endings(), option.suggest("scenes"));
}

std::string describe_scene(const std::string& name, uint64_t triangles, size_t regions,
                           const std::string& id) {
  return fmt::format("{}: {} triangles in {} regions, scene {}", name,
                     format_count(static_cast<double>(triangles)), regions, id);
}

void announce_scene(const pb::SceneInfo& scene) {
  fmt::print("{}\n", describe_scene(scene.name(), scene.triangles(), scene.regions(), scene.id()));
  warn_of_one_copy(scene.copies(), "the scene");
}

void warn_of_one_copy(uint32_t copies, std::string_view what) {
  if (copies > 1) return;
  fmt::print(stderr,
             "warning: this farm keeps one copy of {}, which goes if a disk does; a worker "
             "in another failure domain would keep a second\n",
             what);
}

}  // namespace ferry
