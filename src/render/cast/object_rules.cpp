#include "render/cast/object_rules.h"

#include <set>

#include "render/path/unfit_ray.h"
#include "scene/object_finder.h"

namespace ferry {
namespace {

LinkClass glass_at(const CountedLights& counted, size_t place) {
  return place == 0 ? counted.first_glass : counted.more_glass[place - 1];
}

}  // namespace

// Changes the traits of the objects that each pattern matches, in the shot's order.
class ObjectRules::Builder {
 public:
  Builder(ObjectRules& rules, const NameList& objects)
      : rules_(rules), objects_(objects), finder_(objects) {}

  void apply(const ObjectSetting& setting) {
    const auto change = [&](Traits& traits) {
      traits.is_hidden = !setting.visible.value_or(!traits.is_hidden);
      traits.is_holdout = setting.holdout.value_or(traits.is_holdout);
      traits.is_catcher = setting.shadow_catcher.value_or(traits.is_catcher);
      traits.casts_shadows = setting.casts_shadows.value_or(traits.casts_shadows);
      for (uint8_t bit = 1; const auto key : kSightKeys) {
        if (setting.*key)
          traits.unseen_by = *(setting.*key) ? traits.unseen_by & ~bit : traits.unseen_by | bit;
        bit <<= 1;
      }
    };
    if (NamePattern(setting.name).matches_everything()) {
      finder_.spend(rules_.by_name_.size());
      return for_all(change);
    }
    std::span<const std::string_view> also = kNamesOfShotObjects;
    if (parts_sight_from_shadow(setting)) {
      also = {};
      if (setting.name == kNameOfFog && !objects_.may_have(setting.name)) {
        throw BadInput(
            R"(in "objects", the fog takes only "visible", "visible_to_camera" and "holdout"; a light's "illuminates" and "shadowed_by" can leave it out)");
      }
    }
    for (Traits* traits : matches(setting.name, "objects", also)) change(*traits);
  }

  // Sorts the objects into classes, one list at a time. That takes time only for the objects that a
  // list names, and for the classes.
  LinkTable classify(const LinkSets& sets, std::string_view key, LinkClass Traits::*number) {
    LinkTable table(sets.lists().size());
    if (sets.lists().empty()) return table;
    const LinkClass rest = table.copy(0);
    for_all([&](Traits& traits) { traits.*number = rest; });
    std::vector<size_t> sizes = {0, ~size_t{0} / 2};  // The rest can never all be named.
    for (LinkSet set = 1; const ObjectPatterns* list : sets.lists()) {
      const auto [has_the_rest, exceptions] = read(*list, key);
      std::map<LinkClass, std::vector<Traits*>> by_class;
      for (Traits* traits : exceptions) by_class[traits->*number].push_back(traits);
      for (size_t objects = rest; !has_the_rest && objects < table.class_count(); ++objects)
        table.flip(static_cast<LinkClass>(objects), set);
      for (const auto& [before, members] : by_class) {
        LinkClass own = before;
        if (members.size() < sizes[before]) {
          own = table.copy(before);
          sizes[before] -= members.size();
          sizes.push_back(members.size());
          for (Traits* traits : members) traits->*number = own;
        }
        table.flip(own, set);
      }
      ++set;
    }
    merge_into_class_zero(table, number);
    return table;
  }

  void for_all(const auto& change) {
    change(rules_.of_the_rest_);
    for (auto& entry : rules_.by_name_) change(entry.second);
  }

 private:
  struct Members {
    bool has_the_rest;
    std::set<Traits*> exceptions;
  };

  Members read(const ObjectPatterns& list, std::string_view key) {
    Members members{!list.empty() && list.front().starts_with('!')};
    for (std::string_view text : list) {
      const bool includes = !text.starts_with('!');
      text.remove_prefix(includes ? 0 : 1);
      if (NamePattern(text).matches_everything()) {
        members = {includes};
        continue;
      }
      for (Traits* traits : matches(text, key, kNamesOfShotObjects)) {
        if (includes == members.has_the_rest) {
          members.exceptions.erase(traits);
        } else {
          members.exceptions.insert(traits);
        }
      }
    }
    return members;
  }

