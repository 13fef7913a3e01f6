#pragma once

#include <CLI/CLI.hpp>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/options/frames_option.h"
#include "cli/options/sequence_files.h"
#include "scene/scene_index.h"
#include "shading/shot/shot.h"

namespace ferry {

// Returns the name, if a farm would take it. Otherwise it returns what fits, with a hash of the
// whole, so that different names stay different.
std::string fit_for_a_farm(const std::string& name);

struct ChosenShot {
  // Returns the name to give a job: that of the scene's shot, or of the file without its folder.
  std::string label() const;

  std::string name;  // Of the scene's shot, or the path of the file.
  Shot shot;         // It has passed `check_shot`, and names every image by its blob.
  // The blobs of the images that it named by path. Its other images are the scene's.
  ShotFileCache::Blobs files;
  bool is_from_file = false;
};

// Throws BadInput, which lists the shots that there are.
Shot named_shot(std::span<const NamedShot> scene_shots, const std::string& name);

// The options --shot, --resolution, --spp, --bounces, --seed, --crop and --aovs. They override a
// shot file, which overrides the scene's default shot.
class ShotOptions {
 public:
  ShotOptions() = default;
  // As if only --shot had been given.
  explicit ShotOptions(std::string shot) : shot_(std::move(shot)) {}

  // This object must outlive the parsing of the command line.
  void add_to(CLI::App& command);

  // A still is at the shot's first keys. The file and its images are read once, so a save in
  // mid-sequence changes no frame. Throws BadInput.
  ChosenShot choose(std::span<const NamedShot> scene_shots, FrameNumber frame = {},
                    const UnsupportedKinds& allowed = {}) const;
  // These two are for a caller that reads the file itself, so --shot must have been given. The shot
  // still names its images by their paths. They throw BadInput.
  std::filesystem::path file(std::span<const NamedShot> scene_shots) const;
  Shot read(std::string_view text, std::span<const NamedShot> scene_shots) const;

  // Returns how to read a source file for that frame of this shot: with the file's `shutter`.
  ImportOptions import_options(const ImportOptions& given, FrameNumber frame = {}) const;
  // The warnings of a bake that do not concern this shot, since its file has its own camera or
  // lights.
  std::vector<std::string> moot_warnings() const;

 private:
  struct Resolution {
    uint32_t width;
    uint32_t height;
  };

  ChosenShot find_shot(std::span<const NamedShot> scene_shots, FrameNumber frame) const;
  const Bytes& file_text() const;
  // Has the file's values down to that depth, or is no object if there is no sound file.
  nlohmann::json outline(int depth) const;
  bool has_keyed_camera() const;
  // The file's own `shutter`, if it has one that is in range.
  std::optional<double> shutter_at(FrameNumber frame) const;
  // A scene holds its source's motion over one shutter only, so a longer one is refused as motion.
  void check_shutter(double of_the_source, FrameNumber frame,
                     const UnsupportedKinds& allowed) const;
  // Of a printed shot that has no checksums by which to follow an animated scene.
  void warn_if_frozen() const;
  void override_settings(Shot& shot) const;

  std::optional<std::string> shot_;
  std::optional<Resolution> resolution_;
  std::optional<uint32_t> samples_;
  std::optional<uint32_t> bounces_;
  std::optional<uint64_t> seed_;
  std::optional<PixelRect> crop_;
  std::optional<Aovs> aovs_;
  mutable std::optional<Bytes> file_text_;
  mutable bool has_looked_for_frozen_ = false;
  mutable bool has_warned_of_shutter_ = false;
  mutable SequenceFiles images_;
};

}  // namespace ferry
