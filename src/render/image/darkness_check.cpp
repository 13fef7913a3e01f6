#include "render/image/darkness_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <numbers>

#include "render/image/tone_map.h"

namespace ferry {
namespace {

// A PNG shows this as 2 of 255.
constexpr float kBlack = 0.003f;
// A picture is dark unless one pixel in this many is lit, so a small lamp in view does not count.
constexpr uint64_t kOneLitIn = 20;

}  // namespace

void DarknessCheck::add(const Image& piece) {
  const auto& [red, green, blue, alpha] = std::tie(piece.channels.at("R"), piece.channels.at("G"),
                                                   piece.channels.at("B"), piece.channels.at("A"));
  const std::lock_guard lock(mutex_);
  for (size_t i = 0; i < alpha.size() && lit_surfaces_ * kOneLitIn <= pixels_; ++i) {
    const float brightest = std::max({0.0f, red[i], green[i], blue[i]});
    if (brightest >= kBlack) {
      ++(alpha[i] > 0 ? lit_surfaces_ : lit_sky_);
    } else if (alpha[i] > 0) {
      ++dark_surfaces_;
      ++dark_levels_[static_cast<uint16_t>(std::bit_cast<uint32_t>(brightest) >> 16)];
    }
  }
}

bool DarknessCheck::has_seen_enough() const {
  const std::lock_guard lock(mutex_);
  return lit_surfaces_ * kOneLitIn > pixels_;
}

std::string DarknessCheck::warning() const {
  const std::lock_guard lock(mutex_);
  const uint64_t surfaces = lit_surfaces_ + dark_surfaces_;
  if (surfaces > 0 ? lit_surfaces_ * kOneLitIn > surfaces : lit_sky_ > 0) return {};

  std::string warning = "the picture is almost all black: " + likeliest_reason();
  if (fog_density_ > 0) {
    warning += fmt::format(
        " Check the fog too, which stops half of all light within a distance of {:.3g}.",
        std::numbers::ln2 / fog_density_);
  }
  return warning;
}

std::string DarknessCheck::likeliest_reason() const {
  if (exposure_ == 0) return "the camera's `exposure` is 0.";
  if (lit_surfaces_ + dark_surfaces_ == 0)
    return "the camera sees nothing but a dark sky or holdouts. Check its `position` and "
           "`look_at`.";
  if (bounces_ == 0) return "with `bounces` at 0, only surfaces that emit are lit.";
  if (const float level = bright_level(); level > 0) {
    return fmt::format(
        "its lights are dim. A camera `exposure` of {:.3g} would bring the brighter "
        "surfaces to middle gray.",
        exposure_ * kMiddleGray / level);
  }
  return "no light reaches the surfaces in view. The shot may need a light, the camera or the "
         "lights may be inside an object, or an area light may face away.";
}

// Returns the brightness that one surface pixel in kOneLitIn reaches.
float DarknessCheck::bright_level() const {
  uint64_t brighter = lit_surfaces_;
  for (auto level = dark_levels_.rbegin(); level != dark_levels_.rend(); ++level) {
    brighter += level->second;
    if (brighter * kOneLitIn > lit_surfaces_ + dark_surfaces_)
      return std::bit_cast<float>(uint32_t{level->first} << 16);
  }
  return 0;
}

}  // namespace ferry
