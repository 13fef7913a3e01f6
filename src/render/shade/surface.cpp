#include "render/shade/surface.h"

#include "render/path/impossible_ray.h"
namespace ferry {
namespace {

// The instances of some lanes.
struct Placements {
  Matrix3<Floats> to_object;
  WideVec3 position;
  WideVec3 excess;

  Placements(const PerLane<HitPrimitive>& primitives, AnchorGrid grid) {
    static constexpr Pose kNone{};
    PerLane<const Pose*> poses;
    for (int lane = 0; lane < kLaneCount; ++lane) {
      poses[lane] = primitives[lane].pose != nullptr ? primitives[lane].pose : &kNone;
    }
    to_object = {gather([&](int lane) { return poses[lane]->to_object.x; }),
                 gather([&](int lane) { return poses[lane]->to_object.y; }),
                 gather([&](int lane) { return poses[lane]->to_object.z; })};
    position = gather(poses, &Pose::position);
    if (grid.is_wide()) excess = gather(primitives, &HitPrimitive::excess);
  }

  // As Pose::in_object_space does, in `lanes`.
  WideRay in_object_space(Mask lanes, const WideRay& rays) const {
    const WideRay plain{select(lanes, to_object * (rays.origin - position), rays.origin),
                        select(lanes, to_object * rays.direction, rays.direction), rays.excess};
    const auto [x, y, z] = rays.excess;
    const Mask are_fine = lanes && !((bits_of(x) | bits_of(y) | bits_of(z)) == 0);
    if (!any(are_fine)) return plain;
    const WideRay fine = fine_in_object_space(rays, to_object, position, excess);
    return {select(are_fine, fine.origin, plain.origin), plain.direction,
            select(are_fine, fine.excess, plain.excess)};
  }
};

// Returns whether any lane needs its texture coordinates.
bool find_materials(const PerLane<HitPrimitive>& primitives, Surfaces& surfaces) {
  uint32_t bindings = 0;
  size_t extras = 0;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    const Region& region = *primitives[lane].region;
    const RegionMaterial& material = region.materials[primitives[lane].surface().material];
    surfaces.materials[lane] = &material;
    extras |= region.extras.size();
    const Pose* pose = primitives[lane].pose;
    surfaces.objects[lane] = pose != nullptr && pose->object != 0 ? pose->object : material.object;
    surfaces.bindings[lane] =
        region.bindings.subspan(material.first_binding, material.binding_count);
    bindings |= material.binding_count;
  }
  surfaces.has_extras = surfaces.has_extras || extras != 0;
  return bindings != 0 || surfaces.has_extras;
}

// Returns how much longer a step along the normal is in the world than in object space.
[[gnu::flatten]] Floats place_in_world(Mask lanes, const Placements& placements,
                                       Surfaces& surfaces) {
  const Matrix3<Floats>& m = placements.to_object;
  SurfacePoints& point = surfaces.point;
  const Vec3<Doubles> position = to_double(m).inverse() * point.position +
                                 to_double(placements.position) - to_double(placements.excess);
  const Vec3<Doubles> stretched = to_double(m).transposed_times(to_double(point.normal));
  const WideVec3 normal = to_float(normalize(stretched));
  // The next ray's origin is rounded in the world, and then again on its way into object space.
  const WideVec3 reach = abs(to_float(position) - placements.position);
  const WideVec3 rounding = Matrix3<Floats>{abs(m.x), abs(m.y), abs(m.z)} * reach * 0x1p-22f;
  const Doubles in_object = to_double(point.clearance + dot(abs(point.normal), rounding));
  const Floats clearance =
      clearance_at(position, normal, 0) + to_float(in_object / length(stretched));
  point = {select(lanes, position, point.position), select(lanes, normal, point.normal),
           select(lanes, clearance, point.clearance)};
  surfaces.bulge = select(lanes, surfaces.bulge / to_float(length(stretched)), surfaces.bulge);
  surfaces.smooth_normal =
      select(lanes, normalize_or(m.transposed_times(surfaces.smooth_normal), normal),
             surfaces.smooth_normal);
  // An instance that is stretched tips a gradient out of the surface. Any other only rounds it.
  const auto along_surface = [&](const WideVec3& gradient) {
    const Floats out = dot(gradient, normal);
    return select(square(out) > length_squared(gradient) * 0x1p-20f, gradient - normal * out,
                  gradient);
  };
  const auto place = [&](UvPoints& uvs) {
    for (WideVec3* gradient : {&uvs.u_gradient, &uvs.v_gradient})
      *gradient = select(lanes, along_surface(m.transposed_times(*gradient)), *gradient);
  };
  place(surfaces.uvs);
  if (surfaces.second_uvs) place(*surfaces.second_uvs);
  if (surfaces.fibres) {
    auto& [tangent, round_normal] = *surfaces.fibres;
    tangent =
        select(lanes, to_float(normalize(to_double(m).inverse() * to_double(tangent))), tangent);
    round_normal =
        select(lanes, normalize_or(m.transposed_times(round_normal), normal), round_normal);
  }
  return select(lanes, 1 / to_float(length(stretched)), 1);
}

// A fine ray needs very little clearance. But two surfaces that were meant to lie in one place must
// not shade each other. So it also clears the rounding of its hit's distance and of the anchored
// meshes, and as much of that of the triangle's own corners as will not show.
Floats narrowed_clearance(Floats for_fine_ray, Floats distance, AnchorGrid grid,
                          const OwnClearance& own) {
  const Floats for_corners =
      max(min(own.whole, distance * 0x1p-14f), to_float(grid.spacing * 0x1p-22));
  return max(max(for_corners, distance * 0x1p-21f), for_fine_ray);
}

// Rounded corners part two sloping surfaces that were meant to lie in one place. If their distances
// are the same float, the hit may be on the lower, and a ray from it must clear the upper.
Floats clearance_for_ties(const WideVec3& normal, Floats height_of_start, Floats size) {
  const Floats slope = abs(normal.x) + abs(normal.y) + abs(normal.z) - max_component(abs(normal));
  return min(height_of_start * 0x1p-23f, size * slope * 0x1p-14f);
}

// Finishes the clearance, and sets the retreat. That reaches the same height if the ray that came
// is long enough, and at the least undoes the rounding of its distance.
void find_starts(SurfacePoints& point, const WideRay& rays, AnchorGrid grid,
                 const OwnClearance& own) {
  const Floats distance = to_float(length(point.position - rays.start()));
  const Floats for_fine_ray = point.clearance * kFineness + own.for_size;
  const Floats facing = abs(dot(rays.direction, point.normal));
  point.least_clearance = for_fine_ray;
  point.clearance = point.clearance + clearance_for_ties(point.normal, distance * facing, own.size);
  if (grid.is_wide())
    point.clearance = min(point.clearance, narrowed_clearance(for_fine_ray, distance, grid, own));
  if (point.is_thin) point.clearance = min(point.clearance, max(own.size / 16, for_fine_ray));
  const Floats reach = grid.is_wide() ? Floats(0) : to_float(max_component(abs(point.position)));
  const Floats least = max(point.clearance, max(reach, distance) * 0x1p-22f);
  const Floats cosine = max(facing - 0x1p-21f, 0x1p-60f);
  const Floats retreat = min(max(point.clearance / cosine, least), distance / 2);
  point.retreat = select(2 * retreat * cosine >= for_fine_ray, retreat, 0);
}

}  // namespace

