#include <algorithm>
#include <set>

#include "shading/lights/light_groups.h"
#include "shading/shot/courses.h"
#include "shading/shot/item_matching.h"
#include "shading/shot/keyframes.h"
#include "shading/shot/laid_lists.h"
#include "shading/shot/light_identity.h"
#include "shading/shot/light_patterns.h"
#include "shading/shot/printed_shot.h"
#include "shading/shot/shot_json.h"
#include "shading/shot/shot_reader.h"
#include "shading/shot/strict_json.h"
#include "shading/shot/up_axis.h"

// Lays the text of a shot, at one frame, over another shot.
namespace ferry {
namespace {

using Json = nlohmann::json;
using shot_fields::Place;

// Relates the times of a shot's motion, which run from 0 to 1, to the frames of its file's keys.
struct Timing {
  Json at_own_time(const Json& json, const Place& place) const {
    return frame ? at_frame(json, *frame, place) : json;
  }
  // A record, with its pose as it is at that time and the rest as it is at the frame.
  Json at(double time, const Json& record, const Place& place) const {
    Json values = at_own_time(record, place);
    if (frame) values.update(near_frame(pose_in(record), *frame, opens + time * length, place));
    return values;
  }
  bool changes(const Json& record) const {
    return frame && (opens != 0 || length > 0) && has_keys(pose_in(record));
  }
  std::vector<double> corners_of(const Json& record) const {
    std::vector<double> corners;
    if (!frame || length == 0) return corners;
    for (const int key : frames_of_keys(pose_in(record))) {
      const double time = (key - *frame - opens) / length;
      if (time > 0 && time < 1) corners.push_back(time);
    }
    return corners;
  }

  std::optional<double> frame;
  double opens = 0;  // These two are in frames.
  double length = 0;
  double instant = 0;  // The time of the motion that is shown, if the length is zero.
};

// A shutter that is no longer than the scene's shrinks that toward the frame's own time.
std::array<double, 2> range_of(double shutter, const Shot& shot) {
  const double whole = shot.source_shutter.value_or(0);
  if (!(whole > 0)) return {0, 1};
  const double share = min(shutter / whole, 1.0);
  const double opening = clamp(-shot.source_shutter_open / whole, 0.0, 1.0) * (1 - share);
  return {opening, min(opening + share, 1.0)};
}

// A file that has both keys shows that part of its `shutter`. A text that Ferry wrote, which has a
// `source_shutter`, has its range from an earlier `shutter`.
void shorten_shutter(const Json& document, double shutter, Shot& shot) {
  const auto [from, to] = range_of(shutter, shot);
  if (document.contains("shutter_range") && !(member(document, "source_shutter") > 0)) {
    for (double& end : shot.shutter_range)
      end = end < 0 || end > 1 ? end : from + (to - from) * end;
  } else {
    shot.shutter_range = {from, to};
  }
}

// The file's keys are followed over the time that the scene's own motion spans.
Timing timing_of(const Shot& shot, std::optional<double> frame, double shutter, bool has_vectors) {
  Timing timing{frame, shot.source_shutter_open, shot.source_shutter.value_or(0)};
  if (shutter > timing.length * kSameShutter) timing = {frame, 0, shutter};
  if (has_vectors) return timing.length > 0 ? timing : Timing{frame, 0, kShutterOfVectors};
  const auto [from, to] = shot.shutter_range;
  return from < to ? timing : Timing{frame, timing.opens + from * timing.length, 0, from};
}

// A value that a file gives is no longer the one whose motion the scene knew.
void forget_motion(const Json& camera, CameraMotion& motion) {
  auto forget = [&](std::string_view key, auto& value, shot_fields::Rule /*rule*/) {
    if (camera.contains(key)) value = {};
  };
  bool moves = false;
  motion.for_each_change([&](CameraChange& change) {
    shot_fields::describe_change(change, forget);
    moves |= change != CameraChange{};
  });
  if (!moves) motion = {};
}

// `change` is a whole light or some of its keys, with its values' own keys still in it.
void change_light(const Json& change, const Place& place, const Timing& timing, UpAxis axis,
                  Light& light) {
  const Json values = timing.at_own_time(change, place);
  const bool is_whole = values.contains("type");
  const auto read = is_whole ? read_light : read_light_change;
  const auto is_given = [&](const char* key) { return values.contains(key); };
  if (std::ranges::any_of(std::array{"radius", "edge_u", "edge_v", "positions"}, is_given))
    hold_brightness(light, timing.length > 0 ? -timing.opens / timing.length : timing.instant);
  const bool keeps_motion = !is_whole && !values.contains("motion");
  const bool is_diverted = keeps_motion && !light.motion.empty() && !pose_in(values).empty();
  if (!is_diverted && !timing.changes(change)) return read(values, place, axis, light);

  Light before = light;
  light.motion.clear();
  read(values, place, axis, light);
  if (is_whole) before = light;
  if (!keeps_motion) before.motion.clear();
  const Light at_frame = light;
  set_course(light, before, timing.corners_of(change), [&](Light& now, double time) {
    try {
      read(timing.at(time, change, place), place, axis, now);
    } catch (const BadInput&) {
      now = at_frame;  // It passes through the point that it looks at.
    }
  });
}

// What a change is at each frame at which it has a key.
std::vector<Json> states_of(const Json& change, const Place& place) {
  std::vector<Json> states;
  if (!change.contains("keys")) return states;
  for (const int frame : frames_of_keys(change)) states.push_back(at_frame(change, frame, place));
  return states;
}

// Each change is for the lights of one name or pattern, or the light with one id: null, a whole
// light, or some of their keys. A light keeps the key by which it is changed, whatever it is named.
class NamedChanges {
 public:
  NamedChanges(const Json& changes, const Place& place, const Timing& timing, UpAxis axis)
      : keyed_(changes),
        now_(timing.at_own_time(changes, place)),
        place_(place),
        timing_(timing),
        axis_(axis) {}

