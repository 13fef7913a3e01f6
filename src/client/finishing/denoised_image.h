#pragma once

#include "protocol/denoise_blocks.h"
#include "render/image/arriving_exr.h"

namespace ferry {

// Puts an image together from its plain tiles and the pieces of its denoised blocks, which come in
// any order and from any thread. They wait on the disk, and each tile is finished as soon as it has
// all of them.
class DenoisedImage {
 public:
  // `header` is the plain image's. If it `streams`, the tiles go straight to the EXR file `path`.
  DenoisedImage(const Image& header, DenoiseBlocks blocks, const std::filesystem::path& path,
                bool streams);

  const DenoiseBlocks& blocks() const { return blocks_; }

  // Each is added once. These throw BadInput for data that is not of the right shape.
  void add_plain(uint32_t tile, ByteView data) { add(kPlain, tile, data); }
  void add_piece(uint32_t block, uint32_t tile, ByteView data) { add(block, tile, data); }

  // Once everything has been added, one of these has the result.
  void commit_exr(uint64_t room = UINT64_MAX) { exr_->commit(room); }
  Image& image() { return image_; }

 private:
  static constexpr uint32_t kPlain = UINT32_MAX;

  void add(uint32_t source, uint32_t tile, ByteView data);
  void finish(uint32_t tile);

  const DenoiseBlocks blocks_;
  const TileGrid tiles_;
  Image plain_;  // It has no pixels or attributes.
  Image image_;
  TileSpool spool_;
  std::optional<ArrivingExr> exr_;
  std::vector<std::atomic<uint32_t>> added_;  // For each tile.
};

}  // namespace ferry
