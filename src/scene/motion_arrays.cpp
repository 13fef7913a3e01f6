#include "scene/motion_arrays.h"

#include <algorithm>

#include "scene/region.h"

namespace ferry {

void check_motion(const Region& region, const SectionReader& reader) {
  const auto& motion = region.motion;
  const auto fits = [](const auto& array, size_t count) {
    return array.empty() || array.size() == count;
  };
  reader.require(is_sound_bvh(motion.nodes, motion.triangles.size()), "a tree leads outside it");
  reader.require(
      motion.node_motions.size() == motion.nodes.size() &&
          fits(motion.uvs[0], motion.vertices.size()) &&
          fits(motion.uvs[1], motion.vertices.size()) &&
          fits(motion.instances, region.instances.size() + region.cut_instances.size()) &&
          fits(motion.instance_nodes, region.instance_nodes.size()) &&
          fits(motion.cut_instance_nodes, region.cut_instance_nodes.size()),
      "what moves and its motions differ in number");
  for (const MovingTriangle& triangle : motion.triangles) {
    reader.require(std::ranges::max(triangle.vertices) < motion.vertices.size() &&
                       triangle.surface < region.surfaces.size() && triangle.span.is_sound(),
                   "a triangle refers to something that is not there");
  }
  for (const InstanceMotion& instance : motion.instances)
    reader.require(instance.change.is_sound(), "an instance's motion makes no sense");
}

}  // namespace ferry
