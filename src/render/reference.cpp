#include "render/reference.h"

#include <tbb/enumerable_thread_specific.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <chrono>
#include <deque>
#include <mutex>

#include "base/error.h"
#include "base/system/activity.h"
#include "base/system/resources.h"
#include "base/units.h"
#include "render/cache/training.h"
#include "render/film/tile_grid.h"
#include "render/image/allowed_attribute.h"
#include "render/image/arriving_exr.h"
#include "render/image/deep_image.h"
#include "render/image/exr.h"

namespace ferry {
namespace {

constexpr uint64_t kPathsPerTile = 16384;
// A thread waits for each region and page of its paths in turn, so few paths make a short chain.
constexpr uint32_t kPathsPerRun = 32;
// The allowance for code that has not run yet, and for the threads' stacks, tiles and heaps.
constexpr uint64_t kUncountedMemory = 12 * kMegabyte;
constexpr uint64_t kWaveMemory = kMegabyte;          // Each thread has one wave of rays.
constexpr uint64_t kDeepTileMemory = 2 * kMegabyte;  // To develop and compress one.
constexpr uint64_t kLeastCaches = 6 * kMegabyte;
constexpr uint64_t kMostCellBytes = 512 * kMegabyte;  // For the sums of a light cache's training.
// Those allowances are ample for a small frame, so one that needs under this is never refused.
constexpr uint64_t kSmallFrameMemory = 48 * kMegabyte;

// A sanitizer's own memory is resident too, and no --memory is meant to hold that.
#ifdef __has_feature
constexpr bool kIsSanitized = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);
#else
constexpr bool kIsSanitized = false;
#endif

struct Budgets {
  uint64_t regions;
  uint64_t pages;
};

// Threads trace runs of its samples side by side.
struct TileOfACrop {
  TileOfACrop(size_t its_image, const PixelRect& its_rect, uint32_t runs)
      : image(its_image), rect(its_rect), runs_left(runs) {}

  size_t image;
  PixelRect rect;
  uint32_t runs_left;
  std::optional<TileSums> earlier_runs;
  std::mutex mutex;

