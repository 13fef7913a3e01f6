#pragma once

#include <string>

#include "base/bytes.h"
#include "shading/texture_binding.h"

namespace ferry {

// A cut-out's coverage at one resolution, a byte a texel. It is resident beside the geometry that
// uses it, so that a ray never waits for a texture to learn whether it hit.
class AlphaMask {
 public:
  static constexpr uint32_t kMaxSide = 1024;

  // Rows from the top. Halves the image until it fits kMaxSide.
  static Bytes encode(uint32_t width, uint32_t height, Bytes coverage);

  // Throws BadInput with `name` if the blob is not a mask.
  AlphaMask(Bytes blob, const std::string& name);
  AlphaMask(const AlphaMask&) = delete;
  AlphaMask& operator=(const AlphaMask&) = delete;

  ByteView blob() const { return blob_; }
  // Of the nearest texel, in [0, 1].
  float coverage(Vec2f point, Wrap wrap_u, Wrap wrap_v) const;

 private:
  Bytes blob_;
  uint32_t width_;
  uint32_t height_;
  ByteView texels_;
};

}  // namespace ferry
