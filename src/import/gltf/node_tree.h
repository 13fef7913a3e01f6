#pragma once

#include "import/gltf/animation.h"
#include "import/transform_keys.h"

namespace ferry::gltf {

// Scales, then rotates by a quaternion (x, y, z, w) of any length, then translates.
Transform compose(Vec3d translation, std::array<double, 4> rotation, Vec3d scale);

// Makes a transform from sixteen numbers, column by column.
template <typename T>
Transform affine_part(const T* m) {
  return {{{m[0], m[1], m[2]}, {m[4], m[5], m[6]}, {m[8], m[9], m[10]}}, {m[12], m[13], m[14]}};
}

// Where every node is in the world, and which ones the file's scene shows.
class NodeTree {
 public:
  // Throws BadInput if the nodes are not a forest.
  NodeTree(const Document& document, Animation animation);
  // At the options' frame, and at later keys if they have a shutter.
  NodeTree(const Document& document, const ImportOptions& options, Warnings& warnings);

  const Transform& to_world(size_t node) const { return to_world_[node]; }
  // Whether an animation moves it, or a node above it.
  bool travels(size_t node) const { return travels_[node]; }
  // It is false if its scale, or one above it, leaves no area at any frame.
  bool ever_has_size(size_t node) const { return ever_has_size_[node]; }
  std::optional<size_t> parent(size_t node) const {
    if (parents_[node] == kNoParent) return std::nullopt;
    return parents_[node];
  }
  // Their indices, in increasing order.
  const std::vector<size_t>& shown() const { return shown_; }
  // Those too that only other frames show.
  const std::vector<size_t>& ever_shown() const { return ever_shown_; }
  // Whether an animation shows or hides it, or a node above it.
  bool blinks(size_t node) const { return blinks_[node]; }
  // The first node of the scene that has a camera. Hiding a node does not affect its camera.
  std::optional<size_t> first_camera() const { return first_camera_; }
  const Animation& animation() const { return animation_; }
  std::span<const NodeTree> later_keys() const { return later_keys_; }
  // Whether those serve only motion vectors.
  bool drifts() const { return drifts_; }
  TransformKeys keys_of(size_t node) const;

 private:
  static constexpr size_t kNoParent = SIZE_MAX;

  Animation animation_;
  std::vector<size_t> parents_;
  std::vector<bool> ever_has_size_;
  std::vector<Transform> to_world_;
  std::vector<bool> travels_;
  std::vector<bool> blinks_;
  std::vector<size_t> shown_;
  std::vector<size_t> ever_shown_;
  std::optional<size_t> first_camera_;
  std::vector<NodeTree> later_keys_;
  bool drifts_ = false;
};

}  // namespace ferry::gltf
