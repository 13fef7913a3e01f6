#pragma once

#include "render/film/contribution.h"
#include "shading/shot/aovs.h"

namespace ferry {

// A layer that describes what a camera ray hit.
struct HitLayer {
  std::string name;
  std::string_view letters;  // One for each channel.
  // A length is a mean over the samples that hit something, and is never stored in half floats.
  bool is_length;
  float (*value)(const FirstHit& hit, int channel);
};

// Those for which a shot asks for the mean of a pixel's samples, and for the closest sample.
std::vector<HitLayer> mean_layers_of(const Aovs& aovs);
std::vector<HitLayer> closest_layers_of(const Aovs& aovs);

}  // namespace ferry
