#pragma once

#include "cli/commands/local_scene.h"
#include "cli/options/farm_option.h"
#include "client/farm_blob_source.h"
#include "client/scene_outline.h"

namespace ferry {

// A scene whose blobs this process can read: a LocalScene, or else one that a farm holds under that
// name or id. The farm's blobs are fetched as they are needed, and none is put on this disk.
class ReadableScene {
 public:
  // No farm is asked about a scene that is here. The last three arguments are LocalScene's.
  ReadableScene(const std::string& scene, const FarmOption& farm, const BakeOptions& options,
                const ImportOptions& import, const std::vector<std::string>& muted_warnings = {});

  const std::string& name() const;
  const std::shared_ptr<const SceneIndex>& index() const;
  const BlobSource& blobs() const;
  bool is_animated() const { return local_ && local_->is_animated(); }
  ProductsOfShots products() const { return local_ ? local_->products() : ProductsOfShots{}; }

 private:
  struct OnFarm {
    OnFarm(const std::string& scene, const FarmOption& option);

    FarmClient farm;
    SceneOutline outline;
    FarmBlobSource blobs;
  };

  std::optional<LocalScene> local_;
  std::optional<OnFarm> on_farm_;
};

}  // namespace ferry
