#include "shading/shot/up_axis.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numbers>

#include "shading/lights/aim.h"

namespace ferry {
namespace {

constexpr Matrix3d kYToZ{{1, 0, 0}, {0, 0, 1}, {0, -1, 0}};
constexpr double kSineOfALevelRoll = 1e-4;  // Sources store a camera's turn in floats.
constexpr double kCosineAtAPole = 0.9999;   // Within about a degree.
constexpr double kCosineOf45Degrees = std::numbers::sqrt2 / 2;

bool has_a_view(const CameraSettings& camera) {
  return std::isnormal(length_squared(camera.look_at - camera.position));
}

// An equal-area image has its pole along +z, and no convention for a Y-up world.
Matrix3d upright_sky(UpAxis axis, const EnvironmentLight& sky) {
  const bool turns =
      axis == UpAxis::kZ && sky.mapping == EnvironmentLight::Mapping::kLatitudeLongitude;
  return turns ? kYToZ : Matrix3d{};
}

bool is_a_sky_about_z(const Light& light) {
  const auto* sky = std::get_if<EnvironmentLight>(&light.source);
  return sky != nullptr && !sky->image.empty() &&
         sky->mapping == EnvironmentLight::Mapping::kLatitudeLongitude &&
         normalize_or(sky->to_world.y, {}).z > kCosineAtAPole;
}

bool has_a_facing(const AreaLight& area) {
  return std::holds_alternative<DiskShape>(area.shape) ||
         std::holds_alternative<RectangleShape>(area.shape);
}

}  // namespace

// A camera's horizon is square to the axis. Many cameras suit both axes. One that is ordinary in a
// Y-up world, being nearly level and not looking steeply upward, keeps the +y that it always had.
// One that looks steeply up y is also a front view of a Z-up world, and tells nothing.
std::optional<UpAxis> guess_up_axis(const Shot& shot) {
  constexpr double kSineOfASlightTilt = 0.26;
  constexpr double kLeastTop = 0.1;
  if (!has_a_view(shot.camera)) return UpAxis::kY;
  const Aim view(shot.camera.look_at - shot.camera.position, shot.camera.up);
  const double roll_about_y = std::abs(view.right.y);
  const double roll_about_z = std::abs(view.right.z);
  const bool may_be_z =
      roll_about_z < roll_about_y + kSineOfALevelRoll && view.up.z > -kSineOfALevelRoll;
  if (!may_be_z) return UpAxis::kY;
  if (std::ranges::any_of(shot.lights, is_a_sky_about_z)) return UpAxis::kZ;

  const bool suits_y = (roll_about_y < kSineOfALevelRoll && view.up.y > -kSineOfALevelRoll) ||
                       (roll_about_y < kSineOfASlightTilt && view.up.y > view.up.z);
  if (suits_y && view.forward.y < kCosineOf45Degrees) return UpAxis::kY;
  const bool is_level_about_z = roll_about_z < kSineOfALevelRoll && view.up.z > kLeastTop;
  const bool seems_z = view.up.z > std::abs(view.up.y) && view.forward.z < kSineOfASlightTilt;
  if (suits_y && seems_z) return std::nullopt;
  return (is_level_about_z && !suits_y) || seems_z ? UpAxis::kZ : UpAxis::kY;
}

void set_up_axis(Shot& shot, UpAxis axis) {
  shot.up_axis = axis;
  if (shot.fog.density == 0) shot.fog.up = zenith_of(axis);
  if (axis == UpAxis::kY) return;
  for (Light& light : shot.lights) {
    auto* sky = std::get_if<EnvironmentLight>(&light.source);
    if (sky != nullptr && sky->image.empty()) sky->to_world = upright_sky(axis, *sky);
  }
}

void turn_defaults(UpAxis axis, Light& light) {
  if (axis == UpAxis::kY) return;
  const Vec3d down{0, 0, -1};
  if (auto* spot = std::get_if<SpotLight>(&light.source)) {
    spot->direction = down;
    spot->up = zenith_of(axis);
  }
  if (auto* sun = std::get_if<DistantLight>(&light.source)) sun->direction = down;
  auto* area = std::get_if<AreaLight>(&light.source);
  if (area == nullptr) return;
  if (auto* disk = std::get_if<DiskShape>(&area->shape)) disk->normal = down;
  if (auto* rectangle = std::get_if<RectangleShape>(&area->shape)) rectangle->edge_v = {0, -1, 0};
}

IdleBearings::IdleBearings(const Light& light) {
  if (const auto* area = std::get_if<AreaLight>(&light.source)) {
    // A spot always has a top of its own, even where it is stretched into a mesh.
    const bool is_a_spot = mesh_of(light) != nullptr && mesh_of(light)->keeps_intensity;
    top = !is_a_spot && !area->beam.has_a_top() && area->beam.ies_up == AreaBeam{}.ies_up;
    beam_axis = area->beam.is_even() && !has_a_facing(*area);
  } else if (const auto* sky = std::get_if<EnvironmentLight>(&light.source)) {
    sky_matrix = sky->image.empty();
  }
}

void IdleBearings::settle(UpAxis axis, const nlohmann::json& stated, Light& light) const {
  if (axis == UpAxis::kY) return;
  if (auto* area = std::get_if<AreaLight>(&light.source)) {
    AreaBeam& beam = area->beam;
    const bool states_top =
        stated.contains("ies_up") || (mesh_of(light) != nullptr && stated.contains("up"));
    if (top && beam.has_a_top() && !states_top) beam.ies_up = zenith_of(axis);
    if (beam_axis && !beam.is_even() && beam.axis == Vec3d{}) beam.axis = {0, 0, -1};
  } else if (auto* sky = std::get_if<EnvironmentLight>(&light.source)) {
    if (sky_matrix && !stated.contains("matrix")) sky->to_world = upright_sky(axis, *sky);
  }
}

void keep_horizon(const CameraSettings& before, UpAxis axis, const nlohmann::json& stated,
                  CameraSettings& camera) {
  constexpr double kRounding = 1e-9;
  const Vec3d zenith = zenith_of(axis);
  if (stated.contains("up") || before.up == zenith || !has_a_view(before) || !has_a_view(camera))
    return;
  const Aim old(before.look_at - before.position, before.up);
  const Aim level(camera.look_at - camera.position, zenith);
  const double steepness = std::abs(dot(level.forward, zenith));
  if (length(level.forward - old.forward) < kRounding || steepness > kCosineAtAPole) return;

  Vec3d up = zenith;
  if (std::abs(dot(old.forward, zenith)) > kCosineAtAPole) {
    // A plan view has no horizon, and must not spin when it is only nudged.
    const bool is_posed_anew = stated.contains("position") && stated.contains("look_at");
    if (!is_posed_anew && steepness > kCosineOf45Degrees) return;
  } else {
    const Aim was_level(old.forward, zenith);
    const double cosine = dot(old.up, was_level.up);
    const double sine = dot(old.up, was_level.right);
    if (cosine < kCosineOf45Degrees) return;  // Its world has some other axis.
    if (std::abs(sine) > kSineOfALevelRoll) up = level.up * cosine + level.right * sine;
  }
  camera.up = up;
  camera.motion.for_each_change([](CameraChange& change) { change.up = {}; });
}

}  // namespace ferry
