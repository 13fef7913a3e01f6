#pragma once

#include <map>

#include "base/bytes.h"
#include "client/finishing/display_table.h"
#include "render/image/image.h"

namespace ferry {

// What multiplies the light of each of a shot's groups, by name: its gain and tint, and the
// camera's exposure.
using Mix = std::map<std::string, Rgb>;
Mix mix_of(const Shot& shot);

// Equal for two shots that differ in nothing but their mix.
uint64_t hash_without_mix(Shot shot);

// A whole image that a job has given, in which every pixel has a sample.
//
// Light adds up, so a picture that has a layer for each group can be shown in another mix at once.
// That is what a render of the other mix would show, apart from its noise and any `clamp`.
struct Picture {
  uint64_t paths() const { return image.window.area() * samples; }
  // False if that would need the light of a group that was dark, or that has no layer.
  bool can_show(const Mix& wanted) const;
  // Its beauty in that mix, with no layers.
  Picture remixed(const Mix& wanted) const;
  // As 8-bit RGBA in rows. Without a display's table, it is tone-mapped as a PNG file would be.
  std::string develop(const Mix& wanted, const DisplayTable* display) const;

  Image image;
  uint32_t samples = 0;  // That every pixel has.
  Mix mix;               // In which it was rendered.
};

}  // namespace ferry