HitPrimitive::HitPrimitive(const SiteGeometry& geometry, const Hit& hit, const RayTraits& of_ray)
    : region(&geometry.region.geometry()),
      pose(nullptr),
      flow(nullptr),
      number(hit.primitive),
      kind(hit.primitive_kind),
      traits(of_ray) {
  FERRY_ASSERT(hit.is_primitive() && hit.site == geometry.site);
  if (geometry.instance != nullptr) {
    pose = &geometry.instance->pose;
    instance_id = &geometry.instance->id;
    excess = geometry.instance->excess;
    flow = &geometry.instance->flow;
    if (const uint32_t place = geometry.instance->place; place != CarriedInstance::kCut)
      region = &geometry.region.prototype(region->instances[place].prototype);
  } else if (hit.placement == Hit::Placement::kListed) {
    const StoredInstance& instance = region->instances[hit.instance];
    pose = &instance.pose;
    instance_id = &instance.id;
    excess = region->excess_of(hit.instance);
    region = &geometry.region.prototype(instance.prototype);
  }
}

const RegionSurface& HitPrimitive::find_surface() const {
  return region
      ->surfaces[Primitives::with(kind, [&]<typename Kind>() { return as<Kind>().surface; })];
}

// Each loop follows one link of the chain for all the hits, so that their waits overlap.
[[gnu::flatten]] void prefetch_surfaces(std::span<PerLane<HitPrimitive>> packets) {
  const auto for_each_hit = [&](auto fetch) {
    for (PerLane<HitPrimitive>& packet : packets) {
#pragma GCC unroll 1
      for (HitPrimitive& hit : packet) fetch(hit);
    }
  };
  Primitives::with(packets[0][0].kind, [&]<typename Kind>() {
    for_each_hit([](const HitPrimitive& hit) {
      Kind::fetch_leaf(*hit.region, hit.number);
      prefetch(&hit.region->bindings);
      prefetch(&hit.region->extras);
    });
    for_each_hit([](const HitPrimitive& hit) { Kind::fetch_surface(*hit.region, hit.as<Kind>()); });
    for_each_hit([](HitPrimitive& hit) {
      hit.known_surface = &hit.region->surfaces[hit.as<Kind>().surface];
      prefetch(hit.known_surface);
    });
  });
  const auto material_of = [](const HitPrimitive& hit) -> const RegionMaterial& {
    return hit.region->materials[hit.known_surface->material];
  };
  for_each_hit(
      [&](const HitPrimitive& hit) { prefetch_all<sizeof(RegionMaterial)>(&material_of(hit)); });
  for_each_hit([&](const HitPrimitive& hit) {
    const RegionMaterial& material = material_of(hit);
    const TextureBinding* first = hit.region->bindings.data() + material.first_binding;
    prefetch(first);
    prefetch(first + material.binding_count / 2);
    prefetch(first + material.binding_count);
  });
}

