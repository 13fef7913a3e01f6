#include "import/bake_files.h"

#include <tbb/task_arena.h>

#include <algorithm>
#include <numbers>

#include "base/error.h"
#include "base/system/loader_pages.h"
#include "import/default_shot.h"
#include "import/emission_meter.h"
#include "import/gltf/gltf_importer.h"
#include "import/pbrt/pbrt_importer.h"
#include "import/scene_digest.h"
#include "import/source_choices.h"
#include "import/usd/usd_importer.h"
#include "scene/scene_folder.h"
#include "shading/shot/drift_choice.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

struct Format {
  std::string_view ending;
  Importer import;
};

constexpr Format kFormats[] = {{".pbrt", import_pbrt}, {".pbrt.gz", import_pbrt},
                               {".gltf", import_gltf}, {".glb", import_gltf},
                               {".usd", import_usd},   {".usda", import_usd},
                               {".usdc", import_usd},  {".usdz", import_usd}};

const Format* find_format(const fs::path& path) {
  std::string name = path.filename().string();
  for (char& c : name) c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
  const auto found =
      std::ranges::find_if(kFormats, [&](const Format& f) { return name.ends_with(f.ending); });
  return found == std::end(kFormats) ? nullptr : found;
}

std::string stem_of(const fs::path& file) {
  const std::string name = file.filename().string();
  return name.substr(0, name.size() - find_format(file)->ending.size());
}

std::string folder_name_of(const fs::path& file) {
  const std::string name = fs::absolute(file).lexically_normal().parent_path().filename().string();
  return name.empty() ? "scene" : name;
}

// Files that have the same stem go by their folders.
std::vector<std::string> shot_names(std::span<const fs::path> files, const ImportOptions& options) {
  if (files.size() == 1 && options.passes.empty()) return {"default"};
  std::vector<std::string> names;
  if (files.size() == 1) {
    std::ranges::transform(options.passes, std::back_inserter(names), name_of_pass);
    return names;
  }
  if (options.passes.size() > 1) throw BadInput("--pass: several files can have only one");
  for (const fs::path& file : files) {
    const bool is_unique = std::ranges::count(files, stem_of(file), stem_of) == 1;
    const std::string name = is_unique ? stem_of(file) : folder_name_of(file);
    if (std::ranges::count(names, name) > 0) {
      throw BadInput("{}: another file already gives a shot named \"{}\"", file.string(), name);
    }
    names.push_back(name);
  }
  return names;
}

std::vector<ImportedShot> import_all(std::span<const fs::path> files, SceneSink& sink,
                                     Warnings& warnings, const ImportOptions& options) {
  if (files.size() == 1) {
    ImportedShot first = find_format(files[0])->import(files[0], sink, warnings, options);
    std::vector<ImportedShot> passes = std::exchange(first.later_passes, {});
    passes.insert(passes.begin(), std::move(first));
    return passes;
  }
  std::vector<ImportedShot> shots;
  uint64_t first_digest = 0;
  for (const fs::path& file : files) {
    using enum SceneDigest::Mode;
    SceneDigest digest(sink, shots.empty() ? kPassEverything : kShotOnly);
    shots.push_back(find_format(file)->import(file, digest, warnings, options));
    if (shots.size() == 1) first_digest = digest.value();
    if (digest.value() != first_digest) {
      throw BadInput(
          "{}: its geometry, materials or textures differ from those of {}; files that are baked "
          "together may differ only in camera and lights",
          file.string(), files[0].string());
    }
  }
  return shots;
}

void read_as_one_version(const ImportOptions& options, const std::function<void()>& read) {
  if (options.versions) return options.versions->watch(read);
  read();
}

}  // namespace

bool is_source_file(const fs::path& path) { return find_format(path) != nullptr; }

void check_import_options(const fs::path& scene, const ImportOptions& options) {
  std::error_code ignored;
  const Format* format = fs::is_regular_file(scene, ignored) ? find_format(scene) : nullptr;
  const auto refuse = [&](std::string_view option, std::string_view needed) {
    throw BadInput("{} needs {}, and {} is not one", option, needed, scene.string());
  };
  if (format == nullptr || format->import != import_usd) {
    if (!options.camera.empty()) refuse("--camera", "the file of a USD stage");
    if (!options.variants.empty()) refuse("--variant", "the file of a USD stage");
    if (!options.passes.empty()) refuse("--pass", "the file of a USD stage");
    if (!options.settings.empty()) refuse("--settings", "the file of a USD stage");
    if (!options.layers.empty()) refuse("--bake-layers", "the file of a USD stage");
  }
  if ((format == nullptr || format->import != import_gltf) && !options.animation.empty())
    refuse("--animation", "a glTF file");
  if (format != nullptr) return;
  if (options.frame) refuse("--time", "a source file");
  if (options.frames_per_second != ImportOptions().frames_per_second)
    refuse("--fps", "a source file");
}

std::string source_endings() {
  std::string text;
  for (const Format& format : kFormats) {
    if (!text.empty()) text += &format == std::end(kFormats) - 1 ? " or " : ", ";
    text += format.ending;
  }
  return text;
}

SourceFiles::SourceFiles(std::span<const fs::path> files, Warnings& warnings, ImportOptions options)
    : files_(files.begin(), files.end()), warnings_(warnings), options_(std::move(options)) {
  FERRY_ASSERT(!files.empty());
  for (const fs::path& file : files) {
    if (!is_source_file(file)) {
      throw BadInput("{}: Ferry can bake only a {} file", file.string(), source_endings());
    }
  }
  shot_names_ = shot_names(files, options_);
}

