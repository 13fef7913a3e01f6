#include "render/local_tracer.h"

#include "base/activity.h"

namespace ferry {

void TraceCounts::add(const TraceCounts& other) {
  paths += other.paths;
  rays += other.rays;
  texture_bytes += other.texture_bytes;
  region_visits.resize(other.region_visits.size());
  for (size_t i = 0; i < region_visits.size(); ++i) region_visits[i] += other.region_visits[i];
}

LocalTracer::LocalTracer(const Frame& frame, const BlobSource& blobs, RegionCache& regions,
                         PageCache& pages)
    : frame_(frame), layout_(frame.shot.aovs), blobs_(blobs), regions_(regions), pages_(pages) {
  counts_.region_visits.resize(frame.scene->regions().size());
}

void LocalTracer::add_sample(Pixel pixel, uint32_t sample, Sum* sums) {
  ++counts_.paths;
  for (std::optional<PathRay> path = start_path(frame_, pixel, sample); path;) {
    const Hit hit = closest_hit(path->ray);
    const std::optional<Scatter> scatter =
        hit.is_triangle() ? shade_triangle(frame_, *path, hit, geometry_of(hit.site), *this)
                          : shade_without_geometry(frame_, *path, hit, *this);
    FERRY_ASSERT(scatter.has_value());
    FilmLayout::add_light(scatter->light, sums);
    if (scatter->first_hit) layout_.add_first_hit(*scatter->first_hit, sums);
    if (scatter->shadow && !is_occluded(scatter->shadow->ray, scatter->shadow->distance)) {
      FilmLayout::add_light(scatter->shadow->light, sums);
    }
    path = scatter->next;
  }
}

Hit LocalTracer::closest_hit(const Ray& ray) {
  ++counts_.rays;
  const TriangleRay prepared(ray);
  Hit hit = intersect_shot_lights(frame_, ray);
  itinerary_.start(frame_.scene->map(), prepared);
  while (const auto geometry = visit_next(hit.distance)) intersect(*geometry, prepared, hit);
  return hit;
}

bool LocalTracer::is_occluded(const Ray& ray, float distance) {
  ++counts_.rays;
  const TriangleRay prepared(ray);
  itinerary_.start(frame_.scene->map(), prepared);
  while (const auto geometry = visit_next(distance)) {
    if (occludes(*geometry, prepared, distance)) return true;
  }
  return false;
}

std::optional<SiteGeometry> LocalTracer::visit_next(float limit) {
  const Site site = itinerary_.next(limit);
  if (site == kNoSite) return std::nullopt;
  ++counts_.region_visits[frame_.scene->map().locate(site).region];
  return geometry_of(site);
}

SiteGeometry LocalTracer::geometry_of(Site site) {
  const SceneMap::Location location = frame_.scene->map().locate(site);
  regions_.release();
  return {site, location.instance, regions_.get(location.region)};
}

bool LocalTracer::read(uint32_t asset, const TexelQuad& quad, Texels& texels) {
  const BlobId& texture = frame_.scene->assets()[asset].asset.blob;
  if (pages_.read(texture, quad, texels)) return true;

  const Doing doing(Activity::kPaging);
  std::array<uint8_t, kMaxPageBytes> buffer;
  const std::span<uint8_t> page(buffer.data(), quad.page.bytes);
  blobs_.read_part(texture, quad.page.offset, page);
  if (!is_intact_page(page, quad.page.offset)) {
    throw BadInput("{}: is corrupt: the texture page at byte {} fails its checksum",
                   blobs_.name_of(texture), quad.page.offset);
  }
  counts_.texture_bytes += page.size();
  pages_.insert(texture, quad.page.offset, page);
  texels = quad.read(page);
  return true;
}

}  // namespace ferry
