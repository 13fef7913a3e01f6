#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "bake/scene_sink.h"
#include "shading/shot/shot.h"

// What the readers of all source formats have in common.
namespace ferry {

// What an import approximated or ignored, each thing once. It is safe to share between threads.
class Warnings {
 public:
  static constexpr size_t kMaxWarnings = 200;

  // The `muted` texts are never recorded.
  explicit Warnings(std::vector<std::string> muted = {}) : texts_(std::move(muted)) {}

  // Records "place: text", unless this text has been recorded already, at any place.
  void warn(const std::string& place, const std::string& text);
  // Returns the warnings in the order in which they first came. If there were too many, the last
  // says so.
  std::vector<std::string> messages() const;

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> texts_;
  std::vector<std::string> messages_;
  bool overflowed_ = false;
};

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
  // This lets a stage render without its volumes, NURBS and the like. It is off because the image
  // would lack geometry and still exit 0. Turn it on once the errors have named only prims that the
  // shot can do without. There is no measured gain. See journal/bugs/usd-geometry-left-out.md.
  bool leave_out_unreadable = false;  // A prim that cannot be drawn is then no error.
};

struct ImportedShot {
  Shot shot;  // It has only the lights that the file has; `bake_files` supplies the defaults.
  bool has_camera = false;  // If not, only the camera's `up` counts, which is +y or +z.
  // Whether files of this format expect their viewer to light them, even if parts of them glow.
  bool emission_may_be_ornament = false;
  bool is_dark_on_purpose = false;  // It has a light that is switched off at this frame.
  bool is_animated = false;         // Whether another frame may give another scene or shot.
};

// Passes a file's geometry and textures to the sink, on the threads of the calling TBB arena, and
// returns its camera and lights. Throws BadInput with the file and the place. To read a file's shot
// without baking it, pass a `SceneDigest` in the mode kShotOnly.
using Importer = ImportedShot (*)(const std::filesystem::path& path, SceneSink& sink,
                                  Warnings& warnings, const ImportOptions& options);

}  // namespace ferry
