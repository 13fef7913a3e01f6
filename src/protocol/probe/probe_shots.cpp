#include "protocol/probe/probe_shots.h"

#include "shading/shot/shot_fields.h"

namespace ferry {
namespace {

constexpr Rgb kWarm{6, 5, 3};
constexpr Rgb kDim{0.2f, 0.3f, 0.4f};
constexpr Rgb kBeyondRec709{-2, 6, 0.5f};

std::vector<Light> every_kind_of_light(const std::string& sky) {
  using Mapping = EnvironmentLight::Mapping;
  const MeshShape tent{{{2, 3, 3}, {3, 3, 3}, {2, 3.5, 4}, {3, 2.5, 4}},
                       {{0, 1, 2}, {1, 3, 2}, {3, 2, 1}}};
  const Matrix3d turned = Transform::rotate(40, {1, 2, 0}).linear;
  return {
      {"point", PointLight{{-2, 3, 0}, kWarm}},
      {"spot", SpotLight{{2, 4, 0}, {0.2, -1, 0}, kWarm, 15, 50}},
      {"bulb", SpotLight{.position = {0, 5, 0},
                         .intensity = kWarm,
                         .outer_angle = 80,
                         .radius = 2.5,
                         .shows_ball = true}},
      {"sun", DistantLight{{0.6, -0.8, 0}, kDim, 5}},
      {"beam", DistantLight{{0, -0.8, 0.6}, kDim}},
      {"haze", EnvironmentLight{kDim}},
      {"sky", EnvironmentLight{kDim, sky, Mapping::kLatitudeLongitude, turned}},
      {"square sky", EnvironmentLight{kDim, sky, Mapping::kEqualArea}},
      {"sphere", AreaLight{SphereShape{{0, 1.5, -1}, 0.4}, kWarm, kDim}},
      {"disk", AreaLight{DiskShape{{-3, 3, 3}, {0.3, -1, 0}, 0.7}, kWarm}},
      {"clear",
       AreaLight{
           .shape = DiskShape{{1, 2, 1}, {0, -1, 0}, 1.5}, .radiance = kDim, .opaque = false}},
      {"rectangle", AreaLight{RectangleShape{{0, 3, -3.5}, {1.2, 0, 0}, {0, 0.2, 1}}, kWarm}},
      {"mesh", AreaLight{tent, kWarm, kDim, true}},
  };
}

// Groups, links and the settings of objects, in ACEScg.
Shot linked(Shot shot, const std::string& sky, const std::string& ies_profile) {
  shot.color_space = ColorSpace::kAcescg;
  shot.overscan = {1, 2};
  shot.transparent_sky = shot.half_floats = true;
  for (const AovFlag& flag : kAovFlags) shot.aovs.*flag.is_on = true;
  shot.aovs.paths = {"direct_*", "coat", "late=C.+[D'sheen'][O<L.'key'>]"};
  shot.aovs.primvars = {"uv", "closest_rest"};
  shot.planar_depth = true;
  shot.camera.shift = {0.02, -0.01};
  shot.camera.pixel_aspect = 1.1;
  shot.camera.fov = 70;
  shot.camera.fov_axis = CameraSettings::FovAxis::kHorizontal;
  const AreaLight panel{RectangleShape{{0, 3, 1}, {3, 0, 0}, {0, 0, 2}}, kWarm};
  shot.lights = {
      {.source =
           SpotLight{
               {2, 3, 0}, {0, -1, 0}, kWarm * 8, 40, 70, 0.3, ies_profile, sky, {1, 0, 1}, false},
       .group = "key",
       .temperature = 3200,
       .shadowed_by = {{"s*", "!sheet", "lights"}}},
      {.source = panel, .group = "fill", .visible_to_camera = false, .illuminates = {{"!floor"}}},
      {.source = panel, .visible_to_camera = false, .illuminates = {{"floor"}}},
      {.source = AreaLight{SphereShape{{-3, 2, 0}, 0.8}, kBeyondRec709},
       .visible_in_reflections = false},
      {.source = EnvironmentLight{kDim, sky}},
  };
  std::get<SpotLight>(shot.lights[0].source).doors = {{50, 30, 60, 40}, {20, 0, 30, 10}};
  shot.lights[2].visible_in_mirrors = false;
  // The profile serves as a picture that is not square.
  shot.lights.insert(shot.lights.end() - 1, {.source = SpotLight{.position = {-1, 4, 1},
                                                                 .intensity = kWarm * 40,
                                                                 .outer_angle = 50,
                                                                 .gobo = ies_profile,
                                                                 .stretches_gobo = true}});
  using enum LightBlocker::Shape;
  const Matrix3d leaning = Transform::rotate(20, {1, 2, 0}).linear;
  shot.lights.back().blockers = {
      {kBox, {1, 0, 1}, {2, 1, 3}, 0.5, 2, leaning, {}, 0.8f, kDim, true},
      {kCard, {0, 2, 0}, {3, 3, 0}, 0, 1, {}, {80, 10, 5}},
      {kWindow, {0, 4, 0}, {9, 9, 0}, 1, 3, {}, {90, 0, 0}}};
  shot.lights[1].blockers = {{.shape = kRange, .radius = 2, .edge = 4}};
  shot.emitters = {{"*", 1.2f}, {"em*", 3, Rgb{0.5f, 1, 0.7f}, "key"}};
  shot.groups = {{"key", 1.5f, {1, 0.8f, 0.6f}}, {"default", 0.7f}};
  shot.objects = {{.name = "pl*", .visible = false},
                  {.name = "l?a*", .visible_to_camera = false},
                  {.name = "m*", .holdout = true},
                  {.name = "floor", .shadow_catcher = true}};
  return shot;
}

// Every change to a material, in colours that are ACEScg already.
Shot redressed(Shot shot) {
  shot.color_space = ColorSpace::kAcescg;
  shot.convert_colors = false;
  shot.hair_bounces = 1;
  shot.camera.fov_axis = CameraSettings::FovAxis::kShorter;
  shot.lights.front().temperature = 9000;
  // One hides the other, though it is nearer to it than the camera's shadow rays could tell.
  for (const double height : {3.0, 3.000004})
    shot.lights.push_back({.source = AreaLight{DiskShape{{0, height, 1}, {0, 1, 0}, 0.6}, kDim}});
  shot.materials = {{"floor",
                     {{"base_color", kDim},
                      {"metalness", 0.4f},
                      {"roughness", 0.6f},
                      {"specular_weight", 0.8f},
                      {"specular_color", Rgb{0.7f, 0.9f, 0.8f}},
                      {"ior", 1.8f},
                      {"transmission_weight", 0.3f},
                      {"diffuse_transmission", kDim},
                      {"diffuse_weight", 0.9f},
                      {"coat_weight", 0.7f},
                      {"coat_roughness", 0.2f},
                      {"coat_ior", 1.4f},
                      {"coat_darkening", 0.8f},
                      {"coat_absorption", 0.1f},
                      {"coat_color", Rgb{0.9f, 0.8f, 0.7f}},
                      {"sheen_color", kDim},
                      {"sheen_roughness", 0.3f},
                      {"anisotropy", 0.6f},
                      {"coat_anisotropy", 0.4f},
                      {"anisotropy_rotation", 30.0f},
                      {"diffuse_roughness", 0.5f},
                      {"classic_oren_nayar", true},
                      {"schlick_specular", true},
                      {"metal_weight", 0.9f},
                      {"glass_specular_weight", 0.5f},
                      {"glass_specular_color", kDim},
                      {"separate_colors", true},
                      {"metal_color", Rgb{0.9f, 0.4f, 0.1f}},
                      {"fuzz_weight", 0.5f},
                      {"fuzz_color", kDim},
                      {"fuzz_roughness", 0.7f},
                      {"subsurface_weight", 0.6f},
                      {"subsurface_color", Rgb{1, 0.9f, 0.6f}},
                      {"subsurface_radius", 0.2f},
                      {"subsurface_radius_scale", Rgb{1, 0.5f, 0.2f}},
                      {"subsurface_anisotropy", 0.3f},
                      {"glass_color", kDim}}},
                    {"varnish",
                     {{"hair", true},
                      {"hair_color", kDim},
                      {"hair_transmittance", kDim},
                      {"hair_melanin", 0.2f},
                      {"hair_redness", 0.7f},
                      {"hair_eumelanin_color", kDim},
                      {"hair_pheomelanin_color", Rgb{0.9f, 0.8f, 0.7f}},
                      {"hair_roughness", 0.6f},
                      {"hair_radial_roughness", 0.7f},
                      {"hair_tt_scale", 0.9f},
                      {"hair_trt_scale", 1.2f},
                      {"hair_tt_radial_scale", 1.5f},
                      {"hair_trt_radial_scale", 0.8f},
                      {"hair_tilt", 9.0f},
                      {"hair_r_tint", kDim},
                      {"hair_tt_tint", kDim},
                      {"hair_trt_tint", kDim}}},
                    // An instance places this one.
                    {"plastic", {{"subsurface_weight", 1.0f}, {"subsurface_radius", 0.3f}}},
                    // The steps of these two are shorter than a clearance.
                    {"clay", {{"subsurface_weight", 1.0f}, {"subsurface_radius", 1e-12f}}},
                    {"plaster", {{"subsurface_weight", 0.7f}, {"subsurface_radius", 1e-6f}}},
                    {.name = "*", .transmission_color = kDim},
                    {"frosted", {{"thin_walled", true}}}};
  return shot;
}

// The scene is open, so it takes a fog to send enough paths to the floor for a cache to pay.
Shot cached(Shot shot, LightCacheMode mode, uint32_t training_paths) {
  shot.camera = {.position = {-2, 1.5, 2}, .look_at = {0, 1, 0}, .fov = 10};
  shot.fog = {.density = 0.5};
  shot.light_cache = mode;
  shot.light_cache_paths = training_paths;
  return shot;
}

Shot misty(Shot shot) {
  shot.camera.motion = {{{0.2, 0, 0}, {0, 0.1, 0}, {0.1, 0, 0}, 3, 0, 0.02, 1, {0.05, 0}},
                        {{{{0, 0.1, 0}, {0.2, 0, 0}, {0, 0, 0.1}, -2, 0, 0.04, 2, {0, 0.1}}, 0.4}}};
  shot.shutter_range = {0.1, 0.9};
  for (Light& light : shot.lights)
    light.motion = {{{0.2, 0, 0.1}}, {{0, 0.3, 0}, Transform::rotate(40, {1, 1, 0}).linear}};
  AreaLight sail{MeshShape{{{-2, 3, 0}, {1, 3, 0}, {0, 3, 2}}, {{0, 1, 2}}}, kWarm};
  std::get<MeshShape>(sail.shape).deformation = {{{0, 1, 0}, {1, 0, 0}, {}}};
  sail.beam.cone_angle = 50;
  sail.keeps_power = true;
  const SpotLight bulb{.position = {0, 4, 0}, .intensity = kWarm, .keeps_radiance = true};
  const LightKey swollen{.matrix = Transform::scale({3, 1, 2}).linear};
  shot.lights.push_back({.source = sail, .motion = {swollen}, .dark = {{0, 0.4}}});
  shot.lights.push_back({.source = bulb, .motion = {swollen}});
  shot.fog = {0.1, Rgb::gray(0.9f), 0.5f, 0.5, 2, {0.1, 1, 0}};
  shot.materials = {{.name = "*",
                     .values = {{"transmission_weight", 0.5f}},
                     .transmission_color = Rgb{0.3f, 0.6f, 0.9f},
                     .transmission_depth = 0.8f,
                     .volume_density = 8,
                     .volume_emission = Rgb{2, 1, 1},
                     .volume_color = Rgb{0.9f, 0.8f, 1},
                     .volume_anisotropy = -0.3f}};
  shot.volume_bounces = 1;
  return shot;
}

// Beams, an image on a rectangle, and lights that lobes take unequally.
Shot beamed(Shot shot, const std::string& sky, const std::string& ies_profile) {
  const AreaBeam narrow{.cone_angle = 35, .cone_softness = 0.5f, .focus = 3};
  const AreaBeam profiled{.focus = 2,
                          .focus_tint = kDim,
                          .ies = ies_profile,
                          .ies_normalized = false,
                          .ies_up = {1, 0, 1},
                          .axis = {0.3, -1, 0}};
  shot.lights = {
      {.source = AreaLight{.shape = RectangleShape{{0, 2, 1}, {5, 0, 0}, {0, 0, 4}, sky, true},
                           .radiance = kWarm,
                           .opaque = false},
       .diffuse = 0.5f,
       .specular = 2},
      {.source = AreaLight{.shape = DiskShape{{-1, 3, 0}, {0, -1, 0}, 3},
                           .radiance = kWarm,
                           .opaque = false,
                           .beam = narrow}},
      {.source =
           AreaLight{.shape = SphereShape{{2, 4, 0}, 0.5}, .radiance = kWarm, .beam = profiled}},
      {.source = SpotLight{.position = {0, 5, 0},
                           .intensity = kWarm * 8,
                           .outer_angle = 80,
                           .fades_by_angle = true,
                           .focus = 2,
                           .focus_tint = kDim}},
      {.source = DistantLight{{0, 1, 0.2}, kDim, 250}, .specular = 0.5f},
      {.source = AreaLight{MeshShape{{{-3, 3, -2}, {3, 3, -2}, {0, 3, 3}}, {{0, 1, 2}}}, kWarm}},
  };
  for (Light& light : shot.lights) {
    if (auto* area = std::get_if<AreaLight>(&light.source))
      area->beam.doors = {{70, 30, 60, 80}, {20, 25, 30, 10}};
  }
  shot.fog = {.density = 0.02};
  return shot;
}

// Everything is partly glass, and nothing shades the lights.
Shot unshaded(Shot shot) {
  for (Light& light : shot.lights) light.casts_shadows = false;
  shot.materials = {{"*", {{"transmission_weight", 0.6f}}}};
  return shot;
}

// Every kind of ray is scattered, and there is something that each does not see.
Shot partly_seen(Shot shot) {
  shot.fog = {.density = 0.1};
  shot.fog_is_an_object = true;
  shot.materials = {{"*",
                     {{"transmission_weight", 0.3f},
                      {"diffuse_transmission", Rgb::gray(0.5f)},
                      {"diffuse_weight", 0.5f}}}};
  const MeshShape awning{{{-3, 2, -2}, {3, 2, -2}, {0, 0, 3}}, {{0, 1, 2}}, "floor", 0.6f, 0.3f};
  shot.lights.push_back(
      {.source =
           AreaLight{.shape = awning, .radiance = kWarm, .two_sided = true, .opaque = false}});
  shot.emitters = {{"floor", 1.5f}};
  shot.objects = {{.name = "s*", .casts_shadows = false},
                  {.name = "*l*", .visible_in_diffuse = false, .visible_in_refractions = false},
                  {.name = "*r*",
                   .visible_in_translucency = false,
                   .visible_in_reflections = false,
                   .visible_in_media = false},
                  {.name = "fog", .holdout = true}};
  return shot;
}

// Every ray runs through an edge of the stone that is cut out.
Shot along_edges(Shot shot) {
  shot.camera = {
      .position = {2, 2, -0.5}, .look_at = {2, 0, -0.5}, .up = {0, 0, 1}, .orthographic_height = 2};
  shot.filter = {PixelFilter::Shape::kBox, 0};
  shot.width = 1;
  return shot;
}

// A close view of the stones of glass that overlap. In one of two, the frosted stone wins.
Shot overlapping(Shot shot, bool is_nested) {
  shot.camera = {.position = {4.2, 3, -2.4},
                 .look_at = {4.2, 0, -2.4},
                 .up = {0, 0, 1},
                 .orthographic_height = 1.2};
  shot.width = shot.height = 6;
  shot.nested_glass = is_nested;
  if (is_nested) shot.materials = {{"frosted", {{"glass_priority", 1.0f}}}};
  return shot;
}

}  // namespace

std::vector<Shot> probe_shots(const std::string& sky, const std::string& ies_profile) {
  const Shot lens{.camera = {.position = {0.3, 10, 3},
                             .look_at = {0, 0, 0.5},
                             .up = {0.1, 1, 0},
                             .lens_radius = 0.05,
                             .focus_distance = 8},
                  .lights = every_kind_of_light(sky),
                  .width = 32,
                  .height = 24,
                  .samples = 2,
                  .bounces = 6,
                  .seed = 7,
                  .aovs = {true, true, true}};
  Shot coarse = lens;
  coarse.width = 16;
  coarse.height = 12;
  Shot pinhole = lens;
  pinhole.camera = {.position = {-5, 3, 6}, .look_at = {}, .mirrored = true, .exposure = 1.3};
  pinhole.filter = {PixelFilter::Shape::kTriangle, 1};
  pinhole.crop = {12, 8, 20, 16};
  pinhole.clamp = 0.5;
  pinhole.regularize = true;
  pinhole.lights.front().exposure = 0.7f;
  pinhole.lights.back().casts_shadows = false;
  pinhole.lights.front().temperature = 2700;
  Shot plan = pinhole;
  plan.camera = {.position = {1, 9, 1}, .look_at = {}, .orthographic_height = 12};
  plan.camera.near_clip = 8;
  plan.camera.far_clip = 9.3;
  plan.camera.motion = {{.orthographic_height = 1}, {{{.orthographic_height = -1}, 0.5}}};
  plan.fog = {.density = 0.02, .up = {0.2, 1, 0.1}};
  plan.fog_is_an_object = true;
  plan.objects.push_back({.name = "floor", .holdout = true});
  plan.filter = {PixelFilter::Shape::kBox, 0.05};
  return {lens,
          pinhole,
          plan,
          linked(coarse, sky, ies_profile),
          redressed(coarse),
          unshaded(coarse),
          partly_seen(coarse),
          along_edges(lens),
          beamed(coarse, sky, ies_profile),
          overlapping(lens, true),
          overlapping(lens, false),
          cached(coarse, LightCacheMode::kOn, kLeastTrainingPaths),
          cached(coarse, LightCacheMode::kDeep, 2048),
          misty(pinhole)};
}

}  // namespace ferry
