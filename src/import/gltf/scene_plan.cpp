#include "import/gltf/scene_plan.h"

#include <algorithm>
#include <map>

#include "base/math/elementary.h"
#include "import/gltf/extensions.h"
#include "import/gltf/pose_fit.h"
#include "import/gltf/unique_keys.h"
#include "scene/scene_names.h"

namespace ferry::gltf {
namespace {

constexpr std::string_view kInstancing = "EXT_mesh_gpu_instancing";
constexpr uint64_t kFirstTriangleMode = 4;
constexpr size_t kMeshesOfAPart = 512;
constexpr size_t kInstancesOfAPart = 4096;
// A mesh with so many costs more to bake for each frame than to trace as an instance.
constexpr uint64_t kManyPoints = 2048;
// Of an entry in one of the planner's tables.
constexpr uint64_t kShapeMemory = 140;
constexpr uint64_t kMaterialMemory = 350;

// A mesh in one pose.
struct Shape {
  size_t mesh = 0;
  std::vector<double> morph_weights;
  std::optional<size_t> skin;
  std::vector<std::vector<double>> later_weights;  // For each later pose.
  double size = 1;                                 // It stays so unless a material depends on it.

  friend auto operator<=>(const Shape&, const Shape&) = default;
};

// From the origin of one pose's points to that of another's.
Vec3f shift_between(const Pose& first, const Pose& later) {
  return later.skin ? to_float(later.skin->origin() - first.skin->origin()) : Vec3f{};
}

class Planner {
 public:
  Planner(const Document& document, const NodeTree& nodes, Textures& textures, SceneSink& sink,
          Warnings& warnings, const std::function<void(ScenePlan)>& take)
      : document_(document),
        nodes_(nodes),
        textures_(textures),
        sink_(sink),
        warnings_(warnings),
        take_(take) {}

  void plan() && {
    std::map<Shape, std::vector<size_t>> users;
    for (const size_t index : nodes_.shown()) {
      const Json node = node_at(index);
      if (!node["mesh"]) continue;
      std::vector<size_t>& others = users[shape_of(index)];
      sink_.count_table(sizeof(index) + (others.empty() ? kShapeMemory : 0), node.place());
      others.push_back(index);
    }
    for (const auto& [shape, indices] : users) add_shape(shape, indices);
    take_(std::move(plan_));
  }

 private:
  Json node_at(size_t index) const { return document_["nodes"].at(index); }

  const NodeTree& nodes_in(size_t pose) const {
    return pose == 0 ? nodes_ : nodes_.later_keys()[pose - 1];
  }

  Shape shape_of(size_t index) {
    const Json node = node_at(index);
    Shape shape{node["mesh"].index_into(document_["meshes"])};
    const Json mesh = document_["meshes"].at(shape.mesh);
    for (const Json& weight : (node["weights"] ? node : mesh)["weights"].elements()) {
      shape.morph_weights.push_back(weight.number());
    }
    if (const auto* animated = nodes_.animation().value(index, "weights"))
      shape.morph_weights = *animated;
    for (size_t pose = 1; pose <= nodes_.later_keys().size(); ++pose) {
      const auto* later = nodes_in(pose).animation().value(index, "weights");
      shape.later_weights.push_back(later != nullptr ? *later : shape.morph_weights);
    }
    if (node["skin"] && mesh["primitives"].at(0)["attributes"]["JOINTS_0"]) {
      shape.skin = node["skin"].index_into(document_["skins"]);
    }
    const auto needs_size = [&](const Json& primitive) {
      const Json material = primitive["material"];
      return material && depends_on_size(material.element_of(document_["materials"]));
    };
    if (std::ranges::any_of(mesh["primitives"].elements(), needs_size))
      shape.size = size_of(index, shape.skin);
    return shape;
  }

  // The length in the world of a unit of a node's mesh. Its GPU instances share their mean. It is
  // rounded, so that copies of about one size still share their mesh.
  double size_of(size_t node, std::optional<size_t> skin) {
    constexpr uint32_t kMostMeasured = 4096;
    constexpr int kSteps = 64;
    const auto measure = [](const Matrix3d& axes) {
      return elementary::pow(std::abs(axes.determinant()), 1.0 / 3);
    };
    double size = measure(skin ? skin_at(*skin, 0)->axes() : nodes_.to_world(node).linear);
    if (const Json extension = node_at(node).extension(kInstancing)) {
      const InstanceArray array(document_, extension);
      const uint32_t count = min(array.count(), kMostMeasured);
      double sum = 0;
      for (const Transform& local : array.read(0, count)) sum += measure(local.linear);
      size *= sum / max(count, 1U);
    }
    int exponent = 0;
    const double fraction = std::frexp(size, &exponent);
    return std::ldexp(std::round(fraction * kSteps) / kSteps, exponent);
  }

