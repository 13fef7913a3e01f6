#include "scene/alpha_mask.h"

#include "base/formats.h"
#include "base/sections.h"
#include "scene/wrap.h"

namespace ferry {
namespace {

using Size = std::array<uint32_t, 2>;

}  // namespace

Bytes AlphaMask::encode(uint32_t width, uint32_t height, Bytes coverage) {
  FERRY_ASSERT(!coverage.empty() && coverage.size() == size_t{width} * height);
  while (max(width, height) > kMaxSide) {
    const auto at = [&](size_t x, size_t y) {
      return coverage[min<size_t>(y, height - 1) * width + min<size_t>(x, width - 1)];
    };
    Bytes halved;
    for (size_t y = 0; y < height; y += 2) {
      for (size_t x = 0; x < width; x += 2) {
        halved.push_back((at(x, y) + at(x + 1, y) + at(x, y + 1) + at(x + 1, y + 1) + 2) / 4);
      }
    }
    coverage = std::move(halved);
    width = divide_up(width, 2U);
    height = divide_up(height, 2U);
  }
  SectionWriter writer(kMaskTag);
  writer.add_one(Size{width, height});
  writer.add(coverage);
  return std::move(writer).finish();
}

AlphaMask::AlphaMask(Bytes blob, const std::string& name) : blob_(std::move(blob)) {
  SectionReader reader(blob_, kMaskTag, name);
  const Size size = reader.next_one<Size>();
  width_ = size[0];
  height_ = size[1];
  texels_ = reader.next_bytes();
  reader.require(!texels_.empty() && texels_.size() == size_t{width_} * height_,
                 "its size and its texels disagree");
}

float AlphaMask::coverage(Vec2f point, Wrap wrap_u, Wrap wrap_v) const {
  const auto nearest = [](float coordinate, uint32_t size, Wrap wrap) {
    const float place =
        wrap_coordinate(coordinate, wrap == Wrap::kRepeat, wrap == Wrap::kMirror).value *
        static_cast<float>(size);
    return min<size_t>(static_cast<size_t>(place), size - 1);
  };
  const size_t row = nearest(point.y, height_, wrap_v);
  return static_cast<float>(texels_[row * width_ + nearest(point.x, width_, wrap_u)]) / 255;
}

}  // namespace ferry