  // Takes the sums of a run. If it is the last, they become those of the whole tile.
  bool is_finished_by(TileSums& run) {
    const std::lock_guard lock(mutex);
    if (earlier_runs) run.add(*earlier_runs);
    earlier_runs.reset();
    if (--runs_left > 0) earlier_runs = run;
    return runs_left == 0;
  }
};

// A thread still holds one region while it reads the next, so two may be in memory whatever the
// cache is allowed. Returns about the most that two take, with their companions.
uint64_t two_largest_regions(const SceneIndex& scene) {
  std::vector<bool> has_region(scene.regions().size());
  std::vector<bool> has_asset(scene.assets().size());
  uint64_t total = 0;
  for (int pick = 0; pick < 2 && !has_region.empty(); ++pick) {
    std::pair<uint64_t, uint32_t> largest;
    for (uint32_t region = 0; region < has_region.size(); ++region) {
      uint64_t bytes = has_region[region] ? 0 : scene.regions()[region].bytes;
      for (const uint32_t asset : scene.companions(region))
        bytes += has_asset[asset] ? 0 : Companion::served_bytes(scene.assets()[asset].asset);
      largest = std::max(largest, {bytes, region});
    }
    total += largest.first;
    has_region[largest.second] = true;
    for (const uint32_t asset : scene.companions(largest.second)) has_asset[asset] = true;
  }
  return total;
}

uint64_t wave_bytes() { return tbb::this_task_arena::max_concurrency() * kWaveMemory; }

uint32_t tile_side(uint32_t samples, uint64_t most_paths) {
  uint32_t side = 32;
  while (side > 1 && uint64_t{side} * side * samples > most_paths) side /= 2;
  return side;
}

uint64_t deep_bytes(const Shot& shot, const ReferenceOptions& options, int threads) {
  if (!shot.aovs.deep || !options.spares_for_an_exr) return 0;
  return threads * kDeepTileMemory + ArrivingExr::most_bytes(deep_header(image_header(shot, {})),
                                                             tile_side(shot.samples, kPathsPerTile),
                                                             threads);
}

uint64_t writing_bytes(const Shot& shot, const ReferenceOptions& options, int threads) {
  return options.spares_for_an_exr ? exr_writing_bytes(image_header(shot, {}), threads) : 0;
}

// What a render takes besides its caches, its image and what is resident before it begins.
uint64_t working_bytes(const Shot& shot, const ReferenceOptions& options, int threads) {
  return kUncountedMemory + max(threads * kWaveMemory, writing_bytes(shot, options, threads)) +
         options.spare_a_pixel * shot.window().area() + deep_bytes(shot, options, threads);
}

// However little is left, the render goes on: a cache that is too small only costs time.
Budgets share_memory(const Frame& frame, const ReferenceOptions& options, uint64_t spare) {
  const SceneIndex& scene = *frame.scene;
  const uint64_t memory = options.memory - spare;
  // The program, the frame and the image are resident by now.
  const uint64_t fixed = resident_bytes() + working_bytes(frame.shot, options,
                                                          tbb::this_task_arena::max_concurrency());
  // A fifth is slack, for regions that threads still hold and for the allocator.
  const uint64_t caches = max(memory - min(memory, fixed), min(memory / 8, kLeastCaches)) / 5 * 4;
  uint64_t resident = scene.geometry_bytes();
  for (const SceneIndex::AssetRecord& record : scene.assets())
    resident += record.asset.is_paged_mask() ? Companion::served_bytes(record.asset) : 0;
  // Small pages take whole slots.
  const uint64_t all_pages = scene.texture_bytes() * 2 + scene.assets().size() * 16 * kMaxPageBytes;
  const uint64_t regions = min(resident, caches - min(all_pages, caches / 4));
  const uint64_t pages = min(all_pages, max(caches - regions, caches / 4));
  uint64_t room = max(regions, caches - pages);
  // Evicted regions leave holes in the heap, and threads that share their reads have larger waves.
  if (room < resident) room -= min(room / 2, room / 8 + wave_bytes());
  // If those two could not stay, they would be read again for every few rays.
  return {max(room, two_largest_regions(scene) / 8 * 9), pages};
}

double loading_seconds() {
  const ActivitySeconds seconds = sampled_seconds();
  return seconds[static_cast<size_t>(Activity::kLoading)] +
         seconds[static_cast<size_t>(Activity::kPaging)];
}

}  // namespace

// Each thread holds its rays, and regions that the cache may have evicted.
int Reference::affordable_threads(uint64_t memory) const {
  constexpr uint64_t kPerThread = 10 * kMegabyte;
  constexpr uint64_t kAlwaysAfforded = 8;
  return static_cast<int>(min<uint64_t>(most_threads_, max(memory / kPerThread, kAlwaysAfforded)));
}

