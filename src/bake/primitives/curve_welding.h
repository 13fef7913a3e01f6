#pragma once

#include <functional>

#include "bake/primitives/loose_segment.h"
#include "bake/region_draft.h"

// Regions and chunks both keep curves as runs, in which neighbours share their points.
namespace ferry {

using CurveContents = CurveArrays<OwnedArray>;

// Fills in all but the trees. `name` is called for each run in turn, with one of its segments, and
// gives the name of its curve's first segment.
CurveContents weld(std::span<const LooseSegment* const> segments,
                   const std::function<RegionDraft::Name(const LooseSegment&)>& name);

// The reverse, if each curve's first segment was given the index zero. It leaves out `mesh`.
LooseSegment loosen(const StoredSegment& stored);

}  // namespace ferry
