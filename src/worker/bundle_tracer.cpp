#include "worker/bundle_tracer.h"

#include "base/activity.h"

namespace ferry {

BundleTracer::BundleTracer(const StagedJob& job, WorkerNumber self)
    : job_(job),
      frame_(*job.frame),
      map_(frame_.scene->map()),
      self_(self),
      regions_(job.scene->regions),
      visits_(job.routes->workers.size()),
      results_(frame_.shot) {}

TraceOutput BundleTracer::trace(std::span<const Bundle> bundles, const PinnedPages* pinned) {
  const Doing doing(Activity::kTracing);
  pinned_ = pinned;
  for (const Bundle& bundle : bundles) {
    if (bundle.ticket != ticket_) close_ticket();
    ticket_ = bundle.ticket;
    try {
      trace_bundle(bundle);
    } catch (const Error& error) {
      output_.error = error.what();
      output_.error_is_final = error.exit_code() == BadInput::kExitCode;
      output_.runs.push_back({ticket_.home, ticket_, RunKind::kLost, {}});
    }
  }
  close_ticket();
  regions_.let_go();
  output_.visits = visits_.take();
  return std::exchange(output_, {});
}

void BundleTracer::trace_bundle(const Bundle& bundle) {
  for (ByteReader reader(bundle.rays); !reader.empty();) resume(TravellingRay::read(reader));

  const PathRange& range = bundle.starts;
  for (uint32_t index = range.first_path; index < range.first_path + range.paths; ++index) {
    const uint32_t place = index / range.samples;
    const Pixel pixel{static_cast<uint16_t>(range.tile.x0 + place % range.tile.width()),
                      static_cast<uint16_t>(range.tile.y0 + place / range.tile.width())};
    const PathRay path = start_path(frame_, pixel, range.first_sample + index % range.samples);
    if (Hit hit; launch(path, hit)) follow(path, hit, false);
  }
}

void BundleTracer::resume(const TravellingRay& ray) {
  if (ray.is_shadow) return follow(ray.shadow, ray.cursor);
  if (ray.path.bounce > frame_.shot.bounces) throw Failure("a ray has bounced too often");
  Hit hit = ray.hit;
  if (ray.cursor == kNoSite || find_hit(ray.path, hit, ray.cursor))
    follow(ray.path, hit, pinned_ != nullptr);
}

void BundleTracer::follow(PathRay path, Hit hit, bool was_parked) {
  for (;; was_parked = false) {
    if (hit.is_triangle() && route_to(hit.site) != self_) {
      return TravellingRay::write(leaving_for(route_to(hit.site)), path, hit, kNoSite);
    }
    const std::optional<Scatter> scatter = shade(path, hit);
    if (!scatter) return park(path, hit, was_parked);

    const uint32_t held = path_credit(path.bounce, frame_.shot.bounces);
    results_.add_credit(held - (scatter->shadow ? 1 : 0) - (scatter->next ? held - 2 : 0));
    results_.add_light(path.pixel, scatter->light);
    if (scatter->first_hit) results_.add_first_hit(path.pixel, *scatter->first_hit);
    if (scatter->shadow) {
      ++output_.rays;
      follow(*scatter->shadow, kNoSite);
    }
    if (!scatter->next) return;
    path = *scatter->next;
    if (!launch(path, hit)) return;
  }
}

bool BundleTracer::launch(const PathRay& path, Hit& hit) {
  ++output_.rays;
  hit = intersect_shot_lights(frame_, path.ray);
  return find_hit(path, hit, kNoSite);
}

bool BundleTracer::find_hit(const PathRay& path, Hit& hit, Site cursor) {
  const TriangleRay ray(path.ray);
  for (Site site = start_itinerary(ray, hit.distance, cursor); site != kNoSite;
       site = itinerary_.next(hit.distance)) {
    if (const WorkerNumber server = visit(site); server != self_) {
      TravellingRay::write(leaving_for(server), path, hit, site);
      return false;
    }
    intersect(geometry_of(site), ray, hit);
  }
  return true;
}

void BundleTracer::follow(const ShadowRay& shadow, Site cursor) {
  const TriangleRay ray(shadow.ray);
  for (Site site = start_itinerary(ray, shadow.distance, cursor); site != kNoSite;
       site = itinerary_.next(shadow.distance)) {
    if (const WorkerNumber server = visit(site); server != self_) {
      return TravellingRay::write(leaving_for(server), shadow, site);
    }
    if (occludes(geometry_of(site), ray, shadow.distance)) return results_.add_credit(1);
  }
  results_.add_credit(1);
  results_.add_light(shadow.pixel, shadow.light);
}

std::optional<Scatter> BundleTracer::shade(const PathRay& path, Hit& hit) {
  pages_read_.clear();
  if (!hit.is_triangle()) return shade_without_geometry(frame_, path, hit, *this);
  const SiteGeometry geometry = geometry_of(hit.site);
  if (hit.triangle == Hit::kNone) {
    intersect(geometry, TriangleRay(path.ray), hit);
    if (hit.triangle == Hit::kNone) throw Failure("a ray's hit is not in the region that it names");
  }
  return shade_triangle(frame_, path, hit, geometry, *this);
}

void BundleTracer::park(const PathRay& path, const Hit& hit, bool again) {
  const Doing doing(Activity::kPaging);
  if (output_.parked.empty() || output_.parked.back().pages.size() >= ParkedHits::kMaxPages) {
    output_.parked.emplace_back();
  }
  ParkedHits& parked = output_.parked.back();
  if (parked.bundles.empty() || parked.bundles.back().ticket != ticket_)
    parked.bundles.push_back({ticket_});
  TravellingRay::write(parked.bundles.back().rays, path, hit, kNoSite);
  parked.insistent |= again;
  for (const auto& [page, was_there] : pages_read_) {
    if (again || !was_there) parked.pages.insert(page);
  }
}

Site BundleTracer::start_itinerary(const TriangleRay& ray, float limit, Site cursor) {
  itinerary_.start(map_, ray);
  Site site = itinerary_.next(limit);
  for (; cursor != kNoSite && site != cursor; site = itinerary_.next(limit)) {
    if (site == kNoSite) throw Failure("a ray names a region that is not on its way");
  }
  return site;
}

uint32_t BundleTracer::region_of(Site site) const {
  if (site >= map_.site_count()) throw Failure("a ray names a region that the scene lacks");
  return map_.locate(site).region;
}

WorkerNumber BundleTracer::visit(Site site) {
  const uint32_t region = region_of(site);
  visits_.count(region);
  return job_.routes->workers[region];
}

SiteGeometry BundleTracer::geometry_of(Site site) {
  const SceneMap::Location location = map_.locate(site);
  if (const ResidentRegion* replica = job_.routes->replicas[location.region].get()) {
    return {site, location.instance, *replica};
  }
  regions_.release();
  return {site, location.instance, regions_.get(location.region)};
}

Bytes& BundleTracer::leaving_for(WorkerNumber worker) {
  if (worker == kNoWorker) throw Failure("a ray needs a region that no worker serves");
  ++output_.hops;
  return leaving_[worker];
}

void BundleTracer::close_ticket() {
  const Doing doing(Activity::kForwarding);
  for (auto& [worker, rays] : leaving_)
    output_.runs.push_back({worker, ticket_, RunKind::kRays, std::move(rays)});
  leaving_.clear();
  if (Bytes records = results_.take(); !records.empty()) {
    output_.runs.push_back({ticket_.home, ticket_, RunKind::kResults, std::move(records)});
  }
}

bool BundleTracer::read(uint32_t asset, const TexelQuad& quad, Texels& texels) {
  const PageName page{asset, quad.page.offset, quad.page.bytes};
  bool found = job_.scene->pages.read(frame_.scene->assets()[asset].asset.blob, quad, texels);
  if (!found && pinned_ != nullptr) {
    if (const auto pin = pinned_->pages.find(page.key()); pin != pinned_->pages.end()) {
      texels = quad.read(pin->second);
      found = true;
    }
  }
  pages_read_.emplace_back(page, found);
  return found;
}

}  // namespace ferry
