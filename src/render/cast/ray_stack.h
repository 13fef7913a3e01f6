#pragma once

#include <algorithm>
#include <vector>

#include "geometry/triangle.h"
#include "scene/top/top_node.h"

namespace ferry {

// What a ray has still to visit, with the nearest on top, and in one cache line all that it takes
// to cross a node. No step branches on what the ray meets, so that a CPU can overlap the steps of
// different rays. See journal/many-rays-at-once.md.
class alignas(64) RayStack {
 public:
  // A stack that is full spills its oldest links to the heap. This tree marks their place, and
  // whoever pops it must call `refill`.
  static constexpr int32_t kSpilled = -1;

  void aim(const TriangleRay& ray, float limit) {
    // Each store also covers the first word of the next, so their order matters.
    _mm_storeu_ps(&numbers_[kOrigin], ray.slab.origin);
    _mm_storeu_ps(&numbers_[kNearScale], -ray.slab.near_scale);
    _mm_storeu_ps(&numbers_[kFarScale], -ray.slab.far_scale);
    numbers_[kLimit] = limit;
    octant_ = kOctants[_mm_movemask_ps(ray.direction) & 7];
  }
  const float& limit() const { return numbers_[kLimit]; }

  void clear() { size_ = 0; }
  bool is_empty() const { return size_ == 0; }
  // Adds a link that `cut_at` never removes.
  void push(TreeLink to) {
    make_room();
    put(size_++, to);
  }
  TreeLink pop() {
    --size_;
    return last();
  }
  void unpop() { ++size_; }
  [[gnu::noinline, gnu::cold]] void refill() {
    const Spill& spill = spills_[last().link.bits];
    for (size_t row = 0; row < kRows; ++row) std::ranges::copy(spill[row], rows_[row].begin());
    size_ = kSpillSize;
    cut_at(limit());
  }
  // The link that was just popped, and the distance at which the ray enters it, rounded down.
  TreeLink last() const {
    return {{rows_[kLinks][size_]}, static_cast<int32_t>(rows_[kTrees][size_])};
  }
  float last_entry() const {
    return std::bit_cast<float>(rows_[kKeys][size_] & ~CrossedChildren::kLaneBits);
  }

  // These push the children that the ray enters.
  void open(const TopNode& node) {
    const float* const planes = node.planes[0][0].data();
    const auto [near, far] = cross([&](int, size_t row) { return _mm256_load_ps(planes + row); });
    const __m256i lanes =
        _mm256_srlv_epi32(_mm256_set1_epi32(static_cast<int>(node.orders[octant_.order])),
                          load_words(&kOrderShifts[octant_.first_shift]));
    const uint32_t mask =
        _mm256_movemask_ps(_mm256_permutevar8x32_ps(_mm256_cmp_ps(near, far, _CMP_LE_OQ), lanes));
    const __m256i entered =
        _mm256_permutevar8x32_epi32(lanes, widen_bytes(kLanesOfMask[mask].data()));
    const __m256i trees = _mm256_cvtepu16_epi32(std::bit_cast<__m128i>(node.trees));
    push_lanes(_mm256_permutevar8x32_epi32(load_words(node.links.data()), entered),
               _mm256_permutevar8x32_epi32(trees, entered),
               _mm256_permutevar8x32_epi32(_mm256_castps_si256(near), entered), mask);
  }
  // The node is the one that was just popped.
  void open(const BvhNode& node) {
    const auto* const planes = reinterpret_cast<const uint8_t*>(&node.planes);
    const auto [near, far] =
        cross([&](int axis, size_t row) { return node.planes_at(axis, planes + row); });
    open(children_between(node, near, far));
  }
  void open(const CrossedChildren& crossed) { open(crossed, last().tree); }
  void open(const CrossedChildren& crossed, int32_t tree) {
    const __m256i keys = crossed.sorted_keys();
    push_lanes(_mm256_permutevar8x32_epi32(crossed.links, keys), _mm256_set1_epi32(tree), keys,
               crossed.mask());
  }