// The allowances are ample. So it refuses by the part of them that the simplest frame was measured
// to take, and names the whole.
void Reference::require_room_for(const Shot& shot, uint64_t loading_peak, uint64_t finishing) {
  if (kIsSanitized) return;
  const uint64_t pixels = shot.window().area();
  const uint64_t image = image_header(shot, {}).channels.size() * sizeof(float) * pixels;
  const int threads = tbb::this_task_arena::max_concurrency();
  const uint64_t of_threads =
      max(wave_bytes(), min(writing_bytes(shot, options_, threads), 2 * image));
  const uint64_t least = image + max(max(of_threads / 2 + deep_bytes(shot, options_, 1),
                                         options_.spare_a_pixel * pixels / 10 * 9),
                                     finishing);
  leave_room(least);
  const uint64_t resident = resident_bytes();
  if (max(loading_peak, resident + least) <= max(options_.memory, kSmallFrameMemory)) return;

  const auto needed_with = [&](uint64_t memory) {
    const uint64_t working = working_bytes(shot, options_, affordable_threads(memory));
    return kLeastCaches +
           max(loading_peak, resident + image + working + finishing + finishing / 20);
  };
  // More memory brings more threads, which need more again. The figure may be rounded either way.
  uint64_t needed = options_.memory;
  while (needed_with(needed + needed / 50) > needed) needed = needed_with(needed + needed / 50);
  std::string parts = fmt::format("its image takes {}", format_size(image));
  if (const uint64_t deep = deep_bytes(shot, options_, threads); deep > 0)
    parts += fmt::format(", writing its deep image {}", format_size(deep));
  if (finishing > 0) parts += fmt::format(", the denoiser {}", format_size(finishing));
  if (const uint64_t loaded = max(loading_peak, resident); loaded > kSmallFrameMemory)
    parts += fmt::format(", loading its lights, their images and the scene's index {}",
                         format_size(loaded));
  throw BadInput("this frame needs a --memory of at least {}, and has {}: {}",
                 format_size(needed + needed / 100), format_size(options_.memory), parts);
}

uint64_t Reference::leave_room(uint64_t bytes) {
  const auto lacks_room = [&] { return resident_bytes() + bytes > options_.memory; };
  if (lacks_room()) give_back_free_memory();
  if (lacks_room()) {
    regions_.reset();
    pages_.reset();
    give_back_free_memory();
  }
  return options_.memory - min(options_.memory, resident_bytes());
}

void Reference::make_caches(const Frame& frame, uint64_t spare) {
  const SceneIndex& scene = *frame.scene;
  const Budgets budgets = share_memory(frame, options_, spare);
  pages_.emplace(budgets.pages);
  regions_.emplace(scene, blobs_, budgets.regions, &*pages_);
  if (!options_.preload || budgets.regions < scene.geometry_bytes()) return;
  tbb::enumerable_thread_specific<RegionCache::Reader> readers(std::ref(*regions_));
  tbb::parallel_for(size_t{0}, scene.regions().size(),
                    [&](size_t region) { readers.local().get(region); });
}

TrainedCache Reference::train(const Frame& training,
                              const std::function<void(double)>& on_progress) {
  const uint64_t for_cells = min(options_.memory / 4, kMostCellBytes);
  leave_room(for_cells);
  if (!regions_) make_caches(training, for_cells);
  tbb::enumerable_thread_specific<LocalTracer> tracers(std::cref(training), std::cref(blobs_),
                                                       std::ref(*regions_), std::ref(*pages_),
                                                       options_.merging);
  const auto paths = static_cast<double>(training.shot.window().area());
  std::atomic<uint64_t> paths_done = 0;
  const auto trace = [&](TileSums& tile) {
    sample_this_thread();
    const ScopedActivity doing(Activity::kTracing);
    tracers.local().add_samples(0, 1, tile);
    const auto done = static_cast<double>(paths_done += tile.rect().area());
    if (on_progress) on_progress(min(done / paths, 1.0));
  };
  TrainedCache trained{
      std::make_shared<const Bytes>(train_light_cache(training.shot, for_cells, trace))};
  for (const LocalTracer& tracer : tracers) trained.counts.add(tracer.counts());
  return trained;
}

