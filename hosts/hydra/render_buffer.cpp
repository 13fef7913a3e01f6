#include "render_buffer.h"

PXR_NAMESPACE_USING_DIRECTIVE

namespace hd_ferry {

// A depth is left at the far plane, so that the host draws its own guides on top.
bool RenderBuffer::Allocate(const GfVec3i& size, HdFormat format, bool) {
  size_ = size;
  format_ = format;
  const size_t bytes = HdDataSizeOfFormat(format) * size[0] * size[1];
  values_.assign((bytes + sizeof(float) - 1) / sizeof(float), format == HdFormatFloat32 ? 1 : 0);
  shown_ = nullptr;
  return true;
}

void* RenderBuffer::Map() {
  ++mappers_;
  return values_.data();
}

void RenderBuffer::show(const std::shared_ptr<const Picture>& picture, const GfRect2i& window) {
  if (picture == shown_ && window == window_) return;
  if (!picture || window != window_) std::fill(values_.begin(), values_.end(), 0);
  shown_ = picture;
  window_ = window;
  if (!picture) return;
  const GfRect2i part = window.GetIntersection(GfRect2i(GfVec2i(0), size_[0], size_[1]));
  for (int64_t y = part.GetMinY(); y <= part.GetMaxY(); ++y) {
    const int64_t row = (y - window.GetMinY()) * picture->height / window.GetHeight();
    for (int64_t x = part.GetMinX(); x <= part.GetMaxX(); ++x) {
      const int64_t column = (x - window.GetMinX()) * picture->width / window.GetWidth();
      std::copy_n(&picture->values[4 * (row * picture->width + column)], 4,
                  &values_[4 * ((size_[1] - 1 - y) * size_[0] + x)]);
    }
  }
}

}  // namespace hd_ferry