  void apply_to(Shot& shot) {
    for (const auto& change : now_.items()) {
      if (change.key().find(kMarkOfAnId) == std::string::npos) continue;
      identify_lights(shot.lights);
      break;
    }
    std::set<std::string> partial;
    for (const auto& change : now_.items()) {
      if (!is_ever_whole(change.key())) partial.insert(change.key());
    }
    patterns_ = LightPatterns(std::move(partial), shot, place_);
    for (IdleLight& light : std::exchange(shot.idle_lights, {})) {
      if (change_idle(light)) idle_.push_back(std::move(light));
    }
    for (Light& light : std::exchange(shot.lights, {})) {
      if (change_shown(light)) shot.lights.push_back(std::move(light));
    }
    for (const auto& [key, change] : now_.items()) {
      if (shown_.contains(key)) continue;
      if (change.contains("type")) {
        apply(key, shot.lights.emplace_back());
      } else if (!hidden_.contains(key) && !may_meet_nothing(key)) {
        place_.fail(R"(the scene has no light "{:.200}"; `ferry shot SCENE` lists them, and a new )"
                    R"(one needs a "type")",
                    key);
      }
    }
    shot.idle_lights = std::move(idle_);
  }

 private:
  // A pattern yields to a whole light, and its null yields to any more particular key.
  std::vector<std::string> keys_for(const auto& light) {
    std::vector<std::string> keys;
    if (now_.contains(light.name)) keys.push_back(light.name);
    if (!light.id.empty() && light.id != light.name && now_.contains(light.id))
      keys.push_back(light.id);
    const bool is_replaced = !keys.empty() && now_[keys.front()].contains("type");
    const std::vector<std::string> patterns = patterns_.keys_for(light.name, light.id);
    for (auto key = patterns.rbegin(); key != patterns.rend(); ++key) {
      hidden_.insert(*key);
      if (!is_replaced && (keys.empty() || !now_[*key].is_null())) keys.insert(keys.begin(), *key);
    }
    return keys;
  }

  bool is_ever_whole(const std::string& key) const {
    const auto is_whole = [](const Json& state) { return state.contains("type"); };
    return is_whole(now_[key]) || std::ranges::any_of(states_of(keyed_[key], place_), is_whole);
  }

  bool may_meet_nothing(const std::string& key) const {
    return now_[key] == Json::object() || (now_[key].is_null() && is_ever_whole(key));
  }

  void note_if_kept_at_some_frame(const std::string& key, const std::string& group) {
    const auto keeps = [](const Json& state) {
      return state.is_object() && !state.contains("type") && !state.contains("group");
    };
    if (std::ranges::any_of(states_of(keyed_[key], place_), keeps))
      idle_.push_back({.group = group});
  }

