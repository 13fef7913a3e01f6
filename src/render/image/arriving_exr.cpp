#include "render/image/arriving_exr.h"

#include <tbb/parallel_for.h>

#include "render/image/exr.h"

namespace ferry {

ArrivingExr::ArrivingExr(const std::filesystem::path& path, const Image& image, uint32_t tile_side,
                         bool may_lack_tiles)
    : path_(path), grid_(image.window, tile_side), header_(image.blank({})) {
  header_.window = image.window;
  if (header_.exr.has_usual_form() && !may_lack_tiles) {
    tiled_.emplace(path, header_, tile_side);
  } else {
    spool_.emplace(path);
  }
}

void ArrivingExr::add(uint32_t tile, ByteView data) {
  if (tiled_) return tiled_->add(tile, data);
  spool_->put(tile, data);
}

void ArrivingExr::commit() {
  if (tiled_) return tiled_->commit();
  write_exr_in_bands(header_, grid_.rect(0).height(), path_, [&](Image& band) {
    const auto tile_at = [&](uint32_t x, uint32_t y) {
      return grid_.tile_of({static_cast<uint16_t>(x), static_cast<uint16_t>(y)});
    };
    const PixelRect& rows = band.window;
    tbb::parallel_for(tile_at(rows.x0, rows.y0), tile_at(rows.x1 - 1, rows.y1 - 1) + 1,
                      [&](uint32_t tile) {
                        if (const std::optional<Bytes> data = spool_->take(tile))
                          decompress_exr_tile(*data, grid_.rect(tile), band);
                      });
  });
}

}  // namespace ferry
