#include "base/math/basis.h"
#include "base/math/lanes.h"
#include "geometry/curves/curve_tree.h"

namespace ferry {
namespace {

constexpr uint32_t kLaneBits = 7;

// The fourth lane is whatever follows.
Float4 load(const Vec3f& v) { return _mm_loadu_ps(&v.x); }

Floats fused(Floats a, Floats b, Floats c) {
  return Floats(_mm256_fmadd_ps(a.native(), b.native(), c.native()));
}

Floats fused_dot(const WideVec3& a, Vec3f b) { return fused(a.x, b.x, fused(a.y, b.y, a.z * b.z)); }

}  // namespace

CurveSearch::CurveSearch(const CurveTree& tree, const CurveNode* nodes, const SegmentRef* segments,
                         const CurvePoint* points, const Ray& ray, float time)
    : nodes_(nodes),
      segments_(segments),
      points_(points),
      scale_(length(to_double(ray.direction))),
      center_(tree.center),
      time_(time) {
  prefetch_all<sizeof(CurveNode)>(nodes + tree.root);
  const Vec3d direction = to_double(ray.direction) / scale_;
  const Vec3d start = ray.start() - to_double(tree.center);
  skipped_ = max(0.0, -dot(start, direction) - tree.radius);
  origin_ = to_float(start + direction * skipped_);
  direction_ = to_float(direction);
  const Basis basis = Basis::around(direction_);
  sideways_ = {basis.tangent, basis.bitangent};
  const uint32_t late = whole_part(time * CurveNode::kStep);
  time_weights_ = late << 16 | (CurveNode::kStep - late);
  slack_ = tree.radius * CurveTree::kSlack + to_float(skipped_ * 0x1p-45);
  links_[0] = {tree.root << 4};
  keys_[0] = 0;
  size_ = length_squared(origin_) <= 3 * square(tree.radius + slack_) ? 1 : 0;
}

// Pushes the children that the ray enters, and returns the stack's new size.
[[gnu::always_inline]] inline size_t CurveSearch::open(const CurveNode& node, float far,
                                                       size_t size) {
  // A node's leaves lie together, and it is usually only those.
  const BvhLink first = node.links[0];
  prefetch_all<192>(segments_ + (first.is_leaf() ? first.index() : 0));
  const Float4 x = load(node.axes.x), y = load(node.axes.y), z = load(node.axes.z);
  const auto turned_plus = [&](Vec3f v, Float4 more) {
    return _mm_fmadd_ps(x, _mm_set1_ps(v.x),
                        _mm_fmadd_ps(y, _mm_set1_ps(v.y), _mm_fmadd_ps(z, _mm_set1_ps(v.z), more)));
  };
  const Float4 origin = turned_plus(
      origin_, _mm_fnmsub_ps(load(node.velocity), _mm_set1_ps(time_), load(node.corner)));
  const Float4 direction = turned_plus(direction_, _mm_setzero_ps());
  const Float4 inverse = 1 / _mm_or_ps(_mm_max_ps(abs4(direction), _mm_set1_ps(0x1p-60f)),
                                       _mm_and_ps(direction, _mm_set1_ps(-0.0f)));
  // The time's weights are rounded, which moves a plane by under 256.
  const Float4 slack =
      _mm_fmadd_ps(abs4(x) + abs4(y) + abs4(z), _mm_set1_ps(slack_), _mm_set1_ps(512));
  const Float4 starts[2] = {(origin + slack) * inverse, (origin - slack) * inverse};

  const __m256i weights = _mm256_set1_epi32(static_cast<int>(time_weights_));
  Float8 entries = broadcast(0);
  Float8 exits = broadcast(far);
#pragma GCC unroll 3
  for (int axis = 0; axis < 3; ++axis) {
    const auto distance_to = [&](int side) {
      const __m256i pairs = _mm256_cvtepu8_epi16(
          _mm_loadu_si128(reinterpret_cast<const __m128i*>(&node.planes[axis][side])));
      return _mm256_fmsub_ps(_mm256_cvtepi32_ps(_mm256_madd_epi16(pairs, weights)),
                             broadcast(inverse[axis]), broadcast(starts[side][axis]));
    };
    const Float8 lower = distance_to(0), upper = distance_to(1);
    entries = max8(min8(lower, upper), entries);
    exits = min8(max8(lower, upper), exits);
  }

  const __m256i links = load_words(&node.links[0].bits);
  const __m256i missed = _mm256_castps_si256(_mm256_cmp_ps(entries, exits, _CMP_NLE_UQ)) |
                         _mm256_cmpeq_epi32(links, _mm256_setzero_si256());
  const __m256i keys =
      sorted_down(_mm256_andnot_si256(_mm256_set1_epi32(kLaneBits), _mm256_castps_si256(entries)) |
                  _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7) | missed);
  store_words(keys, &keys_[size]);
  store_words(_mm256_permutevar8x32_epi32(links, keys), &links_[size]);
  return size + CurveNode::kWidth - std::popcount(mask_of(missed));
}

