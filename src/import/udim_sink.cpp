#include "import/udim_sink.h"

#include <algorithm>
#include <mutex>

#include "base/error.h"
#include "base/hash.h"
#include "import/curves/sweep.h"

namespace ferry {
namespace {

constexpr size_t kMostWaitingTriangles = 4096;

struct Corner {
  Vec3f position;
  Vec3f normal;
  std::array<Vec2f, 2> uvs;
  uint8_t edges = 0;  // A bit for each edge of its triangle that it is on.
  std::vector<std::pair<Vec3f, Vec3f>> later_keys{};  // A position and a normal for each.
};
using Polygon = std::vector<Corner>;  // Convex.

// One direction of a set, in which its borders lie at the whole numbers from 0 to `tiles`.
struct Axis {
  Vec3d coefficients;
  int tiles;
  uint8_t uv_set;

  double at(const Corner& corner) const {
    return dot(coefficients, {corner.uvs[uv_set].x, corner.uvs[uv_set].y, 1});
  }
  int side(const Corner& corner, int border) const {
    const double beyond = at(corner) - border;
    return beyond > kOnUdimBorder ? 1 : beyond < -kOnUdimBorder ? -1 : 0;
  }
  // From -1 to `tiles`, which are both outside the set.
  int tile_at(double place) const {
    return static_cast<int>(std::floor(clamp<double>(place, -1, tiles)));
  }
  int tile_of(const Polygon& polygon) const {
    double sum = 0;
    for (const Corner& corner : polygon) sum += at(corner);
    return tile_at(sum / static_cast<double>(polygon.size()));
  }
};

// Both triangles along an edge find the same point, so no crack opens between them.
Corner crossing(const Corner& below, const Corner& above, const Axis& axis, int border) {
  const auto t = static_cast<float>((border - axis.at(below)) / (axis.at(above) - axis.at(below)));
  const auto mix_normals = [&](Vec3f a, Vec3f b) {
    return mix(normalize_or(a, Vec3f{}), normalize_or(b, Vec3f{}), t);
  };
  Corner corner{mix(below.position, above.position, t),
                mix_normals(below.normal, above.normal),
                {mix(below.uvs[0], above.uvs[0], t), mix(below.uvs[1], above.uvs[1], t)},
                static_cast<uint8_t>(below.edges & above.edges)};
  for (size_t key = 0; key < below.later_keys.size(); ++key) {
    corner.later_keys.emplace_back(
        mix(below.later_keys[key].first, above.later_keys[key].first, t),
        mix_normals(below.later_keys[key].second, above.later_keys[key].second));
  }
  return corner;
}

// Returns what is below the border, and leaves the rest. For each edge of the triangle that it
// cuts, `slivers` gains what lies between that edge and the rounded crossing, which comes last.
Polygon cut_off(Polygon& polygon, const Axis& axis, int border, std::vector<Polygon>& slivers) {
  Polygon below;
  Polygon above;
  for (size_t i = 0; i < polygon.size(); ++i) {
    const Corner& from = polygon[i];
    const Corner& to = polygon[(i + 1) % polygon.size()];
    const int side = axis.side(from, border);
    if (side <= 0) below.push_back(from);
    if (side >= 0) above.push_back(from);
    if (side * axis.side(to, border) >= 0) continue;
    below.push_back(side < 0 ? crossing(from, to, axis, border) : crossing(to, from, axis, border));
    above.push_back(below.back());
    if (below.back().edges != 0) slivers.push_back({from, to, below.back()});
  }
  polygon = std::move(above);
  return below;
}

// Deals one mesh's triangles into a mesh for each combination of tiles.
class Dealer {
 public:
  Dealer(const Mesh& mesh, std::vector<const UdimSink::Tiles*> sets, std::function<void(Mesh)> take)
      : mesh_(mesh), sets_(std::move(sets)), take_(std::move(take)) {
    for (size_t i = 0; i < sets_.size(); ++i) {
      if (sets_[i] == nullptr) continue;
      const auto& [u, v, offset] = mesh.material->bindings[i].transform;
      const uint8_t uv_set = mesh.material->bindings[i].uv_set;
      const int rows = (sets_[i]->rbegin()->first - kFirstUdim) / kUdimColumns + 1;
      axes_.push_back({{u.x, v.x, offset.x}, kUdimColumns, uv_set});
      // An image's y runs down, and the rows of a set run up from the bottom of the first.
      axes_.push_back({{-u.y, -v.y, 1.0 - offset.y}, rows, uv_set});
    }
  }

