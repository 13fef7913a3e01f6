#include "import/pbrt/world_builder.h"

#include <tbb/task_arena.h>

#include "import/pbrt/curve_shape.h"
#include "import/ply.h"
#include "import/scene_digest.h"
#include "shading/shot/shot_json.h"

namespace ferry::pbrt {
namespace {

// Segments to a full turn. At 128, a surface is within 0.06% of the radius of the true one, and a
// sphere has 16,000 triangles; so only some spheres can have as many.
constexpr uint32_t kSegments = 128;
constexpr uint32_t kCoarseSegments = 32;
constexpr uint64_t kMaxFineSpheres = 1024;
// A sphere this large is usually the ground or the sky, and is seen from very near.
constexpr double kHugeRadius = 200;
constexpr uint32_t kHugeSegments = 768;
constexpr uint64_t kMaxHugeSpheres = 16;
// Further spheres with the same material are instances of one.
constexpr uint32_t kMaxSphereCopies = 4;

// What a light takes until its shot has been written.
constexpr uint64_t kLightMemory = 820;

size_t task_limit(const SceneSink& sink) {
  const uint64_t affordable = sink.importer_memory() / SourceMesh::kResidentBytes;
  const uint64_t useful = 2 * (tbb::this_task_arena::max_concurrency() - 1);
  return min(useful, max<uint64_t>(affordable, 1) - 1);  // The parser has a mesh too.
}

AssetKey object_key(const std::string& name) {
  return hash_of(hash_text("object"), hash_text(name)) | 1;
}

// Whether the unit circle in x and y stays a circle.
bool keeps_circle(Vec3d x, Vec3d y) {
  const double tolerance = 1e-4 * length_squared(x);
  return std::abs(dot(x, y)) < tolerance &&
         std::abs(length_squared(x) - length_squared(y)) < tolerance;
}

struct TriangleAreas {
  double mean = 0;
  double greatest = 0;
};

TriangleAreas triangle_areas(const SourceMesh& source, const Transform& to_world) {
  double sum = 0;
  double greatest = 0;
  for (size_t run = 0; run < source.run_count(); ++run) {
    const Mesh mesh = source.run(run);
    const auto edge = [&](uint32_t from, uint32_t to) {
      return to_world.vector(to_double(mesh.positions[to]) - to_double(mesh.positions[from]));
    };
    for (const auto& [a, b, c] : mesh.triangles) {
      const double area = length(cross(edge(a, b), edge(a, c))) / 2;
      sum += area;
      greatest = max(greatest, area);
    }
  }
  return {sum / static_cast<double>(max<uint64_t>(1, source.triangles.size())), greatest};
}

bool may_join_shot(const ShapeSetting& setting) {
  return setting.emitter && setting.prototype == 0 && setting.surface.is_plain() &&
         !setting.displacement;
}

bool is_huge(double radius, const ShapeSetting& setting) {
  return radius * length(setting.to_world.linear.x) >= kHugeRadius;
}

bool needs_uvs(const Material& material) {
  return std::ranges::any_of(material.bindings, &TextureBinding::texture) ||
         material.extras.is_anisotropic() || material.extras.hair != 0;
}

// A mesh with all that the graphics state says of it.
struct MeshJob {
  void send(Vec3d origin, Mesh mesh, SceneSink& sink) const {
    mesh.material = material;
    mesh.object = recipe.object;
    if (mesh.uvs.empty() && needs_uvs(*material)) add_default_uvs(mesh);
    orient(mesh, reversed);
    sink.add_mesh(std::move(mesh), placing(origin, to_world), prototype, recipe.place);
  }

