#include <fmt/format.h>

#include <set>

#include "shading/lights/light_groups.h"
#include "shading/lights/link_sets.h"
#include "shading/paths/path_automaton.h"
#include "shading/shot/light_cache_shot.h"
#include "shading/shot/primvar_layers.h"
#include "shading/shot/shot_fields.h"
#include "shading/shot/shot_json.h"
#include "shading/shot/shot_reader.h"

namespace ferry {
namespace {

using shot_fields::Place;
using shot_fields::Rule;

// Below this sine, two directions count as parallel.
constexpr double kLeastSine = 1e-9;

bool are_parallel(Vec3d a, Vec3d b) {
  return !(length(cross(normalize_or(a, {}), normalize_or(b, {}))) > kLeastSine);
}

void check_direction(Vec3d direction, const Place& place) {
  if (!std::isnormal(length_squared(direction))) place.fail("must not be zero");
}

// It allows for a colour on the edge of the gamut that was converted with fewer digits.
bool is_in_acescg(Rgb color) {
  const Rgb wide = acescg_from_rec709(color);
  return is_finite(wide) && min(min(wide.r, wide.g), wide.b) >= -1e-4f * max_component(wide) &&
         !is_black(wide);
}

// Checks the rules that relate several keys of one record. Most records have none.
void check_relations(const auto& /*record*/, const Place& /*place*/) {}

void check_relations(const CameraSettings& camera, const Place& place) {
  const Vec3d forward = camera.look_at - camera.position;
  if (!std::isnormal(length_squared(forward))) {
    (place / "look_at").fail("must differ from the camera's position");
  }
  if (are_parallel(forward, camera.up)) {
    (place / "up").fail("must not be zero, or along the direction in which the camera looks");
  }
  if (camera.far_clip > 0 && camera.far_clip <= camera.near_clip) {
    (place / "far_clip").fail("must be zero, or beyond near_clip");
  }
}

void check_relations(const CameraMotion& motion, const Place& place) {
  const Place via = place / "via";
  if (motion.via.size() > kMaxCameraKeys) via.fail("there may be at most {}", kMaxCameraKeys);
  for (size_t i = 0; i < motion.via.size(); ++i) {
    const double before = i == 0 ? 0 : motion.via[i - 1].time;
    if (motion.via[i].time <= before || motion.via[i].time >= 1)
      (via[i] / "time").fail("must be above {} and below 1", before);
  }
}

void check_relations(const FogSettings& fog, const Place& place) {
  check_direction(fog.up, place / "up");
}

void check_relations(const SpotLight& light, const Place& place) {
  check_direction(light.direction, place / "direction");
  if (light.inner_angle > light.outer_angle) {
    (place / "inner_angle")
        .fail("must be at most outer_angle, {}, not {}", light.outer_angle, light.inner_angle);
  }
  if (!light.gobo.empty() && !(light.outer_angle > 0 && light.outer_angle < 90))
    (place / "outer_angle")
        .fail("must be above 0 and below 90 with a gobo, not {}", light.outer_angle);
}

void check_relations(const DistantLight& light, const Place& place) {
  check_direction(light.direction, place / "direction");
}

void check_relations(const EnvironmentLight& light, const Place& place) {
  const Matrix3d& m = light.to_world;
  const double longest = max(max(length(m.x), length(m.y)), length(m.z));
  if (!(std::abs(m.determinant()) > 1e-6 * longest * longest * longest)) {
    (place / "matrix").fail("must not be singular, or nearly so");
  }
}

void check_relations(const DiskShape& disk, const Place& place) {
  check_direction(disk.normal, place / "normal");
}

void check_relations(const RectangleShape& rectangle, const Place& place) {
  if (are_parallel(rectangle.edge_u, rectangle.edge_v)) {
    place.fail("edge_u and edge_v must not be zero or parallel");
  }
}

void check_relations(const MeshShape& mesh, const Place& place) {
  if (mesh.deformation.size() > kMaxLightKeys)
    (place / "deformation").fail("there may be at most {}", kMaxLightKeys);
  for (size_t key = 0; key < mesh.deformation.size(); ++key) {
    if (mesh.deformation[key].size() == mesh.positions.size()) continue;
    (place / "deformation")[key].fail("has {} offsets, but there are {} positions",
                                      mesh.deformation[key].size(), mesh.positions.size());
  }
  for (size_t i = 0; i < mesh.triangles.size(); ++i) {
    for (const uint32_t corner : mesh.triangles[i]) {
      if (corner < mesh.positions.size()) continue;
      (place / "triangles")[i].fail("has the index {}, but there are {} positions", corner,
                                    mesh.positions.size());
    }
  }
}

void check_relations(const AreaLight& light, const Place& place) {
  std::visit([&](const auto& shape) { check_relations(shape, place); }, light.shape);
  if (light.beam.axis != Vec3d{}) check_direction(light.beam.axis, place / "axis");
  if (light.opaque) return;
  if (!is_black(light.reflectance)) (place / "reflectance").fail("needs a light that is opaque");
  if (light.two_sided && std::holds_alternative<SphereShape>(light.shape))
    (place / "two_sided").fail("needs a sphere that is opaque");
}

void check_relations(const LightKey& key, const Place& place) {
  if (!key.is_regular()) (place / "matrix").fail("must not mirror, or be singular or nearly so");
}

void check_relations(const LightBlocker& blocker, const Place& place) {
  const auto& [x, y, z] = blocker.matrix;
  const bool is_regular =
      min(min(length(x), length(y)), length(z)) > 1e-12 &&
      std::abs(blocker.matrix.determinant()) > kLeastSine * length(x) * length(y) * length(z);
  if (!is_regular) (place / "matrix").fail("must not be singular, or nearly so");
}

void check_group_name(std::string_view name, const Place& place) {
  if (!LightGroups::is_a_name(name))
    place.fail("must be at most {} letters, digits, '_' and '-'", LightGroups::kLongestName);
}

void check_relations(const EmitterSetting& emitter, const Place& place) {
  check_group_name(LightGroups::name_of(emitter), place / "group");
}

void check_relations(const IdleLight& light, const Place& place) {
  check_group_name(light.group, place / "group");
}

void check_relations(const Light& light, const Place& place) {
  if (light.motion.size() > kMaxLightKeys)
    (place / "motion").fail("there may be at most {}", kMaxLightKeys);
  if (light.dark.size() > kMaxLightKeys)
    (place / "dark").fail("there may be at most {}", kMaxLightKeys);
  if (light.blockers.size() > kMaxLightBlockers)
    (place / "blockers").fail("there may be at most {}", kMaxLightBlockers);
  check_group_name(light.group, place / "group");
  std::visit([&](const auto& source) { check_relations(source, place); }, light.source);
}

void check_counts(const std::vector<Light>& lights, const Place& place) {
  size_t emitters = 0;
  size_t infinite = 0;
  for (const Light& light : lights) {
    const auto* area = std::get_if<AreaLight>(&light.source);
    emitters += area ? max<size_t>(1, emitter_count(*area)) : 1;
    infinite += std::holds_alternative<DistantLight>(light.source) ||
                std::holds_alternative<EnvironmentLight>(light.source);
  }
  if (emitters > kMaxEmitters) {
    place.fail("there are {} lights and mesh triangles, and may be at most {}", emitters,
               kMaxEmitters);
  }
  if (infinite > kMaxInfiniteLights) {
    place.fail("there are {} distant and environment lights, and may be at most {}", infinite,
               kMaxInfiniteLights);
  }
}

void check_groups(const Shot& shot, const Place& place) {
  if (shot.groups.empty()) return;
  if (shot.groups.size() > kMaxGroupSettings)
    place.fail("there may be at most {}", kMaxGroupSettings);
  const std::set<std::string_view> names = group_names(shot);
  for (size_t i = 0; i < shot.groups.size(); ++i) {
    if (names.contains(shot.groups[i].name)) continue;
    place[i].fail("no light is in the group \"{:.48}\"; the groups are {:.400}",
                  shot.groups[i].name, fmt::to_string(fmt::join(names, ", ")));
  }
}

void check_links(const LinkSets& sets, std::string_view key, const Place& place) {
  if (sets.lists().size() > LinkSets::kMost)
    place.fail("there may be at most {} different lists of \"{}\"", LinkSets::kMost, key);
  for (const ObjectPatterns* list : sets.lists()) {
    if (list->size() > kMaxObjectPatterns)
      place.fail("a list of \"{}\" may have at most {} names", key, kMaxObjectPatterns);
  }
}

// The lossy coder takes any channel named R, G, B or Y for a colour.
void check_form_of_exr(const Shot& shot, std::span<const PathLayer> layers, const Place& place) {
  if (shot.exr.parts) {
    if (std::ranges::count(layers, "rgba", &PathLayer::name) > 0 ||
        std::ranges::count(primvar_layers_of(shot.aovs), "rgba", &PrimvarLayer::name) > 0)
      place.fail("the beauty's part is named \"rgba\", so no layer may be");
    return;
  }
  for (const std::string_view item : shot.aovs.items()) {
    const bool is_data = item.starts_with("cryptomatte") || item.ends_with("normal") ||
                         item.ends_with("position") || item.ends_with("motion");
    if (!shot.exr.is_lossy()) continue;
    if ((!is_data || item.find('=') != item.npos) && !is_primvar_layer(item)) continue;
    place.fail(
        "that compression would spoil the layer {}; ask for parts too, so that only colours "
        "lose anything",
        item);
  }
}

void check_relations(const Shot& shot, const Place& place) {
  const auto [x0, y0, x1, y1] = shot.window();
  if (!shot.crop && max(x1, y1) > kMaxResolution)
    (place / "overscan")
        .fail("makes the image {}x{}, but a side may be at most {}", x1, y1, kMaxResolution);
  if (shot.crop && (x0 >= x1 || y0 >= y1 || x1 > shot.width || y1 > shot.height)) {
    (place / "crop")
        .fail("{},{},{},{} must hold at least one pixel, and lie inside the {}x{} frame", x0, y0,
              x1, y1, shot.width, shot.height);
  }
  if (shot.shutter_range[0] > shot.shutter_range[1])
    (place / "shutter_range").fail("must not end before it begins");
  check_counts(shot.lights, place / "lights");
  if (shot.emitters.size() > kMaxEmitterSettings)
    (place / "emitters").fail("there may be at most {}", kMaxEmitterSettings);
  check_groups(shot, place / "groups");
  check_links(LinkSets(shot.lights, &Light::illuminates), "illuminates", place / "lights");
  check_links(LinkSets(shot.lights, &Light::shadowed_by), "shadowed_by", place / "lights");
  if (shot.objects.size() > kMaxObjectSettings)
    (place / "objects").fail("there may be at most {}", kMaxObjectSettings);
  if (shot.materials.size() > kMaxMaterialOverrides) {
    (place / "materials").fail("there may be at most {}", kMaxMaterialOverrides);
  }
}

// Checks every number under each key that it visits against that key's rule.
class Checker {
 public:
  static void check_record(const auto& record, const Place& place) {
    Checker checker(place);
    shot_fields::describe(record, checker);
    check_relations(record, place);
  }

