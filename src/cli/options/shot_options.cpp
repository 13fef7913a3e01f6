#include "cli/options/shot_options.h"

#include <fmt/format.h>

#include <filesystem>
#include <limits>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/sampling/sampler.h"
#include "base/system/file.h"
#include "base/system/notes.h"
#include "base/utf8.h"
#include "cli/options/options.h"
#include "import/default_shot.h"
#include "import/warnings.h"
#include "scene/image_blob.h"
#include "shading/shot/keyframes.h"
#include "shading/shot/printed_shot.h"
#include "shading/shot/shot_fields.h"
#include "shading/shot/shot_images.h"
#include "shading/shot/shot_json.h"
#include "shading/shot/shot_size.h"

namespace ferry {
namespace {

constexpr int kBeforeAnyKey = std::numeric_limits<int>::min();

// `form`, such as "WxH", says how many there are.
std::vector<uint32_t> parse_pixels(std::string_view text, std::string_view form, char separator,
                                   uint32_t least) {
  if (std::ranges::count(text, separator) != std::ranges::count(form, separator)) {
    throw BadInput("'{}' is not of the form {}", text, form);
  }
  std::vector<uint32_t> numbers;
  for (size_t start = 0; start <= text.size();) {
    const size_t end = std::min(text.find(separator, start), text.size());
    numbers.push_back(parse_whole_number(text.substr(start, end - start), least, kMaxResolution));
    start = end + 1;
  }
  return numbers;
}

// Whoever made the scene must not be able to have this machine read a file, and upload it.
Shot parse_scene_shot(const NamedShot& named) {
  const std::string source = fmt::format("the scene's shot '{}'", as_plain_text(named.name));
  Shot shot = parse_shot(named.json, source);
  for_each_image(shot, [&](const std::string& image, ShotFile /*kind*/) {
    if (parse_blob_reference(image)) return;
    throw BadInput("{}: names the file {}, but a scene must bring its own images", source,
                   as_plain_text(image));
  });
  return shot;
}

Shot parse_shot_file(std::string_view text, const std::string& path,
                     std::span<const NamedShot> scene_shots, FrameNumber frame) {
  const Shot defaults = named_shot(scene_shots, scene_shots.front().name);
  const int at = frame.value_or(kBeforeAnyKey);
  const std::string source = frame ? fmt::format("{}, at frame {}", path, *frame) : path;
  const auto find_base = [&](const std::string& name) { return named_shot(scene_shots, name); };
  Shot shot = parse_shot(text, source, defaults, at, find_base);
  if (!shot.source_shutter) return shot;
  const std::optional<std::string> edits = following_the_scene(text, source, defaults, find_base);
  return edits ? parse_shot(*edits, source, defaults, at, find_base) : shot;
}

bool names_a_file(const std::string& choice, std::span<const NamedShot> scene_shots) {
  return (choice.ends_with(".json") || choice.find('/') != std::string::npos) &&
         std::ranges::count(scene_shots, choice, &NamedShot::name) == 0;
}

}  // namespace

// A farm takes a name of 200 bytes, and only as printable UTF-8. This leaves room for a suffix.
std::string fit_for_a_farm(const std::string& name) {
  constexpr size_t kMostBytes = 190;
  constexpr size_t kBytesBeforeHash = kMostBytes - 17;
  const std::string quoted =
      nlohmann::json(name).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  std::string fit = nlohmann::json::parse(quoted).get<std::string>();
  std::erase_if(fit, [](unsigned char c) { return c < ' ' || c == 0x7F; });
  fit = as_plain_text(fit);
  if (fit == name && fit.size() <= kMostBytes) return fit;
  size_t end = min(fit.size(), kBytesBeforeHash);
  while (end < fit.size() && (static_cast<uint8_t>(fit[end]) & 0xC0) == 0x80) --end;
  return fmt::format("{}~{:016x}", fit.substr(0, end), hash_text(name));
}

std::string ChosenShot::label() const {
  return is_from_file ? fit_for_a_farm(std::filesystem::path(name).filename())
                      : as_plain_text(name);
}

Shot named_shot(std::span<const NamedShot> scene_shots, const std::string& name) {
  std::vector<std::string_view> names;
  for (const NamedShot& named : scene_shots) {
    if (named.name == name) return parse_scene_shot(named);
    names.push_back(named.name);
  }
  throw BadInput("--shot: the scene has no shot '{}'; choose {}one of: {}", name,
                 name.ends_with(".json") ? "" : "a .json file or ", fmt::join(names, ", "));
}

void ShotOptions::add_to(CLI::App& command) {
  using Text = const std::string&;
  const auto add = [&command](Text name, Text form, Text description, auto take) {
    add_parsed_option(command, name, take, description)
        ->type_name(form)
        ->group("Shot options (by default, what the scene says)");
  };
  add("--shot", "NAME|FILE.json", "One of the scene's shots, or changes to its default shot",
      [this](Text text) { shot_ = text; });
  add("--resolution", "WxH", "Size of the frame; a shot's crop and overscan are scaled with it",
      [this](Text text) {
        const std::vector<uint32_t> sides = parse_pixels(text, "WxH", 'x', 1);
        resolution_ = {sides[0], sides[1]};
      });
  add("--spp", "N", "Samples a pixel",
      [this](Text text) { samples_ = parse_whole_number(text, 1, kMaxSamples); });
  add("--bounces", "N",
      "At surfaces: 0 shows what emits, 1 adds direct light, and so on. Hair and volumes have "
      "limits of their own",
      [this](Text text) { bounces_ = parse_whole_number(text, 0, kMaxBounces); });
  add("--seed", "N", "Chooses the noise", [this](Text text) {
    seed_ = parse_whole_number(text, 0, std::numeric_limits<uint64_t>::max());
  });
  add("--crop", "X0,Y0,X1,Y1", "Only these pixels, from the top left, ends excluded",
      [this](Text text) {
        const std::vector<uint32_t> ends = parse_pixels(text, "X0,Y0,X1,Y1", ',', 0);
        crop_ = {ends[0], ends[1], ends[2], ends[3]};
      });
  add("--aovs", fmt::format("{},", fmt::join(aov_names(), "|")),
      "Extra layers, with commas between. NAME=EXPRESSION is a light path expression, and a name "
      "such as direct_* gives a layer for each light group",
      [this](Text text) { aovs_ = parse_aovs(text); });
}

const Bytes& ShotOptions::file_text() const {
  if (!file_text_) file_text_ = read_file(shot_.value());
  return *file_text_;
}

ChosenShot ShotOptions::find_shot(std::span<const NamedShot> scene_shots, FrameNumber frame) const {
  const std::string choice = shot_.value_or(scene_shots.front().name);
  if (!names_a_file(choice, scene_shots)) return {choice, named_shot(scene_shots, choice)};
  return {choice, parse_shot_file(text_of(file_text()), choice, scene_shots, frame), {}, true};
}

ChosenShot ShotOptions::choose(std::span<const NamedShot> scene_shots, FrameNumber frame,
                               const UnsupportedKinds& allowed) const {
  FERRY_ASSERT(!scene_shots.empty());
  ChosenShot chosen = find_shot(scene_shots, frame);
  if (chosen.is_from_file && chosen.shot.source_shutter) {
    check_shutter(*chosen.shot.source_shutter, frame, allowed);
    if (frame) warn_if_frozen();
  }
  override_settings(chosen.shot);
  check_shot(chosen.shot, "the shot options");
  chosen.files = images_.load(chosen.shot, std::filesystem::path(chosen.name).parent_path());
  return chosen;
}

std::filesystem::path ShotOptions::file(std::span<const NamedShot> scene_shots) const {
  const std::string& choice = shot_.value();
  if (names_a_file(choice, scene_shots)) return choice;
  throw BadInput(
      R"(--shot: give a .json file. To start from the scene's shot '{0}', put {{"base": "{0}"}} in it)",
      choice);
}

Shot ShotOptions::read(std::string_view text, std::span<const NamedShot> scene_shots) const {
  Shot shot = parse_shot_file(text, shot_.value(), scene_shots, {});
  override_settings(shot);
  check_shot(shot, "the shot options");
  return shot;
}

// What is deeper is not kept, since a file may have a million lights.
nlohmann::json ShotOptions::outline(int depth) const {
  if (!shot_ || !std::filesystem::is_regular_file(*shot_)) return {};
  const auto is_shallow = [&](int at, auto /*event*/, const auto& /*value*/) {
    return at <= depth;
  };
  return nlohmann::json::parse(file_text(), is_shallow, /*allow_exceptions=*/false,
                               /*ignore_comments=*/true);
}

bool ShotOptions::has_keyed_camera() const {
  return has_keys(outline(3).value("camera", nlohmann::json()));
}

std::optional<double> ShotOptions::shutter_at(FrameNumber frame) const {
  const nlohmann::json file = outline(3);
  if (!file.contains("shutter")) return {};
  const shot_fields::Place place(*shot_);
  const nlohmann::json shutter =
      at_frame(file["shutter"], frame.value_or(kBeforeAnyKey), place / "shutter");
  // Any other value is refused when the whole file is read.
  if (shutter.is_number() && shutter >= 0 && shutter <= 1) return shutter.get<double>();
  return {};
}

ImportOptions ShotOptions::import_options(const ImportOptions& given, FrameNumber frame) const {
  ImportOptions options = at_frame(given, frame);
  const std::optional<double> shutter = shutter_at(frame);
  // --time holds the source still while the shot's own camera plays.
  if (shutter && !(given.frame && frame && has_keyed_camera())) options.shutter = shutter;
  return options;
}

void ShotOptions::check_shutter(double of_the_source, FrameNumber frame,
                                const UnsupportedKinds& allowed) const {
  const double shutter = shutter_at(frame).value_or(of_the_source);
  if (shutter <= of_the_source * (1 + 1e-6) || has_keyed_camera()) return;
  Warnings warnings;
  warnings.unsupported(Unsupported::kMotion, *shot_ + ": shutter",
                       fmt::format("is {}, but the scene's animated file was read with a shutter "
                                   "of {}, which a shot can only shorten; "
                                   "render from a USD stage itself, or give the camera keys",
                                   shutter, of_the_source));
  warnings.require_allowed(allowed, *shot_);
  if (has_warned_of_shutter_) return;
  has_warned_of_shutter_ = true;
  print_note("warning: {}\n", warnings.messages().front());
}

void ShotOptions::warn_if_frozen() const {
  if (has_looked_for_frozen_) return;
  has_looked_for_frozen_ = true;
  const nlohmann::json file = outline(3);
  const nlohmann::json camera = file.value("camera", nlohmann::json());
  const bool was_printed = camera.contains("mirrored") && camera.contains("fov_axis");
  if (!was_printed || has_keys(camera) || file.contains(kPrintedKey)) return;
  print_note(
      "warning: {}: its camera and lights replace the scene's animated ones in every frame. To "
      "follow those, delete them from it, or print it again with `ferry shot`\n",
      *shot_);
}

std::vector<std::string> ShotOptions::moot_warnings() const {
  const nlohmann::json file = outline(2);
  std::vector<std::string> moot;
  if (file.contains("camera") && file["camera"].contains("position"))
    moot.emplace_back(kNoCameraWarning);
  if (file.contains("lights")) moot.emplace_back(kNoLightWarning);
  return moot;
}

void ShotOptions::override_settings(Shot& shot) const {
  if (resolution_) set_resolution(shot, resolution_->width, resolution_->height);
  if (crop_) shot.crop = crop_;
  shot.samples = samples_.value_or(shot.samples);
  shot.bounces = bounces_.value_or(shot.bounces);
  shot.seed = seed_.value_or(shot.seed);
  shot.aovs = aovs_.value_or(shot.aovs);
}

}  // namespace ferry
