#pragma once

#include <span>
#include <string_view>

// The keys of a shot that an edit may change and still use what a worker has kept. `view_key` walks
// the shot's own list of keys and leaves out only these, and `terms_of_trails` takes the term of
// each. So a new key makes a new view until it has a row here, and a row must state its term.
namespace ferry {

// What a key can change in the record of a path that meets no light.
enum class TrailTerm {
  kNone,
  kGrid,  // Of anchors, which lights that are far away can bring in.
  kLobeFactors,
  kUnshadedLights,
  kBlockers,
  kReceivers,
  kDarkRows,
};

struct RelitKey {
  consteval RelitKey(std::string_view its_name, TrailTerm its_term)
      : name(its_name), term(its_term) {}

  std::string_view name;
  TrailTerm term;
};

namespace relit_keys {

using enum TrailTerm;

// The first three are lists, whose items are looked at one by one.
inline constexpr RelitKey kOfShot[] = {{"lights", kNone},          {"emitters", kNone},
                                       {"groups", kNone},          {"spp", kNone},
                                       {"clamp", kNone},           {"planar_depth", kNone},
                                       {"transparent_sky", kNone}, {"half_floats", kNone},
                                       {"idle_lights", kNone},     {"exr", kNone}};

// The shot's lights are no part of the scene: shading meets them once a cast is over. That leaves
// `shadowed_by`, whose lists the rays name by their numbers.
inline constexpr RelitKey kOfLight[] = {{"type", kGrid},
                                        {"position", kGrid},
                                        {"center", kGrid},
                                        {"radius", kGrid},
                                        {"edge_u", kGrid},
                                        {"edge_v", kGrid},
                                        {"positions", kGrid},
                                        {"triangles", kGrid},
                                        {"diffuse", kLobeFactors},
                                        {"specular", kLobeFactors},
                                        {"casts_shadows", kUnshadedLights},
                                        {"blockers", kBlockers},
                                        {"illuminates", kReceivers},
                                        {"name", kNone},
                                        {"id", kNone},
                                        {"group", kNone},
                                        {"exposure", kNone},
                                        {"temperature", kNone},
                                        {"visible_to_camera", kNone},
                                        {"visible_in_reflections", kNone},
                                        {"visible_in_mirrors", kNone},
                                        {"motion", kNone},
                                        {"dark", kNone},
                                        {"intensity", kNone},
                                        {"irradiance", kNone},
                                        {"radiance", kNone},
                                        {"reflectance", kNone},
                                        {"direction", kNone},
                                        {"normal", kNone},
                                        {"axis", kNone},
                                        {"up", kNone},
                                        {"matrix", kNone},
                                        {"angle", kNone},
                                        {"inner_angle", kNone},
                                        {"outer_angle", kNone},
                                        {"fades_by_angle", kNone},
                                        {"cone_angle", kNone},
                                        {"cone_softness", kNone},
                                        {"focus", kNone},
                                        {"focus_tint", kNone},
                                        {"barn_doors", kNone},
                                        {"barn_softness", kNone},
                                        {"ies", kNone},
                                        {"ies_normalized", kNone},
                                        {"ies_up", kNone},
                                        {"gobo", kNone},
                                        {"stretches_gobo", kNone},
                                        {"image", kNone},
                                        {"mapping", kNone},
                                        {"mirrored", kNone},
                                        {"shows_ball", kNone},
                                        {"keeps_radiance", kNone},
                                        {"keeps_intensity", kNone},
                                        {"keeps_power", kNone},
                                        {"two_sided", kNone},
                                        {"opaque", kNone},
                                        {"object", kNone},
                                        {"opacity", kNone},
                                        {"slack", kNone},
                                        {"deformation", kNone}};

// For the items of both `emitters` and `groups`.
inline constexpr RelitKey kOfGains[] = {
    {"name", kDarkRows}, {"gain", kDarkRows}, {"tint", kDarkRows}, {"group", kDarkRows}};

inline constexpr std::span<const RelitKey> kAll[] = {kOfShot, kOfLight, kOfGains};

}  // namespace relit_keys
}  // namespace ferry
