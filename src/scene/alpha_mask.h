#pragma once

#include <string>

#include "base/bytes.h"
#include "shading/texture_binding.h"

namespace ferry {

// A cut-out's coverage, with every texel of its image. It is resident beside the geometry that uses
// it, so that a ray never waits for a texture to learn whether it hit. So it is stored in tiles,
// which take nothing if they are even, and a bit a texel if they are cut hard.
class AlphaMask {
 public:
  // Rows from the top.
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
  std::span<const uint32_t> tiles_;
  ByteView texels_;
};

}  // namespace ferry