  MeshRecipe recipe;
  std::shared_ptr<const Material> material;
  Transform to_world;
  AssetKey prototype;
  bool reversed;
};

MeshSource deferred(const std::shared_ptr<const MeshJob>& job, const Place& place) {
  const Stamp stamp = Stamp::of_file(job->recipe.ply_file);
  const auto pour = [job, place, stamp](SceneSink& sink) {
    const std::filesystem::path scratch = sink.scratch();
    const SourceMesh source =
        place.blame([&] { return read_ply(job->recipe.ply_file, scratch, stamp); });
    BoundedTasks tasks(task_limit(sink));
    for (size_t run = 1; run < source.run_count(); ++run)
      tasks.run([&, run] { job->send(source.origin, source.run(run), sink); });
    if (source.run_count() > 0) job->send(source.origin, source.run(0), sink);
    tasks.finish();
  };
  std::error_code missing;  // Then the stamp is unknown, and the sink declines.
  return {stamp.with(hash_of(job->reversed, hash_text(job->recipe.object))),
          std::filesystem::file_size(job->recipe.ply_file, missing),
          {job->material},
          job->to_world,
          job->prototype,
          job->recipe.place,
          pour};
}

}  // namespace

WorldBuilder::WorldBuilder(const Context& context)
    : context_(context), tasks_(task_limit(context.sink)) {}

void WorldBuilder::add_shape(Statement& shape, ShapeArrays arrays, ShapeSetting setting) {
  Surface& surface = setting.surface;
  if (setting.emitter) {
    surface.emission = setting.emitter->radiance;
    surface.emits_both_sides = setting.emitter->two_sided;
    if (setting.prototype != 0) {
      context_.warn(shape.place(), "area lights in objects shine here, though not in pbrt");
    }
    if (!surface.coverage.pattern && surface.coverage.number() <= 0) {
      setting.is_invisible = true;
      Surface black;  // No ray meets its own material.
      black.name = surface.name;
      black.base_color = {};
      black.emission = surface.emission;
      black.emits_both_sides = surface.emits_both_sides;
      surface = std::move(black);
    }
  }

  if (const std::optional<Quadric> quadric = Quadric::read(shape)) {
    if (setting.emitter) surface.emission.factor *= setting.emitter->scale_for(quadric->area());
    add_quadric(*quadric, setting);
  } else if (shape.type() == "curve" && !setting.emitter && !setting.displacement) {
    add_curve(shape, arrays.mesh, setting);
  } else {
    MeshRecipe recipe = read_mesh_shape(shape, std::move(arrays), context_);
    if (setting.emitter && setting.emitter->power > 0) {
      const auto [area, greatest] = triangle_areas(*recipe.make(), setting.to_world);
      if (greatest > 1.02 * area) {
        shape.unsupported(context_, Unsupported::kLights,
                          ": \"power\" is spread evenly, and not given to each unequal triangle");
      }
      const int per_face = shape.type() == "bilinearmesh" ? 2 : 1;
      surface.emission.factor *= setting.emitter->scale_for(area * per_face);
    }
    if (!add_mesh_light(recipe, setting)) add_mesh(std::move(recipe), setting);
  }
  if (shape.has_parameter("S") && (surface.normal.pattern || surface.is_anisotropic())) {
    shape.unsupported(context_, Unsupported::kPrimvars,
                      ": the tangents \"S\" are replaced by those of its uv");
  }
  shape.report_unused(context_, Unsupported::kGeometry);
}

void WorldBuilder::add_curve(Statement& shape, const SourceMesh& arrays,
                             const ShapeSetting& setting) {
  if (setting.motion.moves()) return add_curve(shape, arrays, set_in_motion(setting));
  std::pair<Curves, Vec3d> curve = read_curve(shape, arrays);
  curve.first.material = setting.surface.to_material(context_.sink);
  std::vector<Mesh> meshes;
  setting.place.blame(
      [&] { tessellate(curve.first, {}, [&](Mesh mesh) { meshes.push_back(std::move(mesh)); }); });
  for (Mesh& mesh : meshes) {
    context_.sink.add_mesh(std::move(mesh), placing(curve.second, setting.to_world),
                           setting.prototype, setting.place.text());
  }
}

void WorldBuilder::add_quadric(const Quadric& quadric, const ShapeSetting& setting) {
  if (quadric.area() == 0)
    return context_.warn(setting.place, "a shape that has no area draws nothing");
  if (setting.emitter) {
    if (add_quadric_light(quadric, setting)) return;
    MeshRecipe coarse = recipe_for(quadric, kCoarseSegments, setting.place);
    if (add_mesh_light(coarse, setting)) return;
    if (may_join_shot(setting)) return add_mesh(std::move(coarse), setting);
  }
  if (quadric.is_whole_sphere() && !setting.is_invisible &&
      add_sphere_instance(quadric.radius, setting))
    return;
  add_mesh(recipe_for(quadric, choose_segments(quadric, setting), setting.place), setting);
}

uint32_t WorldBuilder::choose_segments(const Quadric& quadric, const ShapeSetting& setting) {
  if (quadric.kind != Quadric::Kind::kSphere) return kSegments;
  if (is_huge(quadric.radius, setting) && ++huge_spheres_ <= kMaxHugeSpheres) return kHugeSegments;
  if (++fine_spheres_ <= kMaxFineSpheres) return kSegments;
  context_.warn(
      setting.place,
      fmt::format("spheres after the first {} are tessellated more coarsely", kMaxFineSpheres));
  return kCoarseSegments;
}

bool WorldBuilder::add_sphere_instance(double radius, ShapeSetting setting) {
  // Bumps are measured in the world, so they would not scale with an instance.
  if (setting.prototype != 0 || setting.surface.bump.pattern || is_huge(radius, setting) ||
      !setting.to_world.inverse()) {
    return false;
  }
  const uint64_t material = hash_material(*setting.surface.to_material(context_.sink));
  const AssetKey key = hash_of(material, hash_text(setting.surface.name), setting.reversed) | 1;
  const uint32_t uses = ++sphere_uses_[key];
  if (uses <= kMaxSphereCopies) return false;
  instantiate(key, setting.motion * Transform::scale({radius, radius, radius}),
              setting.place.text(), setting.surface.name);
  if (uses == kMaxSphereCopies + 1) {
    const Quadric unit{.z_min = -1, .z_max = 1};
    setting.to_world = {};
    setting.motion = {};
    setting.prototype = key;
    add_mesh(recipe_for(unit, choose_segments(unit, setting), setting.place), setting);
  }
  return true;
}

MeshRecipe WorldBuilder::recipe_for(const Quadric& quadric, uint32_t segments,
                                    const Place& place) const {
  const auto make = [quadric, segments, this] {
    return std::make_shared<const SourceMesh>(quadric.tessellate(segments, context_.scratch));
  };
  return {place.text(), make, [make] { return make()->triangles.size(); }};
}

bool WorldBuilder::add_quadric_light(const Quadric& quadric, const ShapeSetting& setting) {
  const Matrix3d& axes = setting.to_world.linear;
  if (!may_join_shot(setting) || shot_quadrics_ == kMaxShotQuadrics ||
      !keeps_circle(axes.x, axes.y)) {
    return false;
  }
  const double radius = quadric.radius * length(axes.x);
  if (quadric.is_whole_disk()) {
    const double side = setting.reversed != setting.to_world.mirrors() ? -1 : 1;
    add_area_light(DiskShape{setting.to_world.point({0, 0, quadric.z_min}),
                             normalize(cross(axes.x, axes.y)) * side, radius},
                   setting);
  } else if (quadric.is_whole_sphere() && keeps_circle(axes.x, axes.z) &&
             keeps_circle(axes.y, axes.z) && (!setting.reversed || setting.emitter->two_sided)) {
    if (setting.is_invisible && setting.emitter->two_sided) return false;
    add_area_light(SphereShape{setting.to_world.translation, radius}, setting);
  } else {
    return false;
  }
  ++shot_quadrics_;
  return true;
}

bool WorldBuilder::add_mesh_light(const MeshRecipe& recipe, const ShapeSetting& setting) {
  if (!may_join_shot(setting)) return false;
  const uint64_t room = kMaxShotTriangles - shot_triangles_;
  const uint64_t faces = recipe.count_faces();
  if (faces == 0 || faces > kMaxLightFaces) return false;
  const std::shared_ptr<const SourceMesh> source = recipe.make();
  if (source->triangles.size() > room) return false;
  shot_triangles_ += source->triangles.size();

  static_assert(kMaxShotTriangles <= SceneSink::kMaxMeshTriangles);
  Mesh mesh = source->run(0);
  orient(mesh, setting.reversed);
  MeshShape shape{.triangles = std::move(mesh.triangles)};
  const Transform to_world = placing(source->origin, setting.to_world);
  for (const Vec3f p : mesh.positions) shape.positions.push_back(to_world.point(to_double(p)));
  if (setting.to_world.mirrors()) {
    for (auto& [a, b, c] : shape.triangles) std::swap(b, c);
  }
  add_area_light(std::move(shape), setting);
  return true;
}

void WorldBuilder::add_area_light(decltype(AreaLight::shape) shape, const ShapeSetting& setting) {
  const Surface& surface = setting.surface;
  const Rgb reflectance = surface.to_material(context_.sink)->parameters.base_color;
  add_light({.source = AreaLight{std::move(shape), surface.emission.factor, reflectance,
                                 surface.emits_both_sides, !setting.is_invisible},
             .visible_to_camera = !setting.is_invisible,
             .visible_in_mirrors = !setting.is_invisible},
            setting.motion, setting.place);
}

// Checked now, while its line is known and before hours of baking.
void WorldBuilder::add_light(Light light, const TransformKeys& motion, const Place& place) {
  carry(light, motion.keys());
  Shot alone;
  alone.lights.push_back(std::move(light));
  check_shot(alone, place.text());
  context_.sink.count_table(kLightMemory * motion.keys().size(), place.text());
  lights_.push_back(std::move(alone.lights[0]));
}

// Returns the setting of a shape within the prototype that takes it along.
ShapeSetting WorldBuilder::set_in_motion(ShapeSetting setting) {
  setting.to_world.translation = {};
  const TransformKeys keys =
      std::exchange(setting.motion, {}) * setting.to_world.inverse().value_or(Transform{});
  const AssetKey parent = setting.prototype;
  setting.prototype = hash_bytes(bytes_of(keys.keys()), parent) | 1;
  if (!objects_.insert(setting.prototype).second) return setting;
  context_.count_entry(setting.place, parent == 0 ? 0 : keys.keys().size_bytes());
  if (parent == 0) {
    instantiate(setting.prototype, keys, setting.place.text(), {});
  } else if (was_object_awaited_) {
    setting.place.fail("an object that has a moving shape must be defined before its instances");
  } else {
    moving_parts_.emplace(parent, std::pair(setting.prototype, keys));
  }
  return setting;
}

void WorldBuilder::add_mesh(MeshRecipe recipe, const ShapeSetting& setting) {
  if (setting.motion.moves()) return add_mesh(std::move(recipe), set_in_motion(setting));
  if (setting.is_invisible) {
    context_.unsupported(Unsupported::kVisibility, setting.place,
                         "an invisible area light that must be baked is made visible");
  }
  const auto job = std::make_shared<const MeshJob>(
      MeshJob{std::move(recipe), setting.surface.to_material(context_.sink), setting.to_world,
              setting.prototype, setting.reversed});
  if (setting.displacement) {
    // It may need all the importer's memory, so nothing else is read meanwhile.
    tasks_.finish();
    const std::shared_ptr<const SourceMesh> source = job->recipe.make();
    const Workspace workspace{context_.sink.importer_memory(), context_.scratch};
    const auto send = [&](Mesh mesh, Vec3d origin) {
      job->send(origin, std::move(mesh), context_.sink);
    };
    return setting.place.blame([&] { displace(*source, *setting.displacement, workspace, send); });
  }
  if (!job->recipe.ply_file.empty() && context_.sink.defer(deferred(job, setting.place))) return;

  const auto send_all = [this, job] {
    const std::shared_ptr<const SourceMesh> source = job->recipe.make();
    for (size_t run = 1; run < source->run_count(); ++run) {
      tasks_.run(
          [this, job, source, run] { job->send(source->origin, source->run(run), context_.sink); });
    }
    if (source->run_count() > 0) job->send(source->origin, source->run(0), context_.sink);
  };
  if (job->recipe.is_quick) {
    send_all();
  } else {
    tasks_.run(send_all);
  }
}

AssetKey WorldBuilder::define_object(const std::string& name, const Place& place) {
  if (!objects_.insert(object_key(name)).second) {
    place.fail("the object \"{}\" is already defined", printable(name));
  }
  context_.count_entry(place, 0);
  was_object_awaited_ = awaited_objects_.erase(name) > 0;
  return object_key(name);
}

void WorldBuilder::add_instance(const std::string& name, const TransformKeys& to_world,
                                const Place& place) {
  const AssetKey key = object_key(name);
  if (!objects_.contains(key) && awaited_objects_.try_emplace(name, place).second)
    context_.count_entry(place, name.size());
  instantiate(key, to_world, place.text(), name);
  for (auto [part, end] = moving_parts_.equal_range(key); part != end; ++part)
    instantiate(part->second.first, to_world * part->second.second, place.text(), name);
}

void WorldBuilder::instantiate(AssetKey prototype, const TransformKeys& keys,
                               const std::string& place, std::string_view object) {
  const std::optional<Course> to_world = keys.moves() ? keys.invertible_course() : keys.keys()[0];
  if (!to_world) return;
  context_.sink.add_instance(instance_id(prototype, *to_world, object), prototype, *to_world, place,
                             object);
}

std::vector<Light> WorldBuilder::finish() {
  tasks_.finish();
  if (!awaited_objects_.empty()) {
    const auto& [name, place] = *awaited_objects_.begin();
    place.fail("the object \"{}\" is not defined", printable(name));
  }
  return std::move(lights_);
}

}  // namespace ferry::pbrt
