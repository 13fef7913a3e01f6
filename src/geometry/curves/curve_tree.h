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

// Whether a search from any of these nodes stays within them, the segments and its stack.
bool is_sound_curve_tree(std::span<const CurveNode> nodes, size_t segment_count);

// Finds every segment that a ray comes within the radius of, and a few more, roughly nearest first.
// Nothing that it works out reaches a picture, so it may fuse its arithmetic.
class CurveSearch {
 public:
  // `time` is from zero to one, within the tree's span.
  CurveSearch(const CurveTree& tree, const CurveNode* nodes, const SegmentRef* segments,
              const CurvePoint* points, const Ray& ray, float time);

  // Call these two by turns. The first takes the nearest few boxes and prefetches what they lead
  // to, or returns false if there are none. The second gives the segments in those boxes that may
  // be met at or before that limit.
  bool descend(float limit);
  std::span<const SegmentRef> screen();

 private:
  // Boxes overlap so much that the nearest few must nearly always all be searched. They are taken
  // together, so that the CPU can overlap their waits.
  static constexpr size_t kAtOnce = 4;
  static constexpr size_t kStackSize = (kMaxBvhDepth + 1) * kAtOnce * CurveNode::kWidth;
  using LeafRefs = std::array<SegmentRef, kMaxLeafItems>;

  size_t open(const CurveNode& node, float far, size_t size);
  LeafRefs fetch(BvhLink leaf) const;
  uint32_t screen(const LeafRefs& leaf, float far) const;

  const CurveNode* nodes_;
  const SegmentRef* segments_;
  const CurvePoint* points_;

  // The search has a ray of its own. That has unit length, and starts near the tree.
  double skipped_;
  double scale_;
  Vec3f origin_;  // From the tree's centre.
  Vec3f direction_;
  Vec3f center_;
  std::array<Vec3f, 2> sideways_;
  float time_;
  uint32_t time_weights_;
  float slack_;

  float far_ = 0;
  int leaf_count_ = 0;
  std::array<BvhLink, CurveNode::kWidth> leaves_;
  std::array<LeafRefs, kAtOnce> refs_;
  std::array<SegmentRef, kAtOnce * kMaxLeafItems> candidates_;
  size_t size_ = 0;
  std::array<BvhLink, kStackSize> links_;
  std::array<uint32_t, kStackSize> keys_;  // As in BvhWalk.
};

}  // namespace ferry