  // Lowers the limit, which must not be negative, and removes what the ray enters only after that.
  void cut_at(float limit) {
    numbers_[kLimit] = limit;
    const __m256i last_key =
        _mm256_set1_epi32(std::bit_cast<int32_t>(limit) | CrossedChildren::kLaneBits);
    size_t kept = 0;
    for (size_t next = 0, size = size_; next < size; next += 8) {
      const uint32_t beyond =
          mask_of(_mm256_cmpgt_epi32(load_words(&rows_[kKeys][next]), last_key));
      const uint32_t mask = _bzhi_u32(~beyond, min<uint32_t>(size - next, 8));
      const __m256i lanes = widen_bytes(kLanesOfMask[mask].data());
#pragma GCC unroll 3
      for (auto& row : rows_)
        store_words(_mm256_permutevar8x32_epi32(load_words(&row[next]), lanes), &row[kept]);
      kept += std::popcount(mask);
    }
    size_ = kept;
  }

 private:
  static constexpr size_t kOrigin = 0, kNearScale = 3, kFarScale = 6, kLimit = 9;
  // The rows have the links, their trees, and the bits of their entry distances.
  static constexpr size_t kLinks = 0, kTrees = 1, kKeys = 2, kRows = 3;
  static constexpr size_t kRoom = 48, kSpillSize = kRoom / 2;
  using Spill = std::array<std::array<uint32_t, kSpillSize>, kRows>;

  struct Octant {
    // Where the eight planes start, among a node's 48, that the ray meets first and last.
    std::array<uint8_t, 3> near_row, far_row;
    uint8_t order;        // In TopNode::orders.
    uint8_t first_shift;  // In kOrderShifts.
  };
  static constexpr auto kOctants = [] {
    std::array<Octant, 8> octants{};
    for (uint8_t signs = 0; signs < 8; ++signs) {
      Octant& octant = octants[signs];
      for (int axis = 0; axis < 3; ++axis) {
        octant.near_row[axis] = static_cast<uint8_t>(16 * axis + 8 * (signs >> axis & 1));
        octant.far_row[axis] = octant.near_row[axis] ^ 8;
      }
      octant.order = signs < 4 ? signs : 7 - signs;
      octant.first_shift = signs < 4 ? 0 : 8;
    }
    return octants;
  }();
  alignas(64) static constexpr std::array<uint32_t, 16> kOrderShifts = {
      0, 4, 8, 12, 16, 20, 24, 28, 28, 24, 20, 16, 12, 8, 4, 0};

  // SlabRay::cross for eight boxes. Both signs are turned, which changes no bit, so that the planes
  // can be subtracted straight from memory.
  [[gnu::always_inline]] Intervals cross(auto planes) const {
    Intervals inside = {broadcast(0), broadcast(limit())};
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      const Float8 origin = broadcast(numbers_[kOrigin + axis]);
      const Float8 near = origin - planes(axis, octant_.near_row[axis]);
      const Float8 far = origin - planes(axis, octant_.far_row[axis]);
      inside.near = max8(near * broadcast(numbers_[kNearScale + axis]), inside.near);
      inside.far = min8(far * broadcast(numbers_[kFarScale + axis]), inside.far);
    }
    return inside;
  }

  // The first lanes count, as many as `mask` has bits.
  void push_lanes(__m256i links, __m256i trees, __m256i keys, uint32_t mask) {
    make_room();
    const size_t top = size_;
    size_ += std::popcount(mask);
    store_words(links, &rows_[kLinks][top]);
    store_words(trees, &rows_[kTrees][top]);
    store_words(keys, &rows_[kKeys][top]);
  }
  void put(size_t place, TreeLink to) {
    rows_[kLinks][place] = to.link.bits;
    rows_[kTrees][place] = static_cast<uint32_t>(to.tree);
    rows_[kKeys][place] = 0;
  }

  // For eight more. The trees' depth bounds the spills.
  void make_room() {
    if (size_ > kRoom - 8) [[unlikely]]
      spill();
  }
  [[gnu::noinline, gnu::cold]] void spill() {
    const bool is_first = static_cast<int32_t>(rows_[kTrees][0]) != kSpilled;
    const uint32_t number = is_first ? 0 : rows_[kLinks][0] + 1;
    spills_.resize(number + 1);
    for (size_t row = 0; row < kRows; ++row) {
      std::copy_n(rows_[row].begin(), kSpillSize, spills_[number][row].begin());
      std::copy_n(&rows_[row][kSpillSize], size_ - kSpillSize, &rows_[row][1]);
    }
    size_ -= kSpillSize - 1;
    put(0, {{number}, kSpilled});
  }

  std::array<float, 10> numbers_;
  Octant octant_;
  size_t size_ = 0;
  alignas(64) std::array<std::array<uint32_t, kRoom>, kRows> rows_;
  std::vector<Spill> spills_;
};

}  // namespace ferry
