#pragma once

#include "protocol/control.pb.h"
#include "store/tile_state.h"

// Encodes a tile as its keeper sends it to a client: developed, and compressed as in an EXR file.
// An end-to-end checksum covers the pixels, the job's number, the tile's number and the count.
namespace ferry {

class TilePixelsEncoder {
 public:
  explicit TilePixelsEncoder(const Shot& shot);

  // `sums` must be the state that `name` names. If any channels are given, it has no others,
  // and nothing of a deep image.
  pb::TilePixels encode(const TileStateName& name, const TileSums& sums,
                        const std::set<std::string>& only_channels = {});

 private:
  const FilmLayout layout_;
  const bool has_deep_;
  Image tile_;
};

// For a tile that has been developed already. Its deep channels, if any, are compressed too.
pb::TilePixels tile_pixels(const TileStateName& name, const Image& tile, ByteView deep = {});
bool is_intact(const pb::TilePixels& pixels, uint32_t job);

}  // namespace ferry
