#include "bake/primitives/loose_segment.h"

#include <map>

#include "bake/bounds.h"
#include "bake/primitives/curve_welding.h"
#include "bake/source_chunk.h"

namespace ferry {
namespace {

std::array<CurvePoint, 4> ends_of(const LooseSegment& segment) {
  const auto& [early, late] = segment.points;
  return {early[1], early[2], late[1], late[2]};
}

// It is padded twice, since adding the radius has rounded it.
Box box_of(const std::array<CurvePoint, 4>& ends) {
  Box box;
  for (const auto& [position, radius] : ends)
    box.add(Box{position - Vec3f{1, 1, 1} * radius, position + Vec3f{1, 1, 1} * radius});
  return padded(padded(box));
}

}  // namespace

// The margin is for the rounding of its points.
std::array<Vec3d, 3> outline_of(const UnroundedSegment& segment) {
  Bounds bounds;
  for (const auto& [position, radius] : ends_of(segment)) {
    for (const double reach : {-radius, radius})
      bounds.add(segment.base + to_double(position) + Vec3d{reach, reach, reach});
  }
  const Vec3d middle = (bounds.lower + bounds.upper) / 2;
  if (is_collapsed(segment)) return {middle, middle, middle};
  const Vec3d margin = Vec3d{1, 1, 1} * (max_component(bounds.upper - bounds.lower) / 128);
  return {bounds.lower - margin, middle, bounds.upper + margin};
}

LooseSegment rounded(const UnroundedSegment& segment, Vec3d origin) {
  LooseSegment loose = segment;
  const std::array<Vec3d, 3> outline = outline_of(segment);
  const auto corner = [&](int which) { return to_float(outline[which] - origin); };
  const bool vanishes = corner(0) == corner(1) || corner(1) == corner(2);
  for (std::array<CurvePoint, 4>& points : loose.points) {
    for (int which = 1 - loose.has_before; which < 3 + loose.has_after; ++which) {
      auto& [position, radius] = points[which];
      position = to_float(segment.base - origin + to_double(position));
      if (vanishes) radius = 0;
    }
  }
  return loose;
}

bool is_collapsed(const LooseSegment& segment) {
  return std::ranges::all_of(ends_of(segment), [](CurvePoint end) { return end.radius == 0; });
}

Box box_of(const LooseSegment& segment) { return box_of(ends_of(segment)); }

void store(std::span<const LooseSegment* const> segments, RegionDraft& draft) {
  draft.contents.curves = weld(segments, [&](const LooseSegment& segment) {
    return draft.name(segment.mesh, kUnnumbered, segment.material);
  });
}

void arrange(std::type_identity<LooseSegment>, const Bvh&, RegionDraft& draft) {
  CurveContents& curves = draft.contents.curves;
  const CurveView view{curves.runs, curves.run_of_block, curves.points};
  struct Group {
    std::vector<SegmentRef> segments;
    Box box;
  };
  std::map<std::pair<uint16_t, uint16_t>, Group> by_time;
  for (const SegmentRef ref : std::exchange(curves.segments, {})) {
    const StoredSegment one(view, ref.point());
    Group& group = by_time[{one.run().spans, static_cast<uint16_t>(one.span())}];
    group.segments.push_back(ref);
    group.box.add(
        box_of(std::array{one.point(0, 1), one.point(0, 2), one.point(1, 1), one.point(1, 2)}));
  }
  std::vector<Box> boxes;
  for (const auto& [time, group] : by_time) {
    const auto first = static_cast<uint32_t>(curves.segments.size());
    const auto count = static_cast<uint32_t>(group.segments.size());
    curves.segments.insert(curves.segments.end(), group.segments.begin(), group.segments.end());
    curves.trees.push_back(
        {build_curve_tree(curves.points, curves.segments, first, count, curves.nodes), time.first,
         time.second});
    boxes.push_back(group.box);
  }
  Bvh top = build_bvh(boxes, {.leaf_items = 1});
  curves.trees = permuted(curves.trees, top.order);
  curves.top_nodes = std::move(top.nodes);
}

void write_chunk(std::span<const LooseSegment> segments, Numbering<uint64_t>& materials,
                 SectionWriter& writer) {
  std::vector<const LooseSegment*> all;
  all.reserve(segments.size());
  for (const LooseSegment& segment : segments) all.push_back(&segment);
  std::vector<uint64_t> names;
  const CurveContents curves = weld(all, [&](const LooseSegment& segment) {
    names.push_back(segment.mesh);
    return RegionDraft::Name{materials(segment.material), 0};
  });
  CurveContents::for_each_section(curves, [&](const auto& section) { writer.add(section); });
  writer.add(curves.rolls);
  writer.add(names);
}

void read_chunk(SectionReader& reader, std::vector<LooseSegment>& segments) {
  CurveView curves;
  CurveView::for_each_section(
      curves, [&]<typename T>(std::span<const T>& section) { section = reader.next<T>(); });
  curves.rolls = reader.next<CurveRoll>();
  const auto names = reader.next<uint64_t>();
  reader.require(curves.segments.size() <= kMaxChunkItems && names.size() == curves.runs.size(),
                 "it has too many curves");
  check_curves(curves, UINT32_MAX, reader);
  for (const CurveRun& run : curves.runs) {
    reader.require(run.first_key + run.key_count <= min<int>(run.spans + 1, kMaxMotionKeys),
                   "a curve has too many keys");
  }
  for (const auto& [position, radius] : curves.points)
    reader.require(is_near(position) && radius >= 0 && radius <= kMaxCoordinate, "a point is wild");

  segments.reserve(curves.segments.size());
  for (const SegmentRef ref : curves.segments) {
    const StoredSegment stored(curves, ref.point());
    LooseSegment& segment = segments.emplace_back(loosen(stored));
    segment.mesh = names[&stored.run() - curves.runs.data()];
    for (const auto& [a, b] : segment.uvs)
      reader.require(is_finite(Vec3f{a.x, a.y, b.x}) && isfinite(b.y), "a point is wild");
  }
}

}  // namespace ferry