  void operator()(std::string_view key, const auto& value, Rule rule) const {
    check(value, place_ / key, rule);
  }

 private:
  explicit Checker(const Place& place) : place_(place) {}

  template <typename Value>
  static void check(const Value& value, const Place& place, Rule rule) {
    using shot_fields::Is;
    if constexpr (std::is_arithmetic_v<Value>) {
      // A float is compared with the limits rounded to float, so that the limits themselves pass.
      using Real = std::conditional_t<Is<Value, float>, float, double>;
      const auto number = static_cast<Real>(value);
      if (number >= static_cast<Real>(rule.least) && number <= static_cast<Real>(rule.most)) return;
      place.fail("must be from {:g} to {:g}, not {}", rule.least, rule.most, value);
    } else if constexpr (Is<Value, Vec3d> || Is<Value, Rgb>) {
      if constexpr (Is<Value, Rgb>) {
        if (rule.may_be_wide && is_in_acescg(value)) rule.least = -rule.most;
      }
      for (int i = 0; i < 3; ++i) check(value[i], place, rule);
    } else if constexpr (Is<Value, Matrix3d>) {
      for (const Vec3d& column : {value.x, value.y, value.z}) check(column, place, rule);
    } else if constexpr (Is<Value, std::optional<PixelRect>>) {
      if (value) check(std::array{value->x0, value->y0, value->x1, value->y1}, place, rule);
    } else if constexpr (Is<Value, std::optional<float>> || Is<Value, std::optional<double>> ||
                         Is<Value, std::optional<uint32_t>> || Is<Value, std::optional<Rgb>> ||
                         Is<Value, std::optional<ObjectPatterns>> ||
                         Is<Value, std::optional<std::string>>) {
      if (value) check(*value, place, rule);
    } else if constexpr (Is<Value, std::string>) {
      if (value.size() > kMaxShotText) place.fail("may be at most {} bytes long", kMaxShotText);
    } else if constexpr (std::ranges::range<Value>) {
      for (size_t i = 0; i < value.size(); ++i) check(value[i], place[i], rule);
    } else if constexpr (Is<Value, CameraSettings> || Is<Value, CameraMotion> ||
                         Is<Value, CameraKey> || Is<Value, PixelFilter> || Is<Value, FogSettings> ||
                         Is<Value, Light> || Is<Value, EmitterSetting> || Is<Value, GroupSetting> ||
                         Is<Value, ObjectSetting> || Is<Value, MaterialOverride> ||
                         Is<Value, LightKey> || Is<Value, LightBlocker> || Is<Value, IdleLight> ||
                         Is<Value, ExrSettings>) {
      check_record(value, place);
    }
  }

  const Place& place_;
};

}  // namespace

void check_shot(const Shot& shot, const std::string& source) {
  Checker::check_record(shot, Place(source));
  check_layers(shot, source);
}

void check_light(const Light& light, const Place& place) { Checker::check_record(light, place); }

bool is_sound(const Light& light) try {
  check_light(light, Place(""));
  return true;
} catch (const BadInput&) {
  return false;
}

void check_layers(const Shot& shot, const std::string& source) {
  const Place place(source);
  const LightGroups groups(shot);
  if (const size_t most = LightGroups::most_in(shot); groups.names().size() > most)
    (place / "lights").fail("there may be at most {} groups beside the default", most - 1);
  (place / "aovs").blame([&] { return PathAutomaton(path_layers_of(shot.aovs, groups.names())); });
  (place / "aovs").blame([&] { check_layers_for_light_cache(shot); });
  if (shot.bounces > kMaxBouncesWithCatchers && shot.catches_shadows()) {
    (place / "bounces")
        .fail("may be at most {} with the layer {}", kMaxBouncesWithCatchers, kCatcherLayer);
  }
  check_form_of_exr(shot, path_layers_of(shot.aovs, groups.names()), place / "exr");
}

}  // namespace ferry
