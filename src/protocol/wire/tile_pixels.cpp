#include "protocol/wire/tile_pixels.h"

#include "protocol/terms.h"
#include "render/image/exr_tiles.h"

namespace ferry {
namespace {

uint64_t checksum_of(const pb::TilePixels& pixels, uint32_t job) {
  const std::vector<uint32_t> name = {job, pixels.tile(), pixels.samples()};
  return hash_bytes(bytes_of(pixels.data()), hash_bytes(bytes_of(name)));
}

}  // namespace

TilePixelsEncoder::TilePixelsEncoder(const Shot& shot)
    : layout_(shot), tile_(image_header(shot, {})) {}

pb::TilePixels TilePixelsEncoder::encode(const TileStateName& name, const TileSums& sums,
                                         const std::set<std::string>& only_channels) {
  tile_.window = sums.rect();
  tile_.allocate();
  develop(layout_, sums, name.samples, tile_);
  if (only_channels.empty()) return tile_pixels(name, tile_);
  Image some = tile_;
  some.keep_only(only_channels);
  if (some.channels.empty()) throw BadInput("the image has none of those channels");
  return tile_pixels(name, some);
}

pb::TilePixels tile_pixels(const TileStateName& name, const Image& tile) {
  pb::TilePixels pixels;
  pixels.set_tile(name.tile);
  pixels.set_samples(name.samples);
  pixels.set_data(std::string(text_of(compress_exr_tile(tile))));
  pixels.set_checksum(checksum_of(pixels, job_number(name.job)));
  return pixels;
}

bool is_intact(const pb::TilePixels& pixels, uint32_t job) {
  return pixels.checksum() == checksum_of(pixels, job);
}

}  // namespace ferry