  // The lights of a point instancer, or of nested instances, are not listed one by one.
  void change_those_under(const std::string& start) {
    const auto& changes = now_.get_ref<const Json::object_t&>();
    for (auto one = changes.lower_bound(start);
         one != changes.end() && one->first.starts_with(start); ++one) {
      hidden_.insert(one->first);
      if (const Json& group = member(one->second, "group"); group.is_string())
        idle_.push_back({.group = group});
    }
  }

  // These two return whether the light stays.
  bool change_idle(IdleLight& light) {
    if (light.id.ends_with(kMarkOfAnId)) change_those_under(light.id);
    bool stays = true;
    for (const std::string& key : keys_for(light)) {
      const Json& change = now_[key];
      hidden_.insert(key);
      if (stays) note_if_kept_at_some_frame(key, light.group);
      if (change.is_null() || change.contains("type")) stays = false;
      if (const Json& group = member(change, "group"); group.is_string()) light.group = group;
    }
    return stays;
  }

  bool change_shown(Light& light) {
    bool stays = true;
    for (const std::string& key : keys_for(light)) {
      const bool is_first = shown_.insert(key).second;
      if (stays) note_if_kept_at_some_frame(key, light.group);
      if (now_[key].is_null() || (now_[key].contains("type") && !is_first)) stays = false;
      if (stays) apply(key, light);
    }
    return stays;
  }

  void apply(const std::string& key, Light& light) const {
    if (now_[key].contains("type")) light = {.name = key};
    const std::string own_key = key_of(light);
    change_light(keyed_[key], place_ / key, timing_, axis_, light);
    light.id = light.name == own_key ? "" : own_key;
  }

