#pragma once

#include "render/image/image.h"

namespace ferry {

// The name of the part of a file that has R, G, B and A.
inline constexpr std::string_view kBeautyPart = "rgba";

inline constexpr const char* kDenoisedAlpha = "denoised.A";

// Such as `denoised_light_key`.
inline std::string denoised_name_of(const std::string& layer) {
  return std::string(kDenoisedLayer).append("_").append(layer);
}

// Every denoised layer counts as a part of the denoised beauty.
inline bool is_in_layer(std::string_view channel, std::string_view layer) {
  if (!channel.starts_with(layer)) return false;
  channel.remove_prefix(layer.size());
  return channel.starts_with('.') || (layer == kDenoisedLayer && channel.starts_with('_'));
}

}  // namespace ferry
