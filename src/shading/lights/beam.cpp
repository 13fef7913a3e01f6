#include "shading/lights/beam.h"

#include "shading/lights/aim.h"
#include "shading/lights/light_controls.h"
#include "shading/lights/versine.h"

namespace ferry {
namespace {

template <typename File>
const File* load_once(std::map<std::string, std::unique_ptr<const File>>& loaded,
                      const std::string& name, const LightImageLoader& load) {
  if (name.empty()) return nullptr;
  std::unique_ptr<const File>& file = loaded[name];
  if (!file) file = std::make_unique<const File>(load(name), name);
  return file.get();
}

double angle_of(float versine) { return elementary::acos(1.0 - versine); }

Vec3d axis_of(const AreaLight& light) {
  return light.beam.axis != Vec3d{} ? light.beam.axis : facing_of(light);
}

// The spot whose beam is the area light's.
SpotLight as_spot(const AreaLight& light) {
  const AreaBeam& beam = light.beam;
  return {.direction = axis_of(light),
          .inner_angle = beam.cone_angle * (1.0 - beam.cone_softness),
          .outer_angle = beam.cone_angle,
          .up = beam.ies_up,
          .ies_normalized = beam.ies_normalized,
          .fades_by_angle = true,
          .focus = beam.focus,
          .focus_tint = beam.focus_tint,
          .doors = beam.doors};
}

Vec3d top_of_doors(const AreaLight& light) {
  const auto* rectangle = std::get_if<RectangleShape>(&light.shape);
  return rectangle != nullptr ? rectangle->edge_v : light.beam.ies_up;
}

}  // namespace

Vec3d facing_of(const AreaLight& light) {
  if (const auto* disk = std::get_if<DiskShape>(&light.shape)) return disk->normal;
  if (const auto* rectangle = std::get_if<RectangleShape>(&light.shape))
    return cross(normalize(rectangle->edge_u), normalize(rectangle->edge_v));
  return SpotLight{}.direction;
}

bool aims_as_it_faces(const AreaLight& light) {
  const bool is_flat = std::holds_alternative<DiskShape>(light.shape) ||
                       std::holds_alternative<RectangleShape>(light.shape);
  return is_flat && light.beam.axis == Vec3d{};
}

Aim aim_of(const AreaLight& light) { return {axis_of(light), top_of_doors(light)}; }

const Gobo* LightFiles::picture(const std::string& name, const LightImageLoader& load) {
  return load_once(pictures_, name, load);
}

const IesProfile* LightFiles::profile(const std::string& name, const LightImageLoader& load) {
  return load_once(profiles_, name, load);
}

size_t LightFiles::resident_bytes() const {
  size_t bytes = 0;
  for (const auto& entry : pictures_) bytes += entry.second->resident_bytes();
  for (const auto& entry : profiles_) bytes += entry.second->resident_bytes();
  return bytes;
}

Beam::Beam(const SpotLight& light, const Gobo* gobo, const IesProfile* profile)
    : Beam(light, gobo, profile, light.up) {}

Beam::Beam(const SpotLight& light, const Gobo* gobo, const IesProfile* profile, Vec3d top_of_doors)
    : axis_(to_float(normalize(light.direction))),
      inner_(versine_of_degrees(light.inner_angle)),
      outer_(versine_of_degrees(light.outer_angle)),
      fades_by_angle_(light.fades_by_angle) {
  if (gobo == nullptr && profile == nullptr && light.focus == 0 && light.doors.are_open()) return;
  auto doors = light.doors.are_open()
                   ? nullptr
                   : std::make_unique<const BarnDoors>(light.doors, light.direction, top_of_doors);
  shape_ = std::make_unique<const Shape>(
      Shape{to_float(Aim(light.direction, light.up).up), light.focus, light.focus_tint,
            light.ies_normalized, light.stretches_gobo, gobo, profile, std::move(doors)});
}

Beam::Beam(const AreaLight& light, const IesProfile* profile)
    : Beam(as_spot(light), nullptr, profile, top_of_doors(light)) {}

float Beam::cone_falloff(Vec3f outward) const {
  const float off_axis = versine_between(axis_, outward);
  if (off_axis <= inner_) return 1;
  if (off_axis >= outer_) return 0;
  const double t = fades_by_angle_ ? (angle_of(outer_) - angle_of(off_axis)) /
                                         max(angle_of(outer_) - angle_of(inner_), 1e-30)
                                   : (outer_ - off_axis) / (outer_ - inner_);
  const auto share = static_cast<float>(t);
  return share * share * (3 - 2 * share);
}

Rgb Beam::shaping(Vec3f outward) const {
  Rgb factor = Rgb::gray(1);
  if (!has_shaping()) return factor;
  const auto& [up, focus, focus_tint, is_normalized, stretches_gobo, gobo, profile, doors] =
      *shape_;
  const Vec3f local{dot(outward, cross(axis_, up)), dot(outward, up), dot(outward, axis_)};
  if (gobo != nullptr) {
    const float outer_tangent = std::sqrt(outer_ * (2 - outer_)) / (1 - outer_);
    const Vec2f stretch = stretches_gobo ? gobo->size() * 0.5f : Vec2f{1, 1};
    factor = gobo->color(Vec2f{local.x * stretch.x, local.y * stretch.y} *
                         (1 / (local.z * outer_tangent)));
  }
  if (focus > 0) {
    const double cosine = std::abs(1.0 - versine_between(axis_, outward));
    const float kept = cosine > 0 ? to_float(elementary::pow(cosine, double{focus})) : 0;
    factor = filtered_light(factor, focus_tint * (1 - kept) + Rgb::gray(kept));
  }
  if (doors) factor *= doors->opening(outward);
  if (profile == nullptr) return factor;
  return scaled_light(factor, Rgb::gray(profile->candelas(local)));
}

double Beam::mean_shaping() const {
  if (!has_shaping()) return 1;
  const auto& [up, focus, focus_tint, is_normalized, stretches_gobo, gobo, profile, doors] =
      *shape_;
  const double mean =
      (gobo != nullptr ? gobo->mean() : 1) * (profile != nullptr ? profile->mean() : 1);
  if (focus == 0) return mean;
  const double kept = 1 / (1 + double{focus} * min(outer_, 1.0f));
  return mean * mix(double{average(focus_tint)}, 1.0, kept);
}

Rgb Beam::normalized(Rgb color) const {
  if (profile() == nullptr || !shape_->is_normalized) return color;
  return scaled_light(color, Rgb::gray(1 / max(profile()->peak(), 1e-12f)));
}

double Beam::reach() const {
  const double cone =
      doors() != nullptr ? min(angle_of(outer_), doors()->reach()) : angle_of(outer_);
  return profile() != nullptr ? min(cone, profile()->reach()) : cone;
}

double Beam::half_way() const {
  return min(max(angle_of((inner_ + outer_) / 2), angle_of(outer_) - std::numbers::pi / 2),
             reach());
}

}  // namespace ferry
