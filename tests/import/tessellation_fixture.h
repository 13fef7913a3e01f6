#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "base/units.h"
#include "import/curves/curves.h"
#include "import/tessellation/cage.h"
#include "support/temporary_folder.h"

namespace ferry::testing {

// All the triangles that something was turned into.
struct Tessellated {
  Tessellated() = default;
  explicit Tessellated(const Cage& cage, uint64_t memory = 256 * kMegabyte) {
    tessellate(cage, {memory, TemporaryFolder().path()}, output());
  }
  explicit Tessellated(const Curves& curves, uint64_t memory = 256 * kMegabyte) {
    tessellate(curves, {memory, TemporaryFolder().path()}, output());
  }

  MeshOutput output() {
    return [this](Mesh run) {
      const std::lock_guard lock(mutex);
      runs.push_back(std::move(run));
    };
  }

  void for_each_triangle(const std::function<void(Vec3d, Vec3d, Vec3d)>& take) const {
    for (const Mesh& run : runs) {
      for (const auto& [a, b, c] : run.triangles) {
        take(to_double(run.positions[a]), to_double(run.positions[b]), to_double(run.positions[c]));
      }
    }
  }
  void for_each_vertex(
      const std::function<void(Vec3d position, Vec3d normal, Vec2f uv)>& take) const {
    for (const Mesh& run : runs) {
      for (size_t i = 0; i < run.positions.size(); ++i) {
        take(to_double(run.positions[i]), run.normals.empty() ? Vec3d{} : to_double(run.normals[i]),
             run.uvs.empty() ? Vec2f{} : run.uvs[i]);
      }
    }
  }

  size_t triangles() const {
    size_t count = 0;
    for (const Mesh& run : runs) count += run.triangles.size();
    return count;
  }
  double area() const {
    double sum = 0;
    for_each_triangle([&](Vec3d a, Vec3d b, Vec3d c) { sum += length(cross(b - a, c - a)) / 2; });
    return sum;
  }
  // Negative if the triangles face inward.
  double volume() const {
    double sum = 0;
    for_each_triangle([&](Vec3d a, Vec3d b, Vec3d c) { sum += dot(a, cross(b, c)) / 6; });
    return sum;
  }
  // How far the surface reaches in a direction.
  double reach(Vec3d direction) const {
    double most = -kInfinity;
    for_each_vertex([&](Vec3d p, Vec3d, Vec2f) { most = max(most, dot(p, direction)); });
    return most;
  }

  // Edges that no triangle runs back along, between the very same points.
  size_t open_edges() const {
    std::map<std::array<double, 6>, int> surplus;
    for_each_triangle([&](Vec3d a, Vec3d b, Vec3d c) {
      for (const auto& [from, to] : {std::pair{a, b}, {b, c}, {c, a}}) {
        ++surplus[{from.x, from.y, from.z, to.x, to.y, to.z}];
        --surplus[{to.x, to.y, to.z, from.x, from.y, from.z}];
      }
    });
    return std::ranges::count_if(surplus, [](const auto& edge) { return edge.second > 0; });
  }

  // Of every bit of every run, in any order.
  uint64_t hash() const {
    uint64_t sum = 0;
    for (const Mesh& run : runs) {
      sum += hash_of(hash_bytes(bytes_of(run.positions)), hash_bytes(bytes_of(run.normals)),
                     hash_bytes(bytes_of(run.uvs)), hash_bytes(bytes_of(run.triangles)));
    }
    return sum;
  }

  std::mutex mutex;
  std::vector<Mesh> runs;
};

}  // namespace ferry::testing
