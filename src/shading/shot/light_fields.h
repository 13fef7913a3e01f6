#pragma once

#include "base/math/colorimetry.h"
#include "shading/shot/field_rules.h"
#include "shading/shot/light_settings.h"

namespace ferry::shot_fields {

inline Names names_of(EnvironmentLight::Mapping) {
  static constexpr std::string_view kNames[] = {"latitude_longitude", "equal_area"};
  return kNames;
}

inline Names names_of(LightBlocker::Shape) {
  static constexpr std::string_view kNames[] = {"box", "card", "window", "range"};
  return kNames;
}

// Light::source's alternatives, with AreaLight's in the place of the last.
inline constexpr std::string_view kLightTypes[] = {"point",  "spot", "distant",   "environment",
                                                   "sphere", "disk", "rectangle", "mesh"};

// A shot may have a million lights, so most keys are written only where they change something.
template <typename Value>
void unless_usual(auto& field, std::string_view key, Value& value,
                  const std::remove_const_t<Value>& usual, Rule rule = {}) {
  if (!std::is_const_v<Value> || value != usual) field(key, value, rule);
}

void describe_focus(auto& beam, auto& field) {
  unless_usual(field, "focus", beam.focus, 0, {0, 1e6});
  unless_usual(field, "focus_tint", beam.focus_tint, {}, {0, 1e6});
}

void describe(Is<DoorSettings> auto& doors, auto& field) {
  unless_usual(field, "barn_doors", doors.angles, DoorSettings{}.angles, {-90, 90});
  unless_usual(field, "barn_softness", doors.softness, {}, {0, 180});
}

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
  unless_usual(field, "radius", light.radius, 0, {0});
  unless_usual(field, "shows_ball", light.shows_ball, false);
  unless_usual(field, "keeps_radiance", light.keeps_radiance, false);
  unless_usual(field, "fades_by_angle", light.fades_by_angle, false);
  describe_focus(light, field);
  describe(light.doors, field);
  const bool is_plain = !light.has_a_top() && light.up == SpotLight{}.up;
  if (!kIsBeingRead && is_plain) return;
  field("ies", light.ies, {});
  field("ies_normalized", light.ies_normalized, {});
  field("gobo", light.gobo, {});
  unless_usual(field, "stretches_gobo", light.stretches_gobo, false);
  field("up", light.up, {});
}

void describe(Is<DistantLight> auto& light, auto& field) {
  field("direction", light.direction, {});
  field("irradiance", light.irradiance, required(kBrightness));
  field("angle", light.angle, {0, 360});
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
  unless_usual(field, "image", rectangle.image, "");
  unless_usual(field, "mirrored", rectangle.mirrored, false);
}

void describe(Is<MeshShape> auto& mesh, auto& field) {
  field("positions", mesh.positions, required());
  field("triangles", mesh.triangles, required({0}));
  unless_usual(field, "object", mesh.object, "");
  unless_usual(field, "opacity", mesh.opacity, 1, kShare);
  unless_usual(field, "slack", mesh.slack, 0, {0});
  unless_usual(field, "deformation", mesh.deformation, {});
  unless_usual(field, "keeps_intensity", mesh.keeps_intensity, false);
}

void describe(Is<AreaLight> auto& light, auto& field) {
  std::visit([&](auto& shape) { describe(shape, field); }, light.shape);
  field("radiance", light.radiance, required(kBrightness));
  field("reflectance", light.reflectance, kShare);
  field("two_sided", light.two_sided, {});
  unless_usual(field, "opaque", light.opaque, true);
  unless_usual(field, "keeps_power", light.keeps_power, false);
  unless_usual(field, "cone_angle", light.beam.cone_angle, 180, {0, 180});
  unless_usual(field, "cone_softness", light.beam.cone_softness, 0, kShare);
  describe_focus(light.beam, field);
  unless_usual(field, "ies", light.beam.ies, "");
  unless_usual(field, "ies_normalized", light.beam.ies_normalized, true);
  if (light.beam.has_a_top()) {
    field("ies_up", light.beam.ies_up, {});  // Its default depends on the scene's axis.
  } else {
    unless_usual(field, "ies_up", light.beam.ies_up, {0, 1, 0});
  }
  unless_usual(field, "axis", light.beam.axis, {});
  describe(light.beam.doors, field);
}

