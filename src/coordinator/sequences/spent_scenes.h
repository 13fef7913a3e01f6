#pragma once

#include "coordinator/scenes/scene_library.h"

namespace ferry {

// Frees the scenes that were pushed only to be the frames of one artist's sequences. A scene that
// somebody has published, or that another artist has pushed too, stays as any older version does.
class SpentScenes {
 public:
  explicit SpentScenes(SceneLibrary& library) : library_(library) {}

  // Removes the scene, unless it has a name, or somebody else may want it. The caller has made sure
  // that no other job or sequence needs it.
  void free(HeldScene& scene, const std::string& artist);
  // Notes a scene that was pushed only to show that a repeated frame is the same. It has the
  // source's name until the next frame is pushed, and is freed then.
  void note_repeated(const std::string& id, const std::string& artist);
  void review();

 private:
  SceneLibrary& library_;
  std::map<std::string, std::string> repeated_;  // The artist of each, by the scene's id.
};

}  // namespace ferry
