#include "bake/world.h"

#include <algorithm>

#include "bake/emitters.h"
#include "base/error.h"

namespace ferry {
namespace {

// Zero on any axis where that costs at most a few bits. Elsewhere it is near the middle, on a grid
// so coarse that an edit seldom moves it.
Vec3d origin_for(Vec3d lower, Vec3d upper) {
  const double size = max_component(upper - lower);
  Vec3d origin;
  if (!std::isnormal(size)) return origin;
  const double step = std::ldexp(1.0, std::ilogb(size) - 1);
  for (int axis = 0; axis < 3; ++axis) {
    const double center = (lower[axis] + upper[axis]) / 2;
    if (std::abs(center) > 4 * size) origin[axis] = std::floor(center / step + 0.5) * step;
  }
  return origin;
}

}  // namespace

World::World(Scratch& scratch)
    : triangles_(scratch), instances_(scratch), intakes_([this] {
        return Intake{PileWriter(triangles_), PileWriter(instances_)};
      }) {}

void World::add_mesh(const PlacedMesh& mesh) {
  Intake& intake = intakes_.local();
  for (size_t index = 0; index < mesh.size(); ++index) {
    const UnroundedTriangle triangle = mesh.triangle(index);
    for (const Vec3d& corner : triangle.corners) intake.bounds.add(corner);
    intake.triangles.add(triangle);
  }
  if (emits(mesh.material())) intake.emissive_triangles += mesh.size();
}

void World::add_instance(uint64_t id, AssetKey prototype, const Transform& to_world,
                         const std::string& place) {
  if (!is_finite(to_world.linear) || !is_finite(to_world.translation)) {
    throw BadInput("{}: the instance's transform has a number that is not finite", place);
  }
  if (cofactors(to_world.linear) == Matrix3d{{}, {}, {}}) return;
  if (!is_finite(to_float(to_world.linear.inverse()))) {
    throw BadInput("{}: the instance's transform is singular: it flattens its object", place);
  }
  UnplacedInstance instance{id, prototype, to_world, {}};
  const size_t kept = min(place.size(), instance.place.size() - 1);
  place.copy(instance.place.data(), kept, place.size() - kept);
  if (kept < place.size()) std::fill_n(instance.place.begin(), 3, '.');
  intakes_.local().instances.add(instance);
}

SceneCounts World::seal() {
  for (Intake& intake : intakes_) {
    intake.triangles.flush();
    intake.instances.flush();
    bounds_.add(intake.bounds);
    emissive_triangles_ += intake.emissive_triangles;
  }
  intakes_.clear();
  triangles_.seal();
  instances_.seal();
  return {.triangles = triangles_.size(), .emissive_triangles = emissive_triangles_};
}

World::Bounds World::bounds_of(const UnplacedInstance& instance, const Box& object_bounds) {
  Bounds bounds;
  for (const float x : {object_bounds.lower.x, object_bounds.upper.x}) {
    for (const float y : {object_bounds.lower.y, object_bounds.upper.y}) {
      for (const float z : {object_bounds.lower.z, object_bounds.upper.z}) {
        bounds.add(instance.to_world.point({x, y, z}));
      }
    }
  }
  if (!is_in_range(bounds.lower) || !is_in_range(bounds.upper)) {
    throw BadInput("{}: the instance reaches beyond {:g}", instance.place.data(), kMaxCoordinate);
  }
  return bounds;
}

Vec3d World::survey(PrototypeSet& prototypes, MemoryBudget& budget) {
  scan(instances_, Scan::kKeep, budget, [&](std::span<const UnplacedInstance> batch) {
    Bounds bounds;
    for (const UnplacedInstance& instance : batch) {
      if (const auto* prototype = prototypes.count_instance(instance.prototype)) {
        bounds.add(bounds_of(instance, prototype->baked.bounds));
      }
    }
    const std::lock_guard lock(mutex_);
    bounds_.add(bounds);
  });
  return origin_for(bounds_.lower, bounds_.upper);
}

SceneCounts World::settle_triangles(Vec3d origin, const MaterialTable& materials,
                                    const ImageBaker& images, MemoryBudget& budget,
                                    SpilledCell& root, LightTable& lights) {
  std::atomic<uint64_t> emissive = 0;
  root.triangles.start_buffering();
  scan(triangles_, Scan::kConsume, budget, [&](std::span<const UnroundedTriangle> batch) {
    std::vector<LooseTriangle> settled;
    settled.reserve(batch.size());
    for (const UnroundedTriangle& triangle : batch) settled.push_back(rounded(triangle, origin));
    std::erase_if(settled, is_collapsed);
    root.triangles.append(settled);
    if (emissive_triangles_ == 0) return;
    std::erase_if(settled, [&](const LooseTriangle& t) { return !emits(materials[t.material]); });
    emissive += settled.size();
    lights.add(settled, materials, images);
  });
  root.triangles.seal();
  return {.triangles = root.triangles.size(), .emissive_triangles = emissive};
}

std::vector<Instance> World::settle_instances(Vec3d origin, const PrototypeSet& prototypes,
                                              MemoryBudget& budget, SpilledCell& root,
                                              LightTable& lights) {
  std::vector<Instance> cut;
  root.instances.start_buffering();
  scan(instances_, Scan::kConsume, budget, [&](std::span<const UnplacedInstance> batch) {
    PileWriter writer(root.instances);
    for (const UnplacedInstance& unplaced : batch) {
      const PrototypeSet::Prototype* prototype = prototypes.find(unplaced.prototype);
      if (prototype == nullptr) continue;
      const std::optional<Instance> instance =
          Instance::place(unplaced.id, unplaced.prototype, prototype->baked.bounds,
                          {unplaced.to_world.linear, unplaced.to_world.translation - origin});
      if (!instance) {
        throw BadInput("{}: the instance's transform is singular in single precision",
                       unplaced.place.data());
      }
      lights.add(prototype->baked.lights, *instance);
      if (prototype->is_cut) {
        const std::lock_guard lock(mutex_);
        cut.push_back(*instance);
      } else {
        writer.add(*instance);
      }
    }
    writer.flush();
  });
  root.instances.seal();
  std::ranges::sort(cut, {}, &Instance::id);
  return cut;
}

}  // namespace ferry
