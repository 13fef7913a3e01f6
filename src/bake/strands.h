#pragma once

#include <span>
#include <vector>

#include "geometry/curves/segment.h"
#include "geometry/motion.h"

namespace ferry {

// Curves that are straight from point to point: hairs from root to tip, wires or blades of grass.
// import/curves/curves.h makes them from smooth ones.
struct Strands {
  static constexpr uint32_t kMostPoints = 1 << 24;  // Of one strand.

  bool empty() const { return counts.empty(); }
  size_t point_count() const { return points.size() / keys; }
  size_t segment_count() const { return point_count() - counts.size(); }
  bool is_closed(size_t first, uint32_t count) const {
    return are_loops && points[first].position == points[first + count - 1].position;
  }
  uint64_t bytes() const;
  uint64_t hash() const;
  // Calls `visit(first point, count)` for each.
  void for_each(auto visit) const {
    size_t first = 0;
    for (const uint32_t count : counts) {
      visit(first, count);
      first += count;
    }
  }
  // What is wrong with them, or null.
  const char* flaw() const;
  // Those that start at these points, and have so many.
  Strands only(std::span<const std::pair<size_t, uint32_t>> chosen) const;

  CurveForm form = CurveForm::kRound;
  bool are_loops = false;          // One that ends at its first point goes on round there.
  bool v_runs_across = false;      // From zero to one, in the place of the v of `uvs`.
  uint32_t keys = 1;               // They are spread evenly over the shutter.
  std::vector<uint32_t> counts;    // Of each strand's points: two or more.
  std::vector<CurvePoint> points;  // Strand after strand, and then again for each further key.
  std::vector<Vec3f> across;       // Of ribbons: a direction for each of `points`.
  std::vector<Vec2f> uvs;          // One for each point of one key, or none.
  std::vector<Vec2f> second_uvs;   // Likewise.
};

}  // namespace ferry
