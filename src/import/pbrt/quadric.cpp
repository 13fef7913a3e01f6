#include "import/pbrt/quadric.h"

#include "base/math/elementary.h"

namespace ferry::pbrt {
namespace {

using std::numbers::pi;

// One circle of a surface of revolution. They are listed in the order of rising v.
struct Ring {
  double radius;
  double z;
  double normal_radial;
  double normal_z;
};

uint32_t steps_for(double turns, uint32_t segments) {
  return max(2u, static_cast<uint32_t>(std::ceil(turns * segments)));
}

std::vector<Ring> rings_of(const Quadric& q, uint32_t segments) {
  if (q.kind == Quadric::Kind::kCylinder) {
    return {{q.radius, q.z_min, 1, 0}, {q.radius, q.z_max, 1, 0}};
  }
  std::vector<Ring> rings;
  if (q.kind == Quadric::Kind::kDisk) {
    // Its uv is polar, so one ring of triangles would bend textures.
    const uint32_t steps = max(1u, segments / 16);
    for (uint32_t i = 0; i <= steps; ++i) {
      rings.push_back({mix(q.radius, q.inner_radius, 1.0 * i / steps), q.z_min, 0, 1});
    }
    return rings;
  }
  const auto turns_from_pole = [&](double z) { return elementary::acos(z / q.radius) / (2 * pi); };
  const double bottom = turns_from_pole(q.z_min);
  const double top = turns_from_pole(q.z_max);
  const uint32_t steps = steps_for(bottom - top, segments);
  for (uint32_t i = 0; i <= steps; ++i) {
    const auto theta = elementary::sin_cos_turns(mix(bottom, top, 1.0 * i / steps));
    rings.push_back({q.radius * theta.sin, q.radius * theta.cos, theta.sin, theta.cos});
  }
  return rings;
}

}  // namespace

std::optional<Quadric> Quadric::read(Statement& shape) {
  const std::string& type = shape.type();
  if (type != "sphere" && type != "disk" && type != "cylinder") return std::nullopt;
  Quadric q;
  q.radius = shape.number("radius", 1);
  q.turns = clamp(shape.number("phimax", 360) / 360, 0.0, 1.0);
  if (type == "disk") {
    q.kind = Kind::kDisk;
    q.inner_radius = shape.number("innerradius", 0);
    q.z_min = q.z_max = shape.number("height", 0);
  } else {
    q.kind = type == "sphere" ? Kind::kSphere : Kind::kCylinder;
    const bool is_sphere = q.kind == Kind::kSphere;
    const double a = shape.number("zmin", is_sphere ? -q.radius : -1);
    const double b = shape.number("zmax", is_sphere ? q.radius : 1);
    q.z_min = is_sphere ? clamp(min(a, b), -q.radius, q.radius) : min(a, b);
    q.z_max = is_sphere ? clamp(max(a, b), -q.radius, q.radius) : max(a, b);
  }
  if (!(q.inner_radius >= 0 && q.inner_radius <= q.radius)) {
    shape.place().fail("the {}'s radius is negative, or less than its inner radius", type);
  }
  return q;
}

bool Quadric::is_whole_sphere() const {
  return kind == Kind::kSphere && turns == 1 && z_min == -radius && z_max == radius;
}

bool Quadric::is_whole_disk() const {
  return kind == Kind::kDisk && turns == 1 && inner_radius == 0;
}

double Quadric::area() const {
  if (kind == Kind::kDisk) return turns * pi * (square(radius) - square(inner_radius));
  return turns * 2 * pi * radius * (z_max - z_min);
}

SourceMesh Quadric::tessellate(uint32_t segments, const std::filesystem::path& scratch) const {
  const std::vector<Ring> rings = rings_of(*this, segments);
  const uint32_t steps = steps_for(turns, segments);
  SourceMesh mesh(scratch);
  for (uint32_t row = 0; row < rings.size(); ++row) {
    const Ring& ring = rings[row];
    const float v = static_cast<float>(row) / static_cast<float>(rings.size() - 1);
    for (uint32_t step = 0; step <= steps; ++step) {
      const double u = 1.0 * step / steps;
      const auto phi = elementary::sin_cos_turns(u * turns);
      mesh.positions.push_back(
          to_float(Vec3d{ring.radius * phi.cos, ring.radius * phi.sin, ring.z}));
      mesh.normals.push_back(to_float(
          Vec3d{ring.normal_radial * phi.cos, ring.normal_radial * phi.sin, ring.normal_z}));
      mesh.uvs.push_back({static_cast<float>(u), v});
      if (row == 0 || step == 0) continue;
      const uint32_t here = row * (steps + 1) + step;
      const uint32_t below = here - (steps + 1);
      if (rings[row - 1].radius != 0) mesh.triangles.push_back({below - 1, below, here});
      if (ring.radius != 0) mesh.triangles.push_back({below - 1, here, here - 1});
    }
  }
  return mesh;
}

}  // namespace ferry::pbrt
