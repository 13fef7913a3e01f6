#include "scene/top/top_node.h"

#include "scene/primitives/packed_triangle.h"

namespace ferry {

TopLeaf TopLeaf::of(TreeLink source, const uint32_t* first_word) {
  const PackedTriangle first(first_word);
  return {source, first.see_through(source.link.count()), first.lanes(source.link.count())};
}

// Children are ordered by how far their centres lie along the octant's diagonal. Any order finds
// the same hit, so the keys may be rounded, and those of empty lanes may be anything.
void TopNode::set_orders() {
  const __m256i lanes = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
  Float8 centres[3];
  for (int axis = 0; axis < 3; ++axis) {
    centres[axis] = _mm256_load_ps(planes[axis][0].data()) + _mm256_load_ps(planes[axis][1].data());
  }
  for (uint32_t octant = 0; octant < orders.size(); ++octant) {
    Float8 along = broadcast(0);
    for (int axis = 0; axis < 3; ++axis)
      along += (octant >> axis & 1) != 0 ? -centres[axis] : centres[axis];
    // Signed integers now compare as the floats did.
    __m256i keys = _mm256_castps_si256(along);
    keys ^= _mm256_srli_epi32(_mm256_srai_epi32(keys, 31), 1);
    const __m256i sorted = sorted_down(_mm256_slli_epi32(_mm256_srai_epi32(keys, 3), 3) | lanes);
    orders[octant] = 0;
    for (int shift = 0; const uint32_t key : std::bit_cast<std::array<uint32_t, kWidth>>(sorted)) {
      orders[octant] |= (key & 7) << shift;
      shift += 4;
    }
  }
}

}  // namespace ferry
