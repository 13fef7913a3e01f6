#pragma once

#include "base/sampling/sampler.h"
#include "shading/shot/camera_fields.h"
#include "shading/shot/light_fields.h"
#include "shading/shot/material_fields.h"
#include "shading/shot/shot.h"

// The one list of a shot's keys and their limits. The reader, the writer and the checker all walk
// it, so they cannot disagree. tests/system/pictures/test_shots.py holds the guide and the schema
// to it too.
namespace ferry::shot_fields {

inline constexpr double kLeastFrameRate = 1e-3;
inline constexpr double kMostFrameRate = 1e6;

inline Names names_of(ColorSpace) {
  static constexpr std::string_view kNames[] = {"rec709", "acescg"};
  return kNames;
}

inline Names names_of(LightCacheMode) {
  static constexpr std::string_view kNames[] = {"off", "on", "deep"};
  return kNames;
}

inline Names names_of(ExrCompression) {
  static constexpr std::string_view kNames[] = {"auto", "none", "rle",  "zips",
                                                "zip",  "piz",  "dwaa", "dwab"};
  return kNames;
}

inline Names names_of(UpAxis) {
  static constexpr std::string_view kNames[] = {"y", "z"};
  return kNames;
}

void describe(Is<FogSettings> auto& fog, auto& field) {
  field("density", fog.density, {0});
  field("color", fog.color, kShare);
  field("anisotropy", fog.anisotropy, {-0.95, 0.95});
  field("height", fog.height, {});
  field("falloff", fog.falloff, {0});
  field("up", fog.up, {});
}

void describe(Is<ExrSettings> auto& exr, auto& field) {
  unless_usual(field, "parts", exr.parts, false);
  unless_usual(field, "compression", exr.compression, ExrCompression::kFastest);
  field("frame", exr.frame, {});
  field("rate", exr.rate, {kLeastFrameRate, kMostFrameRate});
  field("shutter", exr.shutter, kShare);
  field("source", exr.source, {});
}

void describe(Is<Shot> auto& shot, auto& field) {
  std::array resolution = {shot.width, shot.height};
  field("resolution", resolution, {1, kMaxResolution});
  if constexpr (!std::is_const_v<std::remove_reference_t<decltype(shot)>>) {
    shot.width = resolution[0];
    shot.height = resolution[1];
  }
  field("spp", shot.samples, {1, kMaxSamples});
  field("bounces", shot.bounces, {0, kMaxBounces});
  field("hair_bounces", shot.hair_bounces, {0, kMaxHairBounces});
  field("volume_bounces", shot.volume_bounces, {0, kMaxVolumeBounces});
  field("seed", shot.seed, {0, 0x1p64});
  field("clamp", shot.clamp, kBrightness);
  field("regularize", shot.regularize, {});
  unless_usual(field, "light_cache", shot.light_cache, LightCacheMode::kOff);
  unless_usual(field, "light_cache_paths", shot.light_cache_paths, {},
               {kLeastTrainingPaths, kMaxTrainingPaths});
  field("nested_glass", shot.nested_glass, {});
  field("crop", shot.crop, {0, kMaxResolution});
  field("overscan", shot.overscan, {0, kMaxOverscan});
  field("aovs", shot.aovs, {});
  unless_off(field, "planar_depth", shot.planar_depth, {});
  field("transparent_sky", shot.transparent_sky, {});
  field("half_floats", shot.half_floats, {});
  unless_usual(field, "exr", shot.exr, {});
  field("color_space", shot.color_space, {});
  field("convert_colors", shot.convert_colors, {});
  field("filter", shot.filter, {});
  field("source_shutter", shot.source_shutter, {0});
  unless_usual(field, "source_shutter_open", shot.source_shutter_open, 0);
  unless_usual(field, "source_choices", shot.source_choices, {});
  unless_usual(field, "lacks_motion", shot.lacks_motion, false);
  unless_usual(field, "shutter_range", shot.shutter_range, {0, 1}, kShare);
  unless_usual(field, "fog_is_an_object", shot.fog_is_an_object, false);
  field("up_axis", shot.up_axis, {});
  field("camera", shot.camera, {});
  if (!std::is_const_v<std::remove_reference_t<decltype(shot)>> || shot.fog.density != 0)
    field("fog", shot.fog, {});
  field("lights", shot.lights, {});
  unless_usual(field, "idle_lights", shot.idle_lights, {});
  unless_usual(field, "emitters", shot.emitters, {});
  field("groups", shot.groups, {});
  field("objects", shot.objects, {});
  field("materials", shot.materials, {});
}

}  // namespace ferry::shot_fields
