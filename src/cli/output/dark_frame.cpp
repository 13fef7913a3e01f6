#include "cli/output/dark_frame.h"

#include <fmt/format.h>

#include <algorithm>

namespace ferry {
namespace {

// A PNG shows this as 2 of 255.
constexpr float kBlack = 0.003f;
constexpr float kMiddleGray = 0.18f;
constexpr size_t kMostPixelsJudged = 1 << 16;

// Of the pixels that show a surface, if there are any, or else of all.
std::vector<float> sample_brightness(const Image& image, bool& shows_a_surface) {
  const auto& [red, green, blue, alpha] = std::tie(image.channels.at("R"), image.channels.at("G"),
                                                   image.channels.at("B"), image.channels.at("A"));
  shows_a_surface = std::ranges::any_of(alpha, [](float share) { return share > 0; });
  std::vector<float> values;
  // The step is odd, so that it does not keep to a few columns.
  const size_t step = alpha.size() / kMostPixelsJudged | 1;
  for (size_t i = 0; i < alpha.size(); i += step) {
    if (alpha[i] > 0 || !shows_a_surface) values.push_back(std::max({red[i], green[i], blue[i]}));
  }
  return values;
}

}  // namespace

std::optional<std::string> explain_dark_frame(const Image& image, const Shot& shot) {
  bool shows_a_surface = false;
  std::vector<float> values = sample_brightness(image, shows_a_surface);
  if (values.empty()) return std::nullopt;
  // The brightest twentieth is left out, so that a small lamp in view does not count.
  const auto bright = values.begin() + std::ssize(values) * 19 / 20;
  std::ranges::nth_element(values, bright);
  if (*bright >= kBlack) return std::nullopt;

  if (shot.camera.exposure == 0) return "the camera's `exposure` is 0";
  if (!shows_a_surface)
    return "the camera sees nothing but a dark sky. Check its `position` and `look_at`";
  if (shot.bounces == 0) return "with `bounces` at 0, only surfaces that emit are lit";
  if (*bright > 0) {
    return fmt::format(
        "its lights are dim. A camera `exposure` of {:.2g} would bring the brighter surfaces to "
        "middle gray",
        shot.camera.exposure * kMiddleGray / *bright);
  }
  return "no light reaches the surfaces in view. The shot may need a light, the camera or the "
         "lights may be inside an object, or an area light may face away";
}

void warn_if_dark(const Image& image, const Shot& shot) {
  if (const std::optional<std::string> reason = explain_dark_frame(image, shot))
    fmt::print(stderr, "warning: the picture is almost all black: {}.\n", *reason);
}

}  // namespace ferry
