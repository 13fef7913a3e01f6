#pragma once

#include <span>

#include "bake/baker.h"
#include "import/importer.h"

namespace ferry {

// Whether its name ends as that of a pbrt, glTF or USD file does.
bool is_source_file(const std::filesystem::path& path);
// Throws BadInput if an option would be ignored. `scene` may also be a baked folder, or the name of
// a scene on a farm, whose camera, variants and time were chosen when it was baked.
void check_import_options(const std::filesystem::path& scene, const ImportOptions& options);
// The endings of source files, for messages: ".pbrt, .pbrt.gz, ... or .usdz".
std::string source_endings();

// For each of a source's shots, the files that its render settings name.
using ProductsOfShots = std::vector<std::vector<std::string>>;

// The files of one scene. One gives the shot "default", or else one for each of its passes that is
// asked for. Several must differ only in camera and
// lights, and each gives a shot that is named after it. The scene is named after the first.
class SourceFiles {
 public:
  // Throws BadInput unless they are all source files.
  SourceFiles(std::span<const std::filesystem::path> files, Warnings& warnings,
              ImportOptions options = {});

  std::string scene_name() const;
  // Passes the scene to the sink. It may be called repeatedly, and the shots are those of the first
  // call. Throws BadInput if the files ask for what is unsupported, and not allowed.
  void pour(SceneSink& sink);
  // Also records what the scene goes without. The scratch folder of the last sink must still exist.
  void add_shots(SceneDescription& scene) const { add_shots(scene, warnings_, false); }
  // Returns the shots as they would be in an empty scene, for checking a command's options before
  // the bake.
  std::vector<NamedShot> draft_shots() const;
  // A hash of the shots as the files have them and of what was allowed, once they are poured.
  uint64_t hash_of_shots() const;
  // Whether another frame may give another scene. It is known once they have been poured.
  bool is_animated() const;
  // These two are known once they have been poured.
  const ImportedShot& first_shot() const { return shots_.at(0); }
  ProductsOfShots products() const;
  std::optional<double> frame() const { return options_.frame; }

 private:
  void add_shots(SceneDescription& scene, Warnings& warnings, bool is_draft) const;
  double glow_at(const std::filesystem::path& file, double frame) const;

  std::vector<std::filesystem::path> files_;
  Warnings& warnings_;
  ImportOptions options_;
  std::vector<std::string> shot_names_;
  std::vector<ImportedShot> shots_;
  uint64_t importer_memory_ = 0;  // These two are the last sink's.
  std::filesystem::path scratch_;
};

// Bakes source files into a scene folder, and returns the scene's id. The folder appears whole or
// not at all. It measures `already_held` itself, and uses as many threads as the rest affords.
BlobId bake_files(SourceFiles& source, const std::filesystem::path& folder, BakeOptions options);
BlobId bake_files(std::span<const std::filesystem::path> files, const std::filesystem::path& folder,
                  BakeOptions options, Warnings& warnings, const ImportOptions& import = {});

}  // namespace ferry
