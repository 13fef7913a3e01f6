#pragma once

#include <map>
#include <mutex>

#include "render/image/image.h"

namespace ferry {

// Finds out whether a picture is almost all black, and why. The picture may come in pieces, from
// any threads. Only pixels that show a surface count, unless none does.
class DarknessCheck {
 public:
  explicit DarknessCheck(const Shot& shot)
      : pixels_(shot.window().area()),
        exposure_(shot.camera.exposure),
        bounces_(shot.bounces),
        fog_density_(shot.fog.density) {}

  void add(const Image& piece);
  // Whether the pieces so far are bright enough that the rest need not be added.
  bool has_seen_enough() const;

  // A sentence with the likeliest reason and what to try. Empty unless the picture is dark.
  std::string warning() const;

 private:
  std::string likeliest_reason() const;
  float bright_level() const;

  const uint64_t pixels_;
  const double exposure_;
  const uint32_t bounces_;
  const double fog_density_;

  mutable std::mutex mutex_;
  uint64_t lit_surfaces_ = 0;  // Counts of pixels.
  uint64_t dark_surfaces_ = 0;
  uint64_t lit_sky_ = 0;
  std::map<uint16_t, uint64_t> dark_levels_;  // By the top half of the brightest channel's float.
};

}  // namespace ferry