// The nearest part of its path that says more than what kind of file it is.
std::string SourceFiles::scene_name() const {
  constexpr std::string_view kGeneric[] = {
      "",        "scene",   "scene-v4", "scene_v4", "main", "model",       "pbrt",
      "pbrt-v4", "pbrt_v4", "pbrt4",    "gltf",     "glb",  "gltf-binary", "gltf-embedded",
      "source",  "export"};
  const auto is_generic = [&](std::string name) {
    for (char& letter : name)
      letter = static_cast<char>(std::tolower(static_cast<uint8_t>(letter)));
    return std::ranges::count(kGeneric, name) > 0;
  };
  std::string name = stem_of(files_[0]);
  for (fs::path folder = fs::absolute(files_[0]).lexically_normal().parent_path(); is_generic(name);
       folder = folder.parent_path()) {
    if (!folder.has_filename()) return "scene";
    name = folder.filename().string();
  }
  return name;
}

void SourceFiles::pour(SceneSink& sink) {
  warnings_.allow(options_.allowed);
  std::vector<ImportedShot> shots;
  read_as_one_version(options_, [&] { shots = import_all(files_, sink, warnings_, options_); });
  const std::string when = options_.frame ? fmt::format(" at frame {}", *options_.frame) : "";
  warnings_.require_allowed(files_[0].string() + when);
  if (shots_.empty()) shots_ = std::move(shots);
  importer_memory_ = sink.importer_memory();
  scratch_ = sink.scratch();
}

std::vector<NamedShot> SourceFiles::draft_shots() const {
  SceneDescription empty;
  // Its camera looks here, where no shot will put its own, nor straight above.
  empty.origin = {std::numbers::e, std::numbers::sqrt2, std::numbers::pi};
  Warnings untrue;
  add_shots(empty, untrue, /*is_draft=*/true);
  return std::move(empty.shots);
}

uint64_t SourceFiles::hash_of_shots() const {
  uint64_t hash = hash_text(warnings_.unsupported_counts());
  for (const ImportedShot& imported : shots_) {
    hash = hash_of(hash, hash_text(shot_to_json(imported.shot)), imported.has_camera,
                   imported.emission_may_be_ornament, imported.is_dark_on_purpose);
  }
  return hash;
}

ProductsOfShots SourceFiles::products() const {
  ProductsOfShots all;
  for (const ImportedShot& imported : shots_) all.push_back(imported.products);
  return all;
}

bool SourceFiles::is_animated() const {
  return std::ranges::any_of(shots_, &ImportedShot::is_animated);
}

double SourceFiles::glow_at(const fs::path& file, double frame) const try {
  ImportOptions then = options_;
  then.frame = frame;
  then.shutter = 0;
  then.needs_vectors = false;
  then.forgoes_vectors = true;
  EmissionMeter meter(importer_memory_, scratch_);
  Warnings of_another_frame;
  find_format(file)->import(file, meter, of_another_frame, then);
  return meter.total();
} catch (const BadInput&) {
  return 0;  // What is wrong with that frame is no reason to refuse this one.
}

void SourceFiles::add_shots(SceneDescription& scene, Warnings& warnings, bool is_draft) const {
  scene.allowed = warnings_.unsupported_counts();
  shots_.at(0).roster.add_to(scene);
  scene.nests_glass = shots_[0].nests_glass;
  if (!is_draft) scene.layers = shots_[0].layers;
  for (size_t i = 0; i < shot_names_.size(); ++i) {
    const fs::path& file = files_[min(i, files_.size() - 1)];
    ImportedShot imported = shots_.at(i);
    // Whether a file gets the default lights must not depend on which of its glows are on just now.
    for (const double frame : shots_[i].roster.glow_frames()) {
      if (is_draft || is_lit(imported, scene.whole)) break;
      if (frame == options_.frame) continue;
      read_as_one_version(
          options_, [&] { imported.peak_glow = max(imported.peak_glow, glow_at(file, frame)); });
    }
    Shot shot = complete_shot(std::move(imported), scene, file.string(), warnings);
    if (shots_[i].is_animated)
      std::ranges::copy(choices_in(options_), std::back_inserter(shot.source_choices));
    if (shot.only_drifts()) shot.source_choices.emplace_back(kDriftChoice);
    std::ranges::copy(shots_[i].roster.lights_idle_in(shot), std::back_inserter(shot.idle_lights));
    check_shot(shot, file.string());
    scene.shots.push_back({shot_names_[i], shot_to_json(shot)});
  }
}

BlobId bake_files(std::span<const fs::path> files, const fs::path& folder, BakeOptions options,
                  Warnings& warnings, const ImportOptions& import) {
  SourceFiles source(files, warnings, import);
  return bake_files(source, folder, options);
}

BlobId bake_files(SourceFiles& source, const fs::path& folder, BakeOptions options) {
  options.already_held = settle_memory();
  return tbb::task_arena(options.affordable_threads()).execute([&] {
    SceneFolderWriter writer(folder);
    Baker baker(options, writer, writer.scratch());
    source.pour(baker);
    SceneDescription scene = baker.finish();
    source.add_shots(scene);
    return writer.commit(source.scene_name(), std::move(scene), source.frame());
  });
}

}  // namespace ferry
