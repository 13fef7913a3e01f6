#include "shading/lights/gobo.h"

#include "base/bytes.h"
#include "base/error.h"

namespace ferry {
namespace {

// The first and the last of the texels that filtering blends into a cell.
std::pair<uint32_t, uint32_t> texels_of_cell(uint32_t cell, uint32_t texels) {
  const auto place = [&](uint32_t edge) { return 1.0 * edge * texels / kImageCells - 0.5; };
  return {static_cast<uint32_t>(max(0.0, place(cell))),
          min(static_cast<uint32_t>(max(0.0, std::ceil(place(cell + 1)))), texels - 1)};
}

double mean_of_cell(const TexelImage& image, uint32_t column, uint32_t row) {
  const auto [left, right] = texels_of_cell(column, image.width);
  const auto [top, bottom] = texels_of_cell(row, image.height);
  double sum = 0;
  for (uint32_t y = top; y <= bottom; ++y) {
    for (uint32_t x = left; x <= right; ++x) sum += average(image.at(x, y).color);
  }
  return sum / (right - left + 1) / (bottom - top + 1);
}

}  // namespace

Gobo::Gobo(TexelImage image, const std::string& name) : image_(std::move(image)) {
  for (const uint32_t texel : image_.texels) {
    const Rgb color = decode_texel(image_.format, texel).color;
    if (!is_finite(color) || (image_.format == TexelFormat::kFloat && color.r < 0))
      throw BadInput("{}: a gobo's texels must be finite and not negative", name);
    mean_ += double{color.r} + color.g + color.b;
  }
  mean_ /= 3.0 * static_cast<double>(image_.texels.size());
  for (uint32_t row = 0; row < kImageCells; ++row) {
    for (uint32_t column = 0; column < kImageCells; ++column)
      cell_means_[row][column] = mean_of_cell(image_, column, row);
  }
}

Vec2f Gobo::size() const {
  const Vec2f texels{static_cast<float>(image_.width), static_cast<float>(image_.height)};
  return texels * (2 / min(texels.x, texels.y));
}

Rgb Gobo::color(Vec2f point) const {
  struct Between {
    uint32_t first;
    uint32_t second;
    float share;
  };
  const auto between = [half = static_cast<float>(min(image_.width, image_.height)) / 2](
                           float from_middle, uint32_t size) {
    const auto last = static_cast<float>(size - 1);
    const float place = last / 2 + from_middle * half;
    const float inside = place > 0 ? min(place, last) : 0;
    const uint32_t first = min(static_cast<uint32_t>(inside), size - 1);
    return Between{first, min(first + 1, size - 1), inside - static_cast<float>(first)};
  };
  const Between x = between(point.x, image_.width);
  const Between y = between(-point.y, image_.height);
  const auto in_row = [&](uint32_t row) {
    return image_.at(x.first, row).color * (1 - x.share) + image_.at(x.second, row).color * x.share;
  };
  return in_row(y.first) * (1 - y.share) + in_row(y.second) * y.share;
}

size_t Gobo::resident_bytes() const { return allocated_bytes(image_.texels); }

}  // namespace ferry
