#include "live/shot_file/working_copy.h"

#include <fmt/format.h>

#include <numeric>

#include "base/error.h"
#include "live/shot_file/json_text.h"
#include "live/shot_file/light_edits.h"
#include "live/shot_file/shot_document.h"
#include "shading/lights/light_groups.h"
#include "shading/shot/keyframes.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

using Json = nlohmann::json;
using Path = Json::json_pointer;

// What the page can change.
constexpr std::array kParts{"camera", "lights", "emitters", "groups"};
// Those that are lists whose items it knows by their names.
constexpr std::array kNamedParts{"emitters", "groups"};
// Where a base's document has the file's `lights`, if those are changes by name and not a list.
constexpr const char* kByName = "lights by name";

// The text of a document from which the parts that are left to the scene have been erased.
std::string file_text_of(Json values) {
  if (values.contains(kByName)) values.emplace("lights", values[kByName]);
  values.erase(kByName);
  return to_json_text(values);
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
  for (const auto& [key, value] : values.items()) {
    if ((key == "group" && value.is_string()) || (key == "blockers" && value.is_array())) continue;
    const bool is_plain = value.is_array() ? std::ranges::all_of(value, &Json::is_number)
                                           : value.is_primitive() && !value.is_string();
    if (!is_plain) throw BadInput("a change may set only numbers, lists of them, true and false");
  }
}

void drop_empty_objects(Json& object) {
  for (auto entry = object.begin(); entry != object.end();) {
    if (entry->is_object()) drop_empty_objects(*entry);
    entry = entry->empty() && !entry->is_array() ? object.erase(entry) : std::next(entry);
  }
}

Json without_conflicts(Json values, const Json& before, const Json& after) {
  for (auto value = values.begin(); value != values.end();) {
    const bool is_changed = member(before, value.key()) != member(after, value.key());
    value = is_changed ? values.erase(value) : std::next(value);
  }
  return values;
}

// Gives the object the file's values for the keys that are null in `changes`, or for all if that
// is.
void take_back(Json& object, const Json& file, const Json& changes) {
  if (changes.is_null()) object = file;
  for (const auto& change : changes.items()) {
    if (!change.value().is_null()) continue;
    object.erase(change.key());
    if (file.contains(change.key())) object[change.key()] = file[change.key()];
  }
}

void set_values(std::string& text, const Json& document, const Path& object, const Json& values) {
  for (const auto& value : values.items()) {
    const Path path = at_first_key(document, at_first_key(document, object) / value.key());
    if (value.key() == "blockers") {  // The list may have comments, which must stay.
      Json whole = parse_json_text(text);
      whole[path] = value.value();
      set_json_values(text, to_json_text(whole));
    } else {
      set_json_text(text, path, to_json_text(value.value()));
    }
  }
}

void set_named_items(std::string& text, const Json& document, const char* part,
                     const Json& changes) {
  const Path list = at_first_key(document, Path() / part);
  size_t count = document[list].size();
  for (const auto& item : changes.items()) {
    std::optional<size_t> index = index_of_name(document[list], item.key());
    if (!index) {
      index = count++;
      set_json_text(text, list / *index, to_json_text({{"name", item.key()}}));
    }
    set_values(text, document, list / *index, item.value());
  }
}

// As `take_back`, for each item that `changes` names in one of kNamedParts.
void take_back_named_items(Json& document, const Json& file, const char* part,
                           const Json& changes) {
  const auto list = [&](const Json& of) { return at_first_key(of, Path() / part); };
  for (const auto& change : changes.items()) {
    const auto path_in = [&](const Json& of) -> std::optional<Path> {
      const std::optional<size_t> index = index_of_name(of[list(of)], change.key());
      if (!index) return std::nullopt;
      return at_first_key(of, list(of) / *index);
    };
    const Json plain = {{"name", change.key()}};
    const std::optional<Path> stated = path_in(file);
    const std::optional<Path> own = path_in(document);
    Json setting = own ? document[*own] : plain;
    take_back(setting, stated ? file[*stated] : plain, change.value());
    if (own) {
      document[*own] = setting;
    } else if (setting != plain) {
      document[list(document)].push_back(setting);
    }
  }
}

bool have_their_own_names(const Json& changes, const Json& lights) {
  for (const auto& change : changes.items()) {
    const std::string name = lights[std::stoul(change.key())].value("name", "");
    const auto has_it = [&](const Json& light) { return member(light, "name") == name; };
    if (!can_be_a_key(name) || std::count_if(lights.begin(), lights.end(), has_it) > 1)
      return false;
  }
  return true;
}

