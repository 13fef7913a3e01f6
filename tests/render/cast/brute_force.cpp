#include "brute_force.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "geometry/sliver.h"

namespace ferry::testing {
namespace {

using Triangle = std::array<Vec3f, 3>;

struct Span {
  float near = 0;
  float far = kInfinity;
};

Triangle corners_of(const Mesh& mesh, size_t index) {
  const auto& [a, b, c] = mesh.triangles[index];
  return {mesh.positions[a], mesh.positions[b], mesh.positions[c]};
}

Box own_box_of(const Triangle& p) {
  Box box;
  for (const Vec3f& corner : p) box.add(corner);
  const float longest = std::max({box.extent().x, box.extent().y, box.extent().z});
  for (int k = 0; k < 3; ++k) {
    const float pad = std::max({longest * 0x1p-20f, std::abs(box.lower[k]) * 0x1p-23f,
                                std::abs(box.upper[k]) * 0x1p-23f, 0x1p-40f});
    box.lower[k] -= pad;
    box.upper[k] += pad;
  }
  return box;
}

std::optional<Span> pass_box(const Ray& ray, const Box& box) {
  Span span;
  for (int k = 0; k < 3; ++k) {
    const bool backward = std::signbit(ray.direction[k]);
    const float inverse =
        (backward ? -1.0f : 1.0f) / std::max(std::abs(ray.direction[k]), 0x1p-60f);
    const float to_near = (backward ? box.upper : box.lower)[k] - ray.origin[k];
    const float to_far = (backward ? box.lower : box.upper)[k] - ray.origin[k];
    span.near = std::max(span.near, to_near * (inverse * (1 - 0x1p-20f)));
    span.far = std::min(span.far, to_far * (inverse * (1 + 0x1p-20f)));
  }
  if (span.near > span.far) return std::nullopt;
  return span;
}

using Seen = std::array<Vec2<double>, 3>;

Seen seen_along(const Ray& ray, const Triangle& p) {
  const Vec3d d = to_double(ray.direction);
  int z = 0;
  for (int k = 1; k < 3; ++k) z = std::abs(d[k]) > std::abs(d[z]) ? k : z;
  const int x = (z + 1) % 3;
  const int y = (z + 2) % 3;
  Seen seen;
  for (int i = 0; i < 3; ++i) {
    const Vec3d q = to_double(p[i]) - to_double(ray.origin);
    seen[i] = {q[x] - d[x] / d[z] * q[z], q[y] - d[y] / d[z] * q[z]};
  }
  return seen;
}

bool line_passes(const Ray& ray, const Triangle& p) {
  const Seen seen = seen_along(ray, p);
  bool left = false;
  bool right = false;
  for (int i = 0; i < 3; ++i) {
    const double side = cross(seen[i], seen[(i + 1) % 3]);
    left = left || side > 0;
    right = right || side < 0;
  }
  return left != right;
}

// Whether the line passes exactly, once it is moved by (e, e * e) for a vanishing e. Each side is
// then a polynomial in e, whose first coefficient that is not zero gives its sign.
bool moved_line_passes(const Ray& ray, const Triangle& p) {
  const Seen seen = seen_along(ray, p);
  int left = 0;
  for (int i = 0; i < 3; ++i) {
    const double ax = seen[i].x;
    const double ay = seen[i].y;
    const double bx = seen[(i + 1) % 3].x;
    const double by = seen[(i + 1) % 3].y;
    left += std::array{ax * by - ay * bx, ay - by, bx - ax} > std::array<double, 3>{} ? 1 : 0;
  }
  return left % 3 == 0;
}

// It looks at the pieces for every hit, where a caster does so only for one that is in doubt.
float moved_into_pieces(const Ray& ray, const Triangle& p, float t) {
  std::vector<float> places;
  for (const Box& piece : pieces_of_sliver(p)) {
    if (const std::optional<Span> span = pass_box(ray, piece))
      places.push_back(std::clamp(t, span->near, span->far));
  }
  if (places.empty()) return 0;
  return std::ranges::min(places, {}, [&](float place) { return std::abs(place - t); });
}

std::optional<float> distance_to(const Ray& ray, const Triangle& p) {
  if (!line_passes(ray, p)) return std::nullopt;
  const std::optional<Span> span = pass_box(ray, own_box_of(p));
  if (!span) return std::nullopt;
  const Vec3d normal = cross(to_double(p[1]) - to_double(p[0]), to_double(p[2]) - to_double(p[0]));
  const auto to_plane = static_cast<float>(dot(to_double(p[0]) - to_double(ray.origin), normal) /
                                           dot(to_double(ray.direction), normal));
  const float t = std::isnan(to_plane) ? span->near : std::clamp(to_plane, span->near, span->far);
  if (!(t > 0)) return std::nullopt;
  if (!is_sliver(p)) return t;
  const float moved = moved_into_pieces(ray, p, t);
  // The pieces are the caster's own, so this is what would find a hole in them.
  const double size = length(to_double(own_box_of(p).extent()));
  const double seen = std::abs(dot(normalize(to_double(ray.direction)), normal));
  if (seen > 0x1p-32 * size * (size + length(to_double(p[0]) - to_double(ray.origin)))) {
    EXPECT_EQ(moved, t) << "the ray is well off the sliver's plane";
  }
  return moved > 0 ? std::optional(moved) : std::nullopt;
}

// The chance that a cut-out is there: a blend of four texels of a repeating mask.
float presence(const SourceScene& scene, const Mesh& mesh, size_t index, const Ray& ray) {
  if (!mesh.material || mesh.material->bindings.empty()) return 1;
  const TextureBinding& binding = mesh.material->bindings[0];
  if (binding.texture == 0) return binding.strength;
  // Only the same arithmetic could agree on the texel at a texel's very edge.
  const Vec3f weights = to_float(barycentric_weights(ray, corners_of(mesh, index)));
  const auto& [a, b, c] = mesh.triangles[index];
  const Vec2f uv = mesh.uvs[a] * weights.x + mesh.uvs[b] * weights.y + mesh.uvs[c] * weights.z;
  const TexelImage& mask = scene.masks.at(binding.texture);
  // In 256ths of a texel, from the middle of one before the first.
  const auto place = [](float u, uint32_t size) {
    return static_cast<uint32_t>(std::floor((double{u - std::floor(u)} * size + 0.5) * 256 + 0.5));
  };
  const uint32_t x = place(uv.x, mask.width);
  const uint32_t y = place(uv.y, mask.height);
  uint32_t sum = 0;
  uint32_t nearest = 0;
  bool is_soft = false;
  for (const uint32_t down : {0, 1}) {
    for (const uint32_t right : {0, 1}) {
      const uint32_t row = (y / 256 + down + mask.height - 1) % mask.height;
      const uint32_t column = (x / 256 + right + mask.width - 1) % mask.width;
      const uint32_t alpha = mask.texels[row * mask.width + column] >> 24;
      sum += alpha * (right != 0 ? x % 256 : 256 - x % 256) * (down != 0 ? y % 256 : 256 - y % 256);
      if (right == x % 256 / 128 && down == y % 256 / 128) nearest = alpha;
      is_soft = is_soft || alpha % 255 != 0;
    }
  }
  const float blend = static_cast<float>(sum) / 65536 / 255;
  return binding.strength * (is_soft ? blend : static_cast<float>(nearest) / 255);
}

}  // namespace

BruteForce::BruteForce(const SourceScene& scene) : scene_(scene) {
  for (const Placement& placement : scene.placements) {
    Box bounds;
    for (const Mesh& mesh : scene.prototypes.at(placement.prototype)) {
      for (size_t index = 0; index < mesh.triangles.size(); ++index) {
        const Triangle p = corners_of(mesh, index);
        if (p[0] != p[1] && p[1] != p[2] && p[2] != p[0]) bounds.add(own_box_of(p));
      }
    }
    instances_.push_back(
        Instance::place(placement.id, placement.prototype, bounds, placement.to_world).value());
  }
}

BruteForce::Closest BruteForce::closest(const Ray& ray) const {
  const auto words = std::bit_cast<std::array<uint64_t, 3>>(std::array{ray.origin, ray.direction});
  Closest best;
  const auto search = [&](std::span<const Mesh> meshes, const Ray& local, uint64_t owner, Span in) {
    for (const Mesh& mesh : meshes) {
      for (uint32_t index = 0; index < mesh.triangles.size(); ++index) {
        const std::optional<float> found = distance_to(local, corners_of(mesh, index));
        if (!found) continue;
        const float t = std::clamp(*found, in.near, in.far);
        const TriangleId id = triangle_id(owner, mesh.id, index);
        const float draw = unit_float(hash_of(words[0], words[1], words[2], id));
        const float chance = presence(scene_, mesh, index, local);
        if (t > best.distance || draw >= chance) continue;
        if (chance < 1 && !moved_line_passes(local, corners_of(mesh, index))) continue;
        best =
            t < best.distance ? Closest{t, id} : Closest{t, std::min(id, best.id), best.ties + 1};
      }
    }
  };
  search(scene_.meshes, ray, 0, {});
  for (const Instance& instance : instances_) {
    if (const std::optional<Span> inside = pass_box(ray, instance.bounds)) {
      const Ray local = {instance.pose.to_object * (ray.origin - instance.pose.position),
                         instance.pose.to_object * ray.direction};
      search(scene_.prototypes.at(instance.prototype), local, instance.id, *inside);
    }
  }
  return best;
}

}  // namespace ferry::testing
