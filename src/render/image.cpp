#include "render/image.h"

#include "base/error.h"

namespace ferry {

Image cropped(const Image& image, const PixelRect& rect) {
  const PixelRect& window = image.window;
  FERRY_ASSERT(rect.x0 >= window.x0 && rect.y0 >= window.y0 && rect.x1 <= window.x1 &&
               rect.y1 <= window.y1);
  Image part{image.width, image.height, rect};
  for (const auto& [name, values] : image.channels) {
    std::vector<float>& kept = part.channels[name];
    for (uint32_t y = rect.y0; y < rect.y1; ++y) {
      const float* row = &values[image.place_of(rect.x0, y)];
      kept.insert(kept.end(), row, row + rect.width());
    }
  }
  return part;
}

}  // namespace ferry