// Spare lanes get the region's first two points.
[[gnu::always_inline]] inline CurveSearch::LeafRefs CurveSearch::fetch(BvhLink leaf) const {
  const __m256i lanes = _mm256_cmpgt_epi32(_mm256_set1_epi32(static_cast<int>(leaf.count())),
                                           _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
  const auto refs = std::bit_cast<LeafRefs>(
      _mm256_maskload_epi32(reinterpret_cast<const int*>(segments_ + leaf.index()), lanes));
  for (const SegmentRef segment : refs) {
    prefetch(points_ + segment.point());
    prefetch(points_ + segment.point() + segment.stride() + 1);
  }
  return refs;
}

[[gnu::always_inline]] inline uint32_t CurveSearch::screen(const LeafRefs& leaf, float far) const {
  PerLane<Floats> rows;
#pragma GCC unroll 8
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
    const SegmentRef segment = leaf[lane];
    const CurvePoint* ends = points_ + segment.point();
    const Floats early(_mm256_loadu_ps(&ends->position.x));
    const Floats late(_mm256_loadu_ps(&ends[segment.stride()].position.x));
    rows[lane] = fused(late - early, time_,
                       early - Floats(_mm256_setr_ps(center_.x, center_.y, center_.z, 0, center_.x,
                                                     center_.y, center_.z, 0)));
  }
  const PerLane<Floats> columns = transposed(rows);
  const WideVec3 first{columns[0], columns[1], columns[2]};
  const WideVec3 start = first - widen(origin_);
  const WideVec3 axis = WideVec3{columns[4], columns[5], columns[6]} - first;
  const Floats radius = max(columns[3], columns[7]) + slack_;

  // As the ray sees them, with itself at zero.
  const Floats x = fused_dot(start, sideways_[0]), y = fused_dot(start, sideways_[1]);
  const Floats dx = fused_dot(axis, sideways_[0]), dy = fused_dot(axis, sideways_[1]);
  const Floats squared = fused(dx, dx, fused(dy, dy, 0x1p-126f));
  const Floats along = saturate(-fused(x, dx, y * dy) / squared);
  const Floats near_x = fused(along, dx, x), near_y = fused(along, dy, y);
  const Mask passes = fused(near_x, near_x, near_y * near_y) <= radius * radius;
  if (!any(passes)) return 0;

  const Floats dz = fused_dot(axis, direction_);
  const Floats depth = fused(along, dz, fused_dot(start, direction_));
  const Floats reach = fused(abs(dz), min(radius / sqrt(squared), 1), radius);
  return (passes && depth + reach >= 0 && depth - reach <= far).bits();
}

[[gnu::flatten]] bool CurveSearch::descend(float limit) {
  if (size_ == 0) return false;
  // A distance just beyond the limit may be rounded to it.
  const float far = far_ = to_float(max(0.0, limit * (1 + 0x1p-22) * scale_ - skipped_));
  PerLane<BvhLink> inner;
  const auto taken = static_cast<uint32_t>(min(size_, kAtOnce));
  size_t size = size_ - taken;
  const __m256i links = load_words(&links_[size].bits);
  const uint32_t in_reach =
      _bzhi_u32(~(Words(bits_of(far) | kLaneBits) < Words(load_words(&keys_[size]))).bits(), taken);
  const uint32_t are_inner = ((Words(links) & 15) == 0).bits();
  const int inner_count = store_lanes(links, in_reach & are_inner, inner.data());
  leaf_count_ = store_lanes(links, in_reach & ~are_inner, leaves_.data());

  for (int i = 0; i < leaf_count_; ++i) refs_[i] = fetch(leaves_[i]);
  for (int i = 0; i < inner_count; ++i) size = open(nodes_[inner[i].index()], far, size);
  size_ = size;
  for (size_t i = 1; i <= kAtOnce && inner_count > 0; ++i) {
    const BvhLink coming = links_[size - min(i, size)];
    prefetch_all<sizeof(CurveNode)>(nodes_ + (coming.is_leaf() ? 0 : coming.index()));
  }
  return true;
}

[[gnu::flatten]] std::span<const SegmentRef> CurveSearch::screen() {
  size_t count = 0;
  for (int i = 0; i < leaf_count_; ++i) {
    count +=
        store_lanes(std::bit_cast<__m256i>(refs_[i]),
                    _bzhi_u32(screen(refs_[i], far_), leaves_[i].count()), &candidates_[count]);
  }
  return {candidates_.data(), count};
}

bool is_sound_curve_tree(std::span<const CurveNode> nodes, size_t segment_count) {
  if (nodes.size() > kMaxBvhItems) return false;
  std::vector<uint8_t> depths(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (depths[index] >= kMaxBvhDepth) return false;
    for (const BvhLink link : nodes[index].links) {
      const size_t child = link.index();
      if (link.is_leaf()) {
        if (link.count() > kMaxLeafItems || child + link.count() > segment_count) return false;
      } else if (link.bits != 0) {
        if (child <= index || child >= nodes.size() || depths[child] != 0) return false;
        depths[child] = depths[index] + 1;
      }
    }
  }
  return true;
}

}  // namespace ferry
