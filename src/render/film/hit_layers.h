#pragma once

#include <fmt/format.h>

#include "render/film/contribution.h"
#include "shading/shot/aovs.h"

namespace ferry {

// A layer that describes what a camera ray hit. A shot may ask for the mean of a pixel's samples,
// for the closest sample, or for both.
struct HitLayer {
  bool Aovs::*wants_mean;
  bool Aovs::*wants_closest;  // Null if the layer can only be a mean.
  std::string_view name;
  std::string_view letters;  // One for each channel.
  // A length is a mean over the samples that hit something, and is never stored in half floats.
  bool is_length;
  float (*value)(const FirstHit& hit, int channel);

  bool is_closest_in(const Aovs& aovs) const { return wants_closest && aovs.*wants_closest; }
  std::string name_of_mean(const Aovs& aovs) const {
    return fmt::format("{}{}", name, is_closest_in(aovs) ? kMeanSuffix : "");
  }
};

inline constexpr HitLayer kHitLayers[] = {
    {&Aovs::albedo, nullptr, "albedo", "RGB", false,
     [](const FirstHit& hit, int i) { return hit.albedo[i]; }},
    {&Aovs::normal, &Aovs::closest_normal, "normal", "XYZ", false,
     [](const FirstHit& hit, int i) { return hit.normal[i]; }},
    {&Aovs::depth, &Aovs::closest_depth, "depth", "Z", true,
     [](const FirstHit& hit, int) { return hit.depth; }},
    {&Aovs::position, &Aovs::closest_position, "position", "XYZ", true,
     [](const FirstHit& hit, int i) { return hit.position[i]; }},
    {&Aovs::motion, &Aovs::closest_motion, "motion", "XY", true,
     [](const FirstHit& hit, int i) { return i == 0 ? hit.motion.x : hit.motion.y; }},
};

}  // namespace ferry
