#pragma once

#include <deque>
#include <unordered_map>

#include "render/cast/solid_rules.h"
#include "render/path/caught.h"
#include "render/path/sight.h"
#include "scene/scene_names.h"
#include "shading/lights/light_controls.h"
#include "shading/material/material_overrides.h"

namespace ferry {

class ObjectRules;

// Says which objects one kind of ray passes through as if they were not there. The answer depends
// on the object's name alone, so it is the same in every region.
struct ObjectFilter {
  bool ignores(NameKey object) const;

  const ObjectRules* rules;
  // Not null if the shot turns some materials into sheets of glass, which shadow rays must pass.
  const MaterialOverrides* sheets;
  // It ignores an object that is hidden from this sight, or that this set of blockers lacks. If it
  // has the two, only an object of which both are true.
  std::optional<Sight> sight;
  std::optional<LinkSet> blockers;
  bool is_of_plate = false;  // It also ignores every object that is no shadow catcher.
  const ObjectFilter* of_plate = nullptr;  // Its like that does so, if the shot has catchers.
};

// What a shot says of the scene's objects: which are held out, or hidden from which rays, which
// lights light them, and which lights they shade. See journal/linking.md.
class ObjectRules {
 public:
  // A set of blockers that lacks nothing, not even what casts no shadows. Its shadow rays stand for
  // a refracted view of their light.
  static constexpr LinkSet kEveryObject = std::numeric_limits<LinkSet>::max();

  // Throws BadInput if a pattern matches no object, or may match one that `objects` does not list.
  // `materials` must outlive this.
  ObjectRules(const Shot& shot, const NameList& objects, const MaterialOverrides& materials);
  ObjectRules(const ObjectRules&) = delete;
  ObjectRules& operator=(const ObjectRules&) = delete;

  // Each is null if such a ray ignores no object. A ray that may fork must land on whatever either
  // it or a shadow ray would.
  const ObjectFilter* sight_filter(Sight sight, bool may_fork = false) const {
    return sight_filters_[may_fork ? 1 : 0][static_cast<size_t>(sight)];
  }
  // A set that the shot lacks, which only a damaged ray can name, counts as kEveryObject.
  const ObjectFilter* shadow_filter(LinkSet blockers) const {
    return shadow_filters_[min<size_t>(blockers, blockers_.set_count())];
  }
  // A shadow ray within a solid always has a filter, since it passes the glass that is outranked.
  const ObjectFilter* shadow_filter(LinkSet blockers, GlassPriority within) const {
    const ObjectFilter* filter = shadow_filter(blockers);
    return filter == nullptr && within != kNoGlassPriority ? &plain_filter_ : filter;
  }

  // What one of those filters becomes for a ray that may be caught.
  const ObjectFilter* filter_for(Caught caught, const ObjectFilter* usual) const {
    if (caught != Caught::kInPlate) [[likely]]
      return usual;
    return (usual != nullptr ? *usual : plain_filter_).of_plate;
  }
  // Whether such a ray neither meets the object nor gets its light. Zero stands for no object.
  bool is_left_out(Caught caught, NameKey object) const {
    return caught == Caught::kInPlate && object != 0 && !traits_of(object).is_catcher;
  }

  // Whether the shapes of the shot's area lights are among a set of blockers, and whether its fog
  // is.
  bool shot_lights_block(LinkSet blockers) const;
  bool fog_blocks(LinkSet blockers) const;

  // Of one that lies on this object, or with zero on none.
  AreaLightVisibility visibility_of_shot_light(NameKey object) const;

  const SolidRules& solids() const { return solids_; }

  bool has_holdouts() const { return has_holdouts_; }
  // A shadow catcher is a holdout too. It catches nothing if the shot also holds it out.
  bool is_holdout(NameKey object) const { return traits_of(object).makes_a_hole(); }
  bool catches_shadows(NameKey object) const { return traits_of(object).catches_shadows(); }
  bool is_hidden(NameKey object) const { return traits_of(object).is_hidden; }

  // Whether some objects cast no shadows, or are hidden from some scattered rays.
  bool has_forks() const { return has_forks_; }
  // Whether a rough bounce has to decide which of its lobes it is.
  bool tells_lobes_apart() const { return tells_lobes_apart_; }
  bool sees(Sight sight, NameKey object) const { return traits_of(object).is_seen(sight); }
  bool casts_shadows(NameKey object) const { return traits_of(object).casts_shadows; }
  // A spread ray cannot honour such an object's settings, so its glow is left to light sampling.
  bool is_only_sampled(NameKey object) const { return traits_of(object).forks(); }

  bool has_light_links() const { return receivers_->set_count() > 1; }
  std::shared_ptr<const LinkTable> receivers() const { return receivers_; }
  // An object's class among the sets of receivers, and among those of blockers.
  LinkClass unlinked(NameKey object) const { return traits_of(object).unlinked; }
  LinkClass unblocked(NameKey object) const { return traits_of(object).unblocked; }

  bool is_counted(const LightTraits& light, const CountedLights& counted) const {
    return counted.were_sampled && (!light.casts_shadows || are_counted(light.blockers, counted));
  }
  // Those that are left once the path has gone through glass of this class. Throws UnfitRay if the
  // ray has no room to say so.
  CountedLights through(CountedLights counted, LinkClass glass) const;
  // Only for a shot that has forks.
  CountedLights every_light() const { return {true, 1, shadowless_}; }
  // False only for a damaged ray.
  bool has_classes(LinkClass unlinked, const CountedLights& counted) const;

 private:
  friend ObjectFilter;

  struct Traits {
    static constexpr uint8_t bit_of(Sight sight) { return 1 << static_cast<int>(sight); }
    bool is_seen(Sight sight) const { return (unseen_by & bit_of(sight)) == 0; }
    bool forks() const { return !casts_shadows || (unseen_by & ~bit_of(Sight::kCamera)) != 0; }
    bool makes_a_hole() const { return is_holdout || is_catcher; }
    bool catches_shadows() const { return is_catcher && !is_holdout; }

    LinkClass unlinked = 0;
    LinkClass unblocked = 0;
    uint8_t unseen_by = 0;
    bool casts_shadows = true;
    bool is_hidden = false;
    bool is_holdout = false;
    bool is_catcher = false;
  };
  class Builder;

  const Traits& traits_of(NameKey object) const {
    const auto found = by_name_.find(object);
    return found == by_name_.end() ? of_the_rest_ : found->second;
  }
  bool blocks(NameKey object, LinkSet blockers) const;
  bool are_counted(LinkSet blockers, const CountedLights& counted) const;
  void make_filters();
  void make_filters_of_plate();

  const MaterialOverrides& materials_;
  std::shared_ptr<const LinkTable> receivers_;
  LinkTable blockers_;
  LinkClass shadowless_ = 0;  // The class that every set of blockers lacks, even set zero.
  SolidRules solids_{materials_, blockers_};
  Traits of_the_rest_;
  std::unordered_map<NameKey, Traits> by_name_;
  std::deque<ObjectFilter> filters_;
  std::array<std::array<const ObjectFilter*, static_cast<size_t>(Sight::kCount)>, 2>
      sight_filters_{};
  std::vector<const ObjectFilter*> shadow_filters_;
  ObjectFilter plain_filter_{this, nullptr, {}, kEveryObject};
  bool has_holdouts_ = false;
  bool has_forks_ = false;
  bool tells_lobes_apart_ = false;
};

}  // namespace ferry
