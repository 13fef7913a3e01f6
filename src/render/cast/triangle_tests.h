#pragma once

#include "geometry/triangle_lanes.h"
#include "render/cast/search.h"

namespace ferry {

// A search, and the node or leaf that it has come to.
struct Arrival {
  template <typename Record>
  const Record& at() const {
    return *reinterpret_cast<const Record*>(record);
  }

  Search* search;
  const char* record;
};

// Takes some searches, each at a leaf of triangles, through the steps of the exact hit, and offers
// each what it meets. Every step is done for all of them, without a branch, and passes a shorter
// list on to the next.
class TriangleTests {
 public:
  void run(std::span<const Arrival> packed, std::span<const Arrival> unpacked) {
    size_t in_reach = find_distances(test_edges(packed, unpacked));
    if (see_through_ != 0) in_reach = read_masks(in_reach);
    for (size_t i = 0; i < in_reach; ++i) {
      const Leaf& leaf = leaves_[candidates_[i] / 8];
      const uint32_t lane = candidates_[i] % 8;
      if (const OpenTree* tree = leaf.search->source_tree(leaf.source.tree)) {
        leaf.search->offer<Triangles>(*tree, leaf.source.link.index() + lane, distances_[i],
                                      (leaf.see_through >> lane & 1) == 0);
      }
    }
  }

 private:
  static_assert(kMaxLeafItems == 8);
  static constexpr uint32_t kDropped = 1U << 31;
  static constexpr size_t kMostMasked = 2 * kRaysAtOnce;
  using LeafCorners = std::array<Point8, 3>;

  struct alignas(64) Leaf {
    Search* search;
    const TriangleRay* ray;
    const LeafCorners* corners;
    TreeLink source;
    uint32_t see_through;
    float limit;
  };

  // Only the leaves of which some triangle passes are kept.
  size_t test_edges(std::span<const Arrival> packed, std::span<const Arrival> unpacked) {
    size_t count = 0;
    int kept = 0;
    std::array<uint32_t, kRaysAtOnce> passes;
    see_through_ = 0;
    const auto test = [&](Search& search, const LeafCorners& corners, TreeLink source,
                          uint32_t see_through) {
      const TriangleRay& ray = search.ray();
      see_through_ |= see_through;
      leaves_[kept] = {&search, &ray, &corners, source, see_through, search.stack().limit()};
      const uint32_t passed =
          _bzhi_u32(pass_edges(ray, corners[0], corners[1], corners[2]), source.link.count());
      passes[kept] = passed;
      kept += passed != 0 ? 1 : 0;
    };
    for (const Arrival& arrival : packed) {
      const PackedTriangle first(&arrival.at<uint32_t>());
      const TreeLink to = arrival.search->stack().last();
      corners_[kept] = first.lanes(to.link.count());
      test(*arrival.search, corners_[kept], to, first.see_through(to.link.count()));
    }
    for (const Arrival& arrival : unpacked) {
      const auto& leaf = arrival.at<TopLeaf>();
      test(*arrival.search, leaf.corners, leaf.source, leaf.see_through);
    }
    __m256i all = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
    for (const uint32_t passed : std::span(passes).first(kept)) {
      count += store_lanes(all, passed, &candidates_[count]);
      all = _mm256_add_epi32(all, _mm256_set1_epi32(8));
    }
    return count;
  }

  // Eight candidates at a time, each with its own ray. Only those that are in reach are kept.
  size_t find_distances(size_t count) {
    store_words(_mm256_setzero_si256(), &candidates_[count]);
    size_t kept = 0;
    for (size_t first = 0; first < count; first += 8) {
      const uint32_t* const some = &candidates_[first];
      const auto leaf = [&](int lane) -> const Leaf& { return leaves_[some[lane] / 8]; };
      HitLanes hits =
          hit_in_each_lane([&](int lane) -> const TriangleRay& { return *leaf(lane).ray; },
                           [&](int lane, int corner, int axis) {
                             return (*leaf(lane).corners)[corner].axis[axis][some[lane] % 8];
                           });
      if (any(hits.is_in_doubt)) [[unlikely]]
        keep_to_pieces(some, hits);
      const Floats limits = gather([&](int lane) { return leaf(lane).limit; });
      const uint32_t mask = _bzhi_u32((hits.is_hit && hits.distance <= limits).bits(),
                                      min<uint32_t>(count - first, 8));
      store_lanes(_mm256_castps_si256(hits.distance.native()), mask, &distances_[kept]);
      kept += store_lanes(load_words(some), mask, &candidates_[kept]);
    }
    return kept;
  }

