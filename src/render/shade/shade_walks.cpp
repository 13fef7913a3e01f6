#include "render/shade/shade_packets.h"
#include "render/shade/vertices.h"
#include "render/shade/walks.h"
#include "shading/bsdf/hair_lobe.h"

// The Shader's stages for the steps of walks under a surface: see walks.h.
namespace ferry {
namespace {

constexpr SurfaceParameters kWayOut{.base_color = Rgb::gray(1)};

}  // namespace

// These have met no surface, which is so of most steps. They need no Packet.
void Shader::shade_free_steps(std::span<Landing* const> landings) const {
  in_batches(landings, kLaneCount, [&](std::span<Landing* const> some) {
    PerLane<Landing*> own;
    PerLane<const PathRay*> paths;
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      own[lane] = some[lane < some.size() ? lane : 0];
      paths[lane] = own[lane]->path;
    }
    const Walks walks(frame_, own, paths);
    const Mask live = Mask::first(some.size());
    const Mask astray = gather([&](int lane) { return paths[lane]->walk.looks_beyond != 0; });
    const WideRgb weight =
        walks.weight_at(select(astray, walks.distance_to_plane(), walks.length()), !astray);
    walks.turn_back(live && astray, weight);
    walks.step_on(live && !astray, walks.at_collisions(), weight, true);
  });
}

// These have come back to their starts, and found no surface there: it is a flat curve, or they are
// just past an edge. They come out all the same.
void Shader::shade_free_returns(std::span<Landing* const> landings) {
  in_batches(landings, kLaneCount, [&](std::span<Landing* const> some) {
    Packet packet(frame_, some);
    texturing_.clear();
    const SurfacePoints start{packet.ray.start(), packet.ray.direction, 0, 0, true};
    surfaces_.normal = start.normal;
    surfaces_.bulge = 0;
    surfaces_.panes = surfaces_.strips = surfaces_.bumped = surfaces_.smoothly_coated = false;
    packet.ray.direction = -start.normal;
    const WideRgb weight = gather([&](int lane) { return packet.paths[lane]->walk.weight; });
    packet.throughput *= weight;
    const Words unlinked = gather([&](int lane) { return packet.paths[lane]->unlinked; });
    for (const int lane : come_out(packet, packet.live && is_finite(weight), start, unlinked))
      packet.landings[lane]->reads = texturing_.reads_of(lane);
  });
}

void Shader::shade_stopped_steps(std::span<Landing* const> landings) {
  in_packets<Hits>(landings, VertexKind::kSurface,
                   [this](Hits& hits) { meet_boundaries(hits.packet, hits.primitives); });
}

void Shader::meet_boundaries(Packet& packet, const PerLane<HitPrimitive>& primitives) {
  texturing_.clear();
  const Surfaces surfaces(primitives, packet.ray, frame_.grid, frame_.materials.sets_extras());
  const Walks walks(frame_, packet.landings, packet.paths);
  const WideRay beyond = surfaces.point.spawn(packet.ray.direction, true);
  const Mask by_the_back = dot(packet.ray.direction, surfaces.point.normal) > 0;
  // From here on the surface is seen face on, from the side where the walk would come out.
  packet.ray.direction = select(by_the_back, -surfaces.point.normal, surfaces.point.normal);
  const Mask lacking = apply_materials(packet, surfaces, request_texels(packet, surfaces));

  const auto where = [&](auto is_so) {
    return gather(
        [&](int lane) -> bool { return is_so(packet.paths[lane]->walk, surfaces.objects[lane]); });
  };
  const Mask own =
      gather([&](int lane) { return packet.paths[lane]->walk.body == surfaces.body(lane); });
  Mask bounds = own;
  if (surfaces_.extras && any(!own)) {
    bounds =
        own || (gather(*surfaces_.extras, &SurfaceExtras::subsurface_weight) > 0 &&
                gather(surfaces_.parameters, &SurfaceParameters::thin_walled) == 0 &&
                !is_hair(*surfaces_.extras) && where([&](const WalkState& walk, NameKey object) {
                  return !walk.is(WalkState::kAlone) && !frame_.objects.is_hidden(object);
                }));
    bounds =
        bounds && gather([&](int lane) {
          return !frame_.objects.is_left_out(packet.paths[lane]->caught, surfaces.objects[lane]);
        });
  }
  const Mask inside_out =
      where([](const WalkState& walk, NameKey) { return walk.is(WalkState::kInsideOut); });
  const Mask leaves = bounds && ((by_the_back && !inside_out) || (!by_the_back && inside_out));
  const Mask returns =
      where([](const WalkState& walk, NameKey) { return walk.leg == WalkState::Leg::kReturn; });
  const Mask reached = returns || packet.distance <= walks.length();
  const Mask astray = !reached && !leaves && !own;
  const Mask collides = !reached && !astray;
  // A walk may have begun within a body that is cut out, and so not have counted it.
  const Mask buried = !own && gather([&](int lane) {
    return packet.paths[lane]->walk.is(WalkState::kInOpaqueBody) &&
           primitives[lane].surface().cut_out != RegionSurface::kOpaque;
  });
  const Mask out =
      returns || (reached && leaves && !buried &&
                  where([](const WalkState& walk, NameKey) { return walk.enclosures <= 1; }));
  const Floats flown =
      select(astray, walks.distance_to_plane(), min(packet.distance, walks.length()));
  const WideRgb weight =
      select(returns, gather([&](int lane) { return packet.paths[lane]->walk.weight; }),
             walks.weight_at(flown, collides));

  const Mask ready = packet.live && !lacking;
  walks.turn_back(ready && astray, weight);
  if (const Mask go_on = ready && !astray && !out; any(go_on)) {
    const WideRay on = walks.at_collisions();
    walks.step_on(go_on,
                  {select(collides, on.origin, beyond.origin), on.direction,
                   select(collides, on.excess, beyond.excess)},
                  weight, collides);
    for (const int lane : go_on&& reached&& bounds) {
      std::optional<PathRay>& next = packet.result(lane).next;
      if (!next) continue;
      WalkState& walk = next->walk;
      walk.enclosures = static_cast<uint8_t>(max(walk.enclosures + (leaves[lane] ? -1 : 1), 0));
      if (own[lane] && leaves[lane]) walk.marks &= ~WalkState::kInOpaqueBody;
    }
  }
  packet.throughput *= weight;
  const Mask waiting = lacking || come_out(packet, ready && out && is_finite(weight),
                                           surfaces.point, unlinked_from(surfaces.objects));
  for (const int lane : waiting) packet.landings[lane]->reads = texturing_.reads_of(lane);
}

// Returns the lanes that lacked a texture page.
Mask Shader::come_out(const Packet& packet, Mask lanes, SurfacePoints point, Words unlinked) {
  if (!any(lanes)) return false;
  surfaces_.parameters.fill(kWayOut);
  surfaces_.solids = {};
  surfaces_.extras.reset();
  point.retreat = 0;
  const Vertices vertices(frame_, packet, lanes, point, surfaces_, unlinked);
  const Mask lacking = vertices.sample_lights(texturing_);
  vertices.sample_bsdfs(false);
  return lacking;
}

}  // namespace ferry
