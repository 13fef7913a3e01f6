#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace ferry {

struct PathLayer;

// The layers that a shot asks for besides the beauty. docs/compositing.md describes them.
struct Aovs {
  // Each layer is off because it takes room in every pixel. Ask for those
  // that a compositor needs, and for these two if the image will be denoised later
  // (journal/fireflies.md). Position is in journal/passes.md, and depth has no entry.
  bool albedo = false;
  bool normal = false;
  bool depth = false;
  // These two let a compositor balance lights and pick out objects with no new render, which was
  // not measured. They are off because every pixel then keeps more sums, or counts for 16 objects.
  // Turn them on for a frame that will be composited. See journal/layers.md.
  bool light_groups = false;
  bool cryptomatte = false;
  // More Cryptomattes, each of which costs as much again. See journal/matte-and-primvar-layers.md.
  bool cryptomatte_material = false;
  bool cryptomatte_asset = false;
  bool cryptomatte_instance = false;
  bool position = false;
  // The three passes add up to the beauty exactly, so that each can be graded alone. They are off
  // because they cost sums, and eight bytes a ray on the wire. Turn them on for a frame that will
  // be composited. See journal/passes.md.
  bool diffuse = false;
  bool specular = false;
  bool emission = false;
  // Motion vectors let a compositor blur a sharp frame. They are off because they cost two sums,
  // and up to 48 bytes for a camera ray in a moving instance. See journal/motion-blur.md.
  bool motion = false;
  // These give a layer the value of the pixel's closest sample, where the flags above give the
  // mean. A defocus or a merge by depth needs that. They are off because their edges are not
  // smoothed. See journal/closest-sample.md.
  bool closest_normal = false;
  bool closest_depth = false;
  bool closest_position = false;
  bool closest_motion = false;
  // The factor on a plate. It is off because a sample that meets a catcher then takes two paths.
  // Laying a shot that has a catcher turns it on. See journal/shadow-catcher.md.
  bool shadow_catcher = false;
  // A deep image lets a compositor put things inside smoke and fur with no new render. It is off
  // because it is a second file, and a pixel then keeps up to 32 depths. See
  // journal/deep-images.md.
  bool deep = false;
  // Light path expressions, as they were written: "direct", "direct_*" or "NAME=EXPRESSION". Each
  // layer costs three sums. See journal/light-paths.md.
  std::vector<std::string> paths;
  // As they were written: "uv", "closest_rest" or "NAME=primvar:dirt" (primvar_layers.h).
  std::vector<std::string> primvars;

  bool has_motion() const { return motion || closest_motion; }
  bool has_passes() const { return diffuse || specular || emission; }
  // Whether the image's channels depend on the groups of its lights.
  bool has_layers_for_groups() const;

  // Takes one item of a shot's list. Throws BadInput if it is no layer's name or definition.
  void add(std::string_view item);
  std::vector<std::string_view> items() const;
};

inline constexpr std::string_view kCatcherLayer = "shadow_catcher";

struct AovFlag {
  std::string_view name;
  bool Aovs::*is_on;
};
inline constexpr AovFlag kAovFlags[] = {
    {"albedo", &Aovs::albedo},
    {"normal", &Aovs::normal},
    {"depth", &Aovs::depth},
    {"position", &Aovs::position},
    {"diffuse", &Aovs::diffuse},
    {"specular", &Aovs::specular},
    {"emission", &Aovs::emission},
    {"light_groups", &Aovs::light_groups},
    {"cryptomatte", &Aovs::cryptomatte},
    {"cryptomatte_material", &Aovs::cryptomatte_material},
    {"cryptomatte_asset", &Aovs::cryptomatte_asset},
    {"cryptomatte_instance", &Aovs::cryptomatte_instance},
    {"motion", &Aovs::motion},
    {kCatcherLayer, &Aovs::shadow_catcher},
    {"closest_normal", &Aovs::closest_normal},
    {"closest_depth", &Aovs::closest_depth},
    {"closest_position", &Aovs::closest_position},
    {"closest_motion", &Aovs::closest_motion},
    {"deep", &Aovs::deep},
};

inline constexpr std::string_view kClosestPrefix = "closest_";
// `closest_depth` gives the layer `depth`. If the shot asks for the mean as well, that layer's name
// has this ending.
inline constexpr std::string_view kMeanSuffix = "_mean";

// Those of the flags, and then those of the expressions and primvars that Ferry has a name for.
std::vector<std::string_view> aov_names();

// The layers whose light is summed by expression, for a shot with these groups of lights. If it has
// any pass, the first two are the diffuse and the specular. Throws BadInput if there are too many,
// or two have one name.
std::vector<PathLayer> path_layers_of(const Aovs& aovs, std::span<const std::string> groups);

}  // namespace ferry
