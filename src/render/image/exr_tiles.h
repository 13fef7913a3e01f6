#pragma once

#include <mutex>

#include "base/system/file.h"
#include "render/film/tile_grid.h"
#include "render/image/image.h"

// The tiles of a tiled EXR file are compressed one by one, so they can be compressed on different
// machines, and the file can be written in whatever order they arrive.
namespace ferry {

// All of the image, as the data of one tile under ZIP compression.
Bytes compress_exr_tile(const Image& tile);
// Into a rectangle of an image that has the tile's channels. Throws BadInput if it does not fit.
void decompress_exr_tile(ByteView data, const PixelRect& rect, Image& image);

// Writes a tiled EXR file that appears whole or not at all. Each tile starts on its way to the disk
// soon after it is added, so `commit` has little to wait for.
class TiledExrWriter {
 public:
  // Of `header`, only the windows, the names of the channels and the attributes are used.
  TiledExrWriter(const std::filesystem::path& path, const Image& header, uint32_t tile_side);

  // Once for each tile, in any order, from any thread.
  void add(uint32_t tile, ByteView data);
  // After every tile. When this returns, the file has reached the disk.
  void commit();

 private:
  const TileGrid grid_;
  AtomicFile file_;
  uint64_t table_offset_;

  std::mutex mutex_;
  std::vector<uint64_t> offsets_;  // Of each tile in the file, or zero.
  uint64_t end_;
  uint64_t written_back_ = 0;
};

}  // namespace ferry
