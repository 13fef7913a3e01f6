#include "client/finishing/display_table.h"

#include <algorithm>

#include "base/math/elementary.h"

namespace ferry {
namespace {

// The nodes are evenly spaced in stops from kDarkest up to 256, and about linearly below it.
constexpr uint32_t kNodes = 97;
constexpr float kDarkest = 1.0f / 256;
constexpr float kNodesPerStop = 6;

float light_at(uint32_t node) {
  return kDarkest * (elementary::exp2(to_float(node) / kNodesPerStop) - 1);
}

float place_of(float light) {
  return min(elementary::log2(1 + clamp(light, 0.0f, 1e6f) / kDarkest) * kNodesPerStop,
             kNodes - 1.001f);
}

}  // namespace

DisplayTable::DisplayTable(const OcioTransform& transform, ColorSpace space) : space_(space) {
  std::vector<Rgb> lights;
  for (uint32_t i = 0; i < kNodes * kNodes * kNodes; ++i) {
    lights.push_back(
        {light_at(i % kNodes), light_at(i / kNodes % kNodes), light_at(i / kNodes / kNodes)});
  }
  Image image{.window = {0, 0, kNodes * kNodes, kNodes}, .color_space = space};
  image.set_colors(color_channels(""), lights);
  nodes_ = transform.view(image).colors;
}

// Tetrahedral interpolation: it steps along the axes in the order of their fractions, and keeps
// grays gray.
Rgb DisplayTable::signal_of(Rgb light) const {
  if (space_ == ColorSpace::kAcescg) light = acescg_from_rec709(light);
  std::array<std::pair<float, uint32_t>, 3> steps;
  uint32_t node = 0;
  for (uint32_t axis = 0, stride = 1; axis < 3; ++axis, stride *= kNodes) {
    const float place = place_of(light[static_cast<int>(axis)]);
    node += whole_part(place) * stride;
    steps[axis] = {place - std::floor(place), stride};
  }
  std::ranges::sort(steps, std::greater());
  Rgb signal = nodes_[node];
  for (const auto& [fraction, stride] : steps) {
    signal += (nodes_[node + stride] - nodes_[node]) * fraction;
    node += stride;
  }
  return signal;
}

}  // namespace ferry
