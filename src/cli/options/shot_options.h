#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cli/options/frames_option.h"
#include "cli/options/sequence_files.h"
#include "render/shot_stack.h"

namespace ferry {

// Returns the name, if a farm would take it. Otherwise it returns what fits, with a hash of the
// whole, so that different names stay different.
std::string fit_for_a_farm(const std::string& name);

struct ChosenShot {
  // Returns the name to give a job: that of the scene's shot, or of the file without its folder.
  std::string label(std::optional<double> time) const;
  // Returns a job's `shot_source`, which is the same by any path to the file, and zero for one of
  // the scene's shots. A file's keys make it another shot at each `time`, even of one scene.
  uint64_t source(std::optional<double> time) const;

  std::string name;  // Of the scene's shot, or the path of the file.
  Shot shot;         // It has passed `check_shot`, and names every image by its blob.
  // The blobs of the images that it named by path. Its other images are the scene's.
  ShotFileCache::Blobs files;
  bool is_from_file = false;
  // The scene's shot or the pass, and then the files, that lie under the file `name`.
  std::vector<std::string> below;
};

// The options --shot, --resolution, --spp, --bounces, --seed, --crop and --aovs. They override the
// shot files, each of which overrides those before it, and the scene's default shot or the pass.
class ShotOptions {
 public:
  ShotOptions() = default;
  // As if only --shot had been given.
  explicit ShotOptions(std::string shot) : shots_{std::move(shot)} {}

  // This object must outlive the parsing of the command line.
  void add_to(CLI::App& command);

  // A still is at --time, or else at the shot's first keys. The files and their images are read
  // once, so a save in mid-sequence changes no frame. It takes the first of the passes that are
  // `given`. Throws BadInput.
  ChosenShot choose(std::span<const NamedShot> scene_shots, FrameNumber frame = {},
                    const ImportOptions& given = {},
                    Reading reading = Reading::kForEachFrame) const;
  // These two are for a caller that reads the file itself, so --shot must have been given once. The
  // shot still names its images by their paths. They throw BadInput.
  std::filesystem::path file(std::span<const NamedShot> scene_shots) const;
  LaidShot read(const ShotText& text, std::span<const NamedShot> scene_shots,
                const ImportOptions& given, bool is_baked = false) const;

  // Returns how to read a source file for that frame of a shot: with its `shutter`, and as it was
  // read when the shot was printed.
  ImportOptions import_options_for(const ShotText& text, const ImportOptions& given,
                                   FrameNumber frame = {}) const;
  // The same for the shot that --shot names.
  ImportOptions import_options(const ImportOptions& given, FrameNumber frame = {}) const;
  // Of the source files that the frames of a sequence have read.
  SourceVersion& source_version() const { return *source_version_; }
  // The same, with the shot's own files.
  SourceVersion all_that_was_read() const;
  // Whether one reading of an animated source serves both frames.
  bool reads_alike(const ImportOptions& given, FrameNumber one, FrameNumber other) const;
  // The warnings of a bake that do not concern this shot, since its file has its own camera or
  // lights.
  std::vector<std::string> moot_warnings() const;

 private:
  struct Resolution {
    uint32_t width;
    uint32_t height;
  };

  const ShotText& text_of_file(const std::string& file) const;
  // For use before the scene's shots are known: those of the --shot that seem to name files.
  ShotStack likely_texts() const;
  ImportOptions import_options_over(const ShotStack& texts, const ImportOptions& given,
                                    FrameNumber frame) const;
  // Whether --aovs decides that there is a layer of vectors, or that there is none.
  std::optional<bool> has_vectors() const;
  ShotText::Laying laying(const ImportOptions& given, FrameNumber frame) const;
  // Of a printed shot that has no checksums by which to follow an animated scene.
  void warn_if_frozen(const std::string& name) const;
  void warn_once(const std::string& text) const;
  void override_settings(Shot& shot) const;

  std::vector<std::string> shots_;
  std::optional<Resolution> resolution_;
  std::optional<uint32_t> samples_;
  std::optional<uint32_t> bounces_;
  std::optional<uint64_t> seed_;
  std::optional<LightCacheMode> light_cache_;
  std::optional<PixelRect> crop_;
  std::optional<Aovs> aovs_;
  bool adds_aovs_ = false;
  mutable std::map<std::string, ShotText> texts_;
  mutable std::set<std::string> warned_of_;
  mutable SequenceFiles images_;
  mutable SourceVersion version_of_texts_;
  std::shared_ptr<SourceVersion> source_version_ = std::make_shared<SourceVersion>();
};

}  // namespace ferry
