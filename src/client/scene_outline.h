#pragma once

#include "client/farm_client.h"
#include "scene/scene_index.h"
#include "shading/shot/shot.h"

namespace ferry {

// What a client needs to know of a scene in order to set up a shot of it.
struct SceneOutline {
  static SceneOutline of(const SceneIndex& index) {
    return {index.id().hex(), {index.shots().begin(), index.shots().end()}, index.names()};
  }
  // By name or id. Nothing if the farm has no such scene.
  static std::optional<SceneOutline> look_up(FarmClient& farm, const std::string& scene);

  // Throws BadInput if the shot overrides a material that the scene lacks, or has a pattern
  // that cannot be matched to its objects, or a light that is too bright for the film.
  void check(const Shot& shot, const std::string& place) const;

  std::string id;
  std::vector<NamedShot> shots;
  SceneNames names;
  std::string name;  // In full, if the scene was found on a farm by a name.
  bool is_removed = false;
  // The rest are only for a scene on a farm.
  std::string label;  // What the farm calls it, even if it was found by its id.
  pb::BlobRef index;
  bool name_was_removed = false;  // This and the next are as in SubmitRequest.
  uint64_t source = 0;
};

}  // namespace ferry
