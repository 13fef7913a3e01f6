#pragma once

#include "render/film.h"
#include "render/ray_caster.h"
#include "render/shade.h"
#include "scene/page_cache.h"
#include "scene/region_cache.h"

namespace ferry {

struct TraceCounts {
  uint64_t paths = 0;
  uint64_t rays = 0;  // Shadow rays too.
  uint64_t texture_bytes = 0;
  std::vector<uint64_t> region_visits;

  void add(const TraceCounts& other);
};

// Follows whole paths on one thread, and waits for whatever they need to be read from disk.
class LocalTracer final : private ShadingSource, private RegionGate {
 public:
  LocalTracer(const Frame& frame, const BlobSource& blobs, RegionCache& regions, PageCache& pages);

  // Adds samples [first, end) of each of the tile's pixels, to those before them.
  void add_samples(uint32_t first, uint32_t end, TileSums& tile);

  Hit closest_hit(const Ray& ray);
  bool is_occluded(const Ray& ray, float distance);
  // For a hit of the last rays that were cast.
  SiteGeometry geometry_of(const Hit& hit) override;

  const TraceCounts& counts() const { return counts_; }

 private:
  void release_geometry() override { regions_.release(); }
  void read(std::span<TexelRead> reads) override;
  Texels read_from_disk(const TexelRead& read);
  const ResidentRegion* enter(uint32_t region) override;
  void trace(uint32_t first, uint32_t end, TileSums& tile);
  void run_wave(TileSums& tile);
  void extend_paths(TileSums& tile);
  void settle_shadows(TileSums& tile);
  Cast cast_alone(Cast cast);

  const Frame& frame_;

  const BlobSource& blobs_;
  RegionCache::Reader regions_;
  PageCache& pages_;
  RayCaster caster_;
  Shader shader_;
  std::vector<PathRay> paths_;
  std::vector<ShadowRay> shadows_;
  std::vector<Cast> casts_;
  std::vector<Cast> shadow_casts_;
  std::vector<Landing> landings_;
  TraceCounts counts_;
  size_t paths_at_once_;
};

}  // namespace ferry
