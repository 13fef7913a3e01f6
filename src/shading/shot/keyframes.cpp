#include "shading/shot/keyframes.h"

#include <algorithm>
#include <charconv>
#include <map>

namespace ferry {
namespace {

using Json = nlohmann::json;
using shot_fields::Place;

std::map<int, const Json*> read_keys(const Json& keys, const Place& place) {
  if (!keys.is_object() || keys.empty())
    place.fail("must give a value for each of some frames, as in {{\"1\": 0, \"24\": 5}}");
  std::map<int, const Json*> by_frame;
  for (auto key = keys.begin(); key != keys.end(); ++key) {
    const std::string& text = key.key();
    int frame = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), frame);
    if (error != std::errc() || end != text.data() + text.size())
      place.fail("\"{:.40}\" is not a frame's number", text);
    if (!by_frame.emplace(frame, &*key).second) place.fail("has frame {} twice", frame);
  }
  return by_frame;
}

// How the numbers under a name get from one key to the next.
enum class Interpolation { kEven, kWhole, kStep };

Interpolation interpolation_of(std::string_view name) {
  constexpr std::string_view kWholeNumbers[] = {"resolution",     "spp",  "bounces", "hair_bounces",
                                                "volume_bounces", "seed", "crop",    "overscan"};
  if (name == "triangles") return Interpolation::kStep;
  return std::ranges::count(kWholeNumbers, name) > 0 ? Interpolation::kWhole : Interpolation::kEven;
}

// A number counts as three of itself, as a grey does for a colour.
const Json& item_of(const Json& value, size_t index) {
  return value.is_array() ? value[index] : value;
}

bool can_move(const Json& from, const Json& to) {
  if (!from.is_array() && !to.is_array()) return from.is_number() && to.is_number();
  const auto length = [](const Json& value) { return value.is_array() ? value.size() : 3; };
  if (length(from) != length(to)) return false;
  for (size_t i = 0; i < length(from); ++i) {
    if (!can_move(item_of(from, i), item_of(to, i))) return false;
  }
  return true;
}

// `past` frames after `from`, of the `span` that it takes to reach `to`.
Json between(const Json& from, const Json& to, double past, double span, Interpolation course) {
  if (from == to) return from;
  if (course == Interpolation::kWhole && from.is_number_unsigned() && to.is_number_unsigned()) {
    // A double could not hold a large seed, so only the step is one.
    const auto first = from.get<uint64_t>();
    const auto last = to.get<uint64_t>();
    const auto distance = static_cast<double>(max(first, last) - min(first, last));
    const auto step = static_cast<uint64_t>(min(std::round(distance * past / span), 0x1p64 - 2048));
    return last > first ? first + step : first - step;
  }
  if (from.is_number() && to.is_number())
    return from.get<double>() + (to.get<double>() - from.get<double>()) * past / span;
  Json list = Json::array();
  for (size_t i = 0; i < max(from.size(), to.size()); ++i)
    list.push_back(between(item_of(from, i), item_of(to, i), past, span, course));
  return list;
}

Json value_at(const Json& keys, double frame, const Place& place, Interpolation course) {
  const std::map<int, const Json*> by_frame = read_keys(keys, place);
  const auto after =
      by_frame.upper_bound(static_cast<int>(std::floor(clamp(frame, -0x1p31, 0x1p31 - 1))));
  if (after == by_frame.begin()) return *after->second;
  const auto [start, value] = *std::prev(after);
  if (start == frame || after == by_frame.end()) return *value;
  const bool moves = can_move(*value, *after->second);
  if (!moves && (value->is_number() || after->second->is_number()))
    place.fail("must all be of one kind");
  if (!moves || course == Interpolation::kStep) return *value;
  return between(*value, *after->second, frame - start, 1.0 * after->first - start, course);
}

bool is_keyed(const Json& json) {
  return json.is_object() && json.size() == 1 && json.contains("keys");
}

struct Moment {
  // As near to it as the value gets from the frame with no step.
  double reached_by(const Json& keys, const Place& place) const {
    double reached = frame + offset;
    if (offset == 0) return reached;
    const std::map<int, const Json*> by_frame = read_keys(keys, place);
    for (auto from = by_frame.begin(), to = std::next(from); to != by_frame.end(); from = to++) {
      if (can_move(*from->second, *to->second)) continue;
      reached =
          to->first <= frame ? max<double>(reached, to->first) : min<double>(reached, from->first);
    }
    return reached;
  }

  double frame;
  double offset;
};

Json settle(const Json& json, Moment moment, const Place& place, Interpolation course) {
  if (is_keyed(json)) {
    const Place keys = place / "keys";
    return value_at(json["keys"], moment.reached_by(json["keys"], keys), keys, course);
  }
  if (!json.is_structured()) return json;
  Json settled(json.type());
  if (json.is_array()) {
    for (size_t i = 0; i < json.size(); ++i)
      settled.push_back(settle(json[i], moment, place[i], course));
  } else {
    for (auto item = json.begin(); item != json.end(); ++item)
      settled[item.key()] = settle(*item, moment, place / item.key(), interpolation_of(item.key()));
  }
  return settled;
}

}  // namespace

Json at_frame(const Json& json, double frame, const Place& place) {
  return near_frame(json, frame, 0, place);
}

Json near_frame(const Json& json, double frame, double offset, const Place& place) {
  return settle(json, {frame, offset}, place, Interpolation::kEven);
}

Json pose_in(const Json& record) {
  Json pose = Json::object();
  for (const char* key : {"position", "look_at", "up", "fov", "orthographic_height", "shift",
                          "center", "direction", "normal", "edge_u", "edge_v", "radius",
                          "positions", "matrix", "rotation", "axis", "ies_up"}) {
    if (record.contains(key)) pose[key] = record[key];
  }
  return pose;
}

std::set<int> frames_of_keys(const Json& json) {
  std::set<int> frames;
  if (is_keyed(json)) {
    for (const auto& key : read_keys(json["keys"], Place("keys"))) frames.insert(key.first);
  } else if (json.is_structured()) {
    for (const Json& item : json) frames.merge(frames_of_keys(item));
  }
  return frames;
}

bool has_keys(const Json& json) {
  return is_keyed(json) ||
         (json.is_structured() && std::any_of(json.begin(), json.end(), has_keys));
}

}  // namespace ferry