  // Step 4, for eight candidates.
  [[gnu::noinline, gnu::cold]] void keep_to_pieces(const uint32_t* some, HitLanes& hits) const {
    hits.distance = gather([&](int lane) {
      if (!hits.is_in_doubt[lane]) return hits.distance[lane];
      const Leaf& leaf = leaves_[some[lane] / 8];
      const auto corner = [&](int which) {
        const auto& [x, y, z] = (*leaf.corners)[which].axis;
        return Vec3f{x[some[lane] % 8], y[some[lane] % 8], z[some[lane] % 8]};
      };
      return distance_in_pieces(leaf.ray->slab, {corner(0), corner(1), corner(2)},
                                hits.distance[lane]);
    });
    hits.is_hit = hits.is_hit && hits.distance > 0;
  }

  // Drops the candidates that a mask cuts out for certain, and makes opaque those that it keeps for
  // certain. The others, and any that find no room here, are left to `accept`.
  size_t read_masks(size_t count) {
    std::array<uint32_t, kMostMasked> places;
    size_t see_through = 0;
    for (uint32_t i = 0; i < count && see_through < places.size(); ++i) {
      places[see_through] = i;
      see_through += leaves_[candidates_[i] / 8].see_through >> candidates_[i] % 8 & 1;
    }

    std::array<bool, kMostMasked> are_sheets;
    size_t masked = 0;
    for (const uint32_t place : std::span(places).first(see_through)) {
      const Leaf& leaf = leaves_[candidates_[place] / 8];
      const OpenTree* const tree = leaf.search->source_tree(leaf.source.tree);
      if (tree == nullptr) continue;
      const Region& region = *tree->region;
      const uint32_t& word =
          region.triangle_words[leaf.source.link.index() + candidates_[place] % 8];
      const RegionSurface& surface = region.surfaces[PackedTriangle(&word).surface()];
      if (surface.cut_out == RegionSurface::kOpaque) continue;
      const TextureBinding& cut_out = region.bindings[surface.cut_out];
      if (cut_out.texture == 0 || has_computed_presence(region, surface)) continue;
      masked_[masked] = {leaf.ray, &word, &cut_out, &tree->resident->mask(cut_out.texture)};
      are_sheets[masked] = region.is_sheet(surface);
      places[masked++] = place;
    }
    find_uvs({masked_.data(), masked});

    for (size_t i = 0; i < masked; ++i) {
      const float presence = presence_at(masked_[i].uv, *masked_[i].cut_out, *masked_[i].mask);
      uint32_t& candidate = candidates_[places[i]];
      const uint32_t is_opaque = uint32_t{presence >= 1} & uint32_t{!are_sheets[i]};
      leaves_[candidate / 8].see_through ^= is_opaque << candidate % 8;
      candidate |= kDropped * uint32_t{!(presence > 0)};
    }
    size_t kept = 0;
    for (size_t first = 0; first < count; first += 8) {
      const __m256i some = load_words(&candidates_[first]);
      const uint32_t mask = _bzhi_u32(~mask_of(some), min<uint32_t>(count - first, 8));
      store_lanes(_mm256_castps_si256(_mm256_loadu_ps(&distances_[first])), mask,
                  &distances_[kept]);
      kept += store_lanes(some, mask, &candidates_[kept]);
    }
    return kept;
  }

  uint32_t see_through_ = 0;  // Those of all the leaves.
  std::array<Leaf, kRaysAtOnce> leaves_;
  std::array<LeafCorners, kRaysAtOnce> corners_;
  std::array<uint32_t, kRaysAtOnce * 8 + 8> candidates_;  // Each is a leaf's place and a lane.
  std::array<float, kRaysAtOnce * 8 + 8> distances_;
  std::array<MaskedHit, kMostMasked> masked_;
};

}  // namespace ferry
