#include "import/gltf/gltf_importer.h"

#include "base/units.h"
#include "import/bounded_tasks.h"
#include "import/gltf/extensions.h"
#include "import/gltf/roster.h"
#include "import/gltf/scene_plan.h"
#include "import/gltf/shot.h"
#include "import/invertible.h"
#include "import/primvar_tables.h"

namespace ferry {
namespace gltf {
namespace {

// The triangles or instances in one run, and the most memory that reading a run takes.
constexpr uint32_t kRunLength = 1 << 14;
constexpr uint64_t kRunMemory = 6 * kMegabyte;
// A smaller primitive costs less to read than to look up.
constexpr uint32_t kLeastDeferredTriangles = 4096;
static_assert(kRunLength <= SceneSink::kMaxMeshTriangles);

uint32_t length_of(const PlannedMesh& mesh) { return mesh.primitive.triangle_count(); }
uint32_t length_of(const PlannedInstances& instances) {
  return instances.array ? instances.array->count() : 1;
}

void pour_run(const PlannedMesh& planned, uint32_t first, uint32_t count, SceneSink& sink,
              const PrimvarTables& tables) {
  const std::optional<Transform> transform = invertible(planned.transform);
  if (!transform) return;
  Mesh mesh = planned.primitive.read(first, count);
  mesh.object = planned.object;
  mesh.is_animated = planned.is_animated;
  mesh.drift = planned.drift;
  for (const auto& [primitive, shift] : planned.later_keys) {
    Mesh later = primitive.read(first, count);
    for (Vec3f& position : later.positions) position += shift;
    mesh.later_keys.push_back({std::move(later.positions), std::move(later.normals)});
  }
  sink.add_mesh(tables.tabulate(std::move(mesh)), *transform, planned.prototype,
                planned.primitive.place());
}

void pour_run(const PlannedInstances& planned, uint32_t first, uint32_t count, SceneSink& sink,
              const PrimvarTables&) {
  for (const Transform& local :
       planned.array ? planned.array->read(first, count) : std::vector<Transform>(1)) {
    const TransformKeys keys = planned.to_world * local;
    if (auto to_world = planned.drifts ? keys.drifting_course() : keys.invertible_course()) {
      to_world->is_animated = planned.is_animated;
      sink.add_instance(instance_id(planned.prototype, *to_world, planned.object),
                        planned.prototype, *to_world, planned.place, planned.object);
    }
  }
}

template <typename Item>
void pour(const std::vector<Item>& items, SceneSink& sink, BoundedTasks& tasks) {
  const PrimvarTables tables(sink);
  for (const Item& item : items) {
    for (uint32_t first = 0; first < length_of(item);) {
      const uint32_t count = min(kRunLength, length_of(item) - first);
      tasks.run(
          [&item, first, count, &sink, tables] { pour_run(item, first, count, sink, tables); });
      first += count;
    }
  }
}

// The thread that adds the tasks reads a run too.
size_t task_limit(uint64_t memory) { return max<uint64_t>(memory / kRunMemory, 1) - 1; }

// Offers the mesh to the sink, and returns whether it was taken.
bool defer(const PlannedMesh& planned, const Document& document, SceneSink& sink) {
  const Primitive& primitive = planned.primitive;
  const std::optional<Transform> transform = invertible(planned.transform);
  // The JSON then stays in memory beside the bake.
  const bool has_room = document.memory() <= sink.importer_memory() / 16;
  const bool has_tables = primitive.material()->network.facts().images > 0;  // Those are textures.
  if (!has_room || !transform || has_tables || primitive.is_posed() || planned.is_animated ||
      primitive.triangle_count() < kLeastDeferredTriangles) {
    return false;
  }
  const auto pour_alone = [alone = std::vector{planned},
                           json = document.keep_json()](SceneSink& to) {
    BoundedTasks tasks(task_limit(to.importer_memory()));
    pour(alone, to, tasks);
    tasks.finish();
  };
  // Its place starts with the file's path as it was given, which the stamp has in full.
  const std::string_view pointer =
      std::string_view(primitive.place()).substr(primitive.place().rfind("/meshes/"));
  return sink.defer({document.stamp().with(hash_of(hash_text(pointer), hash_text(planned.object))),
                     primitive.triangle_count() * sizeof(Mesh::triangles[0]),
                     {primitive.material()},
                     *transform,
                     planned.prototype,
                     primitive.place(),
                     pour_alone});
}

}  // namespace
}  // namespace gltf

ImportedShot import_gltf(const std::filesystem::path& path, SceneSink& sink, Warnings& warnings,
                         const ImportOptions& options) {
  gltf::DecodedStore decoded(sink.scratch(), sink.importer_memory());
  gltf::Document document(path, decoded);
  gltf::check_extensions(document, warnings);
  const uint64_t memory = sink.importer_memory();

  sink.count_table(document.memory() + document["nodes"].size() * sizeof(Transform), path);
  ImportOptions timed = options;
  if (options.needs_vectors) timed.shutter = kShutterOfVectors;
  const gltf::NodeTree nodes(document, timed, warnings);
  sink.count_table(nodes.later_keys().size() * document["nodes"].size() * sizeof(Transform), path);
  // By the file's own numbers.
  const gltf::LightScale scale = gltf::light_scale(document, warnings);
  for (const auto& [pointer, value] : nodes.animation().looks()) document.replace(pointer, value);
  ImportedShot shot = gltf::import_shot(document, nodes, scale, warnings);
  sink.count_table(shot.shot.lights.size() * sizeof(Light), path);
  shot.is_animated = document["animations"].size() > 0;
  if (shot.is_animated && options.frame) {
    gltf::add_meshes(document, nodes, shot.roster);
    shot.is_dark_on_purpose |= gltf::survey_glows(document, nodes, shot.roster) && shot.has_camera;
  }
  if (shot.is_animated && options.frame)
    shot.shot.exr.rate = clamp(options.frames_per_second, 1e-3, 1e6);
  if (!nodes.later_keys().empty()) {
    shot.shot.source_shutter = timed.shutter;
    if (options.needs_vectors) shot.shot.shutter_range = {0, 0};
  }
  UdimSink tiled(sink);
  gltf::Textures textures(document, tiled, warnings);

  const uint64_t spare = memory - min(memory, document.memory());
  gltf::plan_scene(document, nodes, textures, sink, warnings, [&](gltf::ScenePlan plan) {
    // A camera that is made up needs the `opening_bounds` of every mesh.
    if (shot.has_camera || !nodes.drifts()) {
      std::erase_if(plan.meshes,
                    [&](const auto& mesh) { return gltf::defer(mesh, document, tiled); });
    }
    BoundedTasks tasks(gltf::task_limit(nodes.later_keys().empty() ? spare : spare / 3));
    gltf::pour(plan.meshes, tiled, tasks);
    gltf::pour(plan.instances, sink, tasks);
    tasks.finish();
  });
  return shot;
}

}  // namespace ferry
