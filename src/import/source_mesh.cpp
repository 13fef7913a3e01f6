#include "import/source_mesh.h"

namespace ferry {
namespace {

// Both of these renumber the vertices that the triangles use from zero, in their old order, and
// return their old numbers. This one needs a table as long as the range of those numbers.
std::vector<uint32_t> renumber_by_table(std::vector<IndexedTriangle>& triangles, uint32_t lowest,
                                        uint32_t highest) {
  std::vector<uint32_t> table(highest - lowest + 1);
  for (const IndexedTriangle& triangle : triangles) {
    for (const uint32_t vertex : triangle) table[vertex - lowest] = 1;
  }
  std::vector<uint32_t> used;
  for (uint32_t i = 0; i < table.size(); ++i) {
    if (table[i] == 0) continue;
    table[i] = used.size();
    used.push_back(lowest + i);
  }
  for (IndexedTriangle& triangle : triangles) {
    for (uint32_t& vertex : triangle) vertex = table[vertex - lowest];
  }
  return used;
}

std::vector<uint32_t> renumber_by_sorting(std::vector<IndexedTriangle>& triangles) {
  std::vector<uint64_t> uses;  // A vertex in the high half, and a corner that has it in the low.
  uses.reserve(3 * triangles.size());
  for (const IndexedTriangle& triangle : triangles) {
    for (const uint64_t vertex : triangle) uses.push_back(vertex << 32 | uses.size());
  }
  std::ranges::sort(uses);
  std::vector<uint32_t> used;
  for (const uint64_t use : uses) {
    const auto vertex = static_cast<uint32_t>(use >> 32);
    const auto corner = static_cast<uint32_t>(use);
    if (used.empty() || used.back() != vertex) used.push_back(vertex);
    triangles[corner / 3][corner % 3] = used.size() - 1;
  }
  return used;
}

std::vector<uint32_t> renumber(std::vector<IndexedTriangle>& triangles) {
  uint32_t lowest = UINT32_MAX;
  uint32_t highest = 0;
  for (const IndexedTriangle& triangle : triangles) {
    for (const uint32_t vertex : triangle) {
      lowest = min(lowest, vertex);
      highest = max(highest, vertex);
    }
  }
  const bool compact = highest - lowest < 8 * triangles.size();
  return compact ? renumber_by_table(triangles, lowest, highest) : renumber_by_sorting(triangles);
}

// It goes by the bulk of a sample, so that a few strays, such as a scan's points at zero, do not
// count.
Vec3d choose_origin(const SpillArray<Vec3d>& positions) {
  constexpr uint64_t kSamples = 256;
  constexpr size_t kSamplesToAStray = 32;
  constexpr double kFarInSizes = 4;
  std::vector<Vec3d> sample;
  const uint64_t count = min(kSamples, positions.size());
  for (uint64_t i = 0; i < count; ++i) sample.push_back(positions.at(i * positions.size() / count));
  if (sample.empty()) return {};
  const size_t strays = sample.size() / kSamplesToAStray;
  Vec3d midst;
  double size = 0;
  for (double Vec3d::*axis : {&Vec3d::x, &Vec3d::y, &Vec3d::z}) {
    std::ranges::sort(sample, {}, axis);
    midst.*axis = sample[sample.size() / 2].*axis;
    size = max(size, sample[sample.size() - 1 - strays].*axis - sample[strays].*axis);
  }
  return max_component(abs(midst)) > kFarInSizes * size ? midst : Vec3d{};
}

}  // namespace

void SourceMesh::set_positions(const SpillArray<Vec3d>& exact) {
  constexpr uint64_t kBatch = 4096;
  FERRY_ASSERT(positions.empty());
  origin = choose_origin(exact);
  for (uint64_t first = 0; first < exact.size(); first += kBatch) {
    for (const Vec3d position : exact.read(first, min(kBatch, exact.size() - first)))
      positions.push_back(to_float(position - origin));
  }
}

Transform placing(Vec3d origin, const Transform& to_world) {
  return origin == Vec3d{} ? to_world : to_world * Transform::translate(origin);
}

Mesh SourceMesh::run(size_t index) const {
  FERRY_ASSERT(index < run_count() && triangles.size() <= UINT32_MAX);
  Mesh mesh;
  mesh.first_index = index * SceneSink::kMaxMeshTriangles;
  mesh.triangles = triangles.read(
      mesh.first_index, min(SceneSink::kMaxMeshTriangles, triangles.size() - mesh.first_index));
  const std::vector<uint32_t> used = renumber(mesh.triangles);
  mesh.positions = positions.gather(used);
  if (!normals.empty()) mesh.normals = normals.gather(used);
  if (!uvs.empty()) mesh.uvs = uvs.gather(used);
  return mesh;
}

void SourceMesh::append(const Mesh& run) {
  const auto first = static_cast<uint32_t>(positions.size());
  for (const Vec3f position : run.positions) positions.push_back(position);
  for (const Vec3f normal : run.normals) normals.push_back(normal);
  for (const Vec2f uv : run.uvs) uvs.push_back(uv);
  for (const auto& [a, b, c] : run.triangles)
    triangles.push_back({first + a, first + b, first + c});
}

}  // namespace ferry
