#include "import/gltf/node_tree.h"

#include <algorithm>

#include "import/gltf/extensions.h"
#include "import/invertible.h"

namespace ferry::gltf {
namespace {

Transform local_transform(const Json& node, size_t index, const Animation& animation) {
  if (const Json matrix = node["matrix"]) {
    return affine_part(matrix.numbers_or(std::vector<double>(16)).data());
  }
  const auto value = [&](std::string_view property, std::vector<double> fallback) {
    const std::vector<double>* animated = animation.value(index, property);
    return animated != nullptr ? *animated : node[property].numbers_or(std::move(fallback));
  };
  const std::vector<double> t = value("translation", {0, 0, 0});
  const std::vector<double> r = value("rotation", {0, 0, 0, 1});
  const std::vector<double> s = value("scale", {1, 1, 1});
  return compose({t[0], t[1], t[2]}, {r[0], r[1], r[2], r[3]}, {s[0], s[1], s[2]});
}

bool is_visible(const Json& node, size_t index, const Animation& animation) {
  const std::vector<double>* animated = animation.value(index, Animation::kVisible);
  return animated != nullptr ? animated->front() != 0
                             : node.extension("KHR_node_visibility")["visible"].boolean_or(true);
}

std::vector<size_t> find_roots(const Json& nodes) {
  std::vector<bool> has_parent(nodes.size());
  for (size_t node = 0; node < nodes.size(); ++node) {
    for (const Json& child : nodes.at(node)["children"].elements()) {
      const size_t index = child.index_into(nodes);
      if (has_parent[index]) child.fail("node {} has two parents, or is in a cycle", index);
      has_parent[index] = true;
    }
  }
  std::vector<size_t> roots;
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (!has_parent[node]) roots.push_back(node);
  }
  return roots;
}

Json shown_scene(const Document& document) {
  const Json scenes = document["scenes"];
  return document["scene"] ? document["scene"].element_of(scenes) : scenes.at(0);
}

// A file without scenes shows all its nodes.
std::vector<bool> listed_in_scene(const Document& document) {
  const Json nodes = document["nodes"];
  const Json scene = shown_scene(document);
  std::vector<bool> listed(nodes.size(), !scene);
  for (const Json& root : scene["nodes"].elements()) listed[root.index_into(nodes)] = true;
  return listed;
}

}  // namespace

Transform compose(Vec3d translation, std::array<double, 4> rotation, Vec3d scale) {
  const Vec3d axis{rotation[0], rotation[1], rotation[2]};
  const double w = rotation[3];
  const double norm = dot(axis, axis) + w * w;
  const auto rotated = [&](Vec3d v) {
    return norm > 0 ? v + cross(axis, cross(axis, v) + v * w) * (2 / norm) : v;
  };
  return {{rotated({scale.x, 0, 0}), rotated({0, scale.y, 0}), rotated({0, 0, scale.z})},
          translation};
}

NodeTree::NodeTree(const Document& document, Animation animation)
    : animation_(std::move(animation)) {
  const Json nodes = document["nodes"];
  std::vector<size_t> pending = find_roots(nodes);
  std::vector<bool> in_scene = listed_in_scene(document);
  std::vector<bool> hidden(nodes.size());
  std::vector<bool> always_hidden(nodes.size());
  std::vector<bool> reached(nodes.size());
  to_world_.resize(nodes.size());  // Until a node is reached, this holds its parent's.
  parents_.resize(nodes.size(), kNoParent);
  ever_has_size_.resize(nodes.size(), true);
  travels_.resize(nodes.size());
  blinks_.resize(nodes.size());

  while (!pending.empty()) {
    const size_t index = pending.back();
    pending.pop_back();
    const Json node = nodes.at(index);
    reached[index] = true;
    Transform& to_world = to_world_[index];
    const Transform local = local_transform(node, index, animation_);
    to_world = to_world * local;
    const auto area = animation_.value(index, "scale") != nullptr
                          ? animation_.peak(fmt::format("/nodes/{}/scale", index))
                          : std::nullopt;
    if (area ? area->value == 0 : !invertible(local)) ever_has_size_[index] = false;
    if (!is_finite(to_float(to_world.linear)) || !is_finite(to_float(to_world.translation))) {
      node.fail("its transform is too large");
    }
    for (const std::string_view property : {"translation", "rotation", "scale"}) {
      if (animation_.value(index, property) != nullptr) travels_[index] = true;
    }
    if (animation_.value(index, Animation::kVisible) != nullptr) blinks_[index] = true;
    if (!is_visible(node, index, animation_)) {
      hidden[index] = true;
      if (!animation_.ever_shows(index)) always_hidden[index] = true;
    }
    if (in_scene[index] && !always_hidden[index]) ever_shown_.push_back(index);
    if (in_scene[index] && !hidden[index]) shown_.push_back(index);
    if (in_scene[index] && node["camera"])
      first_camera_ = min(index, first_camera_.value_or(index));

    for (const Json& reference : node["children"].elements()) {
      const size_t child = reference.index_into(nodes);
      parents_[child] = index;
      to_world_[child] = to_world;
      in_scene[child] = in_scene[child] || in_scene[index];
      ever_has_size_[child] = ever_has_size_[index];
      travels_[child] = travels_[index];
      blinks_[child] = blinks_[index];
      hidden[child] = hidden[index];
      always_hidden[child] = always_hidden[index];
      pending.push_back(child);
    }
  }

  const auto stray = std::find(reached.begin(), reached.end(), false);
  if (stray != reached.end()) nodes.at(stray - reached.begin()).fail("is in or under a cycle");
  std::ranges::sort(shown_);
  std::ranges::sort(ever_shown_);
}

NodeTree::NodeTree(const Document& document, const ImportOptions& options, Warnings& warnings)
    : NodeTree(document, Animation(document, options, warnings)) {
  report_unread_extensions(document, shown_scene(document), Unsupported::kGeometry, warnings);
  for (const size_t node : shown_)
    report_unread_extensions(document, document["nodes"].at(node), Unsupported::kGeometry,
                             warnings);
  constexpr size_t kKeys = 17;
  if (!options.frame || !(options.shutter > 0) || document["animations"].size() == 0) return;
  drifts_ = options.needs_vectors;
  ImportOptions later = options;
  for (size_t key = 1; key < kKeys; ++key) {
    later.frame = *options.frame + *options.shutter * time_of_key(key, kKeys);
    Warnings repeated;
    later_keys_.emplace_back(document, Animation(document, later, repeated));
  }
}

TransformKeys NodeTree::keys_of(size_t node) const {
  std::vector<Transform> keys = {to_world(node)};
  for (const NodeTree& later : later_keys_) keys.push_back(later.to_world(node));
  return TransformKeys(keys);
}

}  // namespace ferry::gltf
