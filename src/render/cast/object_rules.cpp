#include "render/cast/object_rules.h"

#include <set>

#include "render/path/unfit_ray.h"
#include "scene/name_pattern.h"

namespace ferry {
namespace {

// Keeps a shot from holding up a worker for more than about a second.
constexpr uint64_t kMostComparisons = 1 << 24;

}  // namespace

// Changes the traits of the objects that each pattern matches, in the shot's order.
class ObjectRules::Builder {
 public:
  Builder(ObjectRules& rules, const NameList& objects) : rules_(rules), objects_(objects) {}

  void apply(const ObjectSetting& setting) {
    change(setting.name, "objects", {&kNameOfShotLights, 1}, [&](Traits& traits) {
      traits.is_hidden = !setting.visible.value_or(!traits.is_hidden);
      traits.is_off_camera = !setting.visible_to_camera.value_or(!traits.is_off_camera);
      traits.is_holdout = setting.holdout.value_or(traits.is_holdout);
    });
  }

  // Sets a set's bit of `lacking` in each object that the set's list leaves out.
  void apply(const LinkSets& sets, std::string_view key, LinkMask Traits::*lacking) {
    for (LinkSet set = 1; const ObjectPatterns& list : sets.lists()) {
      const LinkMask bit = mask_of(set++);
      const auto include = [&](Traits& traits) { traits.*lacking &= ~bit; };
      const auto exclude = [&](Traits& traits) { traits.*lacking |= bit; };
      if (list.empty() || !list.front().starts_with('!')) change("*", key, {}, exclude);
      for (const std::string_view text : list) {
        if (text.starts_with('!')) {
          change(text.substr(1), key, kNamesOfShotObjects, exclude);
        } else {
          change(text, key, kNamesOfShotObjects, include);
        }
      }
    }
  }

 private:
  // `also` are names that the pattern may match beside the scene's.
  void change(std::string_view text, std::string_view key, std::span<const std::string_view> also,
              const auto& change_traits) {
    const NamePattern pattern(text);
    if (pattern.matches_everything()) {
      spend(rules_.by_name_.size());
      change_traits(rules_.of_the_rest_);
      for (auto& entry : rules_.by_name_) change_traits(entry.second);
      return;
    }
    std::vector<NameKey> found = in_scene(pattern, text, key);
    for (const std::string_view name : also) {
      if (pattern.matches(name)) found.push_back(name_key(name));
    }
    if (found.empty()) {
      throw BadInput(
          "\"{:.80}\" in \"{}\" matches no object of the scene; `ferry shot SCENE --objects` lists "
          "them",
          text, key);
    }
    for (const NameKey object : found)
      change_traits(rules_.by_name_.try_emplace(object, rules_.of_the_rest_).first->second);
  }

  std::vector<NameKey> in_scene(const NamePattern& pattern, std::string_view text,
                                std::string_view key) {
    const std::string& prefix = pattern.prefix();
    if (!pattern.has_wildcards()) {
      if (prefix.empty() || !objects_.may_have(prefix)) return {};
      return {name_key(prefix)};
    }
    if (objects_.may_omit(prefix)) {
      throw BadInput(
          "\"{:.80}\" in \"{}\" may match objects that the scene does not list by name, since it "
          "lists "
          "only the first {} names of up to {} bytes; give their whole names, which always work",
          text, key, NameList::kMost, NameList::kLongest);
    }
    std::vector<NameKey> found;
    const auto& names = objects_.all();
    for (auto name = names.lower_bound(prefix); name != names.end() && name->starts_with(prefix);
         ++name) {
      spend(1);
      if (pattern.matches(*name)) found.push_back(name_key(*name));
    }
    return found;
  }

  void spend(uint64_t comparisons) {
    comparisons_ += comparisons;
    if (comparisons_ > kMostComparisons)
      throw BadInput(
          "the shot has too many patterns with wildcards for a scene with so many objects");
  }

