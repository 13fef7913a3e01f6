#pragma once

#include "render/shade/landing.h"

namespace ferry {

// How much a bounce widens the ray cone, in radians for each unit of roughness.
inline constexpr float kSpreadPerRoughness = 0.25f;

// How fast a ray's footprint grows. Of what bounces add to the cone it takes a small share, about a
// pixel's angle for a diffuse one. The whole cone would average in texels that no surface shows,
// such as an atlas's gaps, and no number of samples would undo that.
inline float footprint_spread(const Frame& frame, const PathRay& path) {
  const float from_camera = ShortFloat(frame.camera.pixel_spread()).value();
  return from_camera + (path.cone_spread.value() - from_camera) * 0x1p-8f;
}

// The set of blockers whose solids and fog a path goes through.
inline LinkSet blockers_of(const PathRay& path) {
  return path.role == PathRay::Role::kDirect ? 0 : ObjectRules::kEveryObject;
}

inline WideSampler sampler_of(const Frame& frame, const PerLane<const PathRay*>& paths) {
  return frame.samplers_of([&](int lane) { return paths[lane]->key; });
}

// The sampler's group for one kind of decision at that bounce.
inline Words numbers_at(Words bounce, uint32_t first_group) {
  return first_group + ((bounce & 0xff) << 1) + (bounce >> 8 << kBitsOfNumbers);
}

// Up to eight landings, with their paths side by side. Spare lanes repeat the first.
struct Packet {
  Packet(const Frame& frame, std::span<Landing* const> some,
         VertexKind its_kind = VertexKind::kSurface)
      : live(Mask::first(some.size())) {
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      landings[lane] = some[lane < some.size() ? lane : 0];
      paths[lane] = landings[lane]->path;
    }
    ray = {gather([&](int lane) { return paths[lane]->ray.origin; }),
           gather([&](int lane) { return paths[lane]->ray.direction; }),
           gather([&](int lane) { return paths[lane]->ray.excess; })};
    distance = gather([&](int lane) { return landings[lane]->hit.distance; });
    bounce = gather(paths, &PathRay::bounce);
    if (frame.has_ray_traits) crossings = gather(paths, &PathRay::crossings);
    vertices =
        gather([&](int lane) { return paths[lane]->scatterings() + paths[lane]->charged_panes; });
    may_scatter = has_bounces_left = is_within_limit(frame, VertexKind::kSurface);
    throughput =
        Throughput::values([&](int lane) -> const Throughput& { return paths[lane]->throughput; });
    pdf = gather([&](int lane) { return paths[lane]->pdf.value(); });
    cone_spread = gather([&](int lane) { return paths[lane]->cone_spread.value(); });
    cone_width = gather([&](int lane) { return paths[lane]->cone_width.value(); }) +
                 gather([&](int lane) { return footprint_spread(frame, *paths[lane]); }) * distance;
    if (its_kind != VertexKind::kSurface) make_minor(frame, true, its_kind);
  }

  // For lanes that turn out not to be at a surface. A packet has at most one kind of minor vertex.
  void make_minor(const Frame& frame, Mask lanes, VertexKind its_kind) {
    minor = lanes;
    kind = its_kind;
    const Mask has_room = gather([&](int lane) { return paths[lane]->has_room_to_count(); });
    may_scatter =
        (has_bounces_left && !minor) || (minor && has_room && is_within_limit(frame, kind));
    dim_by_spent_fog();
  }

  Scatter& result(int lane) const { return landings[lane]->scatter; }
  PathRay& scatter_on(int lane) const {
    return landings[lane]->scatter_on(minor[lane] ? kind : VertexKind::kSurface);
  }
  // The lanes whose ray light sampling could also have chosen, so that MIS applies.
  Mask competes() const { return pdf > 0; }

  Floats times_for_lights(const Frame& frame) const {
    if (!frame.lights.move()) return 0;
    return gather([&](int lane) { return frame.time_of(paths[lane]->key); });
  }

  WideSampler sampler(const Frame& frame) const { return sampler_of(frame, paths); }
  Words numbers(uint32_t first_group) const {
    return numbers_at(bounce, first_group) + (crossings << kBitsOfAPathsNumbers);
  }

  // Russian roulette: the chance that a next ray which would carry this much is cast.
  Floats survival(const WideRgb& carried, Floats factor) const {
    constexpr uint32_t kFirstRouletteBounce = 3;
    return select(vertices + 1 < kFirstRouletteBounce, 1,
                  min(1, sqrt(max_component(carried)) * factor));
  }

  // What the next rays carry. Rounding to nearest would err the same way at each of hundreds of
  // minor vertices, and a dim channel would stop fading. So those round up or down by chance.
  PerLane<Throughput> rounded(const Frame& frame, const WideRgb& carried) const {
    if (!any(minor)) return Throughput::each_of(carried);
    const Floats u = sampler(frame).draw(numbers(kRoundingNumbers))[0];
    return Throughput::each_of(select(minor, Throughput::rounded_by_chance(carried, u), carried));
  }

  // The cone of the next rays, from the GGX alpha of their lobes. Minor vertices widen it only as
  // far as four diffuse bounces do, or a long path would read nothing but the coarsest texels.
  Floats spread_after(Floats roughness) const {
    const Floats wider = cone_spread + roughness * kSpreadPerRoughness;
    return select(minor, max(cone_spread, min(wider, 4 * kSpreadPerRoughness)), wider);
  }

  // Dims each ray by the media that it has come through.
  void cross(const Media& media) {
    PerLane<Media::Passage> passages;
    for (const int lane : live)
      passages[lane] = media.along(paths[lane]->ray, distance[lane], paths[lane]->solids,
                                   blockers_of(*paths[lane]));
    unscattered = gather(passages, &Media::Passage::unscattered);
    if (!media.view_of_air().is_seen_by_camera) unscattered = select(bounce == 0, 1, unscattered);
    throughput *= gather(passages, &Media::Passage::unabsorbed);
    if (any(minor)) dim_by_spent_fog();
  }

  // Fog that may no longer scatter a path never takes its next ray's place, so it must dim that.
  void dim_by_spent_fog() {
    const Mask spent = minor && !has_bounces_left;
    throughput = throughput * select(spent, unscattered, 1);
    unscattered = select(spent, 1, unscattered);
  }

  Mask is_within_limit(const Frame& frame, VertexKind of) const {
    const Mask within =
        gather([&](int lane) { return paths[lane]->depth(of); }) < depth_limit(frame.shot, of);
    if (!frame.objects.has_forks()) return within;
    return within && gather([&](int lane) { return paths[lane]->role == PathRay::Role::kPath; });
  }

  Mask live;
  Mask minor;  // The lanes that are at `kind`. The others are at surfaces.
  VertexKind kind = VertexKind::kSurface;
  PerLane<Landing*> landings;
  PerLane<const PathRay*> paths;
  WideRay ray;
  Floats distance;
  Words bounce;
  Words crossings;
  Words vertices;         // How often each has scattered, at any kind.
  Mask may_scatter;       // At its own kind of vertex.
  Mask has_bounces_left;  // For a surface, or the fog.
  WideRgb throughput;
  // The share of the landing's own light that no medium scatters. It is no part of `throughput`,
  // because a next ray leaves the landing only that often.
  Floats unscattered = 1;
  Floats pdf;
  Floats cone_spread;
  Floats cone_width;  // Where it has landed.
};

// The power heuristic, for the strategy that has the density `own`.
inline Floats mis_weight(Floats own, Floats other) { return 1 / (1 + square(other / own)); }

}  // namespace ferry
