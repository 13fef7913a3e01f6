#include "cli/local_scene.h"

#include <malloc.h>
#include <sys/stat.h>

#include "import/bake_files.h"

namespace ferry {

namespace fs = std::filesystem;

LocalScene::LocalScene(const fs::path& path, uint64_t memory) : folder_(baked(path, memory)) {}

fs::path LocalScene::baked(const fs::path& path, uint64_t memory) {
  if (SceneFolder::exists_at(path)) return path;
  if (!fs::exists(path)) throw BadInput("{}: there is no such file or folder", path.string());
  if (!is_source_file(path)) {
    throw BadInput("{}: is neither a baked scene nor a .pbrt, .gltf or .glb file", path.string());
  }

  const fs::path& parent = temporary_.emplace(fs::temp_directory_path() / "ferry").path();
  if (::mkdir(parent.c_str(), S_IRWXU) != 0) {
    throw Failure("{}: cannot make the folder: {}", parent.string(),
                  std::generic_category().message(errno));
  }
  Warnings warnings;
  bake_files({&path, 1}, parent / "scene", {.memory = memory}, warnings);
  for (const std::string& message : warnings.messages()) {
    fmt::print(stderr, "warning: {}\n", message);
  }
  // What the bake freed would otherwise count against what comes next.
  malloc_trim(0);
  return parent / "scene";
}

}  // namespace ferry