  // The classes all differ, so at most one of them is in every set.
  void merge_into_class_zero(LinkTable& table, LinkClass Traits::*number) {
    const auto last = static_cast<LinkClass>(table.class_count() - 1);
    for (LinkClass same = last; same > 0; --same) {
      if (!std::ranges::equal(table.lacking(same).words, table.lacking(0).words)) continue;
      table.remove(same);
      return for_all([&](Traits& traits) {
        if (traits.*number == same) traits.*number = 0;
        if (traits.*number == last) traits.*number = same;
      });
    }
  }

  std::vector<Traits*> matches(std::string_view text, std::string_view key,
                               std::span<const std::string_view> also) {
    const std::vector<NameKey> found = finder_.matches(text, key, also);
    std::vector<Traits*> all;
    all.reserve(found.size());
    for (const NameKey object : found)
      all.push_back(&rules_.by_name_.try_emplace(object, rules_.of_the_rest_).first->second);
    return all;
  }

  ObjectRules& rules_;
  const NameList& objects_;
  ObjectFinder finder_;
};

ObjectRules::ObjectRules(const Shot& shot, const NameList& objects,
                         const MaterialOverrides& materials)
    : materials_(materials) {
  Builder builder(*this, objects);
  for (const ObjectSetting& setting : shot.objects) builder.apply(setting);
  for (const std::string_view name : kNamesOfShotObjects) {
    if (!traits_of(name_key(name)).casts_shadows && !objects.all().contains(name))
      by_name_.try_emplace(name_key(name), of_the_rest_).first->second.casts_shadows = true;
  }
  receivers_ = std::make_shared<LinkTable>(builder.classify(
      LinkSets(shot.lights, &Light::illuminates), "illuminates", &Traits::unlinked));
  blockers_ = builder.classify(LinkSets(shot.lights, &Light::shadowed_by), "shadowed_by",
                               &Traits::unblocked);
  has_forks_ = std::ranges::any_of(shot.objects, parts_sight_from_shadow);
  if (has_forks_) {
    shadowless_ = blockers_.copy(0);
    for (LinkSet set = 0; set < blockers_.set_count(); ++set) blockers_.flip(shadowless_, set);
  }
  builder.for_all([&](Traits& traits) {
    if (!traits.casts_shadows) traits.unblocked = shadowless_;
    has_holdouts_ |= traits.makes_a_hole();
    tells_lobes_apart_ |=
        traits.is_seen(Sight::kDiffuse) != traits.is_seen(Sight::kReflection) ||
        traits.is_seen(Sight::kTranslucency) != traits.is_seen(Sight::kRefraction);
  });

  solids_.count_kinds();
  make_filters();
  if (std::ranges::any_of(shot.objects, &ObjectSetting::makes_catchers)) make_filters_of_plate();
}

// Only for the rays that may ignore something, since a filter slows a ray.
void ObjectRules::make_filters() {
  Traits some = of_the_rest_;  // It has whatever any object has.
  for (const auto& [name, traits] : by_name_) {
    some.is_hidden |= traits.is_hidden;
    some.unseen_by |= traits.unseen_by;
    some.casts_shadows &= traits.casts_shadows;
  }
  const MaterialOverrides* sheets = materials_.makes_sheets() ? &materials_ : nullptr;
  const auto add = [&](bool is_needed, std::optional<Sight> sight,
                       std::optional<LinkSet> blockers) {
    return is_needed || some.is_hidden
               ? &filters_.emplace_back(ObjectFilter{this, sheets, sight, blockers})
               : nullptr;
  };
  for (size_t i = 0; i < kSightKeys.size(); ++i) {
    const auto sight = static_cast<Sight>(i);
    sight_filters_[0][i] = add(!some.is_seen(sight), sight, {});
    sight_filters_[1][i] = add(!some.is_seen(sight) && !some.casts_shadows, sight, 0);
  }
  for (LinkSet set = 0; set < blockers_.set_count(); ++set)
    shadow_filters_.push_back(add(set > 0 || !some.casts_shadows || sheets != nullptr, {}, set));
  shadow_filters_.push_back(
      add(!some.is_seen(Sight::kRefraction) || sheets != nullptr, Sight::kRefraction, {}));
}

void ObjectRules::make_filters_of_plate() {
  const auto add_for = [&](ObjectFilter& usual) {
    ObjectFilter& own = filters_.emplace_back(usual);
    own.is_of_plate = true;
    usual.of_plate = &own;
  };
  for (size_t i = filters_.size(); i-- > 0;) add_for(filters_[i]);
  add_for(plain_filter_);
}

bool ObjectRules::are_counted(LinkSet blockers, const CountedLights& counted) const {
  for (size_t i = 0; i < counted.glass_count; ++i) {
    if (!blockers_.lacking(glass_at(counted, i)).has(blockers)) return false;
  }
  return blockers != 0 || counted.glass_count > 0;
}

CountedLights ObjectRules::through(CountedLights counted, LinkClass glass) const {
  if (!counted.were_sampled) return counted;
  bool shades_more = false;
  bool decides_alone = true;
  for (size_t word = 0; word < blockers_.width(); ++word) {
    uint64_t before = ~uint64_t{0};
    for (size_t i = 0; i < counted.glass_count; ++i)
      before &= blockers_.lacking(glass_at(counted, i)).words[word];
    const uint64_t own = blockers_.lacking(glass).words[word];
    shades_more |= (before & ~own) != 0;
    decides_alone &= (own & ~before) == 0;
  }
  if (decides_alone) return {true, 1, glass};
  if (!shades_more) return counted;
  if (counted.glass_count > counted.more_glass.size()) {
    throw UnfitRay(
        "a ray goes through more than {} glass objects in a row, each left out of other lists of "
        "\"shadowed_by\"; let more lights share a list",
        counted.glass_count);
  }
  counted.more_glass[counted.glass_count++ - 1] = glass;
  return counted;
}

bool ObjectRules::has_classes(LinkClass unlinked, const CountedLights& counted) const {
  if (counted.glass_count > 1 + counted.more_glass.size()) return false;
  for (size_t i = 0; i < counted.glass_count; ++i) {
    if (glass_at(counted, i) >= blockers_.class_count()) return false;
  }
  return unlinked < receivers_->class_count();
}

bool ObjectRules::shot_lights_block(LinkSet blockers) const {
  static const NameKey kLights = name_key(kNameOfShotLights);
  return blocks(kLights, blockers);
}

bool ObjectRules::fog_blocks(LinkSet blockers) const {
  static const NameKey kFog = name_key(kNameOfFog);
  return blockers == 0 || blocks(kFog, blockers);
}

AreaLightVisibility ObjectRules::visibility_of_shot_light(NameKey object) const {
  const Traits& traits = traits_of(object != 0 ? object : name_key(kNameOfShotLights));
  return {traits.is_hidden, !traits.is_seen(Sight::kCamera)};
}

bool ObjectRules::blocks(NameKey object, LinkSet blockers) const {
  return !blockers_.lacking(unblocked(object)).has(blockers);
}

bool ObjectFilter::ignores(NameKey object) const {
  const ObjectRules::Traits& traits = rules->traits_of(object);
  return traits.is_hidden || (is_of_plate && !traits.is_catcher) ||
         ((!sight || !traits.is_seen(*sight)) &&
          (!blockers || rules->blockers_.lacking(traits.unblocked).has(*blockers)));
}

}  // namespace ferry
