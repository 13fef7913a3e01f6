#pragma once

#include <optional>
#include <string>

#include "bake/material_table.h"
#include "bake/primitives/loose_segment.h"

namespace ferry {

// A mesh's strands under its transform. They stay round, and keep the area of their cross-sections
// under a transform that would flatten them.
class PlacedStrands {
 public:
  // Throws BadInput that starts with `place`. The strands must outlive it. `drift` is their mesh's.
  PlacedStrands(const Strands& strands, const Transform& transform,
                const std::optional<Transform>& drift, const MaterialTable::Entry& material,
                const std::string& place);

  // Each segment counts once for each span of time.
  size_t size() const { return owners_.size() * spans_; }
  UnroundedSegment segment(size_t index) const;

 private:
  struct Strand {
    size_t first;
    uint32_t count;
    bool is_closed;
    uint64_t name;
  };

  // The point so far along, which for a closed strand may be one beyond either end.
  static size_t point_at(const Strand& strand, int64_t number);
  void place_points(const Strand& strand, const Matrix3d& linear, const std::string& place);
  // By so many keys.
  uint64_t name_of(const Strand& strand, uint32_t keys, uint64_t seed) const;
  // Leaves two keys: the first, and where its pace would take it.
  void set_adrift(const Transform& rate, const std::string& place);
  // Makes the cross-sections roll and grow as the drift takes them. `gradient` gives the difference
  // in pace between two points from the difference in their places.
  void turn_sections(const Strand& strand, const Matrix3d& gradient, const std::string& place);

  const Strands& source_;
  const uint32_t keys_;
  const uint32_t spans_;
  UnroundedSegment common_;
  std::array<std::span<const Vec2f>, 2> uvs_;  // Those that the material reads.
  std::vector<CurvePoint> points_;             // About the transform's translation.
  std::vector<uint32_t> across_;
  std::vector<CurveRoll> rolls_;  // Of the segment that starts at each point, if they drift.
  std::vector<Strand> strands_;
  std::vector<uint32_t> owners_;  // The strand of each segment.
};

}  // namespace ferry
