#include "client/finishing/halos.h"

#include <algorithm>

#include "render/film/tile_grid.h"

namespace ferry {
namespace {

// A light is this many times as bright as the darkest pixel within `kHaloReach`, or as
// `kDarkestGround`.
constexpr float kLeastContrast = 256;
constexpr float kDarkestGround = 0.03f;
constexpr uint32_t kHaloReach = 8;
// A pixel with less than this share of the brightest near it is no part of that light.
constexpr float kFringe = 0.05f;
// No halo has more of its light than this share. Whatever else is there is real.
constexpr float kMostHalo = 1e-3f;
// The picture is worked on in squares of this side, which bounds the memory.
constexpr uint32_t kHaloSquare = 320;
constexpr uint32_t kHaloContext = 3 * kHaloReach;

PixelRect around(const PixelRect& rect, uint32_t margin, const PixelRect& within) {
  return {max(rect.x0, within.x0 + margin) - margin, max(rect.y0, within.y0 + margin) - margin,
          min(rect.x1 + margin, within.x1), min(rect.y1 + margin, within.y1)};
}

void for_each_pixel(const PixelRect& rect, const auto& visit) {
  for (uint32_t y = rect.y0; y < rect.y1; ++y) {
    for (uint32_t x = rect.x0; x < rect.x1; ++x) visit(x, y);
  }
}

float level_of(Rgb color) { return max(color.r, max(color.g, color.b)); }

// The lights in and around one square of the picture.
class Halos {
 public:
  Halos(const PixelRect& window, const PixelRect& square, std::span<const Rgb> noisy,
        std::span<Rgb> denoised)
      : window_(window),
        square_(square),
        region_(around(square, kHaloContext, window)),
        noisy_(noisy),
        denoised_(denoised),
        near_(region_.area()) {
    for_each_pixel(region_, [&](uint32_t x, uint32_t y) { note_if_a_light(x, y); });
  }

  void remove(const DenoiseAgain& denoise_again) {
    if (lights_.area() == 0) return;
    const PixelRect rect = around(lights_, kHaloContext, region_);
    std::vector<Rgb> again;
    for_each_pixel(rect, [&](uint32_t x, uint32_t y) { again.push_back(painted_out(x, y)); });
    denoise_again(rect, again);
    const Rgb* other = again.data();
    for_each_pixel(rect, [&](uint32_t x, uint32_t y) { darken(x, y, *other++); });
  }

 private:
  // What a pixel knows of the lights within `kHaloReach`.
  struct Near {
    uint32_t distance = UINT32_MAX;
    float peak = 0;
    float ground = 0;  // The darkest level around the nearest one.
  };

  size_t at(uint32_t x, uint32_t y) const { return size_t{y} * window_.width() + x; }
  Near& near(uint32_t x, uint32_t y) {
    return near_[size_t{y - region_.y0} * region_.width() + (x - region_.x0)];
  }

  void note_if_a_light(uint32_t x, uint32_t y) {
    const float level = level_of(denoised_[at(x, y)]);
    if (!(level > kLeastContrast * kDarkestGround)) return;
    const PixelRect pixel{x, y, x + 1, y + 1};
    const auto distance_to = [&](uint32_t u, uint32_t v) {
      return max(max(u, x) - min(u, x), max(v, y) - min(v, y));
    };
    float ground = level;
    float brightest = level;
    for_each_pixel(around(pixel, kHaloReach, window_), [&](uint32_t u, uint32_t v) {
      const float other = level_of(denoised_[at(u, v)]);
      ground = min(ground, other);
      if (distance_to(u, v) <= 3) brightest = max(brightest, other);
    });
    if (level <= kLeastContrast * ground || level < kFringe * brightest) return;
    lights_ = lights_.area() == 0 ? pixel
                                  : PixelRect{min(lights_.x0, x), min(lights_.y0, y),
                                              max(lights_.x1, x + 1), max(lights_.y1, y + 1)};
    for_each_pixel(around(pixel, kHaloReach, region_), [&](uint32_t u, uint32_t v) {
      Near& its = near(u, v);
      its.peak = max(its.peak, level);
      if (distance_to(u, v) < its.distance)
        its = {distance_to(u, v), its.peak, max(ground, kDarkestGround)};
    });
  }

  // The pixel filter gives a light's neighbours some of it, though no sample there may have hit it.
  bool is_lit(uint32_t x, uint32_t y) {
    const Near& its = near(x, y);
    const float least = min(level_of(noisy_[at(x, y)]), level_of(denoised_[at(x, y)]));
    return its.distance <= 1 || (its.distance <= 3 && least > 8 * its.ground);
  }

  Rgb painted_out(uint32_t x, uint32_t y) {
    const Rgb own = noisy_[at(x, y)];
    if (!is_lit(x, y)) return own;
    Rgb sum{};
    float count = 0;
    for_each_pixel(around({x, y, x + 1, y + 1}, 5, region_), [&](uint32_t u, uint32_t v) {
      if (near(u, v).distance <= 2) return;
      sum += denoised_[at(u, v)];
      ++count;
    });
    const float ground = near(x, y).ground;
    const Rgb paint = count > 0 ? sum / count : Rgb{ground, ground, ground};
    return level_of(own) > 2 * level_of(paint) ? paint : own;
  }

  void darken(uint32_t x, uint32_t y, Rgb other) {
    const Near& its = near(x, y);
    const bool is_own = x >= square_.x0 && x < square_.x1 && y >= square_.y0 && y < square_.y1;
    if (!is_own || its.distance > kHaloReach || is_lit(x, y)) return;
    const float fade = min(static_cast<float>(kHaloReach + 1 - its.distance) / 4, 1.0f);
    Rgb& color = denoised_[at(x, y)];
    for (int i = 0; i < 3; ++i)
      color[i] -= fade * clamp(color[i] - other[i], 0.0f, kMostHalo * its.peak);
  }

  const PixelRect window_;
  const PixelRect square_;
  const PixelRect region_;
  const std::span<const Rgb> noisy_;
  const std::span<Rgb> denoised_;
  std::vector<Near> near_;  // For each pixel of the region.
  PixelRect lights_;        // It bounds them.
};

}  // namespace

void remove_halos(const PixelRect& window, std::span<const Rgb> noisy, std::span<Rgb> denoised,
                  const DenoiseAgain& denoise_again) {
  const TileGrid squares(window, kHaloSquare);
  for (uint32_t square = 0; square < squares.count(); ++square)
    Halos(window, squares.rect(square), noisy, denoised).remove(denoise_again);
}

}  // namespace ferry
