#pragma once

#include <vector>

#include "base/math/transform.h"
#include "geometry/bvh.h"
#include "geometry/curves/segment.h"

// A tree over thin segments. Upright boxes about those are nearly empty, and far emptier if they
// must hold a whole shutter's motion. So each node has axes of its own, which follow its segments,
// and boxes that move with them. See journal/curves.md.
namespace ferry {

// Where a segment's points are: the first two at the start of a span of time, and the same two at
// its end, which are `stride` further on.
struct SegmentRef {
  static constexpr uint32_t kMostPoints = 1 << 26;
  static constexpr uint32_t kMostStride = 63;

  static SegmentRef of(uint32_t point, uint32_t stride) { return {point << 6 | stride}; }
  uint32_t point() const { return bits >> 6; }
  uint32_t stride() const { return bits & kMostStride; }

  uint32_t bits;
};

struct CurveNode {
  static constexpr int kWidth = 8;
  static constexpr int kStep = 1 << 14;  // Of a plane, in the node's own coordinates.

  // A point's coordinates are axes * (point - the tree's centre) - corner - time * velocity.
  Matrix3f axes;
  Vec3f corner;
  Vec3f velocity;
  uint32_t unused;
  std::array<BvhLink, kWidth> links;  // Zero where there is no child. Children follow their parent.
  // [axis][lower, upper][child][start, end]
  std::array<std::array<std::array<std::array<uint8_t, 2>, kWidth>, 2>, 3> planes;
};
static_assert(sizeof(CurveNode) == 192);

struct CurveTree {
  // Boxes and segments are searched as if they were larger by this share of the radius. That is
  // several times all the rounding of the build and the search.
  static constexpr float kSlack = 0x1p-18f;

  Vec3f center;  // Of a sphere that holds it at all times.
  float radius;
  uint32_t root;
};

// Appends the nodes of a tree over segments [first, first + count), and reorders those. The result
// depends on the segments and their order alone.
CurveTree build_curve_tree(std::span<const CurvePoint> points, std::span<SegmentRef> segments,
                           uint32_t first, uint32_t count, std::vector<CurveNode>& nodes);

// Whether a walk from any of these nodes stays within them and the segments, and is not too deep.
bool is_sound_curve_tree(std::span<const CurveNode> nodes, size_t segment_count);

}  // namespace ferry