  void deal() && {
    for (const auto& [a, b, c] : mesh_.triangles) {
      divide({corner(a, 0b101), corner(b, 0b011), corner(c, 0b110)}, 0);
      const std::array ends{a, b, c, a};
      for (Polygon& sliver : std::exchange(slivers_, {})) {
        const int edge = std::countr_zero(sliver.back().edges);
        if (!is_cut_alike_across(ends[edge], ends[edge + 1]))
          add_sliver(std::move(sliver), a, b, c);
      }
    }
    flush();
  }

  // Returns those that cross a border.
  Strands deal_strands() && {
    const Strands& strands = mesh_.strands;
    std::map<std::vector<int>, std::vector<std::pair<size_t, uint32_t>>> by_place;
    strands.for_each([&](size_t first, uint32_t count) {
      by_place[place_of_strand(first, count)].emplace_back(first, count);
    });
    for (const auto& [place, chosen] : by_place) {
      if (!place.empty()) waiting_[place].strands = strands.only(chosen);
    }
    flush();
    return strands.only(by_place[{}]);
  }

 private:
  Corner corner(uint32_t vertex, uint8_t edges = 0) const {
    const auto at = [&]<typename T>(const std::vector<T>& all) {
      if (all.empty()) return T{};
      return all[vertex];
    };
    Corner corner{
        mesh_.positions[vertex], at(mesh_.normals), {at(mesh_.uvs), at(mesh_.second_uvs)}, edges};
    for (const MeshKey& key : mesh_.later_keys)
      corner.later_keys.emplace_back(key.positions[vertex], at(key.normals));
    return corner;
  }

  // It is empty if the strand crosses a border.
  std::vector<int> place_of_strand(size_t first, uint32_t count) const {
    const Strands& strands = mesh_.strands;
    Polygon corners;
    for (size_t point = first; point < first + count; ++point) {
      const auto at = [&](const std::vector<Vec2f>& set) {
        return set.empty() ? Vec2f{} : set[point];
      };
      const Vec2f uv = at(strands.uvs);
      for (const float v : {0.0f, 1.0f})
        corners.push_back(
            {.uvs = {Vec2f{uv.x, strands.v_runs_across ? v : uv.y}, at(strands.second_uvs)}});
    }
    std::vector<int> place;
    for (const Axis& axis : axes_) {
      const int tile = place.emplace_back(axis.tile_of(corners));
      for (const Corner& each : corners) {
        if ((tile >= 0 && axis.side(each, tile) < 0) ||
            (tile < axis.tiles && axis.side(each, tile + 1) > 0))
          return {};
      }
    }
    return place;
  }

  uint64_t hash_of_edge(uint32_t from, uint32_t to) const {
    const auto hash = [](const Corner& end) {
      return hash_bytes(bytes_of(std::span(&end.position, 1)),
                        hash_bytes(bytes_of(std::span(&end.uvs, 1))));
    };
    return hash_of(hash(corner(from)), hash(corner(to)));
  }

  // Not so at a seam of uvs or of materials, where the triangle across has no corner at the cut.
  bool is_cut_alike_across(uint32_t from, uint32_t to) {
    if (edges_.empty()) {
      for (const auto& [a, b, c] : mesh_.triangles)
        edges_.insert(edges_.end(), {hash_of_edge(a, b), hash_of_edge(b, c), hash_of_edge(c, a)});
      std::ranges::sort(edges_);
    }
    return std::ranges::binary_search(edges_, hash_of_edge(to, from));
  }

