#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/math/pixel.h"
#include "shading/color_space.h"
#include "shading/shot/aovs.h"
#include "shading/shot/camera_settings.h"
#include "shading/shot/exr_settings.h"
#include "shading/shot/fog_settings.h"
#include "shading/shot/light_settings.h"
#include "shading/shot/material_override.h"

// What an artist changes between frames. Positions are in the source's own coordinates, in double.
// docs/shots.md describes the JSON form.
namespace ferry {

// The pixels that are rendered beyond each side of the frame: left and right, then above and below.
using Overscan = std::array<uint32_t, 2>;

inline constexpr uint32_t kMaxResolution = 32768;
inline constexpr uint32_t kMaxOverscan = 4096;
inline constexpr uint32_t kMaxBounces = 255;
inline constexpr uint32_t kMaxBouncesWithCatchers = 128;  // A sample has credit for three paths.
inline constexpr uint32_t kMaxHairBounces = 1024;
inline constexpr uint32_t kMaxVolumeBounces = 4096;
inline constexpr uint32_t kUsualHairBounces = 32;
inline constexpr uint32_t kUsualVolumeBounces = 256;
inline constexpr size_t kMaxEmitters = 1'000'000;  // Each triangle of a mesh light is one.
inline constexpr size_t kMaxInfiniteLights = 32;   // Distant lights and environments together.
inline constexpr size_t kMaxGroupSettings = 1024;
inline constexpr size_t kMaxObjectPatterns = 8192;  // In one list.
inline constexpr size_t kMaxMaterialOverrides = 8192;

// In frames. Where nothing gives a shutter, the layer `motion` is for film's usual one.
inline constexpr double kShutterOfVectors = 0.5;
inline constexpr double kSameShutter = 1 + 1e-6;  // One is longer than another by more than this.

inline constexpr uint32_t kLeastTrainingPaths = 256;
inline constexpr uint32_t kMaxTrainingPaths = 1 << 24;

enum class UpAxis { kY, kZ };
enum class LightCacheMode { kOff, kOn, kDeep };

struct Shot {
  CameraSettings camera;
  PixelFilter filter;
  FogSettings fog;
  std::vector<Light> lights;
  uint32_t width = 1280;
  uint32_t height = 720;
  uint32_t samples = 64;
  uint32_t bounces = 8;  // As pbrt's maxdepth: 0 shows what emits, 1 adds direct light.
  // Unless a shot gives these, each is its usual number, or `bounces` if that is more.
  std::optional<uint32_t> hair_bounces;
  std::optional<uint32_t> volume_bounces;
  uint64_t seed = 0;
  // These two remove fireflies, and are off because they bias the image. With both, the whole
  // waterfront had no specks, against 9,054 in a million pixels, and lost 4.6% of its light. A
  // clamp of 10 alone lost 4.2%. Turn them on if indirect light still speckles at the final count
  // of samples. See journal/fireflies.md.
  double clamp = 0;         // The most that one sample's indirect light may add. Zero is no limit.
  bool regularize = false;  // Surfaces are rougher to a path that has been diffused.
  // A light cache ends most paths at their second surface, and `kDeep` also within fur and volumes.
  // It makes an interior clean about ten times sooner, and is off because it biases the image. Turn
  // it on where most of the light has bounced. See journal/light-cache.md and light_cache_shot.h.
  LightCacheMode light_cache = LightCacheMode::kOff;
  std::optional<uint32_t> light_cache_paths;  // That train it. By default the resolution says.
  bool is_training = false;                   // It is a `training_shot`. No text has this.
  std::optional<PixelRect> crop;
  Aovs aovs;
  std::vector<MaterialOverride> materials;
  std::vector<GroupSetting> groups;
  std::vector<ObjectSetting> objects;
  // Overscan gives a compositor pixels beyond the frame, and is off because they must be traced
  // too. Ask for it if the image will be moved, blurred or distorted. See journal/passes.md.
  Overscan overscan{};
  // This leaves the sky out of the colours, and is off because a finished picture should show it.
  // Turn it on to lay the image over another background.
  // journal/passes.md records the need.
  bool transparent_sky = false;
  // Halves make the file and its transfer smaller. They are off
  // because they round, and end at 65,504. Turn them on where size matters more than that. See
  // journal/passes.md.
  bool half_floats = false;
  ExrSettings exr;
  // ACEScg traces light in the space in which studios composite, which converting the image does
  // not equal: one box's red is 1.22, against 0.89. It is off because scenes are in Rec. 709, and
  // it costs a few multiplications a hit. Choose it for a show that works in ACEScg. See
  // journal/colour-spaces.md.
  ColorSpace color_space = ColorSpace::kRec709;
  bool convert_colors = true;  // If not, the scene's and the shot's are in `color_space` already.
  bool planar_depth = false;   // The layer `depth` is measured along the view, and not the ray.
  // Whether an `ior` is that of a solid itself, and not the ratio at its surface. By default the
  // scene says.
  std::optional<bool> nested_glass;
  // Only a scene from an animated file has it: for how many frames that file was followed,
  std::optional<double> source_shutter;
  double source_shutter_open = 0;  // and from how many after the frame's own time.
  // The part of the time that the scene's, camera's and lights' keys span which the picture shows.
  std::array<double, 2> shutter_range{0, 1};
  std::vector<EmitterSetting> emitters;
  // What was chosen from an animated file, such as "camera=/Set/Closeup".
  std::vector<std::string> source_choices;
  bool lacks_motion = false;  // It asked for motion that its scene lacks, and that was allowed.
  std::vector<IdleLight> idle_lights;
  std::optional<UpAxis> up_axis;  // It chooses the defaults of a text that is laid over this shot.
  // Laying a shot turns this on. It is off for the jobs and the prints of 0.2.0 and earlier, which
  // have no fog in front of a holdout, and all their other fog whatever `objects` says. See
  // journal/fog-as-an-object.md.
  bool fog_is_an_object = false;

  // Of a scene's own shot: whether the scene's motion serves only the vectors of a sharp frame.
  bool only_drifts() const { return source_shutter > 0 && shutter_range[1] == 0; }
  // Whether some camera rays may be cast again, for the layer `shadow_catcher`.
  bool catches_shadows() const {
    return aovs.shadow_catcher && std::ranges::any_of(objects, &ObjectSetting::makes_catchers);
  }
  Overscan overscan_in_use() const { return crop ? Overscan{} : overscan; }
  // The pixels to render. Inside Ferry they are counted from the top left of the overscan in use.
  PixelRect window() const {
    return crop.value_or(PixelRect{0, 0, width + 2 * overscan[0], height + 2 * overscan[1]});
  }
};

}  // namespace ferry
