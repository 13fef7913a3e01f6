#include "import/gltf/gltf_importer.h"

#include "base/units.h"
#include "import/bounded_tasks.h"
#include "import/gltf/extensions.h"
#include "import/gltf/scene_plan.h"
#include "import/gltf/shot.h"
#include "import/invertible.h"

namespace ferry {
namespace gltf {
namespace {

// Of triangles or instances, and the most that reading so many takes.
constexpr uint32_t kRunLength = 1 << 14;
constexpr uint64_t kRunMemory = 6 * kMegabyte;
static_assert(kRunLength <= SceneSink::kMaxMeshTriangles);

uint32_t length_of(const PlannedMesh& mesh) { return mesh.primitive.triangle_count(); }
uint32_t length_of(const PlannedInstances& instances) {
  return instances.array ? instances.array->count() : 1;
}

void pour_run(const PlannedMesh& planned, uint32_t first, uint32_t count, SceneSink& sink) {
  const std::optional<Transform> transform = invertible(planned.transform);
  if (!transform) return;
  Mesh mesh = planned.primitive.read(first, count);
  mesh.object = planned.object;
  sink.add_mesh(std::move(mesh), *transform, planned.prototype, planned.primitive.place());
}

void pour_run(const PlannedInstances& planned, uint32_t first, uint32_t count, SceneSink& sink) {
  for (const Transform& local :
       planned.array ? planned.array->read(first, count) : std::vector<Transform>(1)) {
    if (const std::optional<Transform> to_world = invertible(planned.to_world * local)) {
      sink.add_instance(instance_id(planned.prototype, *to_world, planned.object),
                        planned.prototype, *to_world, planned.place, planned.object);
    }
  }
}

template <typename Item>
void pour(const std::vector<Item>& items, SceneSink& sink, BoundedTasks& tasks) {
  for (const Item& item : items) {
    for (uint32_t first = 0; first < length_of(item);) {
      const uint32_t count = min(kRunLength, length_of(item) - first);
      tasks.run([&item, first, count, &sink] { pour_run(item, first, count, sink); });
      first += count;
    }
  }
}

}  // namespace
}  // namespace gltf

ImportedShot import_gltf(const std::filesystem::path& path, SceneSink& sink, Warnings& warnings,
                         const ImportOptions&) {
  const gltf::Document document(path);
  gltf::check_extensions(document, warnings);
  if (document["animations"].size() > 0) {
    warnings.warn(document["animations"].place(), "animation is ignored");
  }
  const uint64_t memory = sink.importer_memory();
  if (document.memory() > memory) {
    warnings.warn(path.string(), fmt::format("its JSON takes about {}, which may exceed --memory",
                                             format_size(document.memory())));
  }

  const gltf::NodeTree nodes(document);
  ImportedShot shot = gltf::import_shot(document, nodes, warnings);
  UdimSink tiled(sink);
  gltf::Textures textures(document, tiled, warnings);
  const gltf::ScenePlan plan = gltf::plan_scene(document, nodes, textures, warnings);

  const uint64_t spare = memory - min(memory, document.memory());
  // This thread reads a run too.
  BoundedTasks tasks(max<uint64_t>(spare / gltf::kRunMemory, 1) - 1);
  gltf::pour(plan.meshes, tiled, tasks);
  gltf::pour(plan.instances, sink, tasks);
  tasks.finish();
  return shot;
}

}  // namespace ferry
