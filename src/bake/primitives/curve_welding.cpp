#include "bake/primitives/curve_welding.h"

#include <algorithm>

namespace ferry {
namespace {

struct Entry {
  uint64_t curve;
  uint32_t index;
  const LooseSegment* segment;
};

// A segment has four points.
bool continues(const LooseSegment& first, const LooseSegment& last, const LooseSegment& next) {
  return next.mesh == first.mesh && next.material == first.material && next.style == first.style &&
         next.number() <= last.number() + 1 &&
         next.number() - first.number() + 4 <= CurveRun::kMostPoints;
}

std::vector<std::span<const Entry>> runs_in(std::span<const Entry> rest) {
  std::vector<std::span<const Entry>> runs;
  while (!rest.empty()) {
    size_t count = 1;
    while (count < rest.size() &&
           continues(*rest[0].segment, *rest[count - 1].segment, *rest[count].segment))
      ++count;
    runs.push_back(rest.first(count));
    rest = rest.subspan(count);
  }
  return runs;
}

// So that neighbouring hairs share cache lines and pages.
std::vector<std::span<const Entry>> in_space_order(
    const std::vector<std::span<const Entry>>& runs) {
  if (runs.empty()) return {};
  std::vector<Box> boxes;
  boxes.reserve(runs.size());
  for (const std::span<const Entry> run : runs)
    boxes.push_back(box_of(*run[run.size() / 2].segment));
  return permuted(runs, BinaryTree::build(boxes, 2).order);
}

// Returns how many it has added.
uint8_t add_uvs(std::span<const Entry> entries, int set, uint32_t first_number, uint8_t count,
                std::vector<uint32_t>& words) {
  using Bits = std::array<uint32_t, 2>;
  const auto common = std::bit_cast<Bits>(entries[0].segment->uvs[set][0]);
  std::array<Bits, CurveRun::kMostPoints> uvs;
  std::fill_n(uvs.begin(), count, common);
  for (const Entry& entry : entries) {
    for (const int end : {0, 1}) {
      uvs[entry.segment->number() - first_number + end] =
          std::bit_cast<Bits>(entry.segment->uvs[set][end]);
    }
  }
  if (std::count(uvs.begin(), uvs.begin() + count, common) == count)
    count = common == Bits{} ? 0 : 1;
  for (const Bits& uv : std::span(uvs).first(count))
    words.insert(words.end(), uv.begin(), uv.end());
  return count;
}

// A point that none of the segments needs, at some key, stays zero.
void add_run(std::span<const Entry> entries, RegionDraft::Name name, CurveContents& curves) {
  const LooseSegment& first = *entries.front().segment;
  const LooseSegment& last = *entries.back().segment;
  const uint32_t first_number = first.number() - first.has_before;
  const auto [earliest, latest] =
      std::ranges::minmax(entries, {}, [](const Entry& entry) { return entry.segment->span(); });
  const uint32_t first_key = earliest.segment->span();
  const uint32_t own_keys = first.style.spans == 0 ? 1 : 2;
  CurveRun run{
      .first_point = static_cast<uint32_t>(curves.points.size()),
      .first_word = static_cast<uint32_t>(curves.words.size()),
      .surface = name.surface,
      .index = name.index + first_number,
      .point_count = static_cast<uint8_t>(last.number() + 2 + last.has_after - first_number),
      .key_count = static_cast<uint8_t>(latest.segment->span() - first_key + own_keys),
      .first_key = static_cast<uint8_t>(first_key),
      .spans = first.style.spans,
      .form = first.style.form,
      .v_runs_across = static_cast<uint8_t>(first.style.v_runs_across)};
  if (run.first_point + run.size() > SegmentRef::kMostPoints)
    throw BadInput("a region would have too many points of curves: lower --region-size");
  curves.points.resize(run.first_point + run.size());
  curves.words.resize(run.first_uv_word(0));
  for (const Entry& entry : entries) {
    const LooseSegment& segment = *entry.segment;
    const uint32_t place = segment.number() - first_number;
    const uint32_t offset = (segment.span() - first_key) * run.point_count + place;
    curves.segments.push_back(
        SegmentRef::of(run.first_point + offset, (own_keys - 1) * run.point_count));
    if (segment.roll != 0) {
      curves.rolls.resize(curves.points.size());
      curves.rolls[run.first_point + offset] = segment.roll;
    }
    for (uint32_t key = 0; key < own_keys; ++key) {
      const uint32_t at = offset + key * run.point_count;
      for (uint32_t which = 0; which < 4; ++which) {
        if (place + which - 1 < run.point_count)
          curves.points[run.first_point + at + which - 1] = segment.points[key][which];
      }
      if (run.form == CurveForm::kRibbon)
        std::ranges::copy(segment.across[key], &curves.words[run.first_word + at]);
    }
  }
  for (const int set : {0, 1})
    run.uv_counts[set] = add_uvs(entries, set, first_number, run.point_count, curves.words);
  curves.run_of_block.resize(divide_up<size_t>(curves.points.size(), CurveView::kPointsInBlock),
                             static_cast<uint32_t>(curves.runs.size()));
  curves.runs.push_back(run);
}

}  // namespace

CurveContents weld(std::span<const LooseSegment* const> segments,
                   const std::function<RegionDraft::Name(const LooseSegment&)>& name) {
  std::vector<Entry> entries;
  entries.reserve(segments.size());
  for (const LooseSegment* one : segments) entries.push_back({one->mesh, one->index, one});
  std::ranges::sort(entries, {}, [](const Entry& e) { return std::pair(e.curve, e.index); });
  CurveContents curves;
  curves.segments.reserve(entries.size());
  for (const std::span<const Entry> run : in_space_order(runs_in(entries)))
    add_run(run, name(*run[0].segment), curves);
  if (!curves.rolls.empty()) curves.rolls.resize(curves.points.size());
  return curves;
}

LooseSegment loosen(const StoredSegment& stored) {
  const CurveRun& run = stored.run();
  LooseSegment segment{.style = {run.form, run.spans, run.v_runs_across},
                       .has_before = stored.has_before(),
                       .has_after = stored.has_after(),
                       .roll = stored.roll(),
                       .index = (run.index + stored.place()) << 8 | stored.span(),
                       .material = run.surface};
  for (const uint32_t key : {0, 1}) {
    for (uint32_t which = 1 - segment.has_before; which < 3U + segment.has_after; ++which)
      segment.points[key][which] = stored.point(key, which);
    if (run.form == CurveForm::kRibbon)
      segment.across[key] = {stored.across(key, 0), stored.across(key, 1)};
  }
  for (const int set : {0, 1}) segment.uvs[set] = {stored.uv(set, 0), stored.uv(set, 1)};
  return segment;
}

}  // namespace ferry