ReferenceResult Reference::render(const Frame& frame, const OnTile& on_tile,
                                  const std::string& deep_exr) {
  const Shot& shot = frame.shot;
  ReferenceResult result{blank_image(shot, frame.scene->id())};
  frame.film.parts().list_names(frame.scene->blob(), result.image);
  add_allowed_attribute(allowed_in(frame.scene->allowed(), frame.shot.lacks_motion), result.image);
  if (!regions_) make_caches(frame);

  const auto start = std::chrono::steady_clock::now();
  const double cpu_at_start = cpu_seconds_used();
  const double loading_at_start = loading_seconds();

  const uint32_t side = tile_side(shot.samples, kPathsPerTile);
  const TileGrid grid(shot.window(), side);
  std::optional<ArrivingExr> deep;
  if (shot.aovs.deep && !deep_exr.empty()) deep.emplace(deep_exr, deep_header(result.image), side);
  tbb::enumerable_thread_specific<LocalTracer> tracers(std::cref(frame), std::cref(blobs_),
                                                       std::ref(*regions_), std::ref(*pages_),
                                                       options_.merging);
  // Tiles are taken in order, so that the threads work near each other and want the same regions.
  std::atomic<uint32_t> next_tile = 0;
  std::atomic<uint64_t> paths_done = 0;
  tbb::parallel_for(
      0U, grid.count(),
      [&](uint32_t) {
        sample_this_thread();
        const ScopedActivity doing(Activity::kTracing);
        const uint32_t number = next_tile++;
        TileSums tile(grid.rect(number), frame.film);
        tracers.local().add_samples(0, shot.samples, tile);
        develop(frame.film, tile, shot.samples, result.image);
        if (deep) deep->add(number, compress_exr_tile(deep_tile(frame.film, tile, shot.samples)));
        const uint64_t done = paths_done += tile.rect().area() * shot.samples;
        if (on_tile) on_tile(result.image, tile.rect(), done);
      },
      tbb::simple_partitioner());

  for (const LocalTracer& tracer : tracers) result.counts.add(tracer.counts());
  result.tracing_seconds =
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  result.tracing_cpu_seconds = cpu_seconds_used() - cpu_at_start;
  result.loading_cpu_seconds = loading_seconds() - loading_at_start;
  if (deep) deep->commit();
  return result;
}

std::vector<Image> Reference::render_crops(const Frame& frame, std::span<const PixelRect> crops,
                                           const std::function<void(double)>& on_progress) {
  const Image header = header_of_both(frame.shot, frame.scene->id());
  std::vector<Image> images;
  for (const PixelRect& crop : crops) images.push_back(header.blank(crop));
  trace_crops(frame, crops, on_progress, [&](size_t crop, const TileSums& sums) {
    develop(frame.film, sums, frame.shot.samples, images[crop]);
  });
  return images;
}

void Reference::trace_crops(const Frame& frame, std::span<const PixelRect> crops,
                            const std::function<void(double)>& on_progress,
                            const std::function<void(size_t crop, const TileSums&)>& on_part) {
  const Shot& shot = frame.shot;
  // What a part forgets depends on the order of its samples, so those stay together.
  const uint32_t run =
      frame.film.parts().forgets() ? shot.samples : min(shot.samples, kPathsPerRun);
  const uint32_t runs_in_a_tile = divide_up(shot.samples, run);
  std::deque<TileOfACrop> tiles;
  for (size_t crop = 0; crop < crops.size(); ++crop) {
    const TileGrid grid(crops[crop], tile_side(shot.samples, kPathsPerRun));
    for (uint32_t tile = 0; tile < grid.count(); ++tile)
      tiles.emplace_back(crop, grid.rect(tile), runs_in_a_tile);
  }
  if (!regions_) make_caches(frame);

  const size_t runs = tiles.size() * runs_in_a_tile;
  std::atomic<size_t> next_run = 0;
  std::atomic<size_t> runs_done = 0;
  tbb::parallel_for(
      size_t{0}, runs,
      [&](size_t) {
        const size_t number = next_run++;
        TileOfACrop& tile = tiles[number / runs_in_a_tile];
        const uint32_t first = number % runs_in_a_tile * run;
        TileSums sums(tile.rect, frame.film);
        LocalTracer(frame, blobs_, *regions_, *pages_)
            .add_samples(first, min(first + run, shot.samples), sums);
        if (tile.is_finished_by(sums)) on_part(tile.image, sums);
        on_progress(static_cast<double>(++runs_done) / static_cast<double>(runs));
      },
      tbb::simple_partitioner());
}

}  // namespace ferry
