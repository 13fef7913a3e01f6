#pragma once

#include "import/tessellation/face_list.h"
#include "import/tessellation/height_store.h"
#include "import/tessellation/patch.h"

namespace ferry {

// The displacement a `step` from a point, along one of its patch's two parameters.
double height_near(const PatchPoint& point, size_t parameter, float step,
                   const Displacement& displacement, Vec2<double> tile, HeightReader& heights);

// The longest edge along which the cage's displacements that have programs neither stray from a
// chord, nor turn, by more than those, wherever it samples them. It is infinite if there are none.
double edge_length_for_programs(const Cage& cage, const FaceList& faces, double most_stray,
                                double most_turn);

}  // namespace ferry
