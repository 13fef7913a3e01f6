#include "import/gltf/scene_plan.h"

#include <map>

#include "import/gltf/extensions.h"
#include "import/gltf/unique_keys.h"

namespace ferry::gltf {
namespace {

constexpr std::string_view kInstancing = "EXT_mesh_gpu_instancing";
constexpr uint64_t kFirstTriangleMode = 4;
constexpr size_t kMeshesOfAPart = 512;
constexpr size_t kInstancesOfAPart = 4096;
// Of an entry in one of the planner's tables.
constexpr uint64_t kShapeMemory = 140;
constexpr uint64_t kMaterialMemory = 350;

// A mesh in one pose.
struct Shape {
  size_t mesh = 0;
  std::vector<double> morph_weights;
  std::optional<size_t> skin;

  friend auto operator<=>(const Shape&, const Shape&) = default;
};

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

  Shape shape_of(size_t index) const {
    const Json node = node_at(index);
    Shape shape{node["mesh"].index_into(document_["meshes"])};
    const Json mesh = document_["meshes"].at(shape.mesh);
    for (const Json& weight : (node["weights"] ? node : mesh)["weights"].elements()) {
      shape.morph_weights.push_back(weight.number());
    }
    if (const auto* animated = nodes_.animation().value(index, "weights"))
      shape.morph_weights = *animated;
    if (node["skin"] && mesh["primitives"].at(0)["attributes"]["JOINTS_0"]) {
      shape.skin = node["skin"].index_into(document_["skins"]);
    }
    return shape;
  }

  // What tells a mesh from others without reading it: its name, and its parts' sizes and bounds.
  uint64_t describe(const Json& mesh) const {
    uint64_t hash = hash_text(mesh["name"].text_or(""));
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
    const std::string own(node_at(node)["name"].text_or(""));
    return own.empty() ? std::string(mesh["name"].text_or("")) : own;
  }

  void add_shape(const Shape& shape, const std::vector<size_t>& users) {
    const Json mesh = document_["meshes"].at(shape.mesh);
    Pose pose{shape.morph_weights};
    if (shape.skin) pose.skin = skin_at(*shape.skin);
    // A skinned mesh follows its joints, and not its own node.
    const auto to_world = [&](size_t node) {
      return pose.skin ? Transform::translate(pose.skin->origin()) : nodes_.to_world(node);
    };

    if (users.size() == 1 && !node_at(users[0]).extension(kInstancing)) {
      add_primitives(mesh, pose, 0, to_world(users[0]), object_name(users[0], mesh));
      return;
    }
    const AssetKey prototype =
        keys_.next(hash_bytes(bytes_of(shape.morph_weights), describe(mesh)));
    add_primitives(mesh, pose, prototype, {}, "");
    for (const size_t user : users) {
      const Json node = node_at(user);
      PlannedInstances instances{prototype, to_world(user), node.place(), nullptr,
                                 object_name(user, mesh)};
      if (const Json extension = node.extension(kInstancing)) {
        instances.array = std::make_shared<const InstanceArray>(document_, extension);
      }
      plan_.instances.push_back(std::move(instances));
      if (plan_.instances.size() == kInstancesOfAPart) take_(std::exchange(plan_, {}));
    }
  }

  void add_primitives(const Json& mesh, const Pose& pose, AssetKey prototype,
                      const Transform& transform, const std::string& object) {
    for (const Json& json : mesh["primitives"].elements()) {
      if (json["mode"].integer_or(kFirstTriangleMode) < kFirstTriangleMode) {
        warnings_.unsupported(Unsupported::kGeometry, json.place(),
                              "Ferry renders triangles, so points or lines are left out");
        continue;
      }
      const PrimitiveSource source(document_, json);
      Primitive primitive(source, material_of(json, has_vertex_colors(source)), pose, warnings_);
      plan_.meshes.push_back({prototype, transform, std::move(primitive), object});
      if (plan_.meshes.size() == kMeshesOfAPart) take_(std::exchange(plan_, {}));
    }
  }

  const ImportedMaterial& material_of(const Json& primitive, bool has_colors) {
    const Json all = document_["materials"];
    const size_t index = primitive["material"] ? primitive["material"].index_into(all) : all.size();
    ImportedMaterial& material = materials_[{index, has_colors}];
    if (!material.material) {
      report_required_extensions(document_, all.at(index), Unsupported::kMaterials, warnings_);
      material = import_material(all.at(index), has_colors, textures_, warnings_);
      sink_.count_table(
          kMaterialMemory + material.material->bindings.size() * sizeof(TextureBinding),
          primitive.place());
    }
    return material;
  }

  std::shared_ptr<const Skin> skin_at(size_t index) {
    std::shared_ptr<const Skin>& skin = skins_[index];
    if (!skin) skin = std::make_shared<const Skin>(document_, document_["skins"].at(index), nodes_);
    return skin;
  }

  const Document& document_;
  const NodeTree& nodes_;
  Textures& textures_;
  SceneSink& sink_;
  Warnings& warnings_;
  const std::function<void(ScenePlan)>& take_;
  std::map<std::pair<size_t, bool>, ImportedMaterial> materials_;
  std::map<size_t, std::shared_ptr<const Skin>> skins_;
  UniqueKeys keys_;
  ScenePlan plan_;
};

}  // namespace

void plan_scene(const Document& document, const NodeTree& nodes, Textures& textures,
                SceneSink& sink, Warnings& warnings, const std::function<void(ScenePlan)>& take) {
  Planner(document, nodes, textures, sink, warnings, take).plan();
}

}  // namespace ferry::gltf
