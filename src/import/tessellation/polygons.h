#pragma once

#include "import/tessellation/patch.h"

// These handle valid cages that are not subdivided.
namespace ferry {

// Triangulates the face that has `size` corners from `first` on. The triangles number those corners
// from zero.
std::vector<RunBuilder::Triangle> triangles_of(const Cage& cage, uint32_t first, uint32_t size);

// For a cage that is not displaced either.
void output_polygons(const Cage& cage, const MeshOutput& output);

// Returns the surface of a cage of triangles, which must outlive it.
std::unique_ptr<PatchSource> flat_surface(const Cage& triangles);

// The triangle of three corners in a row.
Patch flat_patch(const Cage& cage, size_t first_corner, size_t key);

}  // namespace ferry
