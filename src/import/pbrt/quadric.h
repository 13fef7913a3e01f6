#pragma once

#include "import/pbrt/statement.h"

namespace ferry::pbrt {

// A sphere, disk or cylinder, or part of one, about the z axis.
struct Quadric {
  enum class Kind : uint64_t { kSphere, kDisk, kCylinder };

  Kind kind = Kind::kSphere;
  double radius = 1;
  double inner_radius = 0;
  double z_min = 0;  // Both are a disk's height.
  double z_max = 0;
  double turns = 1;

  // Nothing if the statement is of another shape.
  static std::optional<Quadric> read(Statement& shape);

  bool is_whole_sphere() const;
  bool is_whole_disk() const;
  double area() const;

  // With pbrt's uv and smooth normals. A whole sphere is closed. `segments` make a full turn.
  SourceMesh tessellate(uint32_t segments, const std::filesystem::path& scratch) const;
};

}  // namespace ferry::pbrt
