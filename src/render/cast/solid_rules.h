#pragma once

#include "render/path/solid_stack.h"
#include "scene/region.h"
#include "shading/lights/link_sets.h"
#include "shading/material/material_overrides.h"

namespace ferry {

// Decides which solid of glass fills a place where several overlap, and keeps a ray's SolidStack.
// The solid of the highest priority wins, and among equals the one that the ray entered last. The
// surface of a solid of lower priority is *outranked* there, and every ray passes it unseen. See
// journal/nested-glass.md.
//
// A member that takes a set of `blockers` leaves out the solids that the set lacks. A member that
// reads a stack throws UnfitRay if the answer lies among the solids that the stack has forgotten.
class SolidRules {
 public:
  // The indices of refraction on the two sides of a solid's surface.
  struct Sides {
    float inner;
    float outer;
  };

  // Both must outlive this. `blockers` has the objects' classes among the sets of blockers.
  SolidRules(const MaterialOverrides& materials, const LinkTable& blockers)
      : materials_(materials), blockers_(blockers) {}

  // Call it once the table is complete. Throws BadInput if the shot has more kinds of solid than a
  // ray can tell apart.
  void count_kinds();

  // Without an `ior`, the solid's surface states a ratio.
  Solid solid_of(Medium medium, LinkClass unblocked, std::optional<float> ior,
                 GlassPriority priority) const {
    const float steps = ior ? min(*ior * Solid::kStepsOfIndex + 0.5f, 65535.0f) : Solid::kNoIndex;
    return {static_cast<uint16_t>((medium - 1) * class_count_ + unblocked + 1),
            static_cast<uint16_t>(steps), priority};
  }

  // The priority of a surface, whatever its textures say, so that a cast can know it too. It is
  // kNoGlassPriority unless the surface is solid glass.
  GlassPriority priority_of(const Region& region, const RegionSurface& surface) const {
    if (region.is_extended() || !materials_.empty()) return find_priority(region, surface);
    return is_solid_glass(region.materials[surface.material].parameters) ? kUsualGlassPriority
                                                                         : kNoGlassPriority;
  }
  bool is_outranked(const Region& region, const RegionSurface& surface, GlassPriority by) const {
    const GlassPriority own = priority_of(region, surface);
    return own != kNoGlassPriority && own < by;
  }

  // The priority of the solid that fills the ray's place.
  GlassPriority priority_within(const SolidStack& stack, LinkSet blockers) const;
  // The medium of that solid. It is zero for the air, and for clear glass that lies in no glass
  // that absorbs. Those are the places that have fog.
  Medium medium_within(const SolidStack& stack, LinkSet blockers) const {
    return stack.empty() || !materials_.absorbs() ? 0 : find_medium(stack, blockers);
  }

  // The two indices are equal where another solid fills both sides of the surface.
  Sides sides_of(const SolidStack& stack, Solid solid, bool from_outside) const;
  // Takes a ray through a solid's surface. A full stack forgets its lowest solids, which glass that
  // is not closed may never need again.
  void cross(SolidStack& stack, const Solid& solid, bool from_outside) const {
    if (stack.is_alone(solid, from_outside)) {
      stack.solids[0] = from_outside ? solid : Solid{};
    } else if (from_outside) {
      enter(stack, solid);
    } else {
      leave(stack, solid);
    }
  }

  // False only for a damaged ray.
  bool is_possible(const SolidStack& stack) const;

 private:
  static bool is_solid_glass(const SurfaceParameters& parameters) {
    return parameters.transmission_weight > 0 && parameters.thin_walled == 0;
  }
  GlassPriority find_priority(const Region& region, const RegionSurface& surface) const;
  Medium medium_of(Solid solid) const { return (solid.kind - 1U) / class_count_ + 1; }
  LinkClass class_of(Solid solid) const { return (solid.kind - 1U) % class_count_; }
  // The solids up to the last one that is among a set of blockers.
  std::span<const Solid> up_to_blocker(const SolidStack& stack, LinkSet blockers) const;
  Medium find_medium(const SolidStack& stack, LinkSet blockers) const;
  std::optional<size_t> place_to_leave(const SolidStack& stack, Solid solid) const;
  void enter(SolidStack& stack, Solid solid) const;
  void leave(SolidStack& stack, Solid solid) const;
  void forget(SolidStack& stack, Solid lower) const;

  const MaterialOverrides& materials_;
  const LinkTable& blockers_;
  uint32_t class_count_ = 1;
};

}  // namespace ferry
