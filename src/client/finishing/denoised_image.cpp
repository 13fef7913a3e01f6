#include "client/finishing/denoised_image.h"

namespace ferry {
namespace {

uint64_t spool_key(uint32_t source, uint32_t tile) { return uint64_t{source} << 32 | tile; }

void add_pixels(const Image& piece, Image& tile) {
  const PixelRect& rect = piece.window;
  for (const auto& [name, values] : piece.channels) {
    std::vector<float>& sums = tile.channels.at(name);
    for (uint32_t y = rect.y0; y < rect.y1; ++y) {
      for (uint32_t x = rect.x0; x < rect.x1; ++x)
        sums[tile.place_of(x, y)] += values[piece.place_of(x, y)];
    }
  }
}

}  // namespace

DenoisedImage::DenoisedImage(const Image& header, DenoiseBlocks blocks,
                             const std::filesystem::path& path, bool streams)
    : blocks_(std::move(blocks)),
      tiles_(film_tiles(header.window)),
      plain_(header.blank({})),
      image_(plain_),
      spool_(path),
      added_(tiles_.count()) {
  plain_.attributes.clear();
  image_.window = header.window;
  blocks_.plan().add_outputs(image_);
  if (streams) {
    exr_.emplace(path, image_, kTileSide);
  } else {
    image_.allocate();
  }
}

void DenoisedImage::add(uint32_t source, uint32_t tile, ByteView data) {
  spool_.put(spool_key(source, tile), data);
  if (++added_[tile] == blocks_.blocks_of(tile).size() + 1) finish(tile);
}

// The pieces are added in the order of their blocks, so the bits do not depend on which came first.
void DenoisedImage::finish(uint32_t tile) {
  const auto fill = [&](uint32_t source, Image& pixels) {
    decompress_exr_tile(spool_.take(spool_key(source, tile)).value(), pixels.window, pixels);
  };
  Image whole = plain_.blank(tiles_.rect(tile));
  fill(kPlain, whole);
  blocks_.plan().add_outputs(whole);
  whole.allocate();
  for (const uint32_t block : blocks_.blocks_of(tile)) {
    Image piece = blocks_.blank_piece(block, tile);
    fill(block, piece);
    add_pixels(piece, whole);
  }
  if (exr_) return exr_->add(tile, compress_exr_tile(whole));
  whole.round_halves(whole.window);
  paste(whole, image_);
}

}  // namespace ferry
