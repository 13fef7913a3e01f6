#include "render/image/arriving_exr.h"

#include <tbb/parallel_for.h>

#include "render/image/deep_image.h"
#include "render/image/exr.h"

namespace ferry {
namespace {

uint64_t bytes_of_spool_and_band(const Image& header, uint32_t tile_side) {
  constexpr uint64_t kBytesOfASpooledTile = 64;
  const uint64_t rows = min(rows_in_a_band(header, tile_side), header.window.height());
  return TileGrid(header.window, tile_side).count() * kBytesOfASpooledTile +
         rows * header.window.width() * header.channels.size() * sizeof(float);
}

}  // namespace

ArrivingExr::ArrivingExr(const std::filesystem::path& path, const Image& image, uint32_t tile_side,
                         bool may_lack_tiles)
    : path_(path), grid_(image.window, tile_side), header_(image.blank({})) {
  header_.window = image.window;
  if (header_.exr.has_usual_form() && !may_lack_tiles && !has_deep_channels(header_)) {
    tiled_.emplace(path, header_, tile_side);
  } else {
    spool_.emplace(path);
  }
}

uint64_t ArrivingExr::most_bytes(const Image& header, uint32_t tile_side, int threads) {
  return bytes_of_spool_and_band(header, tile_side) + exr_writing_bytes(header, threads);
}

uint64_t ArrivingExr::least_bytes(const Image& header, uint32_t tile_side) {
  return bytes_of_spool_and_band(header, tile_side) + least_exr_writing_bytes(header);
}

void ArrivingExr::add(uint32_t tile, ByteView data) {
  if (tiled_) return tiled_->add(tile, data);
  spool_->put(tile, data);
}

void ArrivingExr::commit(uint64_t room) {
  if (tiled_) return tiled_->commit();
  const auto fill = [&](Image& band) {
    const auto tile_at = [&](uint32_t x, uint32_t y) {
      return grid_.tile_of({static_cast<uint16_t>(x), static_cast<uint16_t>(y)});
    };
    const PixelRect& rows = band.window;
    tbb::parallel_for(tile_at(rows.x0, rows.y0), tile_at(rows.x1 - 1, rows.y1 - 1) + 1,
                      [&](uint32_t tile) {
                        if (const std::optional<Bytes> data = spool_->get(tile))
                          decompress_exr_tile(*data, grid_.rect(tile), band);
                      });
  };
  const uint32_t rows = grid_.rect(0).height();
  write_exr_in_bands(header_, rows, path_, fill,
                     room - min(room, bytes_of_spool_and_band(header_, rows)));
}

}  // namespace ferry
