#include "import/tessellation/displacement.h"

namespace ferry {

double Displacement::texels_across() const {
  const auto texels_of = [](const ImageSource& source) {
    return source.texels > 0 ? source.texels : source.memory / sizeof(uint32_t);
  };
  uint64_t texels = texels_of(image);
  for (const auto& [number, tile] : tiles) texels = max(texels, texels_of(tile));
  return std::sqrt(static_cast<double>(texels));
}

// An image's y runs down, and the rows of a set run up from the bottom of the first.
Displacement::Place Displacement::place_of(Vec2f uv) const {
  constexpr double kMostRows = 899;
  const Vec2f point = binding.transform.point(uv);
  const double column = std::floor(point.x);
  const double row = std::floor(1.0 - point.y);
  if (column >= 0 && column < kUdimColumns && row >= 0 && row < kMostRows) {
    const auto tile = tiles.find(static_cast<UdimNumber>(kFirstUdim + column + row * kUdimColumns));
    if (tile != tiles.end()) {
      return {&tile->second, {point.x - column, point.y + row}, Wrap::kClamp, Wrap::kClamp};
    }
  }
  return {&image, {point.x, point.y}, binding.wrap_u, binding.wrap_v};
}

}  // namespace ferry
