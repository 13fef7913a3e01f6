#pragma once

#include <bitset>

#include "protocol/denoise.pb.h"
#include "render/image/image.h"

namespace ferry {

// What the denoiser reads of a shot's image, and what it adds. By default that is the beauty alone.
struct DenoisePlan {
  // A strand is all the light that is in just these of the plan's layers, which have a bit each. So
  // the strands add up to the beauty, and each layer is the sum of some.
  using Strand = std::bitset<128>;

  // Throws BadInput if the shot's image cannot be denoised as asked.
  static DenoisePlan of(const Shot& shot, const pb::Denoising& asked);

  // Those of the image's channels that are read.
  std::set<std::string> inputs(const Image& header) const;
  // For each channel that is added, the channel from which it is made.
  std::map<std::string, std::string> outputs() const;
  // Adds those channels, with no room yet. Each is a half if the channel that it is made from is.
  void add_outputs(Image& image) const;

  bool is_draft = false;
  bool has_alpha = false;
  std::vector<std::string> layers;  // Of light.
  std::vector<Strand> strands;
};

}  // namespace ferry