void set_lights_by_name(std::string& text, const Json& document, const Json& changes) {
  const Json file = {{"lights", member(document, kByName)}};
  if (file["lights"].is_null() && !changes.empty()) set_json_text(text, Path("/lights"), "{}");
  for (const auto& change : changes.items()) {
    const std::string name = document["lights"][std::stoul(change.key())]["name"];
    if (!file["lights"].contains(name)) set_json_text(text, Path("/lights") / name, "{}");
    set_values(text, file, Path("/lights") / name, change.value());
  }
}

}  // namespace

WorkingCopy::WorkingCopy(std::string text, const Shot& shot) {
  Base base{.document = parse_json_text(text)};
  base.text = std::move(text);
  if (member(base.document, "lights").is_object()) {
    base.document[kByName] = base.document["lights"];
    base.document.erase("lights");
  }
  const auto text_of_part = [&](const std::string& key) -> std::string {
    if (key == "camera") return "{}";
    if (key == "lights") return listed_lights(shot, member(base.document, kByName));
    if (key == "emitters" && shot.emitters.empty()) return "[]";
    return std::string(json_text_at(
        shot_to_json({.groups = shot.groups, .emitters = shot.emitters}), Path() / key));
  };
  for (const std::string key : kParts) {
    if (base.document.contains(key)) continue;
    base.inherited[key] = text_of_part(key);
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
    if (std::ranges::count(kParts, part) == 0 || !(items.is_object() || items.is_null()))
      throw BadInput("the page may change only the camera, lights, emitters and groups");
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

bool WorkingCopy::rebase(const WorkingCopy& saved, const std::string& text, const Read& read,
                         JsonMerge::Winner winner) {
  const WorkingCopy edited(text, read(text));
  if (winner == JsonMerge::Winner::kTheirs)
    drop_changes_that_conflict(still_of(saved.base_->document), still_of(edited.base_->document));
  if (base_->text == saved.base_->text) return carry_changes_to(text, read);

  // To have no change for a light is not to have deleted the file's, so those merge key by key.
  Json ours = base_->document;
  for (const auto& [name, change] : member(saved.base_->document, kByName).items()) {
    ours.emplace(kByName, Json::object());
    if (change.is_object() && !change.contains("type")) ours[kByName].emplace(name, Json::object());
  }
  const JsonMerge merge(saved.base_->document, ours, edited.base_->document, winner);
  Json values = merge.result();
  // A part that either side has left to the scene is written out only if the merge has changed it.
  for (const char* part : kParts) {
    const auto inherits = [&](const WorkingCopy& one) {
      return one.base_->inherited.contains(part);
    };
    const auto has_result = [&](const WorkingCopy& one) {
      return one.base_->document[part] == values[part];
    };
    if (inherits(edited) ? inherits(*this) || has_result(edited)
                         : inherits(*this) && !inherits(saved) && has_result(*this))
      values.erase(part);
  }
  std::string merged = text;
  set_json_values(merged, file_text_of(std::move(values)));
  const bool fits = merged == text || is_valid(merged, read);
  return carry_changes_to(fits ? merged : text, read) && fits && merge.is_complete();
}

void WorkingCopy::drop_changes_that_conflict(const Json& before, const Json& after) {
  if (changes_.contains("camera"))
    changes_["camera"] = without_conflicts(changes_["camera"], before["camera"], after["camera"]);
  const ItemMatches earlier = match_items(still_of(base_->document["lights"]), before["lights"]);
  const ItemMatches later = match_items(before["lights"], after["lights"]);
  for (const auto& light : changes_["lights"].items()) {
    const std::optional<size_t> then = earlier.at(std::stoul(light.key()));
    const std::optional<size_t> now = then ? later[*then] : std::nullopt;
    if (!then || !now) continue;
    light.value() =
        without_conflicts(light.value(), before["lights"][*then], after["lights"][*now]);
  }
  for (const char* part : kNamedParts) {
    for (const auto& item : changes_[part].items()) {
      const auto setting = [&](const Json& document) {
        const std::optional<size_t> index = index_of_name(document[part], item.key());
        return index ? document[part][*index] : Json();
      };
      item.value() = without_conflicts(item.value(), setting(before), setting(after));
    }
  }
  drop_empty_objects(changes_);
}

bool WorkingCopy::carry_changes_to(const std::string& text, const Read& read) {
  const Shot shot = read(text);
  WorkingCopy next(text, shot);
  const ItemMatches places = lights_in(next);
  bool has_kept_all = true;

  if (changes_.contains("camera")) next.changes_["camera"] = changes_["camera"];
  for (const auto& light : member(changes_, "lights").items()) {
    if (const std::optional<size_t> now = places.at(std::stoul(light.key()))) {
      next.changes_["lights"][std::to_string(*now)] = light.value();
    } else {
      has_kept_all = false;
    }
  }
  std::set<std::string_view> groups = group_names(shot);
  for (const auto& emitter : member(changes_, "emitters").items()) {
    next.changes_["emitters"][emitter.key()] = emitter.value();
    if (const Json& group = member(emitter.value(), "group"); group.is_string())
      groups.insert(group.get_ref<const std::string&>());
  }
  for (const auto& group : member(changes_, "groups").items()) {
    if (groups.contains(group.key())) {
      next.changes_["groups"][group.key()] = group.value();
    } else {
      has_kept_all = false;
    }
  }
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
  for (const std::string part : {"lights", "emitters", "groups"}) {
    for (const auto& item : member(wanted, part).items()) try_each(Path() / part / item.key());
  }
}

void WorkingCopy::take_back_to(const WorkingCopy& saved, const Json& patch) {
  if (base_->text == saved.base_->text) return;
  Base base = *base_;
  const Json& file = saved.base_->document;
  const auto item = [](const Json& document, const char* part, size_t index) {
    return at_first_key(document, at_first_key(document, Path() / part) / index);
  };
  if (patch.contains("camera")) {
    take_back(base.document[at_first_key(base.document, Path("/camera"))],
              file[at_first_key(file, Path("/camera"))], patch["camera"]);
  }
  const ItemMatches places = patch.contains("lights") ? lights_in(saved) : ItemMatches();
  for (const auto& light : member(patch, "lights").items()) {
    const size_t index = std::stoul(light.key());
    if (const std::optional<size_t> place = places.at(index)) {
      take_back(base.document[item(base.document, "lights", index)],
                file[item(file, "lights", *place)], light.value());
    }
  }
  for (const char* part : kNamedParts)
    take_back_named_items(base.document, file, part, member(patch, part));
  if (base.document == base_->document) return;

  std::erase_if(base.inherited, [&](const auto& part) {
    return base.document[part.first] != base_->document[part.first];
  });
  for (const auto& [part, text] : saved.base_->inherited) {
    if (base.document[part] == file[part]) base.inherited[part] = text;
  }
  Json values = base.document;
  for (const auto& part : base.inherited) values.erase(part.first);
  base.text = saved.base_->text;
  set_json_values(base.text, file_text_of(std::move(values)));
  base_ = std::make_shared<const Base>(std::move(base));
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
  const Json& lights = member(changes_, "lights");
  const bool goes_by_name =
      base_->inherited.contains("lights") && have_their_own_names(lights, document["lights"]);
  for (const auto& [key, value] : base_->inherited) {
    if (changes_.contains(key) && !(key == "lights" && goes_by_name))
      set_json_text(text, Path() / key, value);
  }
  set_values(text, document, Path("/camera"), member(changes_, "camera"));
  if (goes_by_name) {
    set_lights_by_name(text, document, lights);
  } else {
    for (const auto& light : lights.items())
      set_values(text, document, Path("/lights") / light.key(), light.value());
  }
  for (const char* part : kNamedParts)
    set_named_items(text, document, part, member(changes_, part));
  return text;
}

ItemMatches WorkingCopy::lights_in(const WorkingCopy& other) const {
  if (base_ == other.base_) {
    ItemMatches same(base_->document[at_first_key(base_->document, Path("/lights"))].size());
    std::iota(same.begin(), same.end(), size_t{0});
    return same;
  }
  return match_items(still_of(base_->document["lights"]),
                     still_of(other.base_->document["lights"]));
}

Json WorkingCopy::stated_light(size_t index) const {
  const Json& document = base_->document;
  Json light;
  const auto take_values = [&](const Path& object) {
    const Path path = at_first_key(document, object);
    for (const auto& value : document[path].items())
      light[value.key()] = document[at_first_key(document, path / value.key())];
  };
  take_values(Path("/lights") / index);
  if (const Path named = Path() / kByName / light.value("name", ""); document.contains(named))
    take_values(named);
  for (const auto& value : member(member(changes_, "lights"), std::to_string(index)).items())
    light[value.key()] = value.value();
  return light;
}

}  // namespace ferry
