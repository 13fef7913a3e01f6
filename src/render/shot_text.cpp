#include "render/shot_text.h"

#include <fmt/format.h>

#include "base/name_pattern.h"
#include "base/utf8.h"
#include "render/stand_ins.h"
#include "scene/image_blob.h"
#include "shading/lights/light_groups.h"
#include "shading/shot/drift_choice.h"
#include "shading/shot/item_matching.h"
#include "shading/shot/keyframes.h"
#include "shading/shot/light_identity.h"
#include "shading/shot/shot_images.h"
#include "shading/shot/strict_json.h"
#include "shading/shot/up_axis.h"

namespace ferry {
namespace {

using Json = nlohmann::json;
using shot_fields::Place;

// Whoever made the scene must not be able to have this machine read a file, and upload it.
Shot parse_scene_shot(const NamedShot& named) {
  const std::string source = fmt::format("the scene's shot '{}'", as_plain_text(named.name));
  Shot shot = parse_shot(named.json, source);
  for_each_image(shot, [&](const std::string& image, ShotFile /*kind*/) {
    if (parse_blob_reference(image)) return;
    throw BadInput("{}: names the file {}, but a scene must bring its own images", source,
                   as_plain_text(image));
  });
  // With no axis, a shot is laid over the scene just as the release that baked it did.
  if (const std::optional<UpAxis> axis = shot.up_axis ? shot.up_axis : guess_up_axis(shot))
    set_up_axis(shot, *axis);
  return shot;
}

bool has_other_than_zero(const Json& json) {
  if (!json.is_structured()) return json.is_number() && json != 0;
  return std::any_of(json.begin(), json.end(), has_other_than_zero);
}

// A print has the key even for a camera that stands still.
bool states_motion(const Json& record) { return has_other_than_zero(member(record, "motion")); }

bool changes_the_fog(const ObjectSetting& setting) {
  return (setting.visible || setting.visible_to_camera || setting.holdout ||
          setting.shadow_catcher) &&
         NamePattern(setting.name).matches(kNameOfFog);
}

bool was_baked_with_drifts(const Shot& scenes) {
  return std::ranges::count(scenes.source_choices, kDriftChoice) > 0;
}

}  // namespace

Shot named_shot(std::span<const NamedShot> scene_shots, const std::string& name) {
  std::vector<std::string_view> names;
  for (const NamedShot& named : scene_shots) {
    if (named.name == name || as_utf8(named.name) == name) return parse_scene_shot(named);
    names.push_back(named.name);
  }
  throw BadInput("--shot: the scene has no shot '{}'; choose {}one of: {}", name,
                 name.ends_with(".json") ? "" : "a .json file or ", fmt::join(names, ", "));
}

ShotText::ShotText(std::string text, std::string source)
    : text_(std::move(text)), source_(std::move(source)) {
  const auto take = [&](const Json& light) {
    lists_a_motion_ |= states_motion(light);
    if (!has_keys(light)) return;
    has_keyed_light_ = true;
    has_moving_light_ |= has_keys(pose_in(light));
  };
  outline_ = std::make_shared<const Json>(parse_strict_json(text_, source_, {"lights", take}));
}

Shot ShotText::base_among(std::span<const NamedShot> scene_shots, const Laying& laying) const {
  if (scene_shots.empty()) throw BadInput("the scene has no shot to lay {} over", source_);
  std::string base = laying.base.value_or(scene_shots.front().name);
  if (const Json& own = member(outline(), "base"); own.is_string()) base = own;
  return named_shot(scene_shots, base);
}

LaidShot ShotText::lay_over(std::span<const NamedShot> scene_shots, const Laying& laying) const {
  LaidShot laid = lay_over_shot(base_among(scene_shots, laying), laying);
  finish_laying(laid);
  return laid;
}

LaidShot ShotText::lay_over_shot(Shot below, const Laying& laying) const {
  const bool lists_lights = member(outline(), "lights").is_array();
  if (laying.wants_origins && !lists_lights) identify_lights(below.lights);
  if (const std::optional<UpAxis> axis = own_up_axis()) set_up_axis(below, *axis);
  below.fog_is_an_object = outline().contains("fog_is_an_object") || !was_written_by_ferry();

  LaidShot laid{.frame = laying.frame.value_or(kBeforeAnyKey), .up_axis = up_axis_of(below)};
  const std::string source =
      laying.frame ? fmt::format("{}, at frame {}", source_, laid.frame) : source_;
  ShotExtras extras{.has_vectors = laying.has_vectors,
                    .has_whole_lists = was_written_by_ferry(),
                    .shutter = laying.shutter,
                    .is_over_a_text = laying.is_over_a_text};
  const auto parse = [&](std::string_view text) {
    return parse_shot(
        text, source, below, laid.frame, [&](const std::string&) { return below; }, extras);
  };
  laid.shot = parse(text_);
  if (laid.shot.source_shutter && is_print_of_an_animation(outline())) {
    check_choices(below);
    FollowedShot followed = following_the_scene(text_, source, below);
    extras.light_changes = std::move(followed.light_changes);
    laid.shot = parse(followed.text);
    laid.origins = std::move(followed.origins);
  } else if (outline().contains(kPrintedKey)) {
    extras.lists = rules_following_the_scene(outline(), source, below);
    const Json rules = Json::parse(extras.lists);
    if (std::ranges::any_of(
            rules.items(), [&](const auto& list) { return list.value() != outline()[list.key()]; }))
      laid.shot = parse(text_);
  }
  if (laying.wants_origins && lists_lights && laid.origins.empty()) {
    for (size_t item = 0; item < laid.shot.lights.size(); ++item)
      laid.origins.push_back({.item = item});
  }
  check_shutter(laying, below, laid.shot);
  if (!is_complete() && std::ranges::any_of(laid.shot.objects, &ObjectSetting::makes_catchers))
    laid.shot.aovs.shadow_catcher = true;
  refuse_shown_stand_ins(below, laid.shot, source_);
  refuse_controls_in_fog(below, laid.shot, source_);
  if (was_baked_with_drifts(below)) laid.shot.shutter_range = below.shutter_range;
  laid.shot.source_choices = std::move(below.source_choices);
  laid.origins.resize(laying.wants_origins ? laid.shot.lights.size() : 0);
  return laid;
}

void finish_laying(LaidShot& laid) {
  laid.shot.source_choices.clear();
  laid.shot.up_axis.reset();
  Shot& shot = laid.shot;
  shot.fog_is_an_object =
      shot.fog.density > 0 && !shot.objects.empty() &&
      (shot.fog_is_an_object || std::ranges::any_of(shot.objects, changes_the_fog));
  keep_only_idle_groups(laid.shot);
  for (size_t i = 0; i < laid.origins.size(); ++i) laid.origins[i].id = laid.shot.lights[i].id;
  for (Light& light : laid.shot.lights) {
    light.id = std::string();
    if (mesh_of(light) != nullptr)
      std::get<MeshShape>(std::get<AreaLight>(light.source).shape).keeps_intensity = false;
  }
}

bool ShotText::has_every_key() const {
  const auto has = [&](std::string_view key) { return outline().contains(key); };
  return std::ranges::all_of(kKeysOfAWholeShot, has) && member(outline(), "lights").is_array();
}

bool ShotText::was_written_by_ferry() const {
  return outline().contains(kPrintedKey) || has_every_key();
}

// Where Ferry writes no axis, it leaves out of its lights the values that are usual for +y.
std::optional<UpAxis> ShotText::own_up_axis() const {
  const Json& axis = member(outline(), "up_axis");
  if (axis.is_object()) (Place(source_) / "up_axis").fail("must be y or z, and cannot have keys");
  if (axis == "z") return UpAxis::kZ;
  if (axis == "y" || was_written_by_ferry()) return UpAxis::kY;
  return std::nullopt;
}

bool ShotText::is_complete() const {
  const auto has = [&](std::string_view key) { return outline().contains(key); };
  return has_every_key() && !has("up_axis") && !has("base") && !has(kPrintedKey) &&
         (has("source_shutter") || !has("shutter"));
}

bool ShotText::has_any_keys() const {
  Json values = outline();
  if (values.is_object()) values.erase(std::string(kPrintedKey));
  return has_keyed_light_ || has_keys(values);
}

bool ShotText::is_animated() const {
  constexpr std::array kSeen{"camera",  "fog",       "lights",  "emitters",     "groups",
                             "objects", "materials", "shutter", "shutter_range"};
  const auto is_keyed = [&](const char* part) { return has_keys(member(outline(), part)); };
  return has_keyed_light_ || std::ranges::any_of(kSeen, is_keyed);
}

bool ShotText::has_moves() const {
  const auto moves = [](const Json& record) { return has_keys(pose_in(record)); };
  const Json& camera = member(outline(), "camera");
  const Json& lights = member(outline(), "lights");
  return camera.contains("keys") || moves(camera) || has_moving_light_ ||
         std::any_of(lights.begin(), lights.end(), moves);
}

bool ShotText::blurs_by_hand() const {
  if (outline().contains("shutter") || member(outline(), "source_shutter") > 0) return false;
  // So it is in the print of a sharp frame with vectors, whose motions serve only those.
  if (member(outline(), "shutter_range") == Json{0, 0}) return false;
  const Json& lights = member(outline(), "lights");
  return lists_a_motion_ || states_motion(member(outline(), "camera")) ||
         std::any_of(lights.begin(), lights.end(), states_motion);
}

bool ShotText::asks_for(std::string_view layer, std::optional<double> frame) const {
  const Place place(source_);
  const Json aovs =
      at_frame(member(outline(), "aovs"), frame.value_or(kBeforeAnyKey), place / "aovs");
  return std::any_of(aovs.begin(), aovs.end(), [&](const Json& item) { return item == layer; });
}

std::optional<double> ShotText::shutter_at(std::optional<double> frame) const {
  const Place place(source_);
  const Json shutter =
      at_frame(member(outline(), "shutter"), frame.value_or(kBeforeAnyKey), place / "shutter");
  if (shutter.is_number() && shutter >= 0 && shutter <= 1) return shutter.get<double>();
  return {};
}

std::vector<std::string> ShotText::source_choices() const {
  std::vector<std::string> choices;
  for (const Json& choice : member(outline(), "source_choices")) {
    if (choice.is_string()) choices.push_back(choice);
  }
  return choices;
}

// A print would otherwise follow another camera, or other lights, than those that it states.
void ShotText::check_choices(const Shot& scenes) const {
  for (const std::string& choice : source_choices()) {
    if (std::ranges::count(scenes.source_choices, choice) > 0) continue;
    throw BadInput(
        "{}: was printed with --{:.200}, and the scene was not read so; read it so, or delete that "
        "from \"source_choices\" to follow the scene as it is",
        source_, as_plain_text(choice));
  }
}

// A scene holds its source's motion over one shutter only.
std::string ShotText::lack_of_motion(const Laying& laying, const Shot& scenes,
                                     const Shot& shot) const {
  if (!shot.source_shutter) return {};
  const std::optional<double> shutter = laying.shutter ? laying.shutter : shutter_at(laying.frame);
  const double whole = *shot.source_shutter;
  const double opens = shot.source_shutter_open;
  if (shutter == 0 && whole > 0 && (opens > 0 || -opens > whole * kSameShutter)) {
    return fmt::format(
        "is 0, but the scene's animated file was read from {} to {} frames after the frame's own "
        "time, and not at it; render from that file itself",
        opens, opens + whole);
  }
  if (shutter > 0 && was_baked_with_drifts(scenes)) {
    return fmt::format(
        "is {}, but the scene's animated file was read for a sharp frame with motion vectors; "
        "render from that file itself",
        *shutter);
  }
  if (has_moves() || laying.has_moves) return {};
  if (shutter > whole * kSameShutter) {
    return fmt::format(
        "is {}, but the scene's animated file was read with a shutter of {}, which a shot can only "
        "shorten; render from a USD stage itself, or give the camera keys",
        *shutter, whole);
  }
  // An earlier release baked a stage's own layer of vectors with none, and that scene must render.
  const bool leaves_it_sharp =
      !shutter && scenes.source_shutter && !scenes.aovs.has_motion() && !blurs_by_hand();
  if ((shutter == 0 || leaves_it_sharp) && whole == 0 && laying.is_baked &&
      laying.has_vectors.value_or(shot.aovs.has_motion())) {
    return "is 0, but the scene's animated file was read with none, so the layer `motion` would be "
           "empty; render from that file itself";
  }
  return {};
}

void ShotText::check_shutter(const Laying& laying, const Shot& scenes, Shot& shot) const {
  const std::string why = lack_of_motion(laying, scenes, shot);
  if (why.empty()) return;
  const std::string place = source_ + ": shutter";
  if (!laying.on_lost_motion) throw BadInput("{}: {}", place, why);
  laying.on_lost_motion(place, why);
  shot.lacks_motion = true;
}

}  // namespace ferry
