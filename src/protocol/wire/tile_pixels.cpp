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

pb::TilePixels TilePixelsEncoder::encode(const TileStateName& name, const TileSums& sums) {
  return tile_pixels(name, developed(name, sums));
}

pb::TilePixels TilePixelsEncoder::encode_for_denoiser(const TileStateName& name,
                                                      const TileSums& sums) {
  return tile_pixels(name, denoiser_inputs(developed(name, sums)));
}

const Image& TilePixelsEncoder::developed(const TileStateName& name, const TileSums& sums) {
  tile_.window = sums.rect();
  tile_.allocate();
  develop(layout_, sums, name.samples, tile_);
  return tile_;
}

Image denoiser_inputs(Image image) {
  std::set<std::string> read;
  for (const ChannelTriple& layer :
       {color_channels(""), color_channels("albedo"), image.guiding_normals()})
    read.insert(layer.begin(), layer.end());
  std::erase_if(image.channels, [&](const auto& entry) { return !read.contains(entry.first); });
  std::erase_if(image.half_channels, [&](const std::string& name) { return !read.contains(name); });
  return image;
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
