#pragma once

#include "protocol/denoise.pb.h"
#include "protocol/terms.h"
#include "render/image/image.h"

namespace ferry {

// How an image is divided for denoising on a farm. A block is denoised together with its
// surroundings, which are then dropped. See journal/denoising-on-the-farm.md.
class DenoiseBlocks {
 public:
  static constexpr uint32_t kMostSide = 7;
  // What one denoiser takes at the peak of the largest block, with its libraries.
  static constexpr uint64_t kDenoiserBytes = 208 * kMegabyte;
  // A worker holds an order for no longer than this, and then says that the block is not ready.
  static constexpr std::chrono::seconds kLongestPoll{1};

  // The largest side of a block whose answer is small enough for a gateway.
  static uint32_t most_side(const Shot& shot);

  // This and the methods throw BadInput for a side or a block that there cannot be.
  DenoiseBlocks(const Shot& shot, uint32_t side);

  uint32_t count() const { return blocks_.count(); }
  PixelRect rect(uint32_t block) const;
  PixelRect surroundings(uint32_t block) const;
  // The film's tiles that cover one of those rectangles, in order.
  std::vector<uint32_t> tiles_in(const PixelRect& rect) const;

 private:
  PixelRect window_;
  TileGrid blocks_;
};

}  // namespace ferry
