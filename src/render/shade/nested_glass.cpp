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

// A glass that only a texture or a network makes has the usual priority.
Solid solid_at(const Frame& frame, const Surfaces& surfaces, int lane, std::optional<float> ior,
               GlassPriority priority) {
  return frame.objects.solids().solid_of(
      frame.materials.medium_of(surfaces.materials[lane]->name),
      frame.objects.unblocked(surfaces.objects[lane]), ior,
      priority != kNoGlassPriority ? priority : kUsualGlassPriority);
}

// For a lane whose ray is in some other solid than the one that it has met.
[[gnu::noinline]] void meet_within(const Frame& frame, Packet& packet, int lane, bool from_outside,
                                   GlassPriority priority, const Surfaces& surfaces,
                                   TexturedSurfaces& textured) {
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
  // No solid has an index below one, so such a number is a ratio already.
  const Floats iors = gather(textured.parameters, &SurfaceParameters::ior);
  const Mask has_index = Mask(frame.nests_glass) && iors >= 1;
  const SolidRules& rules = frame.objects.solids();
  // All such glass is clear, has the usual priority, and shades every light.
  const bool is_plain = !surfaces.fibres && !surfaces.has_extras && frame.materials.empty() &&
                        !frame.has_unshaded_lights;
  const Mask plain = Mask(is_plain) && transmits;
  for (const int lane : solids) {
    const std::optional<float> ior = has_index[lane] ? std::optional(iors[lane]) : std::nullopt;
    Solid solid;
    GlassPriority priority = kUsualGlassPriority;
    if (plain[lane]) {
      solid = rules.solid_of(kClearMedium, 0, ior, priority);
    } else {
      priority = rules.priority_of(*surfaces.hits[lane].region, surfaces.hits[lane].surface());
      if (priority == kNoGlassPriority && !transmits[lane]) continue;
      if (!surfaces.is_strip(lane)) solid = solid_at(frame, surfaces, lane, ior, priority);
    }
    textured.solids.inside[lane] = solid;
    if (inside[lane] && !packet.paths[lane]->solids.is_alone(solid, from_outside[lane]))
      meet_within(frame, packet, lane, from_outside[lane], priority, surfaces, textured);
  }
  // A texture may have made the glass opaque here.
  for (const int lane : solids && !transmits && !textured.solids.outranked)
    textured.solids.inside[lane] = {};
}

}  // namespace ferry
