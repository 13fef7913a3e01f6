#pragma once

#include "base/math/colorimetry.h"
#include "shading/shot/field_rules.h"
#include "shading/shot/light_settings.h"

namespace ferry::shot_fields {

inline Names names_of(EnvironmentLight::Mapping) {
  static constexpr std::string_view kNames[] = {"latitude_longitude", "equal_area"};
  return kNames;
}

// Light::source's alternatives, with AreaLight's in the place of the last.
inline constexpr std::string_view kLightTypes[] = {"point",  "spot", "distant",   "environment",
                                                   "sphere", "disk", "rectangle", "mesh"};

void describe(Is<PointLight> auto& light, auto& field) {
  field("position", light.position, required());
  field("intensity", light.intensity, required(kBrightness));
}

void describe(Is<SpotLight> auto& light, auto& field) {
  field("position", light.position, required());
  field("direction", light.direction, {});
  field("intensity", light.intensity, required(kBrightness));
  field("inner_angle", light.inner_angle, {0, 180});
  field("outer_angle", light.outer_angle, {0, 180});
  constexpr bool kIsBeingRead = !std::is_const_v<std::remove_reference_t<decltype(light)>>;
  if (kIsBeingRead || light.radius != 0) field("radius", light.radius, {0});
  if (kIsBeingRead || light.shows_ball) field("shows_ball", light.shows_ball, {});
  const bool is_plain = light.ies.empty() && light.gobo.empty() && light.up == SpotLight{}.up;
  if (!kIsBeingRead && is_plain) return;
  field("ies", light.ies, {});
  field("ies_normalized", light.ies_normalized, {});
  field("gobo", light.gobo, {});
  field("up", light.up, {});
}

void describe(Is<DistantLight> auto& light, auto& field) {
  field("direction", light.direction, {});
  field("irradiance", light.irradiance, required(kBrightness));
  field("angle", light.angle, {0, 180});
}

void describe(Is<EnvironmentLight> auto& light, auto& field) {
  field("radiance", light.radiance, kBrightness);
  field("image", light.image, {});
  field("mapping", light.mapping, {});
  field("matrix", light.to_world, {});
}

void describe(Is<SphereShape> auto& sphere, auto& field) {
  field("center", sphere.center, required());
  field("radius", sphere.radius, kLength);
}

void describe(Is<DiskShape> auto& disk, auto& field) {
  field("center", disk.center, required());
  field("normal", disk.normal, {});
  field("radius", disk.radius, kLength);
}

void describe(Is<RectangleShape> auto& rectangle, auto& field) {
  field("center", rectangle.center, required());
  field("edge_u", rectangle.edge_u, {});
  field("edge_v", rectangle.edge_v, {});
}

void describe(Is<MeshShape> auto& mesh, auto& field) {
  field("positions", mesh.positions, required());
  field("triangles", mesh.triangles, required({0}));
}

void describe(Is<AreaLight> auto& light, auto& field) {
  std::visit([&](auto& shape) { describe(shape, field); }, light.shape);
  field("radiance", light.radiance, required(kBrightness));
  field("reflectance", light.reflectance, kShare);
  field("two_sided", light.two_sided, {});
  if (!std::is_const_v<std::remove_reference_t<decltype(light)>> || !light.opaque)
    field("opaque", light.opaque, {});
}

// All but its "type".
void describe(Is<Light> auto& light, auto& field) {
  field("name", light.name, {});
  field("group", light.group, {});
  std::visit([&](auto& source) { describe(source, field); }, light.source);
  // A shot may have a million lights, so these keys are written only where they change something.
  constexpr bool kIsBeingRead = !std::is_const_v<std::remove_reference_t<decltype(light)>>;
  if (kIsBeingRead || light.exposure != 0) field("exposure", light.exposure, {-32, 32});
  field("temperature", light.temperature, {kColdestKelvin, kHottestKelvin});
  if (kIsBeingRead || !light.visible_to_camera)
    field("visible_to_camera", light.visible_to_camera, {});
  if (kIsBeingRead || !light.casts_shadows) field("casts_shadows", light.casts_shadows, {});
  if (kIsBeingRead || !light.visible_in_reflections)
    field("visible_in_reflections", light.visible_in_reflections, {});
  field("illuminates", light.illuminates, {});
  field("shadowed_by", light.shadowed_by, {});
}

void describe(Is<GroupSetting> auto& group, auto& field) {
  field("name", group.name, required());
  field("gain", group.gain, {0});
  field("tint", group.tint, {0});
}

void describe(Is<ObjectSetting> auto& object, auto& field) {
  field("name", object.name, required());
  field("visible", object.visible, {});
  field("visible_to_camera", object.visible_to_camera, {});
  field("holdout", object.holdout, {});
  field("casts_shadows", object.casts_shadows, {});
  field("visible_in_diffuse", object.visible_in_diffuse, {});
  field("visible_in_translucency", object.visible_in_translucency, {});
  field("visible_in_reflections", object.visible_in_reflections, {});
  field("visible_in_refractions", object.visible_in_refractions, {});
  field("visible_in_media", object.visible_in_media, {});
}

}  // namespace ferry::shot_fields
