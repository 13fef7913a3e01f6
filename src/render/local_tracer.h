#pragma once

#include "render/film.h"
#include "render/shade.h"
#include "scene/itinerary.h"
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
class LocalTracer final : private TexelSource {
 public:
  LocalTracer(const Frame& frame, const BlobSource& blobs, RegionCache& regions, PageCache& pages);

  void add_sample(Pixel pixel, uint32_t sample, Sum* sums);

  Hit closest_hit(const Ray& ray);
  bool is_occluded(const Ray& ray, float distance);

  const TraceCounts& counts() const { return counts_; }

 private:
  bool read(uint32_t asset, const TexelQuad& quad, Texels& texels) override;
  SiteGeometry geometry_of(Site site);
  // The next site on the itinerary, counted as visited.
  std::optional<SiteGeometry> visit_next(float limit);

  const Frame& frame_;
  const FilmLayout layout_;
  const BlobSource& blobs_;
  RegionCache::Reader regions_;
  PageCache& pages_;
  Itinerary itinerary_;
  TraceCounts counts_;
};

}  // namespace ferry
