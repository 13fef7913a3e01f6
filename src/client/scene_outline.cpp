#include "client/scene_outline.h"

#include "render/film/film_range.h"
#include "render/shot_names.h"

namespace ferry {

std::optional<SceneOutline> SceneOutline::look_up(FarmClient& farm, const std::string& scene) {
  pb::ApiRequest request;
  request.mutable_scene()->set_scene(scene);
  pb::ApiResponse response = farm.ask(request);
  if (response.status() == pb::ApiResponse::NOT_FOUND) return std::nullopt;
  const pb::SceneInfo info = FarmClient::accepted(std::move(response)).scene();
  if (info.shots().empty()) {
    throw RefusedForNow("the farm cannot read scene '{}' for now; pushing it again will mend that",
                        scene);
  }
  SceneOutline outline{.id = info.id(), .is_removed = info.removed(), .label = info.name()};
  outline.index.set_id(info.id());
  outline.index.set_bytes(info.index_bytes());
  if (scene != info.id()) outline.name = info.name();
  for (const pb::SceneInfo::Shot& shot : info.shots())
    outline.shots.push_back({shot.name(), shot.json()});
  for (const std::string& name : info.materials()) outline.names.materials.add_entry(name);
  for (const std::string& name : info.objects()) outline.names.objects.add_entry(name);
  return outline;
}

void SceneOutline::check(const Shot& shot, const std::string& place) const {
  check_film_range(shot, place);
  try {
    check_names(shot, names);
  } catch (const BadInput& error) {
    throw BadInput("{}: {}", place, error.what());
  }
}

}  // namespace ferry
