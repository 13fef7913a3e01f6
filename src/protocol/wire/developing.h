#pragma once

#include "protocol/control.pb.h"
#include "store/tile_store.h"

namespace ferry {

// Whether the request asks for proofs or pixels, in place of the states themselves.
inline bool needs_developing(const pb::ReadTiles& request) {
  return request.has_proof() || !request.pixels_of_shot().empty();
}

// Answers with tile states in the form that the request asks for. If it needs developing, that is
// too slow to run on the loop.
pb::Response develop_states(std::span<const TileStore::State> states, const pb::ReadTiles& request);

}  // namespace ferry
