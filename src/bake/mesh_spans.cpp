#include "bake/mesh_spans.h"

#include <algorithm>
#include <numeric>

namespace ferry {

MeshSpans::MeshSpans(const Mesh& mesh)
    : still_(mesh.triangles.size()), count_(static_cast<uint16_t>(mesh.later_keys.size())) {
  const bool is_carried = mesh.drift.value_or(kNoRate) != kNoRate;
  if (count_ == 0 && !is_carried) return;
  if (mesh.drift) count_ = 1;
  hashes_.resize(mesh.positions.size());
  std::vector<bool> moves(mesh.positions.size(), is_carried);
  for (const MeshKey& key : mesh.later_keys) {
    const auto add = [&](std::span<const Vec3f> first, std::span<const Vec3f> later) {
      for (size_t vertex = 0; vertex < later.size(); ++vertex) {
        hashes_[vertex] = hash_bytes(bytes_of(later.subspan(vertex, 1)), hashes_[vertex]);
        if (later[vertex] != first[vertex]) moves[vertex] = true;
      }
    };
    add(mesh.positions, key.positions);
    add(mesh.normals, key.normals);
  }
  order_.resize(mesh.triangles.size());
  std::iota(order_.begin(), order_.end(), 0);
  const auto is_still = [&](uint32_t triangle) {
    const auto [a, b, c] = mesh.triangles[triangle];
    return !moves[a] && !moves[b] && !moves[c];
  };
  still_ = std::stable_partition(order_.begin(), order_.end(), is_still) - order_.begin();
}

}  // namespace ferry
