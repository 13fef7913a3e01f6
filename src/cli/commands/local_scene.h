#pragma once

#include <optional>

#include "base/system/temporary_file.h"
#include "cli/options/frames_option.h"
#include "import/bake_files.h"
#include "scene/scene_folder.h"

namespace ferry {

// To standard error. A warning that an earlier frame of a sequence gave is not printed again.
void print_warnings(const Warnings& warnings);

// Whether the command line names a source file, and not a scene that has been baked.
inline bool is_local_source(const std::string& scene) {
  return is_source_file(scene) && std::filesystem::exists(scene) && !SceneFolder::exists_at(scene);
}

inline Reading reading_of(const std::string& scene, const FramesOption& option) {
  if (is_local_source(scene)) return Reading::kForEachFrame;
  const bool is_its_frame =
      option.frames().size() == 1 && SceneFolder::frame_of(scene) == option.frames()[0];
  return is_its_frame ? Reading::kBakedAtTheOnlyFrame : Reading::kBaked;
}

// A scene that the command line names by its path. A source file is baked first, on the threads of
// the calling TBB arena, into a temporary folder that lasts as long as this does.
class LocalScene {
 public:
  // The bake's warnings are printed, but for those that are muted.
  LocalScene(const std::filesystem::path& path, const BakeOptions& options,
             const ImportOptions& import, const std::vector<std::string>& muted_warnings = {});

  const SceneFolder& folder() const { return folder_; }
  // Whether another frame may give another scene.
  bool is_animated() const { return is_animated_; }
  const ProductsOfShots& products() const { return products_; }  // A folder has none.

 private:
  std::filesystem::path baked(const std::filesystem::path& path, const BakeOptions& options,
                              const ImportOptions& import,
                              const std::vector<std::string>& muted_warnings);

  std::optional<TemporaryDraft> temporary_;
  bool is_animated_ = false;
  ProductsOfShots products_;
  SceneFolder folder_;
};

}  // namespace ferry
