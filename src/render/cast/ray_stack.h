#pragma once

#include <algorithm>
#include <memory>

#include "geometry/triangle.h"
#include "scene/top/top_node.h"

namespace ferry {

// What a ray has still to visit, with the nearest on top, and in one cache line all that it takes
// to cross a node. No step branches on what the ray meets, so that a CPU can overlap the steps of
// different rays. See journal/many-rays-at-once.md.
class alignas(64) RayStack {
 public:
  RayStack() { links_ = first_.data(); }
  RayStack(const RayStack&) = delete;
  RayStack& operator=(const RayStack&) = delete;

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
    uint32_t* const top = make_room();
    const size_t room = room_;
    ++size_;
    top[0] = to.link.bits;
    top[room] = static_cast<uint32_t>(to.tree);
    top[2 * room] = 0;
  }
  TreeLink pop() {
    --size_;
    return last();
  }
  void unpop() { ++size_; }
  // The link that was just popped, and the distance at which the ray enters it, rounded down.
  TreeLink last() const {
    const uint32_t* const top = links_ + size_;
    return {{top[0]}, static_cast<int32_t>(top[room_])};
  }
  float last_entry() const {
    return std::bit_cast<float>((links_ + size_)[2 * size_t{room_}] & ~CrossedChildren::kLaneBits);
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
  void open(const CrossedChildren& crossed) {
    const __m256i keys = crossed.sorted_keys();
    push_lanes(_mm256_permutevar8x32_epi32(crossed.links, keys), _mm256_set1_epi32(last().tree),
               keys, crossed.mask());
  }

  // Lowers the limit, which must not be negative, and removes what the ray enters only after that.
  void cut_at(float limit) {
    numbers_[kLimit] = limit;
    const __m256i last_key =
        _mm256_set1_epi32(std::bit_cast<int32_t>(limit) | CrossedChildren::kLaneBits);
    const size_t room = room_;
    uint32_t* const bottom = links_;
    const uint32_t* const top = bottom + size_;
    uint32_t* kept = bottom;
    for (const uint32_t* next = bottom; next < top; next += 8) {
      const uint32_t beyond = mask_of(_mm256_cmpgt_epi32(load_words(next + 2 * room), last_key));
      const uint32_t mask = _bzhi_u32(~beyond, min<uint32_t>(top - next, 8));
      const __m256i lanes = widen_bytes(kLanesOfMask[mask].data());
#pragma GCC unroll 3
      for (size_t row = 0; row < 3; ++row) {
        store_words(_mm256_permutevar8x32_epi32(load_words(next + row * room), lanes),
                    kept + row * room);
      }
      kept += std::popcount(mask);
    }
    size_ = static_cast<uint32_t>(kept - bottom);
  }

 private:
  static constexpr size_t kOrigin = 0, kNearScale = 3, kFarScale = 6, kLimit = 9;
  static constexpr uint32_t kFirstRoom = 32;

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
    uint32_t* const top = make_room();
    const size_t room = room_;
    size_ += std::popcount(mask);
    store_words(links, top);
    store_words(trees, top + room);
    store_words(keys, top + 2 * room);
  }

  // Makes room for eight more, and returns where they go. The trees' depth bounds the size.
  uint32_t* make_room() {
    if (size_ + 8 > room_) [[unlikely]]
      grow();
    return links_ + size_;
  }
  [[gnu::noinline, gnu::cold]] void grow() {
    const size_t room = room_;
    auto larger = std::make_unique<uint32_t[]>(6 * room);
    for (size_t row = 0; row < 3; ++row)
      std::copy_n(links_ + row * room, room, &larger[2 * row * room]);
    grown_ = std::move(larger);
    links_ = grown_.get();
    room_ *= 2;
  }

  std::array<float, 10> numbers_;
  Octant octant_;
  // Three rows of `room_` words: the links, their trees, and the bits of their entry distances.
  uint32_t* links_;
  uint32_t size_ = 0;
  uint32_t room_ = kFirstRoom;
  std::array<uint32_t, 3 * kFirstRoom> first_;
  std::unique_ptr<uint32_t[]> grown_;
};

}  // namespace ferry
