#pragma once

#include "render/shade/texturing.h"

namespace ferry::simulator {

// The model's textures are real, and their pages are fetched, cached and waited for like any
// others.
inline constexpr uint32_t kModelTextures = 1024;
inline constexpr uint32_t kModelTextureSide = 128;

// What a sample of a row of a cell must read before its paths can start. It is the same in every
// frame. A frame of 3840 x 2160 needs about two million pages, as the harbor's `waterfront` does.
TexelRead model_texel_read(Pixel row, uint32_t sample);

}  // namespace ferry::simulator
