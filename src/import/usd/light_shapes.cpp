#include "import/usd/light_shapes.h"

#include <algorithm>

#include "bake/bounds.h"
#include "import/transform_keys.h"
#include "shading/lights/light_controls.h"
#include "shading/lights/light_course.h"

namespace ferry::usd {
namespace {

constexpr size_t kMostOffsets = 1'000'000;  // Of all lights: one for each point and later key.
constexpr double kTooFar = 0.02;            // As a share of how far a light's points go.

void require_room(size_t triangles) {
  if (triangles <= kMaxEmitters) return;
  throw BadInput("mesh lights that have controls may have at most {} triangles in all",
                 kMaxEmitters);
}

double area_of(const MeshShape& mesh) {
  double area = 0;
  for (const auto [a, b, c] : mesh.triangles) {
    const Vec3d corner = mesh.positions[a];
    area += length(cross(mesh.positions[b] - corner, mesh.positions[c] - corner)) / 2;
  }
  return area;
}

Transform transform_of(const Json& json) {
  const std::vector<double> numbers = json.numbers_or(std::vector<double>(12));
  const auto column = [&](size_t i) {
    return Vec3d{numbers[3 * i], numbers[3 * i + 1], numbers[3 * i + 2]};
  };
  return {{column(0), column(1), column(2)}, column(3)};
}

// The most that two transforms differ by within some bounds.
double widest_gap(const Transform& one, const Transform& other, const Bounds& bounds) {
  double gap = 0;
  for (int corner = 0; corner < 8; ++corner) {
    Vec3d point;
    for (int axis = 0; axis < 3; ++axis)
      point[axis] = (corner >> axis & 1) != 0 ? bounds.upper[axis] : bounds.lower[axis];
    gap = max(gap, length(one.point(point) - other.point(point)));
  }
  return gap;
}

// Those of each instance that places a mesh, from the innermost out.
std::vector<TransformKeys> levels_of(const Json& json) {
  std::vector<TransformKeys> levels;
  for (const Json& level : json.elements()) {
    std::vector<Transform> keys;
    for (const Json& key : level.elements()) keys.push_back(transform_of(key));
    levels.emplace_back(keys);
  }
  return levels;
}

TransformKeys product_of(std::span<const TransformKeys> levels) {
  TransformKeys product;
  for (const TransformKeys& level : levels) product = level * product;
  return product;
}

// A surface that collapses keeps a trace of its size, and its light must keep the very same, or it
// would stick out of its case. The keys are about zero.
void follow_collapse(const TransformKeys& surface, Transform& placing,
                     std::vector<LightKey>& motion) {
  const std::optional<Course> course = surface.invertible_course();
  if (!course || !surface.collapses()) return;
  const Transform back = course->start().inverse().value_or(Transform{});
  const size_t legs = max<size_t>(course->legs().size(), 1);
  std::vector<LightKey> keys(kMaxLightKeys - kMaxLightKeys % legs);
  for (size_t key = 0; key < keys.size(); ++key) {
    const Transform change = course->at(time_of_key(key + 1, keys.size() + 1)) * back;
    keys[key] = {.position = change.translation, .matrix = change.linear};
  }
  if (!std::ranges::all_of(keys, &LightKey::is_regular)) return;
  placing = course->start();
  motion = std::move(keys);
}

// A light and an instance each fit a course to their keys, and so part between those. The surface
// follows one course for all its levels if they are multiplied out, and one for each in a nest.
float slack_of(const Light& light, const MeshShape& mesh, const Transform& placing,
               std::span<const TransformKeys> levels) {
  constexpr size_t kTimes = 2 * Course::kMostKeys;
  const std::unique_ptr<const LightCourse> own = LightCourse::of(light, {});
  if (!own || light.motion.empty() || mesh.positions.empty()) return 0;
  const Transform back = placing.inverse().value_or(Transform{});
  Bounds bounds;
  for (const Vec3d position : mesh.positions) bounds.add(back.point(position));
  for (const std::vector<Vec3d>& key : mesh.deformation) {
    for (size_t i = 0; i < key.size(); ++i) bounds.add(back.point(mesh.positions[i] + key[i]));
  }
  std::vector<Course> nested;
  for (const TransformKeys& level : levels)
    nested.push_back(level.invertible_course().value_or(Course()));
  const Course flat = product_of(levels).invertible_course().value_or(Course());
  double gap = 0;
  for (size_t step = 1; step < kTimes; ++step) {
    const double time = time_of_key(step, kTimes);
    Transform in_nest;
    for (const Course& course : nested) in_nest = course.at(time) * in_nest;
    for (const Transform& surface : {flat.at(time), in_nest})
      gap = max(gap, widest_gap(surface, own->transform_at(time) * placing, bounds));
  }
  return to_float(2 * gap);
}

// Of a point, at a time from 0 to 1, if the mesh had only so many spans between its keys.
Vec3d offset_at(const MeshShape& mesh, size_t point, double time, size_t spans) {
  const auto of_key = [&](size_t key) {
    if (spans != mesh.deformation.size())
      return offset_at(mesh, point, time_of_key(key, spans + 1), mesh.deformation.size());
    return key > 0 ? mesh.deformation[key - 1][point] : Vec3d{};
  };
  const double place = time * static_cast<double>(spans);
  const size_t key = min(static_cast<size_t>(place), spans - 1);
  const Vec3d before = of_key(key);
  return before + (of_key(key + 1) - before) * (place - static_cast<double>(key));
}

struct Thinning {
  double miss = 0;
  double travel = 0;
};

// Leaves a deformation the count of spans, up to `most`, that strays the least from it.
Thinning thin_out(MeshShape& mesh, size_t most) {
  const size_t own = mesh.deformation.size();
  if (own <= most) return {};
  Thinning best;
  size_t chosen = 0;
  for (size_t spans = most; spans > most / 2; --spans) {  // Any fewer divide one of these.
    double miss = 0;
    for (size_t key = 0; key < own; ++key) {
      for (size_t point = 0; point < mesh.positions.size(); ++point) {
        const Vec3d offset = mesh.deformation[key][point];
        best.travel = max(best.travel, length(offset));
        miss = max(miss,
                   length(offset - offset_at(mesh, point, time_of_key(key + 1, own + 1), spans)));
      }
    }
    if (chosen > 0 && miss > best.miss) continue;
    best.miss = miss;
    chosen = spans;
  }
  std::vector<std::vector<Vec3d>> keys(chosen);
  for (size_t key = 0; key < chosen; ++key) {
    for (size_t point = 0; point < mesh.positions.size(); ++point)
      keys[key].push_back(offset_at(mesh, point, time_of_key(key + 1, chosen + 1), own));
  }
  mesh.deformation = std::move(keys);
  return best;
}

}  // namespace

void LightShapes::add(uint64_t shape, const Mesh& mesh, const Transform& transform) {
  const std::scoped_lock lock(mutex_);
  require_room(triangle_count_ += mesh.triangles.size());
  Shape& kept = shapes_[shape];
  const auto point = [&](uint32_t index) {
    Point keys;
    for (size_t key = 0; key <= (mesh.drift ? 0 : mesh.later_keys.size()); ++key) {
      const auto& positions = key == 0 ? mesh.positions : mesh.later_keys[key - 1].positions;
      const Vec3d at = transform.point(to_double(positions[index]));
      if (!is_finite(at)) throw BadInput("a point of a mesh light is not finite");
      keys.push_back({at.x + 0.0, at.y + 0.0, at.z + 0.0});  // With no negative zero.
    }
    return &*kept.points.insert(keys).first;
  };
  for (auto [a, b, c] : mesh.triangles) {
    if (transform.mirrors()) std::swap(b, c);
    kept.triangles.push_back({point(a), point(b), point(c)});
  }
}

// They are sorted, since they came in an order that depends on the threads.
void LightShapes::place(std::vector<Triangle> triangles, const Transform& transform,
                        MeshShape& mesh) {
  std::ranges::sort(triangles, {},
                    [](const Triangle& one) { return std::tie(*one[0], *one[1], *one[2]); });
  if (!triangles.empty()) mesh.deformation.resize(triangles[0][0]->size() - 1);
  std::map<const Point*, uint32_t> indices;
  const auto index_of = [&](const Point* point) {
    const auto [entry, is_new] = indices.try_emplace(point, indices.size());
    if (!is_new) return entry->second;
    const auto at = [&](size_t key) {
      const auto [x, y, z] = (*point)[min(key, point->size() - 1)];
      return transform.point({x, y, z});
    };
    mesh.positions.push_back(at(0));
    for (size_t key = 0; key < mesh.deformation.size(); ++key)
      mesh.deformation[key].push_back(at(key + 1) - at(0));
    return entry->second;
  };
  for (auto [a, b, c] : triangles) {
    if (transform.mirrors()) std::swap(b, c);
    mesh.triangles.push_back({index_of(a), index_of(b), index_of(c)});
  }
}

void LightShapes::give_to(Shot& shot, const Json& uses, Warnings& warnings) {
  size_t count = 0;
  size_t offsets = 0;
  for (const Json& use : uses.elements()) {
    const auto& [points, triangles] = shapes_[use["shape"].integer()];
    require_room(count += triangles.size());
    if (!points.empty()) offsets += points.size() * (points.begin()->size() - 1);
  }
  for (const Json& use : uses.elements()) {
    const uint64_t index = use["light"].integer();
    auto* light =
        index < shot.lights.size() ? std::get_if<AreaLight>(&shot.lights[index].source) : nullptr;
    if (light == nullptr || !std::holds_alternative<MeshShape>(light->shape))
      use["light"].fail("is not a mesh light");
    auto& mesh = std::get<MeshShape>(light->shape);
    Transform transform = transform_of(use["transform"]);
    const std::vector<TransformKeys> levels = levels_of(use["levels"]);
    follow_collapse(product_of(levels), transform, shot.lights[index].motion);
    place(shapes_[use["shape"].integer()].triangles, transform, mesh);
    const size_t spans = mesh.deformation.size() * kMostOffsets / max(offsets, kMostOffsets);
    const auto [miss, travel] = thin_out(mesh, max<size_t>(spans, 1));
    if (miss > kTooFar * travel) {
      warnings.unsupported(Unsupported::kMotion, shot.lights[index].name,
                           "so many points of mesh lights deform that their courses are smoothed");
    }
    if (use["normalize"].boolean_or(false)) {
      const bool deforms = !mesh.deformation.empty();
      const double area =
          deforms ? LightMotion(shot.lights[index], {}).stated_area() : area_of(mesh);
      if (area > 0)
        light->radiance = scaled_light(light->radiance, Rgb::gray(to_float(min(1 / area, 1e30))));
      light->keeps_power |= deforms;
    }
    // Its keys were about zero, since it had no positions.
    const Vec3d pivot = place_of(shot.lights[index]);
    for (LightKey& key : shot.lights[index].motion) key.position += key.matrix * pivot - pivot;
    mesh.slack = slack_of(shot.lights[index], mesh, transform, levels) + to_float(2 * miss);
  }
}

}  // namespace ferry::usd
