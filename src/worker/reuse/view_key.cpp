#include "worker/reuse/view_key.h"

#include <set>

#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

// No cast reads these, or anything that is made from them. Lights are looked at one by one, below.
constexpr std::string_view kOfNoAccount[] = {
    "lights",       "emitters",        "groups",      "spp",         "clamp",
    "planar_depth", "transparent_sky", "half_floats", "idle_lights", "exr"};

// The shot's lights are no part of the scene: shading meets them once a cast is over. What is left
// is `shadowed_by`, whose lists the rays name by their numbers.
std::string what_casts_see_of(Light light) {
  const Light plain;
  light.name = plain.name;
  light.id = plain.id;
  light.source = plain.source;
  light.motion = plain.motion;
  light.dark = plain.dark;
  light.blockers = plain.blockers;
  light.group = plain.group;
  light.exposure = plain.exposure;
  light.temperature = plain.temperature;
  light.diffuse = plain.diffuse;
  light.specular = plain.specular;
  light.visible_to_camera = plain.visible_to_camera;
  light.visible_in_reflections = plain.visible_in_reflections;
  light.casts_shadows = plain.casts_shadows;
  light.illuminates = plain.illuminates;
  return light_to_json(light);
}

}  // namespace

ViewKey view_key(std::string_view artist, const BlobId& scene, const Shot& shot) {
  BlobHasher hasher;
  hasher.add(bytes_of(BlobId::of(bytes_of(artist)).hex() + scene.hex()));
  hasher.add(bytes_of(shot_to_json_without(shot, kOfNoAccount)));
  std::set<BlobId> seen = {BlobId::of(bytes_of(what_casts_see_of({})))};
  for (const Light& light : shot.lights) {
    const std::string text = what_casts_see_of(light);
    if (seen.insert(BlobId::of(bytes_of(text))).second) hasher.add(bytes_of(text));
  }
  return hasher.id();
}

}  // namespace ferry
