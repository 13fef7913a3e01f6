#pragma once

#include <unordered_map>

#include "render/path/solid_stack.h"
#include "scene/scene_names.h"
#include "shading/lights/light_controls.h"
#include "shading/material/material_overrides.h"

namespace ferry {

class ObjectRules;

// Says which objects one kind of ray passes through as if they were not there. The answer depends
// on the object's name alone, so it is the same in every region and in the merged tree.
struct ObjectFilter {
  bool ignores(NameKey object) const;

  const ObjectRules* rules;
  // Not null if the shot turns some materials into sheets of glass, which shadow rays must pass.
  const MaterialOverrides* sheets;
  uint32_t kind;  // One bit.
};

// What a shot says of the scene's objects: which are hidden or held out, which lights light them,
// and which lights they shade. See journal/linking.md.
class ObjectRules {
 public:
  // Throws BadInput if a pattern matches no object, or may match one that `objects` does not list.
  // `materials` must outlive this.
  ObjectRules(const Shot& shot, const NameList& objects, const MaterialOverrides& materials);
  ObjectRules(const ObjectRules&) = delete;
  ObjectRules& operator=(const ObjectRules&) = delete;

  // Each is null if such a ray ignores no object.
  const ObjectFilter* camera_filter() const { return filter(kCameraRay); }
  const ObjectFilter* bounce_filter() const { return filter(kOtherRay); }
  // A set that the shot lacks, which only a damaged ray can name, counts as the last possible one.
  const ObjectFilter* shadow_filter(uint32_t blockers) const {
    const uint32_t kind = min<uint32_t>(blockers, LinkSets::kMost);
    return filters_[kind].sheets != nullptr ? &filters_[kind] : filter(kind);
  }

  // Whether the shapes of the shot's area lights are among a set of blockers, and whether its fog
  // is.
  bool shot_lights_block(uint32_t blockers) const;
  bool fog_blocks(uint32_t blockers) const;

  AreaLightVisibility visibility_of_shot_lights() const;

  // Zero for the air, and for every solid of a shot in which nothing absorbs.
  Solid solid_of(Medium medium, NameKey object) const;
  Medium medium_of(Solid solid) const { return (solid - 1) / unblocked_kinds_.size() + 1; }
  // The medium of the innermost solid that is among a set of blockers, or zero if none is.
  // Throws UnfitRay if that may be one which the stack has forgotten.
  Medium medium_within(SolidStack solids, uint32_t blockers = 0) const;
  // False only for a damaged ray.
  bool has_solids(SolidStack solids) const;
  // Where a ray is once it has gone through a solid's surface. It leaves the last solid of that
  // medium that it entered. So ice may float in a drink, and the drink may overlap its glass.
  // A full stack forgets its outermost, which glass that is not closed may never need again.
  SolidStack beyond(SolidStack solids, Solid solid, bool from_outside) const;

  bool has_holdouts() const { return has_holdouts_; }
  bool is_holdout(NameKey object) const { return traits_of(object).is_holdout; }
  bool has_light_links() const { return has_light_links_; }
  // The sets of receivers that lack the object.
  LinkMask unlinked(NameKey object) const { return traits_of(object).unlinked; }
  // The sets of blockers that lack it.
  LinkMask unblocked(NameKey object) const { return traits_of(object).unblocked; }
  bool is_hidden(NameKey object) const { return traits_of(object).is_hidden; }

 private:
  friend ObjectFilter;

  // The kinds of ray. Shadow rays of the LinkSet n are kind n.
  static constexpr uint32_t kOtherRay = 0;
  static constexpr uint32_t kCameraRay = LinkSets::kMost + 1;

  struct Traits {
    // A bit for each kind of ray.
    uint32_t ignored_by() const {
      return is_hidden ? ~0U : uint32_t{unblocked} << 1 | uint32_t{is_off_camera} << kCameraRay;
    }

    LinkMask unlinked = 0;
    LinkMask unblocked = 0;  // The sets of blockers that lack it.
    bool is_hidden = false;
    bool is_off_camera = false;
    bool is_holdout = false;
  };
  class Builder;

  const Traits& traits_of(NameKey object) const {
    const auto found = by_name_.find(object);
    return found == by_name_.end() ? of_the_rest_ : found->second;
  }
  bool solid_blocks(Solid solid, uint32_t blockers) const;
  SolidStack enter(SolidStack solids, Solid solid) const;
  SolidStack forget_outermost(SolidStack solids) const;
  size_t forgotten_medium() const;  // It follows the last that the shot has.
  // A kind is a place in `unblocked_kinds_`.
  size_t kind_of(Solid solid) const { return (solid - 1) % unblocked_kinds_.size(); }
  Solid solid_of_kind(size_t medium, size_t kind) const {
    return static_cast<Solid>((medium - 1) * unblocked_kinds_.size() + kind + 1);
  }
  SolidStack leave(SolidStack solids, Medium medium) const;
  bool blocks(NameKey object, uint32_t blockers) const;
  const ObjectFilter* filter(uint32_t kind) const {
    return (kinds_in_use_ >> kind & 1) != 0 ? &filters_[kind] : nullptr;
  }

  const MaterialOverrides& materials_;
  std::vector<LinkMask> unblocked_kinds_;  // Zero, and each object's `unblocked`, sorted.
  uint32_t stack_base_ = 2;                // See SolidStack.
  Traits of_the_rest_;
  std::unordered_map<NameKey, Traits> by_name_;
  std::array<ObjectFilter, kCameraRay + 1> filters_;
  uint32_t kinds_in_use_ = 0;
  bool has_holdouts_ = false;
  bool has_light_links_ = false;
};

}  // namespace ferry
