#pragma once

#include <optional>

#include "base/draft.h"
#include "scene/scene_folder.h"

namespace ferry {

// A scene that the command line names by its path. A source file is baked first, on the threads of
// the calling TBB arena, into a temporary folder that lasts as long as this does.
class LocalScene {
 public:
  // `memory` limits the bake. Its warnings go to standard error.
  LocalScene(const std::filesystem::path& path, uint64_t memory);

  const SceneFolder& folder() const { return folder_; }

 private:
  std::filesystem::path baked(const std::filesystem::path& path, uint64_t memory);

  std::optional<Draft> temporary_;
  SceneFolder folder_;
};

}  // namespace ferry
