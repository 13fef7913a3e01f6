#include "cli/commands/farm_scenes.h"

#include <fmt/format.h>

#include <set>

#include "base/system/loader_pages.h"
#include "base/system/notes.h"
#include "base/units.h"
#include "cli/commands/local_scene.h"
#include "cli/commands/memo_check.h"
#include "cli/options/shot_options.h"
#include "cli/output/progress_bar.h"
#include "client/bake/farm_bake.h"
#include "client/jobs.h"
#include "protocol/probe/kernel_probe.h"

namespace ferry {
namespace {

// It is worth saying, since more workers would shorten it, and more readers would not.
constexpr std::chrono::seconds kLongCopying{3};

using Push = std::function<pb::SceneInfo(const OnUploadProgress&)>;

struct Pushed {
  pb::SceneInfo scene;
  UploadProgress sent;
};

std::string full_path_of(const PushOrder& order) {
  return (std::filesystem::absolute(order.path) / "").lexically_normal().parent_path();
}

// Farms keep a hash of this with each name, so its form must stay. What is allowed is no part of
// it.
std::string describe(const ImportOptions& import) {
  const auto& [frame, shutter, variants, camera, animation, frames_per_second, allowed,
               needs_vectors, forgoes_vectors, versions, passes, settings, layers, mattes_of_shot] =
      import;
  return fmt::format(
      "{}\n{}\n{}\n{}\n{}\nfalse{}{}{}{}", frame ? fmt::to_string(*frame) : "",
      fmt::join(variants, "\n"), camera, animation, frames_per_second,
      shutter ? fmt::format("\n{}", *shutter) : "", needs_vectors ? "\nvectors" : "",
      passes.empty() && settings.empty()
          ? ""
          : fmt::format("\n{}\n{}", fmt::join(passes, " "), settings),
      layers.empty()
          ? ""
          : fmt::format("\nlayers {}", fmt::join(std::set(layers.begin(), layers.end()), ",")));
}

// A file that is read with other options is another source. A folder is the same at every frame.
uint64_t source_of(const PushOrder& order) {
  const std::string options =
      describe(SceneFolder::exists_at(order.path) ? ImportOptions{} : order.import);
  return hash_text(full_path_of(order) + (options == describe({}) ? "" : "\n" + options));
}

// A file may be named by a hash, or by any bytes, but a scene may not.
Naming naming_of(const PushOrder& order, const std::string& own_name) {
  const std::string name = BlobId::parse(own_name) ? "scene-" + own_name : fit_for_a_farm(own_name);
  return {order.name.empty() ? name : order.name, source_of(order), order.is_for_a_job};
}

// Finds the scene that the name means to this client, with that name in full, and only its source.
std::optional<pb::SceneInfo> scene_named(const pb::FarmInfo& farm, const std::string& name) {
  for (const std::string& full : {full_name(farm, name), name}) {
    for (const pb::SceneInfo& scene : farm.scenes()) {
      for (int i = 0; i < min(scene.names_size(), scene.sources_size()); ++i) {
        if (scene.names(i) != full) continue;
        pb::SceneInfo found = scene;
        found.set_name(full);
        found.clear_sources();
        found.add_sources(scene.sources(i));
        return found;
      }
    }
  }
  return std::nullopt;
}

// Whether the path is also the farm's name for this scene. Throws if it is that of another.
bool is_also_its_name(FarmClient& farm, const PushOrder& order) {
  const std::string text = order.path;
  if (is_plainly_a_path(text)) return false;
  const std::optional<pb::SceneInfo> other = scene_named(look_up_farm(farm), text);
  if (!other) return false;
  if (other->sources(0) == source_of(order) ||
      other->sources(0) == source_of({.path = order.path}) ||
      (SceneFolder::exists_at(text) && SceneFolder(text).index()->id().hex() == other->id()))
    return true;
  throw BadInput(
      "{0}: is here, and is also the name of another scene on the farm; give ./{0} for this one, "
      "or {1} for the farm's",
      text, other->id());
}

// A job needs no push if the name means its scene already. The result has the name in full.
std::optional<pb::SceneInfo> find_held(const pb::FarmInfo& farm, const std::string& name,
                                       const BlobId& id) {
  std::optional<pb::SceneInfo> scene = scene_named(farm, name);
  if (scene && scene->id() == id.hex() && scene->held() && !scene->removed()) return scene;
  return std::nullopt;
}

Pushed push_with_progress(FarmClient& farm, const Naming& naming, const BlobId& id,
                          const Push& push) {
  if (naming.is_for_a_job) {
    if (const auto held = find_held(look_up_farm(farm), naming.name, id)) return {*held};
  }
  ProgressBar bar("Pushing");
  Pushed pushed;
  pushed.scene = push([&](const UploadProgress& progress) {
    pushed.sent = progress;
    bar.update(progress.fraction, format_size(progress.sent_bytes) + " sent");
  });
  bar.finish();
  // Each frame of an animation takes the name from the one before.
  static std::string last_pushed;
  if (!pushed.scene.replaces().empty() && pushed.scene.replaces() != last_pushed) {
    print_note("The name '{}' now means this scene, and no longer scene {}.\n", pushed.scene.name(),
               pushed.scene.replaces());
  }
  last_pushed = pushed.scene.id();
  return pushed;
}

void report(const PushOrder& order, const Pushed& pushed, const BakeProgress& baked = {}) {
  const uint64_t sent = pushed.sent.sent_bytes + baked.sent_bytes;
  if (sent == 0) {
    if (!order.is_for_a_job) print_note("Sent nothing: the farm had it all.\n");
    return;
  }
  const uint64_t whole = pushed.scene.geometry_bytes() + pushed.scene.texture_bytes();
  const std::string work = baked.sent_bytes == 0
                               ? fmt::format("in {} blobs. Workers", pushed.sent.sent_blobs)
                               : fmt::format("of source and index. Workers baked {} and",
                                             format_size(baked.baked_bytes));
  print_note("Sent {} {} copied {} among them, for a scene of {}.\n", format_size(sent), work,
             format_size(pushed.sent.copied_bytes), format_size(whole));
}

void report_reading(const PushOrder& order, const SourceFiles& source, const BakeProgress& baked) {
  if (order.is_for_a_job) return;
  const ImportedShot& stage = source.first_shot();
  if (stage.units > 0)
    print_note("Translated {} of the stage's {} units.\n", stage.units_read, stage.units);
  if (baked.files == 0) return;
  print_note("Read {} of {} {}.\n", baked.files_read, baked.files,
             stage.units > 0 ? "groups of meshes and image files" : "mesh and image files");
}

pb::SceneInfo push_baked_here(FarmClient& farm, const PushOrder& order) {
  const LocalScene local(order.path, order.bake, order.import, order.muted_warnings);
  const SceneFolder& folder = local.folder();
  if (local.is_animated()) order.on_animated();
  order.on_products(local.products());
  order.check_shots(folder.index()->shots());
  const Naming naming = naming_of(order, folder.name());
  const Pushed pushed = push_with_progress(
      farm, naming, folder.index()->id(),
      [&](const OnUploadProgress& show) { return push_scene(farm, folder, naming, show); });
  report(order, pushed);
  return pushed.scene;
}

// Two sources may share every mesh and image file, and their readers must still not meet.
uint64_t purpose_of(const PushOrder& order, const std::string& name) {
  return hash_text(fmt::format("{}\n{}\n{}", name,
                               std::filesystem::absolute(order.path).lexically_normal().string(),
                               describe(order.import)));
}

std::optional<pb::SceneInfo> push_files(FarmClient& farm, const PushOrder& order,
                                        const BakeOptions& options, SourceFiles& files,
                                        const Warnings& warnings) {
  std::once_flag checked;
  const auto pour = [&](SceneSink& sink) {
    files.pour(sink);
    if (files.is_animated()) order.on_animated();
    std::call_once(checked, [&] {
      order.on_products(files.products());
      order.check_shots(files.draft_shots());
    });
  };
  const TemporaryDraft scratch;
  ProgressBar bar("Baking");
  const Naming naming = naming_of(order, files.scene_name());
  ReaderGroup readers(farm, order.reader, purpose_of(order, naming.name),
                      [](const std::string& warning) { print_note("warning: {}\n", warning); });
  BakePlan::Source source{order.path.string(), pour, scratch.path()};
  source.hash_of_shots = [&] { return files.hash_of_shots(); };
  FarmBake bake(farm, readers, source, options, [&](const BakeProgress& progress) {
    bar.update(progress.fraction,
               fmt::format("{}, {} sent", progress.activity, format_size(progress.sent_bytes)));
  });
  std::optional<SceneDescription> scene = bake.bake();
  bar.finish();
  if (const std::optional<pb::SceneInfo> pushed = bake.pushed_by_another()) {
    report_reading(order, files, bake.progress());
    print_note("Sent {} of source.\n", format_size(bake.progress().sent_bytes));
    return pushed;
  }
  if (!scene) {
    if (readers.count() > 1) throw BadInput("{}; push it without --reader", bake.obstacle());
    print_note("warning: {}; baking the scene on this machine instead\n", bake.obstacle());
    return std::nullopt;
  }
  files.add_shots(*scene);
  print_warnings(warnings);
  order.check_shots(scene->shots);

  const auto baked_at = FarmClient::Clock::now();
  Bytes index = encode_index(std::move(*scene));
  const Pushed pushed = push_with_progress(
      farm, naming, BlobId::of(index),
      [&](const OnUploadProgress& show) { return bake.push(std::move(index), naming, show); });
  bake.finish(pushed.scene);
  if (const FarmClient::Seconds copying = FarmClient::Clock::now() - baked_at;
      copying > kLongCopying)
    print_note("The second copy took {} of this push.\n", format_duration(copying.count()));
  report_reading(order, files, bake.progress());
  if (readers.count() > 1) {
    // This reader does not know what the others have sent, or have had baked.
    print_note("Sent {} of source.\n", format_size(bake.progress().sent_bytes));
  } else {
    report(order, pushed, bake.progress());
  }
  return pushed.scene;
}

std::optional<pb::SceneInfo> push_baked_there(FarmClient& farm, const PushOrder& order,
                                              const BakeOptions& options) {
  for (MemoCheck check(order);;) {
    Warnings warnings(order.muted_warnings);
    SourceFiles files({&order.path, 1}, warnings, order.import);
    std::optional<pb::SceneInfo> scene = push_files(farm, order, options, files, warnings);
    if (!scene) return scene;
    const ImportedShot& stage = files.first_shot();
    if (stage.units_read == stage.units || check.agrees_with(scene->id())) return scene;
  }
}

}  // namespace

std::string full_name(const pb::FarmInfo& farm, const std::string& name) {
  return farm.caller_is_artist() ? farm.caller() + "/" + name : name;
}

void note_another_version(FarmClient& farm) {
  pb::ApiRequest request;
  request.mutable_coordinator();
  const pb::ApiResponse response = farm.ask_once(request);
  if (!response.has_coordinator() || response.coordinator().kernel() == kernel_probe()) return;
  print_note(
      "The farm runs another version of Ferry than this one, which may be the cause of what "
      "follows. Use the farm's version, or wait until it has been upgraded.\n");
}

pb::SceneInfo push_from_disk(FarmClient& farm, const PushOrder& order) try {
  if (is_source_file(order.path) && std::filesystem::is_regular_file(order.path)) {
    BakeOptions options = order.bake;
    options.already_held = settle_memory() + BakeRound::kLeastMemory;
    const std::optional<pb::SceneInfo> scene =
        tbb::task_arena(options.affordable_threads()).execute([&] {
          limit_allocator_slack(options.memory);
          try {
            return push_baked_there(farm, order, options);
          } catch (const NoScratchRoom& error) {
            if (order.reader.count > 1) throw;
            print_note("warning: {}; reading all of it, and perhaps several times\n", error.what());
            options.lends_cache = false;
            return push_baked_there(farm, order, options);
          }
        });
    if (scene) return *scene;
    release_free_memory();
  }
  if (order.reader.count > 1)
    throw BadInput("{}: --reader needs a source file", order.path.string());
  return push_baked_here(farm, order);
} catch (const BadInput&) {
  note_another_version(farm);
  throw;
}

SceneOutline push_for_a_job(FarmClient& farm, const FarmOption& option, PushOrder order) {
  order.is_for_a_job = true;
  if (is_also_its_name(farm, order)) order.name = order.path;
  const pb::SceneInfo pushed = push_from_disk(farm, order);
  SceneOutline scene = find_on_farm(farm, option, pushed.id());
  scene.name = pushed.name();
  // These come from the shot, which each try may change.
  order.import.shutter.reset();
  order.import.needs_vectors = false;
  scene.source = source_of(order);
  if (std::ranges::count(pushed.names(), pushed.name()) == 0) {
    print_note("The name '{}' stays with another scene; `ferry push` would move it.\n",
               pushed.name());
    scene.name = fit_for_a_farm(full_path_of(order));
  }
  return scene;
}

bool is_local_scene(const std::string& scene) {
  return SceneFolder::exists_at(scene) || (is_source_file(scene) && std::filesystem::exists(scene));
}

bool is_plainly_a_path(const std::string& scene) {
  return scene.starts_with('/') || scene.starts_with("./") || scene.starts_with("../");
}

std::optional<SceneOutline> find_by_removed_name(FarmClient& farm, const std::string& name) {
  const pb::FarmInfo info = look_up_farm(farm);
  const auto latest = std::find_if(info.jobs().rbegin(), info.jobs().rend(), [&](const auto& job) {
    return job.submitted_as() == name || job.submitted_as() == full_name(info, name);
  });
  if (name.empty() || latest == info.jobs().rend()) return std::nullopt;
  std::optional<SceneOutline> scene = SceneOutline::look_up(farm, latest->scene());
  if (!scene) return std::nullopt;
  scene->id = scene->name = latest->submitted_as();
  scene->name_was_removed = true;
  return scene;
}

SceneOutline find_on_farm(FarmClient& farm, const FarmOption& option, const std::string& scene) {
  if (std::optional<SceneOutline> found = SceneOutline::look_up(farm, scene))
    return std::move(*found);
  throw NotOnTheFarm(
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
  if (copies != 1) return;
  print_note(
      "warning: this farm keeps one copy of {}, which goes if a disk does; a worker "
      "in another failure domain would keep a second\n",
      what);
}

}  // namespace ferry
