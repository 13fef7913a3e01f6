#pragma once

#include "base/sections.h"
#include "geometry/moving_bvh.h"
#include "geometry/moving_instance.h"

namespace ferry {

struct MovingVertex {
  struct Key {
    Vec3f position;
    uint32_t normal;  // Octahedral<16>, or zero in a mesh that is shaded flat.
  };

  std::array<Key, 2> keys;
};

// One span of a triangle that deforms. All those of a leaf have the same span.
struct MovingTriangle {
  std::array<uint32_t, 3> vertices;
  uint32_t surface;
  uint32_t index;  // Within its mesh.
  TimeSpan span;
};

// The sections of a region that are for what moves.
template <template <typename> typename Array>
struct MotionArrays {
  static void for_each_section(auto& motion, auto visit) {
    visit(motion.nodes);
    visit(motion.node_motions);
    visit(motion.triangles);
    visit(motion.vertices);
    for (auto& uvs : motion.uvs) visit(uvs);
    visit(motion.instances);
    visit(motion.instance_nodes);
    visit(motion.cut_instance_nodes);
  }

  Array<BvhNode> nodes;
  Array<NodeMotion> node_motions;
  Array<MovingTriangle> triangles;  // In the order of the leaves.
  Array<MovingVertex> vertices;
  std::array<Array<Vec2f>, 2> uvs;  // Each set has one for each vertex; or none, if all are zero.

  // One for each instance, and then for each cut one. It is stored only if any moves.
  Array<InstanceMotion> instances;
  // One for each node of a tree of instances, if any of those moves.
  Array<NodeMotion> instance_nodes;
  Array<NodeMotion> cut_instance_nodes;
};

class Region;

// Throws BadInput unless every number in them is in range.
void check_motion(const Region& region, const SectionReader& reader);

}  // namespace ferry