  // What tells a mesh from others without reading it: its name, and its parts' sizes and bounds.
  uint64_t describe(const Json& mesh) const {
    uint64_t hash = hash_text(mesh.name_or(""));
    for (const Json& primitive : mesh["primitives"].elements()) {
      const Json reference = primitive["attributes"]["POSITION"];
      if (!reference) continue;
      const Json positions = reference.element_of(document_["accessors"]);
      hash = hash_of(hash, positions["count"].integer());
      hash = hash_bytes(bytes_of(positions["min"].numbers_or({0, 0, 0})), hash);
      hash = hash_bytes(bytes_of(positions["max"].numbers_or({0, 0, 0})), hash);
    }
    return hash;
  }

  // Never by an index, which an edit elsewhere could change.
  std::string object_name(size_t node, const Json& mesh) const {
    const std::string own(node_at(node).name_or(""));
    return own.empty() ? std::string(mesh.name_or("")) : own;
  }

  std::vector<Pose> poses_of(const Shape& shape) {
    std::vector<Pose> poses = {{.morph_weights = shape.morph_weights, .size = shape.size}};
    const auto& later = shape.later_weights;
    if (shape.skin || std::ranges::count(later, shape.morph_weights) < std::ssize(later)) {
      for (const std::vector<double>& weights : later) poses.push_back({weights});
    }
    for (size_t pose = 0; pose < poses.size() && shape.skin; ++pose)
      poses[pose].skin = skin_at(*shape.skin, pose);
    return poses;
  }

  // Those of its poses at each of the nodes' keys that a mesh needs.
  std::vector<Pose> thinned(const Json& mesh, const std::vector<Pose>& poses, bool is_rigid) {
    PoseFit fit;
    for (const Json& json : mesh["primitives"].elements()) {
      if (poses.size() == 1 || is_rigid || nodes_.drifts()) break;
      if (json["mode"].integer_or(kFirstTriangleMode) < kFirstTriangleMode) continue;
      const PrimitiveSource source(document_, json);
      const ImportedMaterial& material =
          material_of(json, has_vertex_colors(source), poses[0].size);
      std::vector<Primitive> posed;
      std::vector<Vec3f> shifts;
      for (const Pose& pose : poses) {
        posed.emplace_back(source, material, pose, warnings_);
        shifts.push_back(shift_between(poses[0], pose));
      }
      fit.add(posed, shifts);
    }
    if (!fit.is_faithful()) {
      warnings_.unsupported(
          Unsupported::kMotion, mesh.place(),
          fmt::format("its course while the shutter is open is smoothed to {} poses",
                      poses.size()));
    }
    std::vector<Pose> kept;
    for (size_t pose = 0; pose < poses.size(); pose += fit.stride()) kept.push_back(poses[pose]);
    return kept;
  }

  uint64_t point_count(const Json& mesh) const {
    uint64_t count = 0;
    for (const Json& primitive : mesh["primitives"].elements()) {
      if (const Json positions = primitive["attributes"]["POSITION"])
        count += positions.element_of(document_["accessors"])["count"].integer();
    }
    return count;
  }

  // From one frame to another.
  bool deforms(const Shape& shape, const std::vector<size_t>& users) const {
    const auto morphs = [&](size_t node) {
      return nodes_.animation().value(node, "weights") != nullptr;
    };
    const auto travels = [&](const Json& joint) {
      return nodes_.travels(joint.index_into(document_["nodes"]));
    };
    return std::ranges::any_of(users, morphs) ||
           (shape.skin &&
            std::ranges::any_of(document_["skins"].at(*shape.skin)["joints"].elements(), travels));
  }

