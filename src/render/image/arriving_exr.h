#pragma once

#include "render/image/exr_tiles.h"
#include "render/image/tile_spool.h"

namespace ferry {

// Writes an EXR file from the film's compressed tiles, which come in any order, and never holds the
// whole image. In the usual form they go straight into a tiled file. For any other, and for a deep
// image, they wait on the disk, until `commit` turns them into scan lines, a band at a time.
class ArrivingExr {
 public:
  // Only the header of `image` counts. If it `may_lack_tiles`, the file has scan lines in any form,
  // and those tiles are black.
  ArrivingExr(const std::filesystem::path& path, const Image& image, uint32_t tile_side,
              bool may_lack_tiles = false);

  // The memory that it takes for a file of scan lines.
  static uint64_t most_bytes(const Image& header, uint32_t tile_side, int threads);
  // The least room within which `commit` can keep, for such a file.
  static uint64_t least_bytes(const Image& header, uint32_t tile_side);

  // Once for each tile, from any thread.
  void add(uint32_t tile, ByteView data);
  // When this returns, the file has appeared whole, and has reached the disk.
  void commit(uint64_t room = UINT64_MAX);

 private:
  const std::filesystem::path path_;
  const TileGrid grid_;
  Image header_;
  std::optional<TiledExrWriter> tiled_;
  std::optional<TileSpool> spool_;
};

}  // namespace ferry