  // It closes the crack, and has the look of its triangle just inside the crossing. One with no
  // area counts too, since a transform may round its crossing off the edge.
  void add_sliver(Polygon sliver, uint32_t a, uint32_t b, uint32_t c) {
    constexpr float kInwards = 0x1p-10f;
    for (size_t set = 0; set < 2; ++set) {
      const Vec2f middle =
          (corner(a).uvs[set] + corner(b).uvs[set] + corner(c).uvs[set]) * (1.0f / 3);
      const Vec2f inside = mix(sliver[2].uvs[set], middle, kInwards);
      for (Corner& each : sliver) each.uvs[set] = inside;
    }
    add(sliver);
  }

  void divide(Polygon polygon, size_t depth) {
    if (polygon.empty()) return;  // Far from the set, rounding can put a cut past the next border.
    if (depth == axes_.size()) return add(polygon);
    const Axis& axis = axes_[depth];
    const auto [low, high] = std::ranges::minmax(polygon, {}, std::bind_front(&Axis::at, axis));
    for (int border = axis.tile_at(axis.at(low)) + 1;
         border <= axis.tiles && axis.side(high, border) > 0; ++border) {
      if (axis.side(low, border) < 0) divide(cut_off(polygon, axis, border, slivers_), depth + 1);
    }
    divide(std::move(polygon), depth + 1);
  }

  void add(const Polygon& polygon) {
    place_.clear();
    for (const Axis& axis : axes_) place_.push_back(axis.tile_of(polygon));
    Mesh& part = waiting_[place_];
    const auto first = static_cast<uint32_t>(part.positions.size());
    for (const Corner& corner : polygon) {
      part.positions.push_back(corner.position);
      if (!mesh_.normals.empty()) part.normals.push_back(corner.normal);
      part.uvs.push_back(corner.uvs[0]);
      if (!mesh_.second_uvs.empty()) part.second_uvs.push_back(corner.uvs[1]);
      part.later_keys.resize(corner.later_keys.size());
      for (size_t key = 0; key < part.later_keys.size(); ++key) {
        part.later_keys[key].positions.push_back(corner.later_keys[key].first);
        if (!mesh_.normals.empty())
          part.later_keys[key].normals.push_back(corner.later_keys[key].second);
      }
    }
    for (uint32_t last = first + 2; last < part.positions.size(); ++last, ++waiting_triangles_)
      part.triangles.push_back({first, last - 1, last});
    if (waiting_triangles_ * (part.later_keys.size() + 1) >= kMostWaitingTriangles) flush();
  }

  Material material_at(std::span<const int> place) const {
    Material material = *mesh_.material;
    for (size_t i = 0; i < sets_.size(); ++i) {
      if (sets_[i] == nullptr) continue;
      const int column = place[0];
      const int row = place[1];
      place = place.subspan(2);
      if (min(column, row) < 0 || column >= kUdimColumns) continue;
      const auto tile =
          sets_[i]->find(static_cast<UdimNumber>(kFirstUdim + column + row * kUdimColumns));
      if (tile == sets_[i]->end()) continue;
      TextureBinding& binding = material.bindings[i];
      binding.texture = tile->second;
      binding.transform.offset =
          binding.transform.offset + Vec2f{static_cast<float>(-column), static_cast<float>(row)};
      binding.wrap_u = binding.wrap_v = Wrap::kClamp;
    }
    return material;
  }

  void flush() {
    for (auto& [place, part] : std::exchange(waiting_, {})) {
      part.material = std::make_shared<const Material>(material_at(place));
      part.object = mesh_.object;
      take_(std::move(part));
    }
    waiting_triangles_ = 0;
  }