  void add_shape(const Shape& shape, const std::vector<size_t>& users) {
    const Json mesh = document_["meshes"].at(shape.mesh);
    report_unread_extensions(document_, mesh, Unsupported::kGeometry, warnings_);
    const bool is_rigid = !deforms(shape, users);
    const std::vector<Pose> poses = thinned(mesh, poses_of(shape), is_rigid);
    const Pose& pose = poses[0];
    // A skinned mesh follows its joints, and not its own node.
    const auto to_world = [&](size_t node) {
      return pose.skin ? Transform::translate(pose.skin->origin()) : nodes_.keys_of(node);
    };
    const auto is_animated = [&](size_t node) {
      return !is_rigid || nodes_.blinks(node) || (!pose.skin && nodes_.travels(node));
    };

    const bool is_carried = is_rigid && is_animated(users[0]) && point_count(mesh) >= kManyPoints;
    if (users.size() == 1 && !node_at(users[0]).extension(kInstancing) && !is_carried &&
        (nodes_.drifts() || !to_world(users[0]).moves())) {
      add_primitives(mesh, poses, 0, to_world(users[0]), object_name(users[0], mesh),
                     is_animated(users[0]));
      return;
    }
    const AssetKey prototype =
        keys_.next(hash_bytes(bytes_of(shape.morph_weights), describe(mesh)));
    // Its primitives are one body, as they are in a node that is no instance.
    const std::string body(mesh["primitives"].size() > 1 ? 1 : 0, kUnlistedName);
    add_primitives(mesh, poses, prototype, {}, body, !is_rigid);
    for (const size_t user : users) {
      const Json node = node_at(user);
      PlannedInstances instances{prototype,      to_world(user),          node.place(),
                                 nullptr,        object_name(user, mesh), is_animated(user),
                                 nodes_.drifts()};
      if (const Json extension = node.extension(kInstancing)) {
        instances.array = std::make_shared<const InstanceArray>(document_, extension);
      }
      plan_.instances.push_back(std::move(instances));
      if (plan_.instances.size() == kInstancesOfAPart) take_(std::exchange(plan_, {}));
    }
  }

  void add_primitives(const Json& mesh, std::span<const Pose> poses, AssetKey prototype,
                      const TransformKeys& keys, const std::string& object, bool is_animated) {
    for (const Json& json : mesh["primitives"].elements()) {
      if (json["mode"].integer_or(kFirstTriangleMode) < kFirstTriangleMode) {
        warnings_.unsupported(Unsupported::kGeometry, json.place(),
                              "Ferry renders triangles, so points or lines are left out");
        continue;
      }
      report_unread_extensions(document_, json, Unsupported::kGeometry, warnings_);
      const PrimitiveSource source(document_, json);
      const ImportedMaterial& material =
          material_of(json, has_vertex_colors(source), poses[0].size);
      plan_.meshes.push_back({prototype,
                              keys.keys()[0],
                              {source, material, poses[0], warnings_},
                              object,
                              is_animated});
      if (nodes_.drifts() && is_animated) plan_.meshes.back().drift = keys.rate_at_start();
      for (const Pose& pose : poses.subspan(1)) {
        plan_.meshes.back().later_keys.emplace_back(Primitive(source, material, pose, warnings_),
                                                    shift_between(poses[0], pose));
      }
      if (plan_.meshes.size() == kMeshesOfAPart) take_(std::exchange(plan_, {}));
    }
  }

  const ImportedMaterial& material_of(const Json& primitive, bool has_colors, double size) {
    const Json all = document_["materials"];
    const size_t index = primitive["material"] ? primitive["material"].index_into(all) : all.size();
    if (!depends_on_size(all.at(index))) size = 1;
    ImportedMaterial& material = materials_[{index, has_colors, size}];
    if (!material.material) {
      report_unread_extensions(document_, all.at(index), Unsupported::kMaterials, warnings_);
      material = import_material(all.at(index), has_colors, size, textures_, warnings_);
      sink_.count_table(
          kMaterialMemory + material.material->bindings.size() * sizeof(TextureBinding),
          primitive.place());
    }
    return material;
  }

  std::shared_ptr<const Skin> skin_at(size_t index, size_t pose) {
    std::shared_ptr<const Skin>& skin = skins_[{index, pose}];
    if (!skin)
      skin = std::make_shared<const Skin>(document_, document_["skins"].at(index), nodes_in(pose));
    return skin;
  }

  const Document& document_;
  const NodeTree& nodes_;
  Textures& textures_;
  SceneSink& sink_;
  Warnings& warnings_;
  const std::function<void(ScenePlan)>& take_;
  std::map<std::tuple<size_t, bool, double>, ImportedMaterial> materials_;
  std::map<std::pair<size_t, size_t>, std::shared_ptr<const Skin>> skins_;
  UniqueKeys keys_;
  ScenePlan plan_;
};

}  // namespace

void plan_scene(const Document& document, const NodeTree& nodes, Textures& textures,
                SceneSink& sink, Warnings& warnings, const std::function<void(ScenePlan)>& take) {
  Planner(document, nodes, textures, sink, warnings, take).plan();
}

}  // namespace ferry::gltf
