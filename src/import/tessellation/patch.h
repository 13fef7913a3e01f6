#pragma once

#include "import/tessellation/cage.h"

namespace ferry {

// A place on one face, in OpenSubdiv's parameterization of a face of its size.
using PatchPlace = std::array<double, 2>;

struct PatchPoint {
  void add_primvars(Vec2f pair, Vec2f along_u, Vec2f along_v) {
    primvars.push_back(pair);
    primvar_tangents[0].push_back(along_u);
    primvar_tangents[1].push_back(along_v);
  }

  Vec3d position;
  std::array<Vec3d, 2> tangents;  // The position's derivatives along the two parameters.
  Vec3d normal;                   // Outward and of unit length, or zero where there is none.
  Vec2f uv;
  std::array<Vec2f, 2> uv_tangents;
  Vec2f second_uv;
  std::array<Vec2f, 2> second_uv_tangents{};
  PrimvarPairs primvars{};
  std::array<PrimvarPairs, 2> primvar_tangents{};
};

// The undisplaced surface over one face.
using Patch = std::function<PatchPoint(PatchPlace)>;

// The undisplaced surface of a whole cage. It is safe to share between threads.
class PatchSource {
 public:
  virtual ~PatchSource() = default;

  virtual bool has_patch(uint32_t face) const = 0;
  virtual Patch patch(uint32_t face, size_t key) const = 0;
};

}  // namespace ferry
