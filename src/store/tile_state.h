#pragma once

#include "base/bytes.h"
#include "render/film/film.h"

// The sum of a tile's samples [0, n), as it is stored and sent. It names itself and its format, and
// carries its own checksum. Two states with the same name are equal, whoever traced them, so copies
// need no agreement and may come from anywhere.
namespace ferry {

struct TileStateName {
  uint64_t job = 0;
  uint32_t tile = 0;
  uint32_t samples = 0;

  friend auto operator<=>(const TileStateName&, const TileStateName&) = default;
};

Bytes encode_tile_state(const TileStateName& name, const TileSums& sums);

// Returns the state's name, or nothing if it fails its checksum.
std::optional<TileStateName> check_tile_state(ByteView state);

// The functions below take a state that has passed that check.
TileStateName name_of_tile_state(ByteView state);

// Returns the same sums under another job's id.
Bytes rename_tile_state(ByteView state, uint64_t job);

// Throws BadInput if it is not of the tile's shape, or of this version's format.
void add_tile_state(ByteView state, TileSums& sums);

}  // namespace ferry
