#include "worker/reuse/cast_record.h"

#include "protocol/wire/ray_record.h"

namespace ferry {
namespace {

// Only the low nine bits of `vertex` count. Two rays may share a place, which at worst loses one.
CastName name_of(const auto& ray, uint32_t vertex, CastName::Subject subject,
                 uint64_t fingerprint) {
  const RayKey key = ray.key;
  vertex += 128 * static_cast<uint32_t>(ray.caught);
  const uint32_t x = key.pixel.x;
  const uint32_t y = key.pixel.y;
  const uint32_t path = (y % 8 * 32 + x % 32) * 32 + key.sample % 32;
  return {fingerprint, uint64_t{x / 32} << 32 | y / 8 << 16 | key.sample / 32U,
          path << 11 | vertex % 512 << 2 | subject, key.sample};
}

}  // namespace

CastName CastName::of(const PathRay& path) {
  const uint32_t vertex = path.bounce + 331 * static_cast<uint32_t>(path.role);
  // An odd factor spreads the vertices of a long path evenly over their places.
  return name_of(path, vertex * 317, kPath, RayRecord::fingerprint(path));
}

CastName CastName::of_walk(const PathRay& path, uint64_t fingerprint) {
  return name_of(path, path.bounce * 317, kWalk, fingerprint);
}

// Its origin stands for the vertex that cast it, whichever light it is aimed at.
CastName CastName::of(const ShadowRay& shadow) {
  const auto [x, y, z] = std::bit_cast<std::array<uint32_t, 3>>(shadow.ray.origin);
  const uint32_t vertex = (x + 31 * y + 961 * z + shadow.step.lift) * 0x9e3779b1 >> 23;
  return name_of(shadow, vertex, kShadow, RayRecord::fingerprint(shadow));
}

}  // namespace ferry
