#pragma once

#include "render/cast/cast_meter.h"
#include "scene/visit_counter.h"
#include "worker/inbox/bundle.h"
#include "worker/scene/routes.h"
#include "worker/textures/parked_hit.h"
#include "worker/trace/trace_outbox.h"

namespace ferry {

struct TraceOutput {
  RunBuffer runs;
  std::vector<ParkedHit> parked;
  std::vector<RegionVisits> visits;
  std::vector<RegionVisits> retries;  // By incoming rays whose next region is elsewhere.
  uint64_t rays = 0;                  // The number of rays that started in this turn.
  uint64_t merged_rays = 0;
  uint64_t reused_paths = 0;  // This and the next count rays whose answers had been kept.
  uint64_t reused_shadows = 0;
  // An error is final if the job's own data is wrong, whatever the rays were. No retry can help.
  std::string error;
  bool error_is_final = false;
};

// Whether the exception is taken for the work of a ray that no path could make. All are that Ferry
// has not thrown on purpose, so that a job which always causes one fails, and does not hang.
bool blames_a_ray(const std::exception& caught);

// Returns the output of a turn that failed. It is not known which of its rays were done, so all
// their attempts are reported lost.
TraceOutput lose_turn(std::span<const Bundle> bundles, const std::exception& caught);

// Does one turn of a job's work on a compute thread. A worker uses BundleTracer. The simulator can
// substitute a model, which lets it run frames of billions of paths.
class Tracer {
 public:
  virtual ~Tracer() = default;

  virtual uint32_t job() const = 0;
  // Whether the tracer can be used again, for this job.
  virtual bool serves(const LoadedJob& job) const = 0;
  // About how much memory it keeps between turns. Call it only between them.
  virtual uint64_t memory() const = 0;
  // The loop may use this during a turn.
  virtual CastMeter& meter() = 0;
  // A turn parks hits until they take this much memory. It then gives back, as rays for its own
  // worker, the hits that lack a page and the paths that it has not cast.
  virtual void set_room_to_park(uint64_t /*bytes*/) {}
  // `held` is null unless some of the rays are parked hits whose pages have arrived.
  virtual TraceOutput trace(std::span<const Bundle> bundles, const Routes& routes,
                            const HeldTexels* held) = 0;
};

}  // namespace ferry
