#pragma once

#include "render/cast/cast.h"

// The shot's own lights are geometry outside the scene, so a shadow ray is tested against them once
// the scene has let it by.
namespace ferry {

// Marks `met` as blocked if one of them is in the way of the ray's leg.
void block_by_shot_lights(const Frame& frame, const ShadowRay& shadow, Hit& met);
// The same, and quicker, for the hits of those casts that are complete.
void block_by_shot_lights(const Frame& frame, std::span<const ShadowRay> shadows,
                          std::span<Cast> casts);

}  // namespace ferry
