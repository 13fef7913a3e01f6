#pragma once

#include "scene/merged/merged_nodes.h"

namespace ferry {

// A ray, prepared to cross the boxes of a MergedNode with one fused multiply-add for each plane.
//
// That rounds differently from SlabRay, which defines the hit, so the interval is widened until it
// contains SlabRay's. The scales move outwards by more than SlabRay's subtraction can round, and the
// offsets by more than their own product can. Rounding the sum is monotone. An offset that overflows
// gives an infinity or a NaN, and either leaves the interval as it was.
class NodeRay {
 public:
  void aim(const SlabRay& ray) {
    const auto margin = [](Float4 x) { return abs4(x) * 0x1p-23f + 0x1p-126f; };
    near_scale_ = ray.near_scale * (1 - 0x1p-22f);
    far_scale_ = ray.far_scale * (1 + 0x1p-22f);
    const Float4 near = ray.origin * near_scale_;
    const Float4 far = ray.origin * far_scale_;
    near_offset_ = near + margin(near);
    far_offset_ = far - margin(far);
    const __m128i sides = _mm_slli_epi32(_mm_srli_epi32(_mm_castps_si128(ray.near_scale), 31), 5);
    near_bytes_ = std::bit_cast<Offsets>(sides);
    far_bytes_ = std::bit_cast<Offsets>(sides ^ _mm_set1_epi32(sizeof(Float8)));
    octant_ = _mm_movemask_ps(ray.near_scale) & 7;
  }

  // The children that it may enter at or before `limit`.
  CrossedChildren cross(const MergedNode& node, float limit) const {
    Float8 near = broadcast(0);
    Float8 far = broadcast(limit);
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      const auto distance = [&](const Offsets& bytes, const Float4& scale, const Float4& offset) {
        const char* const planes = reinterpret_cast<const char*>(&node.planes[axis]) + bytes[axis];
        return _mm256_fmsub_ps(_mm256_load_ps(reinterpret_cast<const float*>(planes)),
                               broadcast(scale[axis]), broadcast(offset[axis]));
      };
      near = max8(distance(near_bytes_, near_scale_, near_offset_), near);
      far = min8(distance(far_bytes_, far_scale_, far_offset_), far);
    }
    return {near, load_words(node.links.data()),
            _mm256_castps_si256(_mm256_cmp_ps(near, far, _CMP_NLE_UQ))};
  }
  uint32_t order_in(const MergedNode& node) const { return node.orders[octant_]; }

 private:
  // For each axis, where its lower or its upper planes start.
  using Offsets = std::array<uint32_t, 4>;

  Float4 near_scale_, far_scale_;
  Float4 near_offset_, far_offset_;
  Offsets near_bytes_, far_bytes_;
  uint32_t octant_;
};

}  // namespace ferry
