#pragma once

#include "protocol/denoise_plan.h"

namespace ferry {

bool is_black(const Image& image, const std::string& layer);

// Layers that were denoised one by one no longer add up. This changes them as little as it can, so
// that they add up in every way in which the noisy layers do, to the denoised beauty and to each
// other. In each pixel it shares the denoised beauty out among the plan's strands, and then makes
// each layer the sum of its strands. See journal/denoised-layers.md.
void fit_layers_to_beauty(const DenoisePlan& plan, Image& image);

}  // namespace ferry
