#include "simulator/reference_film.h"

#include "protocol/terms.h"

namespace ferry::simulator {

ReferenceFilm::ReferenceFilm(std::shared_ptr<const SceneIndex> scene, const BlobSource& blobs,
                             const Shot& shot, const BlobSource& images)
    : frame_(std::move(scene), shot, [&](const BlobId& id) { return images.read(id); }),
      regions_(*frame_.scene, blobs, kGigabyte),
      pages_(kMegabyte),
      tracer_(frame_, blobs, regions_, pages_) {}

const TileSums& ReferenceFilm::at(uint32_t tile, uint32_t samples) {
  const PixelRect rect = film_tiles(frame_.shot.window()).rect(tile);
  std::map<uint32_t, TileSums>& states = tiles_[tile];
  states.try_emplace(0, rect, frame_.film);
  auto [first, sums] = *std::prev(states.upper_bound(samples));
  tracer_.add_samples(first, samples, sums);
  return states.try_emplace(samples, std::move(sums)).first->second;
}

uint64_t ReferenceFilm::rays() {
  if (rays_) return *rays_;
  const uint64_t before = tracer_.counts().rays;
  const TileGrid tiles = film_tiles(frame_.shot.window());
  for (uint32_t tile = 0; tile < tiles.count(); ++tile) {
    TileSums sums(tiles.rect(tile), frame_.film);
    tracer_.add_samples(0, frame_.shot.samples, sums);
  }
  return rays_.emplace(tracer_.counts().rays - before);
}

}  // namespace ferry::simulator
