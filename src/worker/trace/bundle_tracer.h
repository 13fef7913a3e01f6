#pragma once

#include "render/cast/ray_caster.h"
#include "render/shade/shade.h"
#include "worker/reuse/path_memo.h"
#include "worker/reuse/shadow_memo.h"
#include "worker/reuse/walk_memo.h"
#include "worker/trace/tracer.h"
#include "worker/trace/waves.h"

namespace ferry {

// Traces rays as far as this worker's regions allow, on a compute thread. Rays of all attempts go
// together in waves: a whole wave is cast, and then shaded. Rays that need a region from disk are
// traced last, region by region.
//
// Every ray that comes in leaves as exactly one of: a ray for another worker, a parked hit, or
// credit for its home. Otherwise its attempt is reported lost. A region that cannot be reached is
// never treated as a miss.
class BundleTracer final : public Tracer, private ShadingSource, private RegionFinder {
 public:
  BundleTracer(const LoadedJob& job, WorkerNumber self);

  uint32_t job() const override { return job_; }
  bool serves(const LoadedJob& job) const override { return job.frame == frame_; }
  uint64_t memory() const override;
  CastMeter& meter() override { return caster_.meter(); }
  void set_room_to_park(uint64_t bytes) override { room_to_park_ = bytes; }
  TraceOutput trace(std::span<const Bundle> bundles, const Routes& routes,
                    const HeldTexels* held) override;

 private:
  using Attempt = TraceOutbox::Attempt;
  struct Sink;
  // A path that has come to a step of a trail.
  struct Follower {
    PathRay path;
    Attempt attempt;
    TrailStep step;
  };
  // Whose a landing is, and its hit before it was shaded.
  struct Arrival {
    Attempt attempt;
    const Hit* hit;
    const Lineage* lineage;
  };
  struct Scouted {
    Pixel pixel;
    std::optional<uint32_t> abroad;
  };

  void start_paths(Attempt attempt, const PathRange& range);
  std::optional<uint32_t> first_region_if_abroad(const Ray& ray);
  void unpack(Attempt attempt, ByteView records);
  template <typename Record>
  void resume(Attempt attempt, const Record& record, const Cast& cast, Wave<Record>& wave);
  void resume_unborn(Attempt attempt, RayKey key, std::optional<Scouted>& last);
  void launch(Attempt attempt, const PathRay& path, const Cursor& cursor = {},
              const Lineage& lineage = {});
  void add_to_wave(Attempt attempt, const PathRay& path, const Cursor& cursor,
                   const Lineage& lineage);
  bool must_wait(const PathRay& path) const;
  void follow(Attempt attempt, const PathRay& path, TrailStep from);
  void launch(Attempt attempt, const ShadowRay& shadow, const Cursor& cursor, TrailStep from);
  void run_waves_of(size_t least);
  void stop_followers_at_lights();
  void recall_paths();
  void cast_wave();
  void admit(uint32_t region, const WaitingRoom::Group& group);
  void serve_waiting(uint64_t evictions_before);
  template <typename Record>
  void requeue(const Wave<Record>& wave);
  void settle_paths();
  void settle_shadows();
  void count_needs(const Cursor& cursor);
  template <typename Record>
  void forward(Attempt attempt, WorkerNumber to, const Record& record, const Cast& cast);
  void land(Attempt attempt, const PathRay& path, const Hit& hit, const Lineage& lineage = {});
  bool can_shade(const Hit& hit);
  void add_landing(const Wave<PathRay>& wave, size_t i);
  void land_guest(Attempt attempt, const PathRay& path, const Hit& hit);
  void relight_followers();
  void go_on_from_relit(Landing& landing);
  void shade_landed();
  void go_on_from(Landing& landing);
  bool has_room_to_park() const { return parked_bytes_ <= room_to_park_; }
  bool take_room_to_park(const std::vector<TexelRead>& reads);
  void park(Attempt attempt, Landing& landing);
  const CarriedInstance* instance_to_search_first(const Landing& landing);
  void discard_rays();

  WorkerNumber route_to(Site site) const;
  const ResidentRegion& resident(uint32_t region);
  const ResidentRegion* find(uint32_t region) override;
  uint64_t releases() const override { return regions_.releases(); }
  SiteGeometry geometry_of(const Hit& hit) override;
  void release_geometry() override { regions_.release(); }
  void read(std::span<TexelRead> reads) override;
  void make_room_for(std::vector<TexelRead>& reads) override;

  const uint32_t job_;
  const std::shared_ptr<LoadedScene> scene_;
  const std::shared_ptr<const Frame> frame_;
  const SceneMap& map_;
  const WorkerNumber self_;
  RegionCache::Reader regions_;
  VisitCounter visits_;
  uint32_t straggler_rent_ = 0;
  VisitCounter retries_;
  RayCaster caster_;
  Shader shader_;
  const std::shared_ptr<CastTable> kept_;
  PathMemo path_memo_{kept_.get(), job_, *frame_, caster_.carried()};
  ShadowMemo shadow_memo_{kept_.get(), job_, caster_.carried()};
  WalkMemo walk_memo_{kept_.get(), job_, *frame_};

  const Routes* routes_ = nullptr;
  // Instances that a ray has left in this turn with no need to hop. A path in a cloud asks often.
  std::array<uint64_t, 32> listed_here_{};
  const HeldTexels* held_ = nullptr;
  uint64_t room_to_park_ = UINT64_MAX;
  uint64_t parked_bytes_ = 0;  // In this turn.
  Wave<PathRay> paths_;
  Wave<PathRay> cast_paths_;  // The last wave of those, which are shaded where they lie.
  Wave<PathRay> landed_;      // Other paths whose hits are final.
  std::vector<Follower> followers_;
  std::vector<Follower> relit_;  // The last wave of those.
  std::vector<const uint8_t*> kept_surfaces_;
  std::vector<RayEnd> ends_;
  std::vector<Arrival> arrivals_;  // Of each.
  Wave<ShadowRay> shadows_;
  Wave<ShadowRay> cast_shadows_;  // The last wave of those, from which more may come.
  WaitingRoom waiting_;
  TraceOutbox outbox_;
  TraceOutput output_;
};

}  // namespace ferry
