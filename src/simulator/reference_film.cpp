#include "simulator/reference_film.h"

#include <tbb/task_arena.h>

#include "protocol/training_digests.h"
#include "render/cache/training.h"
#include "shading/shot/light_cache_shot.h"

namespace ferry::simulator {

ReferenceFilm::ReferenceFilm(std::shared_ptr<const SceneIndex> scene, const BlobSource& blobs,
                             const Shot& shot, const BlobSource& images)
    : regions_(*scene, blobs, kGigabyte),
      pages_(kMegabyte),
      light_cache_(uses_light_cache(shot) ? train({scene, training_shot(shot),
                                                   std::bind_front(&BlobSource::read, &images)},
                                                  blobs)
                                          : nullptr),
      frame_(std::move(scene), shot, std::bind_front(&BlobSource::read, &images), light_cache_),
      tracer_(frame_, blobs, regions_, pages_) {}

std::shared_ptr<const Bytes> ReferenceFilm::train(const Frame& training, const BlobSource& blobs) {
  LocalTracer tracer(training, blobs, regions_, pages_);
  const TileGrid grid = film_tiles(training.shot.window());
  std::vector<uint64_t> digests(grid.count());
  const auto trace = [&](TileSums& sums) {
    tracer.add_samples(0, 1, sums);
    uint32_t tile = 0;
    while (grid.rect(tile) != sums.rect()) ++tile;
    digests[tile] = digest_of_training_tile(encode_tile_state({.tile = tile, .samples = 1}, sums));
  };
  Bytes table = tbb::task_arena(1).execute(
      [&] { return train_light_cache(training.shot, kGigabyte, trace); });
  training_rays_ = tracer.counts().rays;
  return std::make_shared<const Bytes>(with_training_digests(std::move(table), digests));
}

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
  return rays_.emplace(training_rays_ + tracer_.counts().rays - before);
}

}  // namespace ferry::simulator
