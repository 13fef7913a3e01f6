#include "harbor/modelling/model.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/math/basis.h"

namespace ferry::harbor {
namespace {

// One mapping that suits all four walls of a box, so that they can share their corners.
SheetPoint on_wall(Vec3f position) { return {position, {position.x + position.z, position.y}}; }

void add_vertex(Mesh& mesh, const Frame& frame, const SheetPoint& point) {
  mesh.positions.push_back(frame.point(point.position));
  mesh.uvs.push_back(point.uv);
}

void add_quad(Mesh& mesh, uint32_t first, const Model::Quad& q) {
  mesh.triangles.push_back({first + q[0], first + q[1], first + q[2]});
  mesh.triangles.push_back({first + q[0], first + q[2], first + q[3]});
}

// Gives normals to the vertices that have none yet, from the triangles since `first_triangle`.
void smooth(Mesh& mesh, size_t first_triangle) {
  mesh.normals.resize(mesh.positions.size(), {0, 1e-12f, 0});
  for (const auto& [a, b, c] : std::span(mesh.triangles).subspan(first_triangle)) {
    const Vec3f corner = mesh.positions[a];
    const Vec3f normal = cross(mesh.positions[b] - corner, mesh.positions[c] - corner);
    for (const uint32_t vertex : {a, b, c}) mesh.normals[vertex] += normal;
  }
}

}  // namespace

Model Model::within(uint64_t triangles, uint64_t id, uint32_t variants,
                    const std::function<void(Model&)>& build) {
  for (int detail = kMaxDetail;; --detail) {
    Model model(id, detail, variants);
    build(model);
    if (detail == 0 || model.triangle_count() <= triangles * 15 / 16) return model;
  }
}

Mesh& Model::mesh_for(const Look& look, Shading shading) {
  const AssetKey texture = hash_of(id_, look.finish, look.variant % variants_);
  const auto bits = std::bit_cast<std::array<uint32_t, 3>>(look.tint);
  const uint64_t id = hash_of(texture, shading, bits[0], bits[1], bits[2], hash_text(object_));
  const auto [entry, is_new] = meshes_by_id_.try_emplace(id, meshes_.size());
  if (is_new) {
    meshes_.push_back({.id = id, .material = make_material(look, texture)});
    meshes_.back().object = object_;
    if (texture_weight(look.finish) > 0 &&
        std::ranges::find(swatches_, texture, &Swatch::key) == swatches_.end()) {
      swatches_.push_back({texture, look.finish});
    }
  }
  return meshes_[entry->second];
}

void Model::faces(const Look& look, const Frame& frame, std::span<const Vec3f> points,
                  std::span<const Quad> quads) {
  Mesh& mesh = mesh_for(look, Shading::kFlat);
  const auto first = static_cast<uint32_t>(mesh.positions.size());
  for (const Vec3f& point : points) add_vertex(mesh, frame, on_wall(point));
  for (const Quad& corners : quads) add_quad(mesh, first, corners);
}

void Model::quad(const Look& look, const Frame& frame, const std::array<Vec3f, 4>& corners) {
  faces(look, frame, corners, std::array<Quad, 1>{{{0, 1, 2, 3}}});
}

void Model::box(const Look& look, const Frame& frame, Vec3f lower, Vec3f upper) {
  constexpr auto kSides = std::to_array<Quad>(
      {{4, 5, 7, 6}, {1, 0, 2, 3}, {5, 1, 3, 7}, {0, 4, 6, 2}, {6, 7, 3, 2}, {0, 1, 5, 4}});
  std::array<Vec3f, 8> corners;
  for (int i = 0; i < 8; ++i) {
    corners[i] = {i & 1 ? upper.x : lower.x, i & 2 ? upper.y : lower.y, i & 4 ? upper.z : lower.z};
  }
  faces(look, frame, corners, kSides);
}

void Model::lattice(const Look& look, const Frame& frame, const Lattice& shape,
                    const std::function<SheetPoint(int, int)>& point_at) {
  Mesh& mesh = mesh_for(look, shape.shading);
  const auto first = static_cast<uint32_t>(mesh.positions.size());
  const size_t first_triangle = mesh.triangles.size();
  const int stride = shape.closed ? shape.columns : shape.columns + 1;
  for (int row = 0; row <= shape.rows; ++row) {
    for (int column = 0; column < stride; ++column) add_vertex(mesh, frame, point_at(column, row));
  }
  for (int row = 0; row < shape.rows; ++row) {
    for (int column = 0; column < shape.columns; ++column) {
      const uint32_t left = row * stride + column;
      const uint32_t right = row * stride + (column + 1) % stride;
      add_quad(mesh, first, {left, right, right + stride, left + stride});
    }
  }
  if (shape.shading == Shading::kSmooth) smooth(mesh, first_triangle);
}

void Model::lathe(const Look& look, const Frame& frame, std::initializer_list<Vec2f> profile,
                  int sides, Shading shading) {
  const int rows = static_cast<int>(profile.size()) - 1;
  lattice(look, frame, {sides, rows, true, shading}, [&](int side, int row) {
    const auto [radius, height] = profile.begin()[row];
    const auto [s, c] = elementary::sin_cos_turns((side + 0.5f) / sides);
    return on_wall({radius * s, height, radius * c});
  });
}

void Model::ball(const Look& look, const Frame& frame, Vec3f center, float radius) {
  lathe(look, frame.moved(center).scaled(radius),
        {{0.02f, -1}, {0.85f, -0.52f}, {0.98f, 0.2f}, {0.62f, 0.8f}, {0.02f, 1}},
        by_detail({4, 4, 5, 6, 7}));
}

void Model::tube(const Look& look, const Frame& frame, Vec3f from, Vec3f to, Vec2f radii, float sag,
                 int sides) {
  const float piece_length = by_detail({24, 8, 4, 3, 2});
  const int pieces =
      static_cast<int>(length(to - from) / piece_length) + (sag > 0 ? 1 + detail_ : 1);
  const Basis basis = Basis::around(normalize(to - from));
  lattice(look, frame, {sides, pieces, true, Shading::kSmooth}, [&](int side, int piece) {
    const float t = static_cast<float>(piece) / pieces;
    const auto [s, c] = elementary::sin_cos_turns(static_cast<float>(side) / sides);
    const Vec3f center = mix(from, to, t) - Vec3f{0, 4 * sag * t * (1 - t), 0};
    return on_wall(center + basis.to_world({c, s, 0}) * mix(radii.x, radii.y, t));
  });
}

void Model::pole(const Look& look, const Frame& frame, Vec3f from, Vec3f to, float radius,
                 float end_radius) {
  tube(look, frame, from, to, {radius, end_radius}, 0, by_detail({3, 4, 5, 6, 8}));
}

void Model::rope(const Look& look, const Frame& frame, Vec3f from, Vec3f to, float radius,
                 float sag) {
  tube(look, frame, from, to, {radius, radius}, sag, 3);
}

void Model::sheet(const Look& look, const Frame& frame, int columns, int rows,
                  const Surface& surface, Shading shading) {
  lattice(look, frame, {columns, rows, false, shading}, [&](int column, int row) {
    return surface(static_cast<float>(column) / columns, static_cast<float>(row) / rows);
  });
}

void Model::relief(const Look& look, const Frame& frame, Vec2f size, Surface surface) {
  reliefs_.push_back({look, frame, size, std::move(surface), object_});
}

void Model::spend(uint64_t triangles) {
  double area_left = 0;
  for (const Relief& relief : reliefs_) area_left += relief.size.x * relief.size.y;
  for (const Relief& relief : std::exchange(reliefs_, {})) {
    const double area = relief.size.x * relief.size.y;
    const double triangles_left = triangles - min(triangles, triangle_count());
    const double quads = triangles_left / 2 * area / area_left;
    const int rows =
        max(1, static_cast<int>(std::sqrt(quads * relief.size.y / relief.size.x) + 0.5));
    const int columns = max(1, static_cast<int>(quads / rows + 0.5));
    const Object object(*this, relief.object);
    sheet(relief.look, relief.frame, columns, rows, relief.surface);
    area_left -= area;
  }
}

uint64_t Model::triangle_count() const {
  uint64_t count = 0;
  for (const Mesh& mesh : meshes_) count += mesh.triangles.size();
  return count;
}

}  // namespace ferry::harbor
