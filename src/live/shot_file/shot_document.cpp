#include "live/shot_file/shot_document.h"

#include "base/name_pattern.h"
#include "live/shot_file/json_text.h"
#include "shading/shot/keyframes.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

using Json = nlohmann::json;
using Path = Json::json_pointer;

// How each key is spelled, by its frame.
std::map<double, std::string> frames_of(const Json& keyed) {
  std::map<double, std::string> frames;
  for (const auto& key : keyed["keys"].items()) frames[std::stoi(key.key())] = key.key();
  return frames;
}

void set_value(std::string& text, const Json& document, const Path& path, const Json& value,
               double frame) {
  if (!document.contains(path) || !has_keys(document[path]))
    return set_json_text(text, path, to_json_text(value));
  const Json& old = document[path];
  if (still_of(old, frame) == value) return;
  if (old.is_array() && value.is_array() && old.size() == value.size()) {
    for (size_t i = 0; i < old.size(); ++i) set_value(text, document, path / i, value[i], frame);
    return;
  }
  std::map<double, std::string> frames;
  if (old.contains("keys") && (value.is_number() || value.is_array())) frames = frames_of(old);
  if (frames.empty() || frame <= frames.begin()->first || frame >= frames.rbegin()->first)
    return set_json_text(text, at_shown_key(document, path, frame), to_json_text(value));
  for (const double whole : {std::floor(frame), std::ceil(frame)}) {
    frames.try_emplace(whole, std::to_string(static_cast<int>(whole)));
    set_json_text(text, path / "keys" / frames[whole], to_json_text(value));
  }
}

// Whether a later item of `emitters` has the say on one of these values of that item's object.
bool is_overruled(const Json& emitters, size_t index, const Json& values) {
  const std::string object = NamePattern(emitters[index].value("name", "")).prefix();
  for (size_t later = index + 1; later < emitters.size(); ++later) {
    if (!NamePattern(emitters[later].value("name", "")).covers(object)) continue;
    for (const auto& value : values.items()) {
      if (emitters[later].contains(value.key())) return true;
    }
  }
  return false;
}

}  // namespace

Json still_of(const Json& json, double frame) {
  return at_frame(json, frame, shot_fields::Place("the shot"));
}

Path at_shown_key(const Json& document, Path path, double frame) {
  if (!document.contains(path) || !document[path].contains("keys")) return path;
  const std::map<double, std::string> frames = frames_of(document[path]);
  const auto after = frames.upper_bound(frame);
  return path / "keys" / (after == frames.begin() ? after : std::prev(after))->second;
}

std::optional<size_t> index_of_name(const Json& list, const Json& name) {
  for (size_t index = list.is_array() ? list.size() : 0; index-- > 0;) {
    if (member(list[index], "name") == name) return index;
  }
  return std::nullopt;
}

void set_values(std::string& text, const Json& document, const Path& object, const Json& values,
                double frame) {
  for (const auto& value : values.items()) {
    const Path path = at_shown_key(document, object, frame) / value.key();
    if (value.key() == "blockers") {  // The list may have comments, which must stay.
      Json whole = parse_json_text(text);
      whole[at_shown_key(document, path, frame)] = value.value();
      set_json_values(text, to_json_text(whole));
    } else {
      set_value(text, document, path, value.value(), frame);
    }
  }
}

void set_named_items(std::string& text, const Json& document, const std::string& part,
                     const Json& changes, double frame) {
  if (changes.empty()) return;
  const Path list = at_shown_key(document, Path() / part, frame);
  const Json shown = still_of(document[part], frame);
  size_t count = shown.size();
  for (const auto& item : changes.items()) {
    std::optional<size_t> index = index_of_name(shown, item.key());
    if (!index || (part == "emitters" && is_overruled(shown, *index, item.value()))) {
      index = count++;
      set_json_text(text, list / *index, to_json_text({{"name", item.key()}}));
    }
    set_values(text, document, list / *index, item.value(), frame);
  }
}

std::string without_group_setting(std::string text, const LoadedShot& loaded,
                                  const std::string& group) {
  if (std::ranges::count(loaded.shot.groups, group, &GroupSetting::name) == 0) return text;
  Json document = parse_json_text(text);
  document.emplace("groups", Json::parse(shot_to_json({.groups = loaded.shot.groups}))["groups"]);
  at_each_key(document["groups"], [&](Json& groups) {
    while (const std::optional<size_t> setting =
               index_of_name(still_of(groups, loaded.frame), group))
      groups.erase(*setting);
  });
  set_json_values(text, to_json_text(document));
  return text;
}

void copy_group_setting(const Json& from, const std::string& group, double frame, Json& to) {
  if (to.contains("keys")) {
    for (const auto& [at, key] : frames_of(to))
      copy_group_setting(from, group, at, to["keys"][key]);
    return;
  }
  const Json& settings = from[at_shown_key(from, Path(), frame)];
  for (size_t index = 0; index < settings.size(); ++index) {
    if (member(still_of(settings[index], frame), "name") == group)
      to.insert(to.begin() + static_cast<ptrdiff_t>(min(index, to.size())), settings[index]);
  }
}

}  // namespace ferry
