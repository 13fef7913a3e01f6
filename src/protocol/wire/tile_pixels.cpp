#include "protocol/wire/tile_pixels.h"

#include "protocol/terms.h"
#include "render/image/exr_tiles.h"

namespace ferry {
namespace {

uint64_t checksum_of(const pb::TilePixels& pixels, uint32_t job) {
  const std::vector<uint32_t> name = {job, pixels.tile(), pixels.samples()};
  const uint64_t flat = hash_bytes(bytes_of(pixels.data()), hash_bytes(bytes_of(name)));
  return pixels.deep().empty() ? flat : hash_bytes(bytes_of(pixels.deep()), flat);
}

}  // namespace

TilePixelsEncoder::TilePixelsEncoder(const Shot& shot)
    : layout_(shot), has_deep_(shot.aovs.deep), tile_(image_header(shot, {})) {}

pb::TilePixels TilePixelsEncoder::encode(const TileStateName& name, const TileSums& sums,
                                         const std::set<std::string>& only_channels) {
  tile_.window = sums.rect();
  tile_.allocate();
  develop(layout_, sums, name.samples, tile_);
  if (only_channels.empty()) {
    return tile_pixels(
        name, tile_,
        has_deep_ ? compress_exr_tile(deep_tile(layout_, sums, name.samples)) : Bytes());
  }
  Image some = tile_;
  some.keep_only(only_channels);
  if (some.channels.empty()) throw BadInput("the image has none of those channels");
  return tile_pixels(name, some);
}

pb::TilePixels tile_pixels(const TileStateName& name, const Image& tile, ByteView deep) {
  pb::TilePixels pixels;
  pixels.set_tile(name.tile);
  pixels.set_samples(name.samples);
  pixels.set_data(std::string(text_of(compress_exr_tile(tile))));
  if (!deep.empty()) pixels.set_deep(std::string(text_of(deep)));
  pixels.set_checksum(checksum_of(pixels, job_number(name.job)));
  return pixels;
}

bool is_intact(const pb::TilePixels& pixels, uint32_t job) {
  return pixels.checksum() == checksum_of(pixels, job);
}

}  // namespace ferry