  const Mesh& mesh_;
  const std::vector<const UdimSink::Tiles*> sets_;
  const std::function<void(Mesh)> take_;
  std::vector<Axis> axes_;  // Two for each binding of a set.
  std::vector<int> place_;  // A tile on each axis.
  std::map<std::vector<int>, Mesh> waiting_;
  size_t waiting_triangles_ = 0;
  std::vector<Polygon> slivers_;  // Of the triangle that is being cut.
  std::vector<uint64_t> edges_;   // The hashes of all, in order, once one has been cut.
};

// The sink behind refuses any other, and says why.
bool is_sound(const Mesh& mesh) {
  const size_t vertices = mesh.positions.size();
  const auto fits = [&](const auto& array) { return array.empty() || array.size() == vertices; };
  const auto is_usable = [](Vec2f uv) { return is_finite(Vec3f{uv.x, uv.y, 0}); };
  return mesh.strands.flaw() == nullptr && fits(mesh.normals) && fits(mesh.uvs) &&
         fits(mesh.second_uvs) && std::ranges::all_of(mesh.uvs, is_usable) &&
         std::ranges::all_of(mesh.second_uvs, is_usable) &&
         std::ranges::all_of(
             mesh.triangles,
             [&](const auto& triangle) { return std::ranges::max(triangle) < vertices; }) &&
         std::ranges::all_of(mesh.material->bindings, [&](const TextureBinding& binding) {
           return binding.uv_set < 2 && is_usable(binding.transform.point({1, 1}));
         });
}

}  // namespace

void UdimSink::add_set(AssetKey set, Tiles tiles) {
  FERRY_ASSERT(!tiles.empty());
  const std::lock_guard lock(mutex_);
  sets_.try_emplace(set, std::move(tiles));
}

std::vector<const UdimSink::Tiles*> UdimSink::sets_of(const Material& material) {
  const std::shared_lock lock(mutex_);
  std::vector<const Tiles*> sets;
  for (const TextureBinding& binding : material.bindings) {
    const auto found = sets_.find(binding.texture);
    sets.push_back(found == sets_.end() ? nullptr : &found->second);
  }
  return sets;
}

bool UdimSink::defer(const MeshSource& source) {
  MeshSource tiled = source;
  std::map<AssetKey, Tiles> used;
  for (const std::shared_ptr<const Material>& material : source.materials) {
    const std::vector<const Tiles*> sets = sets_of(*material);
    for (size_t i = 0; i < sets.size(); ++i) {
      if (sets[i] == nullptr) continue;
      used[material->bindings[i].texture] = *sets[i];
      for (const auto& [number, key] : *sets[i])
        tiled.stamp = tiled.stamp.with(hash_of(number, key));
    }
  }
  tiled.pour = [used = std::move(used), pour = source.pour](SceneSink& behind) {
    UdimSink sink(behind);
    for (const auto& [set, tiles] : used) sink.add_set(set, tiles);
    pour(sink);
  };
  return behind_.defer(tiled);
}

void UdimSink::add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                        const std::string& place) {
  const auto pass_on = [&, is_animated = mesh.is_animated, drift = mesh.drift](Mesh part) {
    part.drift = drift;
    part.is_animated = is_animated;
    behind_.add_mesh(std::move(part), transform, prototype, place);
  };
  std::vector<const Tiles*> sets = sets_of(*mesh.material);
  if (std::ranges::none_of(sets, std::identity()) || !is_sound(mesh))
    return pass_on(std::move(mesh));
  FERRY_ASSERT(mesh.id == 0);
  // Only triangles can be cut at a border.
  sweep({.material = mesh.material,
         .object = mesh.object,
         .strands = Dealer(mesh, sets, pass_on).deal_strands()},
        false, mesh.drift ? 1 : mesh.strands.keys,
        [&](const Mesh& triangles) { Dealer(triangles, sets, pass_on).deal(); });
  Dealer(mesh, std::move(sets), pass_on).deal();
}

}  // namespace ferry
