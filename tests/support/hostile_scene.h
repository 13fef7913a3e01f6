#pragma once

#include "base/sampling/random.h"
#include "support/baked_scene.h"

// Geometry and rays chosen to break a ray tracer. Ordinary rays almost never do.
namespace ferry::testing {

// A closed, lumpy ball of about unit radius, whose every point can be seen from its centre.
Mesh lumpy_ball(uint64_t id, uint32_t rings);
// A closed cube from -1 to 1.
Mesh cube(uint64_t id);
Mesh transformed(Mesh mesh, const Transform& transform);

// Rotated, mirrored, sheared, squashed to a hundred-thousandth, and so on.
std::vector<Transform> awkward_transforms();

// About 20 units across before `where`, on a ground of 20,000, with cubes of 0.01 lying about. It
// has coincident and coplanar triangles, slivers, triangles with no area, cut-outs, and instances
// under every awkward transform, some on top of each other and of the world's own meshes.
SourceScene hostile_scene(const Transform& where);

// Every triangle, once for each time that it is drawn.
std::vector<std::array<Vec3d, 3>> world_triangles(const SourceScene& scene);

enum class Aim { kAnywhere, kAtVertex, kAtEdge, kInPlane, kAlongEdge, kAlongAxis, kFromVertex };
inline constexpr int kAimCount = 7;

Vec3d random_direction(Random& random);
Ray ray_through(Vec3d origin, Vec3d target);
// From between a hundredth and ten thousand times `reach` away.
Ray aimed_ray(Aim aim, const std::array<Vec3d, 3>& triangle, double reach, Random& random);

}  // namespace ferry::testing
