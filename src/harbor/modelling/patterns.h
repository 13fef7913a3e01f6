#pragma once

#include "base/texel_image.h"

// What each finish looks like, texel by texel. Colours are pale, as a Look's tint multiplies them.
namespace ferry::harbor::patterns {

struct Texel {
  float u, v;  // In [0, 1).
  float side;  // Of the image, so that a pattern can leave out what would alias.
  uint64_t seed;
  // Noise about 0.5: in large blotches, in fine mottling, and in streaks along v.
  float broad, fine, streaks;
};

Rgba plaster(const Texel& texel);
Rgba limewash(const Texel& texel);
Rgba brick(const Texel& texel);
Rgba ashlar(const Texel& texel);
Rgba roof_tiles(const Texel& texel);
Rgba cobbles(const Texel& texel);
Rgba flagstones(const Texel& texel);
Rgba planks(const Texel& texel);
Rgba steel(const Texel& texel);
Rgba canvas(const Texel& texel);
Rgba scrub(const Texel& texel);
Rgba ripples(const Texel& texel);  // A normal map.

}  // namespace ferry::harbor::patterns
