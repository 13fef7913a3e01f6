#pragma once

#include <variant>

#include "import/curves/curves.h"
#include "import/usd/materials.h"

namespace ferry::usd {

// What decides how much memory a record's tessellation takes.
struct Heft {
  uint64_t memory() const;  // At least that much. It is UINT64_MAX if there is no telling.

  uint64_t bytes = 0;
  bool are_curves = false;
  bool is_subdivided = false;
  bool has_large_face = false;
  bool is_displaced = false;
};

// A record of a mesh or of curves. Its indices are checked only as it is tessellated.
class Geometry {
 public:
  // `tables` takes the primvars of curves, and may be null if no material reads a table.
  Geometry(const Record& record, const PartsByKey& parts, const PrimvarTables* tables);

  const std::string& place() const { return place_; }
  // Nothing if it is singular. The geometry then has no meshes.
  const std::optional<Transform>& transform() const { return transform_; }
  uint64_t memory() const { return heft_.memory(); }
  // On the threads of the calling TBB arena. Throws BadInput with its place.
  void tessellate(const Workspace& workspace, const MeshOutput& output) const;

 private:
  std::string place_;
  std::variant<Cage, Curves> shape_;
  Heft heft_;
  std::optional<Transform> transform_;
  std::optional<Transform> drift_;
  bool is_animated_;
};

// That of a record of geometry, or of a prototype's stub.
Transform transform_in(const Record& record);

}  // namespace ferry::usd