  const Json& keyed_;
  const Json now_;
  const Place& place_;
  const Timing& timing_;
  const UpAxis axis_;
  LightPatterns patterns_;
  std::set<std::string> shown_;  // The keys that have met a light of each kind.
  std::set<std::string> hidden_;
  std::vector<IdleLight> idle_;
};

// Collects the groups that `json` gives to anything at any of its keys.
void collect_groups(const Json& json, std::set<std::string>& groups, bool is_a_group = false) {
  if (json.is_string() && is_a_group) groups.insert(json);
  if (!json.is_structured()) return;
  for (auto item = json.begin(); item != json.end(); ++item)
    collect_groups(*item, groups, is_a_group || (json.is_object() && item.key() == "group"));
}

bool moves(const Shot& shot) {
  return shot.camera.motion != CameraMotion{} ||
         std::ranges::any_of(shot.lights, [](const Light& one) { return !one.motion.empty(); });
}

}  // namespace

Shot parse_shot(std::string_view json, const std::string& source, const Shot& defaults,
                std::optional<double> frame, const ShotFinder& find_base,
                const ShotExtras& extras) {
  const Place place(source);
  const Place list = place / "lights";
  const UpAxis axis = up_axis_of(defaults);
  std::vector<Light> lights;
  std::map<size_t, std::string> moving;  // Their courses must wait until the shutter is known.
  std::set<std::string> keyed_groups;
  std::set<int> key_frames;
  const auto note_groups = [&](const Json& part) {
    if (frame && has_keys(part)) collect_groups(part, keyed_groups);
  };
  const auto take_light = [&](const Json& item) {
    const size_t index = lights.size();
    if (index == kMaxEmitters) list.fail("there may be at most {}", kMaxEmitters);
    if (!frame || !has_keys(item))
      return read_light(item, list[index], axis, lights.emplace_back());
    read_light(at_frame(item, *frame, list[index]), list[index], axis, lights.emplace_back());
    note_groups(item);
    key_frames.merge(frames_of_keys(item));
    if (has_keys(pose_in(item))) moving[index] = item.dump();
  };
  Json keyed = parse_strict_json(json, source, {"lights", take_light});
  if (!extras.lists.empty()) keyed.update(Json::parse(extras.lists));
  if (keyed.contains("keys"))
    (place / "keys").fail("a whole shot cannot have keys; give them to the values that change");
  for (const char* part : {"lights", "emitters"}) {
    const Json& items = member(keyed, part);
    if (items.contains("keys")) note_groups(items);
    std::for_each(items.begin(), items.end(), note_groups);
  }
  Json named_lights;
  if (member(keyed, "lights").is_object()) {
    named_lights = std::move(keyed["lights"]);
    keyed.erase("lights");
    // These are a list that is keyed whole, and a lone light.
    if (named_lights.contains("keys") || member(named_lights, "type").is_string())
      list.fail("must be a list, not an object");
  }

  const Json keyed_camera = member(keyed, "camera");
  // A crop that is as it was printed is the scene's, and so fits any `resolution`.
  const Json& as_printed = member(member(keyed, std::string(kPrintedKey)), "settings");
  const Json as_it_is = checksums_of({{"crop", member(keyed, "crop")}});
  if (defaults.source_shutter && member(as_printed, "crop") == as_it_is["crop"])
    keyed.erase("crop");
  // Its checksums go by names, of which one may be "keys".
  if (keyed.contains(kPrintedKey)) keyed[std::string(kPrintedKey)].clear();
  Json document;
  if (frame) {
    document = at_frame(keyed, *frame, place);
    key_frames.merge(frames_of_keys(keyed));
  } else {
    document = std::move(keyed);
  }
  const std::optional<std::string> base = read_base(document, place);
  if (base && !find_base)
    (place / "base").fail("may be used only in a file that is given to --shot");
  Shot shot = base ? find_base(*base) : defaults;
  forget_motion(member(document, "camera"), shot.camera.motion);
  if (document.contains("lights")) {
    // A print is first read as it stands, and may have settings for the groups of other frames.
    if (document.contains(kPrintedKey) && shot.source_shutter &&
        !document.contains("idle_lights")) {
      for (const std::string_view group : group_names(shot)) keyed_groups.emplace(group);
    }
    shot.idle_lights.clear();
  }
  const CameraSettings inherited_camera = shot.camera;
  InheritedLists inherited(document, place, extras.has_whole_lists, shot);
  const std::optional<double> own_shutter = read_settings(document, place, shot);
  const std::optional<double> shutter = extras.shutter ? extras.shutter : own_shutter;
  inherited.put_under(shot, source);
  if (defaults.up_axis)
    keep_horizon(inherited_camera, axis, member(document, "camera"), shot.camera);
  if (shutter && (!extras.is_over_a_text || document.contains("shutter_range")))
    shorten_shutter(document, *shutter, shot);
  if (document.contains("lights")) shot.lights = std::move(lights);

  // With no shutter at all, only a `motion` that is stated blurs.
  const auto states_motion = [](const Json& change) { return change.contains("motion"); };
  const bool was_sharp = !moves(shot) || (extras.is_over_a_text && shot.shutter_range[1] == 0);
  const bool is_sharp = !(shot.source_shutter > 0) &&
                        (shutter ? *shutter == 0
                                 : was_sharp && std::none_of(named_lights.begin(),
                                                             named_lights.end(), states_motion));
  const bool is_blurred_by_hand = !is_sharp && !shutter && !(shot.source_shutter > 0);
  if (frame == kBeforeAnyKey) {
    at_frame(named_lights, *frame, list);  // It says where any bad key is.
    key_frames.merge(frames_of_keys(named_lights));
    for (const auto& change : extras.light_changes)
      key_frames.merge(frames_of_keys(Json::parse(change.second)));
    if (!key_frames.empty()) frame = *key_frames.begin();
  }
  const Timing timing =
      timing_of(shot, frame, shutter.value_or(0),
                !is_blurred_by_hand && extras.has_vectors.value_or(shot.aovs.has_motion()));
  if (timing.changes(keyed_camera)) {
    const Place camera = place / "camera";
    set_course(shot.camera, timing.corners_of(keyed_camera), [&](CameraSettings& now, double time) {
      read_camera(timing.at(time, pose_in(keyed_camera), camera), camera, now);
    });
  }
  for (const auto* changes : {&std::as_const(moving), &extras.light_changes}) {
    for (const auto& [index, change] : *changes)
      change_light(Json::parse(change), list[index], timing, axis, shot.lights.at(index));
  }
  if (!named_lights.is_null()) NamedChanges(named_lights, list, timing, axis).apply_to(shot);
  if (is_sharp && moves(shot)) shot.shutter_range = {0, 0};

  for (const std::string& group : keyed_groups) {
    if (LightGroups::is_a_name(group)) shot.idle_lights.push_back({.group = group});
  }
  inherited.put_groups_under(shot);
  check_shot(shot, source);
  return shot;
}

}  // namespace ferry
