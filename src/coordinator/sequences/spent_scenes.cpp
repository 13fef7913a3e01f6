#include "coordinator/sequences/spent_scenes.h"

namespace ferry {

void SpentScenes::free(HeldScene& scene, const std::string& artist) {
  const pb::SceneStanding standing = scene.standing();
  const std::string_view pusher = artist_of(standing.name());
  if (standing.removed() || standing.is_published() || standing.is_shared() ||
      (!pusher.empty() && pusher != artist) || scene.expects_a_job() ||
      library_.names().is_named(scene.record().index().id()))
    return;
  if (scene.known_blobs()) scene.known_blobs()->are_of_a_frame = true;
  library_.remove(scene, "");
}

void SpentScenes::note_repeated(const std::string& id, const std::string& artist) {
  const auto scene = library_.scenes().find(id);
  if (scene == library_.scenes().end()) return;
  scene->second.expect_no_job();
  repeated_[id] = artist;
}

// A scene that is pinned is left to whatever pins it.
void SpentScenes::review() {
  std::erase_if(repeated_, [&](const auto& entry) {
    const auto& [id, artist] = entry;
    const auto scene = library_.scenes().find(id);
    if (scene == library_.scenes().end() || scene->second.is_pinned()) return true;
    if (library_.names().is_named(id)) return false;
    free(scene->second, artist);
    return true;
  });
}

}  // namespace ferry
