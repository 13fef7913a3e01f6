#pragma once

#include "render/shade.h"
#include "scene/itinerary.h"
#include "worker/bundle.h"
#include "worker/stage.h"
#include "worker/visit_counter.h"

namespace ferry {

struct TraceOutput {
  struct Outgoing {
    WorkerNumber to;
    Ticket ticket;
    RunKind kind;
    Bytes records;
  };

  std::vector<Outgoing> runs;
  std::vector<ParkedHits> parked;
  std::vector<RegionVisits> visits;
  uint64_t rays = 0;  // That were born here.
  uint64_t hops = 0;
  // If the Error was BadInput, the job's own data is wrong and no retry can help.
  std::string error;
  bool error_is_final = false;
};

// Carries rays as far as this worker's regions allow, on a compute thread. Every ray that comes in
// leaves as exactly one of: a ray for another worker, a parked hit, or credit for its home. If that
// cannot be done, its attempt is reported lost. An unreachable region is never a miss.
class BundleTracer final : private TexelSource {
 public:
  BundleTracer(const StagedJob& job, WorkerNumber self);

  uint32_t job() const { return job_number(job_.id); }
  // Whether it can be used again, for this job.
  bool serves(const StagedJob& job) const {
    return job.frame == job_.frame && job.routes == job_.routes;
  }

  // `pinned` is null unless these are parked hits whose pages have come.
  TraceOutput trace(std::span<const Bundle> bundles, const PinnedPages* pinned);

 private:
  void trace_bundle(const Bundle& bundle);
  void resume(const TravellingRay& ray);
  // With the outcome of `find_hit` or later, until the path ends, leaves or parks.
  void follow(PathRay path, Hit hit, bool was_parked);
  // False if the ray had to leave. A cursor of kNoSite starts at the beginning.
  bool find_hit(const PathRay& path, Hit& hit, Site cursor);
  bool launch(const PathRay& path, Hit& hit);
  void follow(const ShadowRay& shadow, Site cursor);
  std::optional<Scatter> shade(const PathRay& path, Hit& hit);
  void park(const PathRay& path, const Hit& hit, bool again);

  Site start_itinerary(const TriangleRay& ray, float limit, Site cursor);
  uint32_t region_of(Site site) const;
  WorkerNumber route_to(Site site) const { return job_.routes->workers[region_of(site)]; }
  // The same, and counts a visit.
  WorkerNumber visit(Site site);
  SiteGeometry geometry_of(Site site);
  Bytes& leaving_for(WorkerNumber worker);
  void close_ticket();
  bool read(uint32_t asset, const TexelQuad& quad, Texels& texels) override;

  const StagedJob job_;
  const Frame& frame_;
  const SceneMap& map_;
  const WorkerNumber self_;
  RegionCache::Reader regions_;
  Itinerary itinerary_;
  VisitCounter visits_;

  const PinnedPages* pinned_ = nullptr;
  std::vector<std::pair<PageName, bool>>
      pages_read_;  // By this shading, and whether each was there.
  Ticket ticket_;
  ResultMerger results_;
  std::map<WorkerNumber, Bytes> leaving_;
  TraceOutput output_;
};

}  // namespace ferry
