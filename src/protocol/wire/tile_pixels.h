#pragma once

#include "protocol/control.pb.h"
#include "store/tile_state.h"

// A tile as its keeper sends it to a client: developed, and compressed as an EXR file holds it. Its
// checksum covers the job's number, the tile's and the count, from the keeper to the client.
namespace ferry {

class TilePixelsEncoder {
 public:
  explicit TilePixelsEncoder(const Shot& shot);

  // `sums` has that many samples of that tile.
  pb::TilePixels encode(const TileStateName& name, const TileSums& sums);

 private:
  const FilmLayout layout_;
  Image tile_;
};

bool is_intact(const pb::TilePixels& pixels, uint32_t job);

}  // namespace ferry
