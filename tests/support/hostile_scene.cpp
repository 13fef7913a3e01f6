#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

constexpr AssetKey kBall = 1;
constexpr AssetKey kJunk = 2;
constexpr AssetKey kMask = 3;

Vec3d random_point(Random& random, float reach) {
  return {random.uniform(-reach, reach), random.uniform(-reach, reach),
          random.uniform(-reach, reach)};
}

Transform scaled_at(Vec3d position, double size) {
  return Transform::translate(position) * Transform::scale({size, size, size});
}

void add_triangle(Mesh& mesh, Vec3d a, Vec3d b, Vec3d c) {
  const auto first = static_cast<uint32_t>(mesh.positions.size());
  mesh.positions.insert(mesh.positions.end(), {to_float(a), to_float(b), to_float(c)});
  mesh.triangles.push_back({first, first + 1, first + 2});
}

// Slivers, three corners in a line, two corners in one place, and a stack in one plane.
Mesh junk(uint64_t id, Random& random) {
  Mesh mesh{.id = id};
  for (int i = 0; i < 30; ++i) {
    const Vec3d a = random_point(random, 8);
    const Vec3d b = random_point(random, 8);
    add_triangle(mesh, a, b, b + random_point(random, i % 2 == 0 ? 1e-3f : 1e-6f));
    add_triangle(mesh, a, a, b);
    const Vec3d whole = {std::floor(a.x), std::floor(a.y), std::floor(a.z)};
    const Vec3d step = {1, i % 2 * 1.0, i % 3 * 0.5};
    add_triangle(mesh, whole, whole + step, whole + step * 3.0);
    add_triangle(mesh, {a.x, 2, a.z}, {b.x, 2, b.z}, {a.y, 2, b.y});
  }
  return mesh;
}

Mesh cut_out(Mesh mesh, AssetKey mask, float strength) {
  for (const Vec3f& p : mesh.positions) mesh.uvs.push_back({p.x + p.z, p.y});
  mesh.material = std::make_shared<Material>(Material{
      .bindings = {{.texture = mask, .strength = strength, .target = TextureTarget::kAlpha}}});
  return mesh;
}

TexelImage holes(Random& random) {
  TexelImage image{7, 5, TexelFormat::kLinear8};
  for (int i = 0; i < 35; ++i) {
    const float alpha = static_cast<float>(random.below(3)) / 2;
    image.texels.push_back(encode_texel(image.format, {{}, alpha}));
  }
  return image;
}

}  // namespace

Mesh cube(uint64_t id) {
  Mesh mesh{.id = id};
  for (int corner = 0; corner < 8; ++corner) {
    const auto side = [&](int axis) { return (corner >> axis & 1) != 0 ? 1.0f : -1.0f; };
    mesh.positions.push_back({side(0), side(1), side(2)});
  }
  mesh.triangles = {{0, 2, 3}, {0, 3, 1}, {4, 5, 7}, {4, 7, 6}, {0, 1, 5}, {0, 5, 4},
                    {2, 6, 7}, {2, 7, 3}, {0, 4, 6}, {0, 6, 2}, {1, 3, 7}, {1, 7, 5}};
  return mesh;
}

// The poles are rings of one point, so some triangles are collapsed, as in many real meshes.
Mesh lumpy_ball(uint64_t id, uint32_t rings) {
  Random random(rings);
  Mesh mesh{.id = id};
  const uint32_t around = 2 * rings;
  for (uint32_t ring = 0; ring <= rings; ++ring) {
    for (uint32_t step = 0; step < around; ++step) {
      const Transform turn = Transform::rotate(360.0 * step / around, {0, 1, 0}) *
                             Transform::rotate(180.0 * ring / rings, {0, 0, 1});
      const Vec3d pole = {0, ring == 0 ? 1.0 : -1.0, 0};
      mesh.positions.push_back(
          to_float(ring % rings == 0 ? pole : turn.point({0, random.uniform(0.9f, 1.1f), 0})));
      if (ring == rings) continue;
      const uint32_t here = ring * around + step;
      const uint32_t beside = ring * around + (step + 1) % around;
      mesh.triangles.push_back({here, here + around, beside + around});
      mesh.triangles.push_back({here, beside + around, beside});
    }
  }
  return mesh;
}

Mesh transformed(Mesh mesh, const Transform& transform) {
  for (Vec3f& position : mesh.positions) position = to_float(transform.point(to_double(position)));
  return mesh;
}

std::vector<Transform> awkward_transforms() {
  const Transform turn = Transform::rotate(37, {1, 2, 3});
  const Transform shear = {{{1, 0, 0}, {3, 1, 0}, {-2, 0.5, 1}}, {}};
  return {{},
          turn,
          Transform::rotate(90, {0, 1, 0}),
          Transform::scale({-1, 1, 1}),
          turn * Transform::scale({2, -0.3, 1}),
          shear,
          shear * Transform::scale({1, 1, -1}) * turn,
          Transform::scale({3, 0.003, 3}),
          turn * Transform::scale({3, 0.003, 3}) * turn,
          Transform::scale({3, 3e-5, 3}) * turn,
          turn * Transform::scale({0.01, 0.01, 0.01})};
}

