#include "cli/commands/local_scene.h"

#include "base/system/notes.h"

#include <malloc.h>

#include <set>

namespace ferry {

namespace fs = std::filesystem;

void print_warnings(const Warnings& warnings) {
  static std::set<std::string> printed;
  for (const std::string& message : warnings.messages()) {
    if (printed.insert(message).second) print_note("warning: {}\n", message);
  }
}

LocalScene::LocalScene(const fs::path& path, const BakeOptions& options,
                       const ImportOptions& import, const std::vector<std::string>& muted_warnings)
    : folder_(baked(path, options, import, muted_warnings)) {
  if (const std::string_view allowed = folder_.index()->allowed(); !temporary_ && !allowed.empty())
    print_note("warning: {}: it was baked with --allow, and lacks {}\n", path.string(), allowed);
}

fs::path LocalScene::baked(const fs::path& path, const BakeOptions& options,
                           const ImportOptions& import,
                           const std::vector<std::string>& muted_warnings) {
  if (SceneFolder::exists_at(path)) return path;
  if (!fs::exists(path)) throw BadInput("{}: there is no such file or folder", path.string());
  if (!is_source_file(path)) {
    throw BadInput("{}: is neither a baked scene nor a {} file", path.string(), source_endings());
  }

  const fs::path& parent = temporary_.emplace().path();
  Warnings warnings(muted_warnings);
  SourceFiles source({&path, 1}, warnings, import);
  bake_files(source, parent / "scene", options);
  is_animated_ = source.is_animated();
  products_ = source.products();
  print_warnings(warnings);
  // What the bake freed would otherwise count against what comes next.
  malloc_trim(0);
  return parent / "scene";
}

}  // namespace ferry
