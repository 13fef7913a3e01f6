#include "render/shade/nested_glass.h"

namespace ferry {
namespace {

void make_clear_pane(int lane, const Surfaces& surfaces, TexturedSurfaces& textured) {
  SurfaceParameters& parameters = textured.parameters[lane];
  SurfaceParameters pane = kNoGlass;
  pane.emission = parameters.emission;
  pane.emits_both_sides = parameters.emits_both_sides;
  parameters = pane;
  if (textured.extras) (*textured.extras)[lane] = {};
  const Mask own = Mask::of_bits(1U << lane);
  textured.normal = select(own, surfaces.point.normal, textured.normal);
  textured.strips = textured.strips && !own;
  textured.bumped = textured.bumped && !own;
  textured.solids.outranked = textured.solids.outranked || own;
}

GlassPriority priority_at(const Frame& frame, const Surfaces& surfaces, int lane) {
  const HitPrimitive& hit = surfaces.hits[lane];
  return frame.objects.solids().priority_of(*hit.region, hit.surface());
}

// Returns the solid that lies behind a surface of glass.
[[gnu::always_inline]] inline Solid solid_at(const Frame& frame, const Surfaces& surfaces, int lane,
                                             float ior) {
  const MaterialOverrides& materials = frame.materials;
  // Only extras state a priority. Glass that only a texture or a network makes has the usual one.
  const GlassPriority stated =
      surfaces.has_extras ? priority_at(frame, surfaces, lane) : kNoGlassPriority;
  return frame.objects.solids().solid_of(
      materials.absorbs() ? materials.medium_of(surfaces.materials[lane]->name) : kClearMedium,
      frame.has_unshaded_lights ? frame.objects.unblocked(surfaces.objects[lane]) : 0,
      // No solid has an index below one, so such a number is a ratio already.
      frame.nests_glass && ior >= 1 ? std::optional(ior) : std::nullopt,
      stated != kNoGlassPriority ? stated : kUsualGlassPriority);
}

// For a lane whose ray is in some other solid than the one that it has met.
[[gnu::noinline]] void meet_within(const Frame& frame, Packet& packet, int lane, bool from_outside,
                                   const Surfaces& surfaces, TexturedSurfaces& textured) {
  const GlassPriority priority = priority_at(frame, surfaces, lane);
  const SolidRules& rules = frame.objects.solids();
  const PathRay& path = *packet.paths[lane];
  const Mask own = Mask::of_bits(1U << lane);
  const auto is_outranked = [&](LinkSet blockers) {
    return priority != kNoGlassPriority && priority < rules.priority_within(path.solids, blockers);
  };
  const bool is_unseen = is_outranked(blockers_of(path));
  if (is_unseen && path.may_fork() && !is_outranked(0)) {
    packet.result(lane).forks = true;
    packet.live = packet.live && !own;
    return;
  }
  if (const Solid solid = textured.solids.inside[lane]; !solid.is_air()) {
    const auto [inner, outer] = rules.sides_of(path.solids, solid, from_outside);
    textured.solids.outer_iors = select(own, outer, textured.solids.outer_iors);
    // Against the air the material's own index serves, which has not been rounded.
    if (solid.index != Solid::kNoIndex && (outer != 1 || inner != solid.ior()))
      textured.parameters[lane].ior = inner / outer;
  }
  if (is_unseen) make_clear_pane(lane, surfaces, textured);
}

}  // namespace

void nest_solids(const Frame& frame, Packet& packet, Mask lacking, const Surfaces& surfaces,
                 TexturedSurfaces& textured) {
  const Mask transmits = gather(textured.parameters, &SurfaceParameters::transmission_weight) > 0;
  const Mask inside = gather([&](int lane) { return !packet.paths[lane]->solids.empty(); });
  const Mask lanes = packet.live && !lacking && (transmits || inside);
  if (!any(lanes)) return;
  const Mask from_outside = dot(packet.ray.direction, surfaces.point.normal) <= 0;
  const Mask solids = lanes && gather(textured.parameters, &SurfaceParameters::thin_walled) == 0;
  PerLane<Solid>& met = textured.solids.inside;
  for (const int lane : solids&& transmits && !textured.strips)
    met[lane] = solid_at(frame, surfaces, lane, textured.parameters[lane].ior);
  for (const int lane : solids&& transmits&& inside) {
    if (!packet.paths[lane]->solids.is_alone(met[lane], from_outside[lane]))
      meet_within(frame, packet, lane, from_outside[lane], surfaces, textured);
  }
  // Where a texture has made glass opaque, a ray crosses the surface only if it is outranked.
  for (const int lane : solids && !transmits) {
    if (priority_at(frame, surfaces, lane) == kNoGlassPriority) continue;
    if (!surfaces.is_strip(lane))
      met[lane] = solid_at(frame, surfaces, lane, textured.parameters[lane].ior);
    meet_within(frame, packet, lane, from_outside[lane], surfaces, textured);
    if (!textured.solids.outranked[lane]) met[lane] = {};
  }
}

}  // namespace ferry
