#include "protocol/wire/developing.h"

#include "base/system/activity.h"
#include "protocol/terms.h"
#include "protocol/wire/tile_pixels.h"
#include "render/proof.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

void for_each_tile(std::span<const TileStore::State> states, const Shot& shot,
                   const std::function<void(const TileStateName&, const TileSums&)>& visit) {
  const TileGrid tiles = film_tiles(shot.window());
  const FilmLayout layout(shot);
  for (const TileStore::State& state : states) {
    const TileStateName name = name_of_tile_state(*state);
    if (name.tile >= tiles.count()) throw BadInput("the shot has no tile {}", name.tile);
    TileSums sums(tiles.rect(name.tile), layout);
    add_tile_state(*state, sums);
    visit(name, sums);
  }
}

pb::Response as_they_are(std::span<const TileStore::State> states) {
  pb::Response response;
  for (const TileStore::State& state : states) response.add_states(state->data(), state->size());
  return response;
}

pb::Response as_proofs(std::span<const TileStore::State> states, const pb::ProofOrder& order) {
  const Shot shot = parse_recorded_shot(order.bare_shot(), "the shot of a proof");
  const PreviewEncoder encoder(shot, order.layer(), order.step());
  pb::Response response;
  for_each_tile(states, shot, [&](const TileStateName& name, const TileSums& sums) {
    const std::vector<uint16_t> values = encoder.print(sums, name.samples);
    pb::Proof& proof = *response.add_proofs();
    proof.set_tile(name.tile);
    proof.set_samples(name.samples);
    proof.set_values(values.data(), values.size() * sizeof(uint16_t));
  });
  return response;
}

pb::Response as_pixels(std::span<const TileStore::State> states, const pb::ReadTiles& request) {
  const Shot shot = parse_recorded_shot(request.pixels_of_shot(), "the shot of some tiles");
  TilePixelsEncoder encoder(shot);
  const std::set<std::string> only(request.only_channels().begin(), request.only_channels().end());
  pb::Response response;
  for_each_tile(states, shot, [&](const TileStateName& name, const TileSums& sums) {
    *response.add_pixels() = encoder.encode(name, sums, only);
  });
  return response;
}

}  // namespace

pb::Response develop_states(std::span<const TileStore::State> states,
                            const pb::ReadTiles& request) {
  if (!needs_developing(request)) return as_they_are(states);
  const ScopedActivity doing(Activity::kFilm);
  if (request.has_proof()) return as_proofs(states, request.proof());
  return as_pixels(states, request);
}

}  // namespace ferry
