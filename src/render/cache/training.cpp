#include "render/cache/training.h"

#include <tbb/parallel_for.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "base/units.h"
#include "render/cache/settling.h"
#include "render/local_tracer.h"
#include "shading/shot/light_cache_shot.h"

namespace ferry {
namespace {

// The places are divided so that threads seldom wait for each other.
constexpr int kShardBits = 7;
constexpr uint32_t kShards = 1 << kShardBits;
constexpr uint32_t kTrainingTileSide = 32;

// The cells of the places from `first` to before `end`. Those from `end` to before `limit` are left
// for a later pass.
struct Shard {
  Shard(uint64_t number, uint32_t sums_per_cell)
      : first(number << (32 - kShardBits)),
        end((number + 1) << (32 - kShardBits)),
        limit(end),
        cells(sums_per_cell) {}

  void add(CacheCell cell, std::span<const Sum> sums, size_t most_rows) {
    const std::lock_guard lock(mutex);
    if (cell.place() < first || cell.place() >= end) return;
    cells.add(cell, sums);
    if (cells.size() <= most_rows) return;
    if (const std::optional<uint32_t> dropped = cells.keep_lowest(most_rows * 3 / 4))
      end = *dropped;
  }
  CellSums take() {
    first = std::exchange(end, limit);
    return std::exchange(cells, CellSums(cells.sums_per_cell()));
  }

  uint64_t first;
  uint64_t end;
  const uint64_t limit;
  CellSums cells;
  std::mutex mutex;
};

}  // namespace

Bytes train_light_cache(const Shot& training, uint64_t memory, const TrainingTracer& trace) {
  const FilmLayout film(training);
  const CellLayout layout(training);
  const TileGrid tiles(training.window(), kTrainingTileSide);
  std::deque<Shard> shards;
  for (uint32_t i = 0; i < kShards; ++i) shards.emplace_back(i, layout.sums_per_cell());
  // A vector may have twice the room that it uses.
  const size_t most_rows =
      max<size_t>(memory / kShards / (2 * shards[0].cells.bytes_per_row()), 64);

  LightCacheBuilder builder(training);
  std::mutex building;
  while (std::ranges::any_of(shards, [](const Shard& one) { return one.first < one.limit; })) {
    // Tiles are taken in order, so that the threads work near each other.
    std::atomic<uint32_t> next_tile = 0;
    tbb::parallel_for(
        0U, tiles.count(),
        [&](uint32_t) {
          TileSums tile(tiles.rect(next_tile++), film);
          trace(tile);
          layout.for_each_record(tile, [&](CacheCell cell, std::span<const Sum> sums) {
            shards[cell.place() >> (32 - kShardBits)].add(cell, sums, most_rows);
          });
        },
        tbb::simple_partitioner());
    tbb::parallel_for(0U, kShards, [&](uint32_t number) {
      const CellSums settled = settle_cells(shards[number].take());
      const std::lock_guard lock(building);
      builder.add(settled);
    });
  }
  return builder.finish();
}

std::shared_ptr<const Bytes> train_small_light_cache(const std::shared_ptr<const FrameCore>& core,
                                                     const Shot& shot, const BlobSource& blobs) {
  constexpr uint64_t kCacheBytes = 512 * kKilobyte;
  if (!uses_light_cache(shot)) return nullptr;
  const Frame frame(core, training_shot(shot));
  const Shot& training = frame.shot;
  RegionCache regions(*frame.scene, blobs, kCacheBytes);
  PageCache pages(kCacheBytes);
  TileSums film(training.window(), frame.film);
  LocalTracer(frame, blobs, regions, pages).add_samples(0, 1, film);
  const CellLayout layout(training);
  CellSums cells(layout.sums_per_cell());
  layout.for_each_record(film,
                         [&](CacheCell cell, std::span<const Sum> sums) { cells.add(cell, sums); });
  LightCacheBuilder builder(training);
  builder.add(settle_cells(std::move(cells)));
  return std::make_shared<const Bytes>(builder.finish());
}

}  // namespace ferry
