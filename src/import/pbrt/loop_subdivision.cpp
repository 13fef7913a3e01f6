#include "import/pbrt/loop_subdivision.h"

#include "import/recenter.h"

namespace ferry::pbrt {
namespace {

struct Level {
  std::vector<Vec3f> positions;
  std::vector<IndexedTriangle> triangles;
};

// The side of a triangle that starts at one of its corners.
struct Side {
  uint32_t low;
  uint32_t high;
  uint32_t corner;  // Three times the triangle, plus the corner.

  friend auto operator<=>(const Side&, const Side&) = default;
};

// Calls `visit` with the sides that lie along each edge: two inside the mesh, one on its boundary.
template <typename Visit>
void for_each_edge(const Level& level, const Visit& visit) {
  std::vector<Side> sides;
  sides.reserve(3 * level.triangles.size());
  for (const IndexedTriangle& triangle : level.triangles) {
    for (int i = 0; i < 3; ++i) {
      const auto [low, high] = std::minmax(triangle[i], triangle[(i + 1) % 3]);
      sides.push_back({low, high, static_cast<uint32_t>(sides.size())});
    }
  }
  std::ranges::sort(sides);
  for (auto first = sides.begin(); first != sides.end();) {
    const auto end = std::find_if(first, sides.end(), [&](const Side& side) {
      return side.low != first->low || side.high != first->high;
    });
    visit(std::span<const Side>(first, end));
    first = end;
  }
}

// The old vertices, drawn toward their neighbours: by one level, or all the way to the limit.
std::vector<Vec3f> smooth(const Level& level, bool to_limit) {
  struct Neighbors {
    Vec3f offsets;
    float count = 0;
    bool on_boundary = false;  // Then only neighbours along the boundary count.
  };
  std::vector<Neighbors> all(level.positions.size());
  for_each_edge(level, [&](std::span<const Side> sides) {
    const bool is_boundary = sides.size() != 2;
    const auto add = [&](uint32_t vertex, uint32_t other) {
      Neighbors& neighbors = all[vertex];
      if (is_boundary && !neighbors.on_boundary) neighbors = {.on_boundary = true};
      if (is_boundary != neighbors.on_boundary) return;
      neighbors.offsets += level.positions[other] - level.positions[vertex];
      ++neighbors.count;
    };
    add(sides[0].low, sides[0].high);
    add(sides[0].high, sides[0].low);
  });

  std::vector<Vec3f> positions = level.positions;
  for (size_t i = 0; i < positions.size(); ++i) {
    const float n = all[i].count;
    if (n == 0 || (all[i].on_boundary && n != 2)) continue;
    const float beta = n == 3 ? 3.0f / 16 : 3 / (8 * n);
    const float inner_weight = to_limit ? 1 / (n + 3 / (8 * beta)) : beta;
    const float boundary_weight = to_limit ? 1.0f / 5 : 1.0f / 8;
    positions[i] += all[i].offsets * (all[i].on_boundary ? boundary_weight : inner_weight);
  }
  return positions;
}

Level refine(const Level& coarse) {
  Level fine{smooth(coarse, false)};
  std::vector<IndexedTriangle> midpoints(coarse.triangles.size());
  const auto opposite = [&](const Side& side) {
    return coarse.positions[coarse.triangles[side.corner / 3][(side.corner + 2) % 3]];
  };
  for_each_edge(coarse, [&](std::span<const Side> sides) {
    for (const Side& side : sides)
      midpoints[side.corner / 3][side.corner % 3] = fine.positions.size();
    const Vec3f ends = coarse.positions[sides[0].low] + coarse.positions[sides[0].high];
    fine.positions.push_back(
        sides.size() == 2 ? ends * 0.375f + (opposite(sides[0]) + opposite(sides[1])) * 0.125f
                          : ends * 0.5f);
  });
  fine.triangles.reserve(4 * coarse.triangles.size());
  for (size_t t = 0; t < midpoints.size(); ++t) {
    const IndexedTriangle& middle = midpoints[t];
    for (int i = 0; i < 3; ++i) {
      fine.triangles.push_back({coarse.triangles[t][i], middle[i], middle[(i + 2) % 3]});
    }
    fine.triangles.push_back(middle);
  }
  return fine;
}

}  // namespace

SourceMesh subdivide(const SourceMesh& cage, uint32_t levels,
                     const std::filesystem::path& scratch) {
  Level level{cage.positions.read_all(), cage.triangles.read_all()};
  const Vec3d origin = cage.origin + recenter(level.positions);
  for (uint32_t i = 0; i < levels; ++i) level = refine(level);
  const std::vector<Vec3f> p = smooth(level, true);

  SourceMesh mesh(scratch);
  mesh.origin = origin;
  std::vector<Vec3d> normals(p.size());
  for (const auto& [a, b, c] : level.triangles) {
    const Vec3d area = cross(to_double(p[b] - p[a]), to_double(p[c] - p[a]));
    for (const uint32_t vertex : {a, b, c}) normals[vertex] += area;
    mesh.triangles.push_back({a, b, c});
  }
  for (size_t i = 0; i < p.size(); ++i) {
    mesh.positions.push_back(p[i]);
    mesh.normals.push_back(to_float(normalize_or(normals[i], {})));
  }
  return mesh;
}

}  // namespace ferry::pbrt