  ObjectRules& rules_;
  const NameList& objects_;
  uint64_t comparisons_ = 0;
};

ObjectRules::ObjectRules(const Shot& shot, const NameList& objects,
                         const MaterialOverrides& materials)
    : materials_(materials) {
  Builder builder(*this, objects);
  for (const ObjectSetting& setting : shot.objects) builder.apply(setting);
  builder.apply(LinkSets(shot.lights, &Light::illuminates), "illuminates", &Traits::unlinked);
  builder.apply(LinkSets(shot.lights, &Light::shadowed_by), "shadowed_by", &Traits::unblocked);

  std::set<LinkMask> unblocked = {0};
  const auto note = [&](const Traits& traits) {
    unblocked.insert(traits.unblocked);
    kinds_in_use_ |= traits.ignored_by();
    has_holdouts_ |= traits.is_holdout;
    has_light_links_ |= traits.unlinked != 0;
  };
  note(of_the_rest_);
  for (const auto& entry : by_name_) note(entry.second);
  unblocked_kinds_.assign(unblocked.begin(), unblocked.end());
  const size_t solids = forgotten_medium() * unblocked.size();
  if (materials.absorbs() && solids > std::numeric_limits<Solid>::max()) {
    throw BadInput(
        "the shot has too many materials with a \"transmission_color\" for so many lists of "
        "\"shadowed_by\"");
  }
  if (materials.absorbs()) stack_base_ = static_cast<uint32_t>(solids + 1);
  const MaterialOverrides* sheets = materials.makes_sheets() ? &materials : nullptr;
  for (uint32_t kind = 0; kind < filters_.size(); ++kind)
    filters_[kind] = {this, sheets, 1U << kind};
}

bool ObjectRules::shot_lights_block(uint32_t blockers) const {
  static const NameKey kLights = name_key(kNameOfShotLights);
  return blocks(kLights, blockers);
}

bool ObjectRules::fog_blocks(uint32_t blockers) const {
  static const NameKey kFog = name_key(kNameOfFog);
  return blockers == 0 || blocks(kFog, blockers);
}

AreaLightVisibility ObjectRules::visibility_of_shot_lights() const {
  const Traits& traits = traits_of(name_key(kNameOfShotLights));
  return {traits.is_hidden, traits.is_off_camera};
}

Solid ObjectRules::solid_of(Medium medium, NameKey object) const {
  if (medium == 0 || !materials_.absorbs()) return 0;
  const auto kind = std::ranges::lower_bound(unblocked_kinds_, traits_of(object).unblocked);
  return solid_of_kind(medium, kind - unblocked_kinds_.begin());
}

size_t ObjectRules::forgotten_medium() const { return materials_.medium_count() + 1; }

bool ObjectRules::solid_blocks(Solid solid, uint32_t blockers) const {
  const LinkMask unblocked = unblocked_kinds_[kind_of(solid)];
  return (unblocked & mask_of(static_cast<LinkSet>(blockers))) == 0;
}

Medium ObjectRules::medium_within(SolidStack solids, uint32_t blockers) const {
  for (; !solids.empty(); solids = solids.without_innermost(stack_base_)) {
    const Solid solid = solids.innermost(stack_base_);
    if (!solid_blocks(solid, blockers)) continue;
    if (medium_of(solid) == forgotten_medium()) {
      throw UnfitRay(
          "solids of glass lie deeper in one another than a ray can remember; lower \"bounces\", "
          "or give fewer materials a \"transmission_color\"");
    }
    return medium_of(solid);
  }
  return 0;
}

bool ObjectRules::has_solids(SolidStack solids) const {
  if (!materials_.absorbs()) return solids.empty();
  while (solids.innermost(stack_base_) != 0) solids = solids.without_innermost(stack_base_);
  return solids.empty();
}

SolidStack ObjectRules::beyond(SolidStack solids, Solid solid, bool from_outside) const {
  return from_outside ? enter(solids, solid) : leave(solids, medium_of(solid));
}

SolidStack ObjectRules::enter(SolidStack solids, Solid solid) const {
  if (solids.empty() && medium_of(solid) == kClearMedium) return solids;
  const std::optional<SolidStack> deeper = solids.with(solid, stack_base_);
  return deeper ? *deeper : enter(forget_outermost(solids), solid);
}

// The two outermost become one of the forgotten medium. It blocks every light, unless they are of
// one kind.
SolidStack ObjectRules::forget_outermost(SolidStack solids) const {
  const SolidStack outer = solids.without_innermost(stack_base_);
  const Solid inner = solids.innermost(stack_base_);
  if (!outer.without_innermost(stack_base_).empty()) return enter(forget_outermost(outer), inner);
  const bool are_alike = kind_of(inner) == kind_of(outer.innermost(stack_base_));
  return enter({}, solid_of_kind(forgotten_medium(), are_alike ? kind_of(inner) : 0));
}

SolidStack ObjectRules::leave(SolidStack solids, Medium medium) const {
  if (solids.empty()) return solids;
  const Solid innermost = solids.innermost(stack_base_);
  const SolidStack outer = solids.without_innermost(stack_base_);
  return medium_of(innermost) == medium ? outer : enter(leave(outer, medium), innermost);
}

bool ObjectRules::blocks(NameKey object, uint32_t blockers) const {
  const auto set = static_cast<LinkSet>(min<uint32_t>(blockers, LinkSets::kMost));
  return (traits_of(object).unblocked & mask_of(set)) == 0;
}

bool ObjectFilter::ignores(NameKey object) const {
  return (rules->traits_of(object).ignored_by() & kind) != 0;
}

}  // namespace ferry
