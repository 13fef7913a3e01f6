#include "live/shot_file/working_copy.h"

#include <fmt/format.h>

#include "base/error.h"
#include "live/shot_file/json_merge.h"
#include "live/shot_file/json_text.h"
#include "shading/keyframes.h"
#include "shading/shot_json.h"

namespace ferry {
namespace {

using Json = nlohmann::json;
using Path = Json::json_pointer;

const Json& member(const Json& object, const std::string& key) {
  static const Json kNone;
  return object.contains(key) ? object[key] : kNone;
}

// What the page shows of a document, which is each animated value at its first key.
Json still_of(const Json& document) {
  return at_frame(document, std::numeric_limits<int>::min(), shot_fields::Place("the shot"));
}

bool is_valid(const std::string& text, const WorkingCopy::Read& read) try {
  read(text);
  return true;
} catch (const BadInput&) {
  return false;
}

void check_values(const Json& values) {
  if (!values.is_object() && !values.is_null()) throw BadInput("a change must be an object");
  for (const Json& value : values) {
    const bool is_plain = value.is_array() ? std::ranges::all_of(value, &Json::is_number)
                                           : value.is_primitive() && !value.is_string();
    if (!is_plain) throw BadInput("a change may set only numbers, lists of them, true and false");
  }
}

void drop_empty_objects(Json& object) {
  for (auto entry = object.begin(); entry != object.end();) {
    if (entry->is_object()) drop_empty_objects(*entry);
    entry = entry->is_object() && entry->empty() ? object.erase(entry) : std::next(entry);
  }
}

// Of the last item with that name, which is the one that counts.
std::optional<size_t> index_of_name(const Json& list, const Json& name) {
  for (size_t index = list.is_array() ? list.size() : 0; index-- > 0;) {
    if (member(list[index], "name") == name) return index;
  }
  return std::nullopt;
}

// How sure it is that one light is the other after an edit. Zero means that it is not.
size_t likeness(const Json& one, const Json& other) {
  if (member(one, "type") != member(other, "type") || member(one, "name") != member(other, "name"))
    return 0;
  size_t equal = one == other ? 2 : 1;
  for (const auto& value : one.items())
    equal += member(other, value.key()) == value.value() ? 1 : 0;
  return equal;
}

// Where a light of the old list is in the new. That is the one most like it, or of several the
// nearest, unless that is itself more like another light of the old list.
std::optional<size_t> follow_light(const Json& before, size_t index, const Json& after) {
  const auto closest = [](const Json& light, size_t place, const Json& list) {
    std::optional<size_t> found;
    std::pair<size_t, int64_t> best{1, std::numeric_limits<int64_t>::min()};
    for (size_t other = 0; other < list.size(); ++other) {
      const int64_t distance = std::abs(static_cast<int64_t>(other) - static_cast<int64_t>(place));
      const std::pair rank(likeness(light, list[other]), -distance);
      if (rank <= best) continue;
      best = rank;
      found = other;
    }
    return found;
  };
  const std::optional<size_t> now = closest(before[index], index, after);
  return now && closest(after[*now], *now, before) == index ? now : std::nullopt;
}

Json without_conflicts(Json values, const Json& before, const Json& after) {
  for (auto value = values.begin(); value != values.end();) {
    const bool is_changed = member(before, value.key()) != member(after, value.key());
    value = is_changed ? values.erase(value) : std::next(value);
  }
  return values;
}

// A still shows each animated value at its first key, so that is the place to change.
Path at_first_key(const Json& document, Path path) {
  if (!document.contains(path) || !document[path].contains("keys")) return path;
  std::optional<int> first;
  std::string spelling;
  for (const auto& key : document[path]["keys"].items()) {
    const int frame = std::stoi(key.key());
    if (first && frame > *first) continue;
    first = frame;
    spelling = key.key();
  }
  return path / "keys" / spelling;
}

void set_values(std::string& text, const Json& document, const Path& object, const Json& values) {
  for (const auto& value : values.items()) {
    set_json_text(text, at_first_key(document, at_first_key(document, object) / value.key()),
                  to_json_text(value.value()));
  }
}

void set_groups(std::string& text, const Json& document, const Json& changes) {
  const Path list = at_first_key(document, Path("/groups"));
  size_t count = document[list].size();
  for (const auto& group : changes.items()) {
    std::optional<size_t> index = index_of_name(document[list], group.key());
    if (!index) {
      index = count++;
      set_json_text(text, list / *index, to_json_text({{"name", group.key()}}));
    }
    set_values(text, document, list / *index, group.value());
  }
}

}  // namespace

WorkingCopy::WorkingCopy(std::string text, const Shot& shot) {
  Base base{.document = parse_json_text(text)};
  base.text = std::move(text);
  const std::string complete = shot_to_json(shot);
  for (const std::string key : {"camera", "lights", "groups"}) {
    if (base.document.contains(key)) continue;
    base.inherited[key] = key == "camera" ? "{}" : json_text_at(complete, Path() / key);
    base.document[key] = Json::parse(base.inherited[key]);
  }
  base_ = std::make_shared<const Base>(std::move(base));
}

void WorkingCopy::change(const Json& patch) {
  if (!patch.is_object()) throw BadInput("the changes must be an object");
  for (const auto& [part, items] : patch.items()) {
    if (part == "camera") {
      check_values(items);
      continue;
    }
    if ((part != "lights" && part != "groups") || !(items.is_object() || items.is_null()))
      throw BadInput("the page may change only the camera, lights and groups");
    for (const auto& [item, values] : items.items()) {
      check_values(values);
      const size_t index = std::strtoul(item.c_str(), nullptr, 10);
      const bool is_a_light =
          std::to_string(index) == item && index < base_->document["lights"].size();
      if (part == "lights" && !is_a_light) throw BadInput("the shot has no light {:.20}", item);
    }
  }
  changes_.merge_patch(patch);
  drop_empty_objects(changes_);
}

bool WorkingCopy::rebase(const WorkingCopy& saved, const std::string& text, const Read& read) {
  if (base_->text == saved.base_->text) return carry_changes_to(text, read);
  const JsonMerge merge(parse_json_text(saved.base_->text), parse_json_text(base_->text),
                        parse_json_text(text));
  std::string merged = text;
  set_json_values(merged, to_json_text(merge.result()));
  const bool fits = merged == text || is_valid(merged, read);
  return carry_changes_to(fits ? merged : text, read) && fits && merge.is_complete();
}

bool WorkingCopy::carry_changes_to(const std::string& text, const Read& read) {
  const Shot shot = read(text);
  WorkingCopy next(text, shot);
  const Json before = still_of(base_->document);
  const Json after = still_of(next.base_->document);
  bool has_kept_all = true;

  if (changes_.contains("camera"))
    next.changes_["camera"] =
        without_conflicts(changes_["camera"], before["camera"], after["camera"]);
  for (const auto& light : member(changes_, "lights").items()) {
    const size_t index = std::stoul(light.key());
    if (const std::optional<size_t> now = follow_light(before["lights"], index, after["lights"])) {
      next.changes_["lights"][std::to_string(*now)] =
          without_conflicts(light.value(), before["lights"][index], after["lights"][*now]);
    } else {
      has_kept_all = false;
    }
  }
  for (const auto& group : member(changes_, "groups").items()) {
    const auto setting = [&](const Json& document) {
      const std::optional<size_t> index = index_of_name(document["groups"], group.key());
      return index ? document["groups"][*index] : Json();
    };
    const auto is_in_it = [&](const Light& light) { return light.group == group.key(); };
    if (group.key() != "default" && std::ranges::none_of(shot.lights, is_in_it)) {
      has_kept_all = false;
      continue;
    }
    next.changes_["groups"][group.key()] =
        without_conflicts(group.value(), setting(before), setting(after));
  }
  drop_empty_objects(next.changes_);
  *this = std::move(next);
  if (is_valid(this->text(), read)) return has_kept_all;
  keep_changes_that_pass(read);
  return false;
}

void WorkingCopy::keep_changes_that_pass(const Read& read) {
  const Json wanted = std::exchange(changes_, Json::object());
  const auto try_each = [&](const Path& object) {
    for (const auto& value : wanted[object].items()) {
      WorkingCopy changed = *this;
      const Json values = {{value.key(), value.value()}};
      if (object == Path("/camera")) {
        changed.change({{"camera", values}});
      } else {
        changed.change({{object.parent_pointer().back(), {{object.back(), values}}}});
      }
      if (is_valid(changed.text(), read)) changes_ = std::move(changed.changes_);
    }
  };
  if (wanted.contains("camera")) try_each(Path("/camera"));
  for (const std::string part : {"lights", "groups"}) {
    for (const auto& item : member(wanted, part).items()) try_each(Path() / part / item.key());
  }
}

void WorkingCopy::take_layout_of(const WorkingCopy& other) {
  Base base = *base_;
  base.text = other.base_->text;
  set_json_values(base.text, base_->text);
  base_ = std::make_shared<const Base>(std::move(base));
}

std::string WorkingCopy::text() const {
  std::string text = base_->text;
  const Json& document = base_->document;
  for (const auto& [key, value] : base_->inherited) {
    if (changes_.contains(key)) set_json_text(text, Path() / key, value);
  }
  set_values(text, document, Path("/camera"), member(changes_, "camera"));
  for (const auto& light : member(changes_, "lights").items())
    set_values(text, document, Path("/lights") / light.key(), light.value());
  set_groups(text, document, member(changes_, "groups"));
  return text;
}

Json WorkingCopy::stated_light(size_t index) const {
  const Json& document = base_->document;
  const Path path = at_first_key(document, Path("/lights") / index);
  Json light;
  for (const auto& value : document[path].items())
    light[value.key()] = document[at_first_key(document, path / value.key())];
  for (const auto& value : member(member(changes_, "lights"), std::to_string(index)).items())
    light[value.key()] = value.value();
  return light;
}

}  // namespace ferry
