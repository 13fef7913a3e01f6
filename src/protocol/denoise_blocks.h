#pragma once

#include "protocol/denoise_plan.h"
#include "protocol/terms.h"

namespace ferry {

// How an image is divided for denoising on a farm. A block is denoised together with the tiles
// around it, and its result fades into its neighbours'. See journal/denoising-on-the-farm.md.
class DenoiseBlocks {
 public:
  static constexpr uint32_t kMostSide = 7;
  // What one denoiser takes at the peak of the largest block, with its libraries.
  static constexpr uint64_t kDenoiserBytes = 208 * kMegabyte;
  // A worker holds an order for no longer than this, and then says that the block is not ready.
  static constexpr std::chrono::seconds kLongestPoll{1};

  // The largest side of a block whose pixels any worker with a denoiser has room for.
  static uint32_t most_side(const Shot& shot, const DenoisePlan& plan);

  // These and the methods throw BadInput for a side or a block that there cannot be.
  DenoiseBlocks(const Shot& shot, const DenoisePlan& plan, uint32_t side);
  DenoiseBlocks(const Shot& shot, const pb::DenoiseBlock& block)
      : DenoiseBlocks(shot, DenoisePlan::of(shot, block.denoising()), block.side()) {}

  const DenoisePlan& plan() const { return plan_; }
  uint32_t count() const { return blocks_.count(); }
  // The pixels that the block's denoiser reads.
  PixelRect surroundings(uint32_t block) const;
  // The film's tiles that cover those, in order.
  std::vector<uint32_t> tiles_read_by(uint32_t block) const;
  // The tiles of which the block's result has a piece, in order.
  std::vector<uint32_t> tiles_of(uint32_t block) const;
  // The blocks whose results have a piece of that tile, in order.
  std::vector<uint32_t> blocks_of(uint32_t tile) const;

  // An image of zeros with the window of that piece, and the denoised channels as floats.
  Image blank_piece(uint32_t block, uint32_t tile) const;
  // Multiplies each pixel by the block's share of it. The shares of a pixel add up to one.
  void fade(uint32_t block, Image& piece) const;

 private:
  PixelRect grown(uint32_t block, uint32_t margin) const;

  DenoisePlan plan_;
  PixelRect window_;
  TileGrid blocks_;
};

}  // namespace ferry
