#pragma once

#include "import/gltf/instance_array.h"
#include "import/gltf/primitive.h"

namespace ferry::gltf {

struct PlannedMesh {
  AssetKey prototype;  // Zero for the world.
  Transform transform;
  Primitive primitive;
  std::string object;
  bool is_animated = false;
  // If it deforms: its later poses, and how far the origin of each is from the first's.
  std::vector<std::pair<Primitive, Vec3f>> later_keys;
  std::optional<Transform> drift;  // As in Mesh.
};

struct PlannedInstances {
  AssetKey prototype;
  TransformKeys to_world;
  std::string place;
  std::shared_ptr<const InstanceArray> array;  // Null for a single instance.
  std::string object;
  bool is_animated = false;
  bool drifts = false;
};

// What is to be read from the buffers, and under which keys. A prototype's key depends on no index,
// so prototypes keep their keys when the file gains a camera, a light or another mesh.
struct ScenePlan {
  std::vector<PlannedMesh> meshes;
  std::vector<PlannedInstances> instances;
};

// A mesh that is shown more than once in the same pose becomes a prototype, as does a large one
// that an animation moves as a whole. A planned mesh takes kilobytes, so the plan is given to
// `take` in parts. The sink only counts the planner's tables.
void plan_scene(const Document& document, const NodeTree& nodes, Textures& textures,
                SceneSink& sink, Warnings& warnings, const std::function<void(ScenePlan)>& take);

}  // namespace ferry::gltf
