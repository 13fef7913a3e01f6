#include "cli/commands/readable_scene.h"

#include "cli/commands/farm_scenes.h"

namespace ferry {

ReadableScene::ReadableScene(const std::string& scene, const FarmOption& farm,
                             const BakeOptions& options, const ImportOptions& import,
                             const std::vector<std::string>& muted_warnings) {
  if (farm.names_a_farm() && !is_local_scene(scene) && !is_plainly_a_path(scene)) {
    on_farm_.emplace(scene, farm);
  } else {
    local_.emplace(scene, options, import, muted_warnings);
  }
}

ReadableScene::OnFarm::OnFarm(const std::string& scene, const FarmOption& option)
    : farm(option.connect()),
      outline(find_on_farm(farm, option, scene)),
      blobs(farm, outline.index) {}

const std::string& ReadableScene::name() const {
  return local_ ? local_->folder().name() : on_farm_->outline.label;
}

const std::shared_ptr<const SceneIndex>& ReadableScene::index() const {
  return local_ ? local_->folder().index() : on_farm_->blobs.index();
}

const BlobSource& ReadableScene::blobs() const {
  if (local_) return local_->folder();
  return on_farm_->blobs;
}

}  // namespace ferry
