#pragma once

#include <vector>

#include "bake/numbering.h"
#include "base/sections.h"
#include "geometry/bvh_builder.h"
#include "scene/primitives/curve_arrays.h"

// The segments of curves, as the baker sees them. loose_triangle.h says what the functions are for.
namespace ferry {

class RegionDraft;
struct UnroundedSegment;

// One segment during one span of time, with all that it needs of its neighbours. What it does not
// have is zero, and one that stands still is the same at both keys.
struct LooseSegment {
  using Unrounded = UnroundedSegment;

  // What all the segments of a curve have alike.
  struct Style {
    bool operator==(const Style&) const = default;

    CurveForm form;
    uint8_t spans;  // These two are as in CurveRun.
    uint16_t v_runs_across;
  };

  uint32_t number() const { return index >> 8; }  // Along its curve.
  uint32_t span() const { return index & 0xff; }

  std::array<std::array<CurvePoint, 4>, 2> points;  // [key][as in CurveSegment]
  std::array<std::array<uint32_t, 2>, 2> across;    // [key][end], as Octahedral<16>
  std::array<std::array<Vec2f, 2>, 2> uvs;          // [set][end]
  Style style;
  uint8_t has_before;
  uint8_t has_after;
  CurveRoll roll;
  uint32_t index;
  uint32_t material;
  uint64_t mesh;  // A hash of its whole curve.
};

struct UnroundedSegment : LooseSegment {
  Vec3d base;  // Its points are measured from here.
};

inline uint64_t hash_of_shape(const UnroundedSegment& segment) { return segment.mesh; }
std::array<Vec3d, 3> outline_of(const UnroundedSegment& segment);
inline ByteView used_bytes_of(const LooseSegment& segment) {
  return bytes_of(std::span(&segment, 1));
}
LooseSegment rounded(const UnroundedSegment& segment, Vec3d origin);
bool is_collapsed(const LooseSegment& segment);
Box box_of(const LooseSegment& segment);

void store(std::span<const LooseSegment* const> segments, RegionDraft& draft);
// Curves have trees of their own, so this has no use for the one that it is given.
void arrange(std::type_identity<LooseSegment>, const Bvh&, RegionDraft& draft);

void write_chunk(std::span<const LooseSegment> segments, Numbering<uint64_t>& materials,
                 SectionWriter& writer);
void read_chunk(SectionReader& reader, std::vector<LooseSegment>& segments);

}  // namespace ferry
