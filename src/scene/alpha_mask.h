#pragma once

#include <string>

#include "base/bytes.h"
#include "scene/paged_blob.h"
#include "shading/material/texture_binding.h"

namespace ferry {

// A cut-out's coverage, with every texel of its image. It is kept beside the geometry that uses it,
// so that a ray never waits for another worker to learn whether it hit. So it is stored in tiles,
// which take nothing if they are even, and a bit a texel if they are cut hard.
class AlphaMask {
 public:
  // A threshold counts this many steps from one value of a texel to the next.
  static constexpr uint32_t kThresholdSteps = 1 << 16;

  struct Header {
    uint32_t width = 0;
    uint32_t height = 0;
    uint32_t threshold = 0;
  };

  // Rows from the top. A threshold of zero is none.
  static Bytes encode(uint32_t width, uint32_t height, Bytes coverage, uint32_t threshold = 0);

  // These throw BadInput with `name` if the blob is not a mask.
  AlphaMask(Bytes blob, const std::string& name);
  AlphaMask(PagedBlob blob, const std::string& name);
  AlphaMask(const AlphaMask&) = delete;
  AlphaMask& operator=(const AlphaMask&) = delete;

  // Empty if it is paged.
  ByteView blob() const { return blob_; }
  // In [0, 1], from the four nearest texels. Their blend is cut at the threshold. If there is none,
  // four that are cut hard give the nearest. A paged mask throws what reading a page throws.
  float coverage(Vec2f point, Wrap wrap_u, Wrap wrap_v) const;

 private:
  void read_layout(uint64_t size, const std::string& name);
  uint32_t word(uint64_t offset) const;
  uint8_t byte(uint64_t offset) const;
  uint8_t texel(size_t x, size_t y) const;

  Bytes blob_;
  std::optional<PagedBlob> paged_;
  Header header_;
  bool is_all_hard_ = true;
  uint64_t tiles_ = 0;  // Where these two sections start.
  uint64_t texels_ = 0;
};

}  // namespace ferry