SourceScene hostile_scene(const Transform& where) {
  Random random(1);
  SourceScene scene;
  scene.masks[kMask] = holes(random);
  scene.prototypes[kBall] = {lumpy_ball(1, 6), cube(2), cube(3)};
  scene.prototypes[kJunk] = {transformed(junk(1, random), scaled_at({}, 0.25)),
                             cut_out(lumpy_ball(2, 3), kMask, 1)};

  const auto add = [&](Mesh mesh, const Transform& transform) {
    mesh.id = scene.meshes.size() + 1;
    scene.meshes.push_back(transformed(std::move(mesh), where * transform));
  };
  add(cube(0), Transform::translate({0, -9, 0}) * Transform::scale({1e4, 1, 1e4}));
  add(junk(0, random), {});
  add(cut_out(lumpy_ball(0, 5), kMask, 0.9f), scaled_at({4, 0, 4}, 3));
  add(cut_out(cube(0), 0, 0.5f), scaled_at({-4, 0, 4}, 3));
  for (int copy = 0; copy < 3; ++copy) add(lumpy_ball(0, 6), {});
  for (int i = 0; i < 10; ++i) add(cube(0), scaled_at({i * 0.01, -7.995, i % 3 * 0.01}, 0.005));

  const auto place = [&](AssetKey prototype, const Transform& transform) {
    scene.placements.push_back({scene.placements.size() + 1, prototype, where * transform});
  };
  place(kBall, {});
  place(kBall, {});
  for (const Transform& transform : awkward_transforms()) {
    const Transform placed = Transform::translate(random_point(random, 8)) * transform;
    place(kBall, placed);
    place(random.chance(0.5f) ? kBall : kJunk, placed);
  }
  return scene;
}

std::vector<std::array<Vec3d, 3>> world_triangles(const SourceScene& scene) {
  std::vector<std::array<Vec3d, 3>> triangles;
  const auto add = [&](std::span<const Mesh> meshes, const Transform& transform) {
    for (const Mesh& mesh : meshes) {
      const auto at = [&](uint32_t i) { return transform.point(to_double(mesh.positions[i])); };
      for (const auto& [a, b, c] : mesh.triangles) triangles.push_back({at(a), at(b), at(c)});
    }
  };
  add(scene.meshes, {});
  for (const Placement& placement : scene.placements) {
    add(scene.prototypes.at(placement.prototype), placement.to_world);
  }
  return triangles;
}

Vec3d random_direction(Random& random) {
  for (;;) {
    const Vec3d point = random_point(random, 1);
    if (length(point) <= 1 && length(point) > 0.01) return normalize(point);
  }
}

// Aims from the origin as it is after rounding.
Ray ray_through(Vec3d origin, Vec3d target) {
  const Vec3f rounded = to_float(origin);
  return {rounded, to_float(normalize_or(target - to_double(rounded), Vec3d{0, 1, 0}))};
}

Ray aimed_ray(Aim aim, const std::array<Vec3d, 3>& triangle, double reach, Random& random) {
  const uint32_t first = random.below(3);
  const Vec3d a = triangle[first];
  const Vec3d edge = triangle[(first + 1) % 3] - a;
  const Vec3d other_edge = triangle[(first + 2) % 3] - a;
  const Vec3d on_edge = a + edge * static_cast<double>(random.uniform());
  const double distance = reach * std::array{0.01, 0.1, 1.0, 1.0, 100.0, 1e4}[random.below(6)];
  const Vec3d away = random_direction(random) * distance;
  Vec3d axis;
  axis[static_cast<int>(random.below(3))] = std::copysign(1.0, away.x);

  switch (aim) {
    case Aim::kAnywhere: return ray_through(a + away, a + random_direction(random) * reach);
    case Aim::kAtVertex: return ray_through(a + away, a);
    case Aim::kAtEdge: return ray_through(a + away, on_edge);
    case Aim::kInPlane:
      return ray_through(a + normalize_or(edge * away.x + other_edge * away.y, axis) * distance,
                         on_edge);
    case Aim::kAlongEdge: return ray_through(a - edge, a);
    case Aim::kAlongAxis:  // Negating gives zeros of both signs.
      return {to_float((away.y > 0 ? a : on_edge) + axis * distance),
              away.z > 0 ? -to_float(axis) : to_float(Vec3d{} - axis)};
    case Aim::kFromVertex: break;
  }
  return {to_float(a), to_float(normalize(away))};
}

}  // namespace ferry::testing