Surfaces::Surfaces(const PerLane<HitPrimitive>& primitives, const WideRay& rays, AnchorGrid grid,
                   bool needs_extras)
    : hits(primitives), has_extras(needs_extras) {
  const bool needs_uvs = find_materials(primitives, *this);
  const Mask placed = gather([&](int lane) { return primitives[lane].pose != nullptr; });
  const auto find = [&](const WideRay& local_rays) {
    return Primitives::with(hits[0].kind, [&]<typename Kind>() -> OwnClearance {
      if constexpr (std::is_same_v<Kind, Bricks>) {
        throw ImpossibleRay("a ray has met a volume that it should have passed");
      } else {
        return find_local(Kind(), local_rays, needs_uvs, *this);
      }
    });
  };
  OwnClearance own;
  if (any(placed)) {
    const Placements placements(primitives, grid);
    own = find(placements.in_object_space(placed, rays));
    const Floats scale = place_in_world(placed, placements, *this);
    own = {own.whole * scale, own.for_size * scale, own.size * scale};
  } else {
    own = find(rays);
  }
  point.is_thin = fibres.has_value();
  find_starts(point, rays, grid, own);
  smooth_normal = select(dot(smooth_normal, point.normal) < 0, -smooth_normal, smooth_normal);
}

bool Surfaces::is_strip(int lane) const {
  const HitPrimitive& hit = hits[lane];
  if (!hit.is<CurveSegments>()) return has_extras && extras(lane).is_strip != 0;
  return StoredSegment(hit.region->curves, hit.number).run().form != CurveForm::kRound;
}

SurfaceExtras Surfaces::extras(int lane) const {
  const Region& region = *hits[lane].region;
  return region.is_extended() ? region.extras[materials[lane] - region.materials.data()]
                              : SurfaceExtras{};
}

uint32_t Surfaces::body(int lane) const {
  static const NameKey kAnyMesh = name_key(kNameOfAnyMesh);
  const HitPrimitive& hit = hits[lane];
  const RegionMaterial& material = *materials[lane];
  if (hit.pose == nullptr || hit.pose->object == 0) return static_cast<uint32_t>(material.object);
  return static_cast<uint32_t>(
      hash_of(*hit.instance_id, material.object == kAnyMesh ? material.name : material.object));
}

TextureMath Surfaces::math(int lane, const TextureBinding& binding) const {
  const Region& region = *hits[lane].region;
  return region.is_extended() ? region.maths[&binding - region.bindings.data()] : TextureMath{};
}

}  // namespace ferry
