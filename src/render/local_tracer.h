#pragma once

#include <functional>

#include "render/cast/ray_caster.h"
#include "render/film/sample_sums.h"
#include "render/shade/shade.h"
#include "scene/page_cache.h"
#include "scene/region_cache.h"

namespace ferry {

struct TraceCounts {
  uint64_t paths = 0;
  uint64_t rays = 0;         // Shadow rays too.
  uint64_t merged_rays = 0;  // Those that started in a top, and not in the map.
  uint64_t texture_bytes = 0;
  std::vector<uint64_t> region_visits;

  void add(const TraceCounts& other);
};

// Whether hot regions are merged under one top. That changes the speed, and never a pixel.
enum class Merging : uint8_t { kOff, kOn };

// The single-machine renderer. It follows whole paths on one thread, and blocks while whatever they
// need is read from disk. The rays of a wave that need the same region wait for each other, so that
// one read serves them all. See journal/rays-by-region.md.
class LocalTracer final : private ShadingSource, private RegionFinder {
 public:
  LocalTracer(const Frame& frame, const BlobSource& blobs, RegionCache& regions, PageCache& pages,
              Merging merging = Merging::kOff);

  // Traces samples [first, end) of each of the tile's pixels, and adds them to its sums.
  void add_samples(uint32_t first, uint32_t end, TileSums& tile);

  Hit closest_hit(const Ray& ray);
  bool is_occluded(const Ray& ray, float distance);
  // For a hit of the last rays that were cast.
  SiteGeometry geometry_of(const Hit& hit) override;

  const TraceCounts& counts() const { return counts_; }

  struct Wave {
    std::span<const PathRay> paths;
    std::span<const Cast> casts;  // Of those.
    std::span<const ShadowRay> shadows;
  };
  // It is shown each wave of `add_samples`, once that has been cast.
  void watch(std::function<void(const Wave&)> watcher) { watcher_ = std::move(watcher); }

 private:
  struct Sink;

  bool is_short_of_memory() const { return regions_.evictions() > 0; }
  size_t paths_at_once() const;
  void release_geometry() override { regions_.release(); }
  void read(std::span<TexelRead> reads) override;
  Texels read_from_disk(const TexelRead& read);
  const ResidentRegion* find(uint32_t region) override;
  uint64_t releases() const override { return regions_.releases(); }
  void report_visits();
  void trace(uint32_t first, uint32_t end, TileSums& tile);
  void run_wave(TileSums& tile);
  void extend_paths(TileSums& tile);
  void cast_all(std::span<Cast> casts, std::span<Cast> more);
  void shade_landings(TileSums& tile);
  Cast cast_alone(Cast cast);

  const Frame& frame_;

  const BlobSource& blobs_;
  RegionCache& cache_;
  RegionCache::Reader regions_;
  PageCache& pages_;
  VisitCounter visits_;
  RayCaster caster_;
  Shader shader_;
  std::vector<PathRay> paths_;
  std::vector<PathRay> next_paths_;
  std::vector<ShadowRay> shadows_;
  std::vector<ShadowRay> next_shadows_;
  std::vector<Cast> casts_;
  std::vector<Cast> shadow_casts_;
  std::vector<RayEnd> ends_;
  SampleSums samples_;
  TraceCounts counts_;
  const Merging merging_;
  uint64_t waves_ = 0;
  std::function<void(const Wave&)> watcher_;
};

}  // namespace ferry
