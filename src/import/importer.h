#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "bake/scene_sink.h"
#include "base/system/source_version.h"
#include "import/roster.h"
#include "import/warnings.h"
#include "scene/baked_layers.h"
#include "shading/shot/shot.h"

// What the readers of all source formats have in common.
namespace ferry {

// Chooses among the scenes that one file can stand for. An importer ignores options that its format
// lacks, so commands first call `check_import_options`.
struct ImportOptions {
  // USD's time code. By default a stage is at its first, and a glTF file is not animated.
  std::optional<double> frame;
  // For how many frames the shutter is open from `frame` on, whatever a stage's camera says.
  std::optional<double> shutter;
  std::vector<std::string> variants;  // Each is "SET=VARIANT" or "/PRIM{SET=VARIANT}".
  std::string camera;                 // A prim's path.
  std::string animation;              // The name of the only one of a glTF file's that plays.
  double frames_per_second = 24;      // For glTF, whose times are seconds.
  // What the import may go on without. It is empty by default, because the image would be wrong and
  // still exit 0. It changes nothing in what is read. See journal/refusing-wrong-pictures.md.
  Allowance allowed;
  // Motion is read though the frame is sharp, over kShutterOfVectors if there is no other shutter.
  bool needs_vectors = false;
  // It is not, even if a stage's own settings ask for vectors: the shot may blur by itself.
  bool forgoes_vectors = false;
  std::shared_ptr<SourceVersion> versions;  // The frames of a sequence share one.
  // Each is the name or the path of one of a stage's RenderPass prims, and gives a shot.
  std::vector<std::string> passes;
  std::string settings;  // Likewise, of a RenderSettings prim.
  // What to bake for the layers of an image, as `layers_to_bake` names it, besides what a stage's
  // own settings need. There is none by default, since it takes room. Those of the second list are
  // only wanted, so any format may be given them. See journal/matte-and-primvar-layers.md.
  std::vector<std::string> layers;
  std::vector<std::string> mattes_of_shot;

  bool has_shutter_of(const ImportOptions& other) const {
    return shutter == other.shutter && needs_vectors == other.needs_vectors &&
           forgoes_vectors == other.forgoes_vectors;
  }
};

// The name of the shot that one of `passes` gives.
inline std::string name_of_pass(const std::string& pass) {
  return pass.substr(pass.rfind('/') + 1);
}

struct ImportedShot {
  Shot shot;  // It has only the lights that the file has; `bake_files` supplies the defaults.
  bool has_camera = false;
  // Whether files of this format expect their viewer to light them, even if parts of them glow.
  bool emission_may_be_ornament = false;
  bool is_dark_on_purpose = false;  // It has a light that is switched off at this frame.
  bool is_animated = false;         // Whether another frame may give another scene or shot.
  Roster roster;
  // The most that its emitters give at any of the roster's `glow_frames`, as EmissionMeter has it.
  // Importers leave it zero.
  double peak_glow = 0;
  bool nests_glass = true;   // As in SceneIndex.
  std::string exact_values;  // As in exact_values.h.
  // In a push of a stage: how many units it has, and how many of those had no memo that held.
  uint64_t units = 0;
  uint64_t units_read = 0;
  std::vector<std::string> products;       // The files that a stage's render settings name.
  BakedLayers layers;                      // Of the scene, so only the first pass has them.
  std::vector<ImportedShot> later_passes;  // One for each of the `passes` after the first.
};

// Passes a file's geometry and textures to the sink, on the threads of the calling TBB arena, and
// returns its camera and lights. Throws BadInput with the file and the place. To read a file's shot
// without baking it, pass a `SceneDigest` in the mode kShotOnly.
using Importer = ImportedShot (*)(const std::filesystem::path& path, SceneSink& sink,
                                  Warnings& warnings, const ImportOptions& options);

}  // namespace ferry
