#include "shading/keyframes.h"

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

// `past` frames after `from`, of the `span` that it takes to reach `to`.
Json between(const Json& from, const Json& to, double past, double span, const Place& place) {
  if (from.is_number() && to.is_number()) {
    const double value = from.get<double>() + (to.get<double>() - from.get<double>()) * past / span;
    const bool is_count = from.is_number_unsigned() && to.is_number_unsigned() &&
                          value == std::floor(value) && value < 0x1p53;
    return is_count ? Json(static_cast<uint64_t>(value)) : Json(value);
  }
  if (from.type() != to.type() || from.size() != to.size())
    place.fail("must all be of one kind, and lists of one length");
  if (!from.is_array()) return from;
  Json list = Json::array();
  for (size_t i = 0; i < from.size(); ++i)
    list.push_back(between(from[i], to[i], past, span, place));
  return list;
}

Json value_at(const Json& keys, double frame, const Place& place) {
  const std::map<int, const Json*> by_frame = read_keys(keys, place);
  const auto after = by_frame.upper_bound(static_cast<int>(std::floor(min(frame, 0x1p31 - 1))));
  if (after == by_frame.begin()) return *after->second;
  const auto [start, value] = *std::prev(after);
  if (start == frame || after == by_frame.end()) return *value;
  return between(*value, *after->second, frame - start, 1.0 * after->first - start, place);
}

}  // namespace

Json at_frame(const Json& json, double frame, const Place& place) {
  if (json.is_object() && json.size() == 1 && json.contains("keys"))
    return value_at(json["keys"], frame, place / "keys");
  if (!json.is_structured()) return json;
  Json settled(json.type());
  if (json.is_array()) {
    for (size_t i = 0; i < json.size(); ++i) settled.push_back(at_frame(json[i], frame, place[i]));
  } else {
    for (auto item = json.begin(); item != json.end(); ++item)
      settled[item.key()] = at_frame(*item, frame, place / item.key());
  }
  return settled;
}

}  // namespace ferry