void describe(Is<LightKey> auto& key, auto& field) {
  field("position", key.position, {});
  unless_usual(field, "matrix", key.matrix, {});
}

void describe(Is<LightBlocker> auto& blocker, auto& field) {
  field("shape", blocker.shape, {});
  field("center", blocker.center,
        blocker.shape == LightBlocker::Shape::kRange ? Rule{} : required());
  field("size", blocker.size, {0});
  unless_usual(field, "radius", blocker.radius, 0, {0});
  unless_usual(field, "edge", blocker.edge, 0, {0});
  unless_usual(field, "matrix", blocker.matrix, {});
  unless_usual(field, "rotation", blocker.rotation, {}, {-360, 360});
  unless_usual(field, "density", blocker.density, 1, kShare);
  unless_usual(field, "tint", blocker.tint, {}, {0, 1e6});
  unless_usual(field, "inverted", blocker.inverted, false);
}

// All but its "type".
void describe(Is<Light> auto& light, auto& field) {
  field("name", light.name, {});
  unless_usual(field, "id", light.id, "");
  field("group", light.group, {});
  std::visit([&](auto& source) { describe(source, field); }, light.source);
  unless_usual(field, "exposure", light.exposure, 0, {-32, 32});
  field("temperature", light.temperature, {kColdestKelvin, kHottestKelvin});
  unless_usual(field, "diffuse", light.diffuse, 1, {0, 1e6});
  unless_usual(field, "specular", light.specular, 1, {0, 1e6});
  unless_usual(field, "visible_to_camera", light.visible_to_camera, true);
  unless_usual(field, "casts_shadows", light.casts_shadows, true);
  unless_usual(field, "visible_in_reflections", light.visible_in_reflections, true);
  unless_usual(field, "visible_in_mirrors", light.visible_in_mirrors, true);
  field("illuminates", light.illuminates, {});
  field("shadowed_by", light.shadowed_by, {});
  unless_usual(field, "motion", light.motion, {});
  unless_usual(field, "dark", light.dark, {}, kShare);
  unless_usual(field, "blockers", light.blockers, {});
}

void describe(Is<IdleLight> auto& light, auto& field) {
  unless_usual(field, "name", light.name, "");
  unless_usual(field, "id", light.id, "");
  unless_usual(field, "group", light.group, "");
}

void describe(Is<GroupSetting> auto& group, auto& field) {
  field("name", group.name, required());
  field("gain", group.gain, {0});
  field("tint", group.tint, {0});
}

void describe(Is<EmitterSetting> auto& emitter, auto& field) {
  field("name", emitter.name, required());
  field("gain", emitter.gain, {0});
  field("tint", emitter.tint, {0});
  field("group", emitter.group, {});
}

void describe(Is<ObjectSetting> auto& object, auto& field) {
  field("name", object.name, required());
  field("visible", object.visible, {});
  field("visible_to_camera", object.visible_to_camera, {});
  field("holdout", object.holdout, {});
  field("shadow_catcher", object.shadow_catcher, {});
  field("casts_shadows", object.casts_shadows, {});
  field("visible_in_diffuse", object.visible_in_diffuse, {});
  field("visible_in_translucency", object.visible_in_translucency, {});
  field("visible_in_reflections", object.visible_in_reflections, {});
  field("visible_in_refractions", object.visible_in_refractions, {});
  field("visible_in_media", object.visible_in_media, {});
}

}  // namespace ferry::shot_fields
