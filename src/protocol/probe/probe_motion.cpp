#include "protocol/probe/probe_motion.h"

namespace ferry {

ProbeMotion::ProbeMotion(std::span<const BakedPrototype> prototypes, const Transform& place,
                         double degrees, AnchorGrid grid) {
  constexpr size_t kKeys = 5;
  for (double x = -1; const BakedPrototype& prototype : prototypes) {
    std::array<Transform, kKeys> keys;
    for (size_t key = 0; key < kKeys; ++key) {
      const double time = time_of_key(key, kKeys);
      keys[key] = place * Transform::translate({x + time / 4, 0.5, -1.5}) *
                  Transform::rotate(degrees * time, {1, 3, 1}) * Transform::translate({0.2, 0, 0}) *
                  Transform::scale({0.5, 0.4 + time / 4, 0.5});
    }
    x += 2;
    const Course course(keys);
    for (const auto& [from, change] : course.legs()) {
      const AssetKey key = prototype.asset.key;
      const uint64_t id = MovingInstance::id_in(change.span, scramble(key) | 1);
      const Instance start =
          Instance::place(id, key, prototype.bounds, from, grid.is_wide()).value();
      instances.push_back(
          MovingInstance::of(start, change, prototype.bounds, grid.is_wide()).value());
      for (const EmissiveTriangle& row : prototype.lights)
        lights.push_back(LightPlacer(start, change)(row, nullptr, grid).value());
    }
  }
  std::ranges::sort(lights, {}, [](const AnchoredLight& one) { return one.light.id; });
}

Mesh ProbeMotion::bending(Mesh mesh) {
  mesh.id = scramble(mesh.id);
  for (Vec3f& position : mesh.positions) position = position * 0.5f + Vec3f{-1, 0.5f, 0.5f};
  for (const float lean : {0.5f, -0.3f}) {
    MeshKey key{mesh.positions, mesh.normals};
    for (Vec3f& position : key.positions) position.x += lean * position.y;
    for (Vec3f& normal : key.normals) normal.y -= lean * normal.x;
    mesh.later_keys.push_back(std::move(key));
  }
  return mesh;
}

}  // namespace ferry
