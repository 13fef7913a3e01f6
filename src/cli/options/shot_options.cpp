#include "cli/options/shot_options.h"

#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <limits>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/error.h"
#include "base/sampling/sampler.h"
#include "base/system/file.h"
#include "base/system/notes.h"
#include "base/utf8.h"
#include "cli/options/options.h"
#include "client/uploads.h"
#include "import/default_shot.h"
#include "import/source_choices.h"
#include "import/warnings.h"
#include "scene/image_blob.h"
#include "shading/shot/keyframes.h"
#include "shading/shot/laid_lists.h"
#include "shading/shot/primvar_layers.h"
#include "shading/shot/printed_shot.h"
#include "shading/shot/shot_fields.h"
#include "shading/shot/shot_images.h"
#include "shading/shot/shot_json.h"
#include "shading/shot/shot_size.h"

namespace ferry {
namespace {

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

LightCacheMode parse_light_cache(std::string_view text) {
  const shot_fields::Names names = shot_fields::names_of(LightCacheMode{});
  const auto found = std::ranges::find(names, text);
  if (found == names.end()) throw BadInput("'{}' is not one of {}", text, fmt::join(names, ", "));
  return static_cast<LightCacheMode>(found - names.begin());
}

bool is_like_a_file(const std::string& choice) {
  return choice.ends_with(".json") || choice.find('/') != std::string::npos;
}

// It may be a pipe, which has no size.
std::string text_in(const std::string& path) {
  if (!std::filesystem::is_fifo(path)) return std::string(text_of(read_file(path)));
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return std::move(text).str();
}

bool names_a_file(const std::string& choice, std::span<const NamedShot> scene_shots) {
  return is_like_a_file(choice) && std::ranges::count(scene_shots, choice, &NamedShot::name) == 0;
}

void require_pass(std::span<const NamedShot> scene_shots, const std::string& name) {
  if (std::ranges::count(scene_shots, name, &NamedShot::name) > 0) return;
  throw BadInput(
      "--pass {0}: the scene was not read with that pass; bake or push its stage with --pass {0}",
      name);
}

void refuse_base(const ShotText& text, const std::string& file) {
  if (!text.outline().contains("base")) return;
  throw BadInput("{}: has a \"base\", and so cannot be laid over a pass, or over an earlier --shot",
                 file);
}

// The paths of a file's images start from its own folder, whichever files are laid over it.
void anchor_images(Shot& shot, const std::string& file) {
  const std::filesystem::path folder = std::filesystem::absolute(file).parent_path();
  for_each_image(shot, [&](std::string& image, ShotFile /*kind*/) {
    if (!parse_blob_reference(image)) image = folder / image;
  });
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

std::string ChosenShot::label(std::optional<double> time) const {
  if (!is_from_file) return as_plain_text(name);
  std::string file;
  for (const std::string& one : below)
    file += std::filesystem::path(one).filename().string() + " + ";
  file += std::filesystem::path(name).filename();
  return fit_for_a_farm(time ? fmt::format("{} at {}", file, *time) : file);
}

uint64_t ChosenShot::source(std::optional<double> time) const {
  if (!is_from_file) return 0;
  const auto place_of = [](const std::string& file) {
    std::error_code error;
    const std::string path =
        std::filesystem::weakly_canonical(std::filesystem::absolute(file), error);
    // Nothing tells whether two pipes have carried the same shot, so each is a shot of its own.
    const bool is_a_pipe = error || std::filesystem::is_other(path, error);
    return is_a_pipe ? draw_request_key() : path;
  };
  std::string place = place_of(name);
  for (const std::string& one : below) place += "\n" + (is_like_a_file(one) ? place_of(one) : one);
  return hash_text(time ? fmt::format("{}\n{}", place, *time) : place) | 1;
}

void ShotOptions::add_to(CLI::App& command) {
  using Text = const std::string&;
  const auto add = [&command](Text name, Text form, Text description, auto take) {
    return add_parsed_option(command, name, take, description)
        ->type_name(form)
        ->group("Shot options (by default, what the scene says)");
  };
  add("--shot", "NAME|FILE.json",
      "One of the scene's shots, or changes to its default shot. It may be repeated, and each file "
      "is laid over those before it",
      [this](Text text) { shots_.push_back(text); })
      ->trigger_on_parse();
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
  add("--light-cache", "off|on|deep",
      "End paths in a cache of bounced light: far less noise indoors, and a little bias. deep also "
      "ends them within fur and volumes",
      [this](Text text) { light_cache_ = parse_light_cache(text); });
  add("--crop", "X0,Y0,X1,Y1", "Only these pixels, from the top left, ends excluded",
      [this](Text text) {
        const std::vector<uint32_t> ends = parse_pixels(text, "X0,Y0,X1,Y1", ',', 0);
        crop_ = {ends[0], ends[1], ends[2], ends[3]};
      });
  add("--aovs", fmt::format("{},", fmt::join(aov_names(), "|")),
      "Extra layers, with commas between. NAME=EXPRESSION is a light path expression, and a name "
      "such as direct_* gives a layer for each light group. primvar:NAME is any primvar. A list "
      "that starts with + adds to the "
      "shot's own",
      [this](Text text) {
        adds_aovs_ = text.starts_with('+');
        aovs_ = parse_aovs(std::string_view(text).substr(adds_aovs_ ? 1 : 0));
      });
}

const ShotText& ShotOptions::text_of_file(const std::string& file) const {
  if (texts_.contains(file)) return texts_.at(file);
  const std::string text = text_in(file);
  if (std::filesystem::is_regular_file(file))
    version_of_texts_.add_answer(std::filesystem::absolute(file), BlobId::of(bytes_of(text)).hex());
  const ShotText& parsed = texts_.try_emplace(file, text, file).first->second;
  images_.foresee(text, std::filesystem::path(file).parent_path());
  return parsed;
}

SourceVersion ShotOptions::all_that_was_read() const {
  SourceVersion all = *source_version_;
  all.merge(version_of_texts_);
  all.merge(images_.version());
  return all;
}

ShotStack ShotOptions::likely_texts() const {
  std::vector<const ShotText*> texts;
  for (const std::string& shot : shots_) {
    if (texts_.contains(shot) || (is_like_a_file(shot) && std::filesystem::exists(shot)))
      texts.push_back(&text_of_file(shot));
  }
  return ShotStack(std::move(texts));
}

ChosenShot ShotOptions::choose(std::span<const NamedShot> scene_shots, FrameNumber frame,
                               const ImportOptions& given, Reading reading) const {
  FERRY_ASSERT(!scene_shots.empty());
  ShotText::Laying how = laying(given, frame);
  how.is_baked = reading != Reading::kForEachFrame;
  if (how.base) require_pass(scene_shots, *how.base);
  std::vector<std::string> files;
  std::vector<const ShotText*> texts;
  for (const std::string& choice : shots_) {
    const bool has_a_base = how.base || !files.empty();
    if (names_a_file(choice, scene_shots)) {
      texts.push_back(&text_of_file(files.emplace_back(choice)));
      if (has_a_base) refuse_base(*texts.back(), choice);
    } else if (has_a_base) {
      throw BadInput(
          "--shot {}: only a .json file can be laid over a pass, or over an earlier --shot",
          choice);
    } else {
      how.base = choice;
    }
  }
  ChosenShot chosen{.is_from_file = !files.empty(), .below = files};
  if (how.base || files.empty())
    chosen.below.insert(chosen.below.begin(), how.base.value_or(scene_shots.front().name));
  chosen.name = chosen.below.back();
  chosen.below.pop_back();

  const ShotText no_changes("{}", as_plain_text(chosen.name));
  const ShotStack changes(texts.empty() ? std::vector{&no_changes} : texts);
  const auto anchor = [&](size_t place, Shot& shot) {
    if (place + 1 < files.size()) anchor_images(shot, files[place]);
  };
  chosen.shot =
      changes.lay_over(scene_shots, how, anchor, std::bind_front(&ShotOptions::warn_once, this));
  if (frame && chosen.shot.source_shutter) {
    if (reading == Reading::kBaked && !changes.is_animated()) {
      how.on_lost_motion("--frames",
                         "the scene was baked at one frame of an animated file, so it would stand "
                         "still; give that file itself, or a shot with keys");
      chosen.shot.lacks_motion = true;
    }
    for (const std::string& file : files) warn_if_frozen(file);
  }
  override_settings(chosen.shot);
  chosen.files = images_.load(chosen.shot, std::filesystem::path(chosen.name).parent_path());
  return chosen;
}

std::filesystem::path ShotOptions::file(std::span<const NamedShot> scene_shots) const {
  if (shots_.size() > 1) throw BadInput("--shot: give just the one file that is to be saved to");
  const std::string& choice = shots_.at(0);
  if (names_a_file(choice, scene_shots)) return choice;
  throw BadInput(
      R"(--shot: give a .json file. To start from the scene's shot '{0}', put {{"base": "{0}"}} in it)",
      choice);
}

LaidShot ShotOptions::read(const ShotText& text, std::span<const NamedShot> scene_shots,
                           const ImportOptions& given, bool is_baked) const {
  if (given.passes.size() > 1) throw BadInput("--pass: only one can be lit at a time");
  ShotText::Laying how = laying(given, {});
  how.wants_origins = true;
  how.is_baked = is_baked;
  LaidShot laid = text.lay_over(scene_shots, how);
  override_settings(laid.shot);
  return laid;
}

std::optional<bool> ShotOptions::has_vectors() const {
  if (!aovs_ || (adds_aovs_ && !aovs_->has_motion())) return std::nullopt;
  return aovs_->has_motion();
}

ImportOptions ShotOptions::import_options_over(const ShotStack& texts, const ImportOptions& given,
                                               FrameNumber frame) const {
  ImportOptions options = with_choices(at_frame(given, frame), texts.source_choices());
  if (frame) options.versions = source_version_;
  // These change nothing else in a scene, so asking for the layer is enough.
  for (const std::string_view matte : kBakedMattes) {
    if ((aovs_ && std::ranges::count(aovs_->items(), matte) > 0) ||
        ((!aovs_ || adds_aovs_) && texts.asks_for(matte, time_of(given, frame))))
      options.mattes_of_shot.emplace_back(matte);
  }
  // --time holds the source still while the shot's own camera and lights play.
  const bool is_held = given.frame && frame && texts.has_moves();
  options.forgoes_vectors = is_held || texts.blurs_by_hand();
  if (is_held) return options;
  const std::optional<double> time = time_of(given, frame);
  options.shutter = texts.shutter_at(time);
  options.needs_vectors = !(options.shutter > 0) && !options.forgoes_vectors &&
                          (has_vectors() ? has_vectors() == true : texts.asks_for_vectors(time));
  return options;
}

ImportOptions ShotOptions::import_options_for(const ShotText& text, const ImportOptions& given,
                                              FrameNumber frame) const {
  return import_options_over(ShotStack({&text}), given, frame);
}

ImportOptions ShotOptions::import_options(const ImportOptions& given, FrameNumber frame) const {
  return import_options_over(likely_texts(), given, frame);
}

bool ShotOptions::reads_alike(const ImportOptions& given, FrameNumber one,
                              FrameNumber other) const {
  const ImportOptions first = import_options(given, one);
  const ImportOptions second = import_options(given, other);
  return first.frame == second.frame && first.has_shutter_of(second) &&
         first.mattes_of_shot == second.mattes_of_shot;
}

ShotText::Laying ShotOptions::laying(const ImportOptions& given, FrameNumber frame) const {
  const auto on_lost_motion = [this, &given](const std::string& place, const std::string& why) {
    Warnings warnings;
    warnings.allow(given.allowed);
    warnings.unsupported(Unsupported::kMotion, place, why);
    warnings.require_allowed(shots_.empty() ? "the shot" : shots_.back());
    if (warned_of_.insert(place).second) print_note("warning: {}\n", warnings.messages().front());
  };
  return {
      .base = given.passes.empty() ? std::nullopt : std::optional(name_of_pass(given.passes[0])),
      .frame = time_of(given, frame),
      .on_lost_motion = on_lost_motion,
      .has_vectors = has_vectors()};
}

void ShotOptions::warn_once(const std::string& text) const {
  if (warned_of_.insert(text).second) print_note("warning: {}\n", text);
}

void ShotOptions::warn_if_frozen(const std::string& name) const {
  const nlohmann::json& file = text_of_file(name).outline();
  const nlohmann::json camera = file.value("camera", nlohmann::json());
  const bool was_printed = camera.contains("mirrored") && camera.contains("fov_axis");
  if (!was_printed || has_keys(camera) || is_print_of_an_animation(file)) return;
  warn_once(
      fmt::format("{}: its camera and lights replace the scene's animated ones in every frame. To "
                  "follow those, delete them from it, or print it again with `ferry shot`",
                  name));
}

std::vector<std::string> ShotOptions::moot_warnings() const {
  std::vector<std::string> moot;
  const ShotStack stack = likely_texts();
  for (const ShotText* text : stack.texts()) {
    const nlohmann::json& file = text->outline();
    if (file.contains("camera") && file["camera"].contains("position"))
      moot.emplace_back(kNoCameraWarning);
    if (file.contains("lights") && file["lights"].is_array()) moot.emplace_back(kNoLightWarning);
  }
  return moot;
}

void ShotOptions::override_settings(Shot& shot) const {
  if (resolution_) set_resolution(shot, resolution_->width, resolution_->height);
  if (crop_) shot.crop = crop_;
  shot.samples = samples_.value_or(shot.samples);
  shot.bounces = bounces_.value_or(shot.bounces);
  shot.seed = seed_.value_or(shot.seed);
  shot.light_cache = light_cache_.value_or(shot.light_cache);
  if (aovs_) {
    const Aovs own = std::exchange(shot.aovs, *aovs_);
    const auto is_left_out = [&](std::string_view item) {
      return std::ranges::count(aovs_->items(), item) == 0;
    };
    if (adds_aovs_) {
      put_layers_under(own, shot.aovs);
    } else if (!aovs_->items().empty() && std::ranges::any_of(own.items(), is_left_out)) {
      warn_once("--aovs leaves out some of the shot's own layers; start it with + to keep them");
    }
  }
  check_shot(shot, "the shot options");
}

}  // namespace ferry
