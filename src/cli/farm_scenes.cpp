#include "cli/farm_scenes.h"

#include "base/units.h"
#include "cli/progress_bar.h"
#include "import/bake_files.h"

namespace ferry {

PushedScene push_with_progress(FarmClient& farm, const SceneFolder& folder,
                               const std::string& name) {
  ProgressBar bar("Pushing");
  PushedScene pushed;
  pushed.scene = push_scene(farm, folder, name, [&](const UploadProgress& progress) {
    pushed.sent = progress;
    bar.update(progress.fraction, format_size(progress.sent_bytes) + " sent");
  });
  return pushed;
}

bool is_local_scene(const std::string& scene) {
  return SceneFolder::exists_at(scene) || (is_source_file(scene) && std::filesystem::exists(scene));
}

SceneOutline find_on_farm(FarmClient& farm, const FarmOption& option, const std::string& scene) {
  if (std::optional<SceneOutline> found = SceneOutline::look_up(farm, scene))
    return std::move(*found);
  throw BadInput(
      "{}: is not a baked folder, a .pbrt, .gltf or .glb file, or a scene on the farm; {} lists "
      "those",
      scene, option.suggest("scenes"));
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

std::string describe_sent(const UploadProgress& sent) {
  if (sent.sent_bytes == 0) return "Sent nothing: the farm had it all.";
  return fmt::format("Sent {} in {} blobs.", format_size(sent.sent_bytes), sent.sent_blobs);
}

}  // namespace ferry
