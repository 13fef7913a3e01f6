#include "worker/trace/bundle_tracer.h"

#include "base/system/activity.h"
#include "render/advance.h"
#include "render/cast/shadows_of_lights.h"

namespace ferry {
namespace {

// If this many rays already wait for regions on disk, the most wanted is read at once.
constexpr size_t kMostWaiting = 4096;
// Once a turn's outbox holds this much, its long paths go back to the inbox. So neither its memory
// nor its time grows with their depth, and backpressure reaches them as it does any ray.
constexpr size_t kFullOutbox = 32768;
// A path is long from its first minor vertex on, or after so many other vertices and panes.
constexpr int kLongPathBounces = 12;

// A path through fur, skin or smoke may make a thousand hops among a few regions, and an idle farm
// waits for each. So in a turn of few rays, the hop of such a path counts as this many more visits.
uint32_t straggler_rent(std::span<const Bundle> bundles) {
  constexpr size_t kFewRays = 64;
  constexpr size_t kVisitsForATurn = 1024;
  size_t rays = 1;
  for (const Bundle& bundle : bundles) rays += bundle.ray_count();
  return rays <= kFewRays ? static_cast<uint32_t>(kVisitsForATurn / rays) : 0;
}

}  // namespace

struct BundleTracer::Sink {
  Cursor cursor() const {
    return own != nullptr ? tracer.caster_.start_in_instance(*own, part) : Cursor{};
  }
  void launch(const ShadowRay& shadow) {
    // A second is from the fog.
    tracer.launch(attempt, shadow, cursor(), std::exchange(casting, {}));
  }
  void launch(const PathRay& path) const {
    if (followed) return tracer.follow(attempt, path, followed);
    tracer.launch(attempt, path, cursor(), {written});
  }
  void add_light(Pixel pixel, const Contribution& light) const {
    tracer.outbox_.add_light(attempt, pixel, light);
  }
  void add_first_hit(Pixel pixel, const FirstHit& hit) const {
    tracer.outbox_.add_first_hit(attempt, pixel, hit);
  }
  void add_credit(Pixel pixel, uint32_t credit) const {
    tracer.outbox_.add_credit(attempt, pixel, credit);
  }

  BundleTracer& tracer;
  Attempt attempt;
  // Unless it is null, new rays search this instance first. `part` is one of its prototype's.
  const CarriedInstance* own = nullptr;
  Site part = kNoSite;
  // The step of a trail that the next ray leaves, if any.
  TrailStep written;
  TrailStep followed;
  TrailStep casting = followed ? followed : written;
};

BundleTracer::BundleTracer(const LoadedJob& job, WorkerNumber self)
    : job_(job_number(job.id)),
      scene_(job.scene),
      frame_(job.frame),
      map_(frame_->scene->map()),
      self_(self),
      regions_(scene_->regions),
      visits_(job.scene->index->regions().size()),
      retries_(job.scene->index->regions().size()),
      caster_(map_, *this, visits_),
      shader_(*frame_, *this),
      kept_(job.casts),
      outbox_(frame_->shot) {}

uint64_t BundleTracer::memory() const {
  // The reader of regions and the two counters each have an entry for every region.
  constexpr uint64_t kBytesPerRegion = sizeof(std::shared_ptr<void>) + 2 * sizeof(uint32_t);
  return sizeof(*this) + caster_.memory() + kBytesPerRegion * map_.region_count() +
         paths_.memory() + cast_paths_.memory() + landed_.memory() + shadows_.memory() +
         cast_shadows_.memory() +
         allocated_bytes(followers_, relit_, kept_surfaces_, ends_, arrivals_) + outbox_.memory() +
         path_memo_.memory() + shadow_memo_.memory() + walk_memo_.memory();
}

TraceOutput BundleTracer::trace(std::span<const Bundle> bundles, const Routes& routes,
                                const HeldTexels* held) {
  const ScopedActivity doing(Activity::kForwarding);
  routes_ = &routes;
  listed_here_.fill(0);
  held_ = held;
  parked_bytes_ = 0;
  straggler_rent_ = straggler_rent(bundles);
  const uint64_t evictions = regions_.evictions();
  try {
    caster_.set_top(scene_->regions.top());
    for (const Bundle& bundle : bundles) {
      bundle.for_each_share([&](const Ticket& ticket, ByteView records) {
        const Attempt attempt = outbox_.enter(ticket);
        if (records.empty()) {
          start_paths(attempt, bundle.starts());
        } else {
          unpack(attempt, records);
        }
      });
    }
    run_waves_of(1);
    serve_waiting(evictions);
    if (caster_.has_top()) output_.merged_rays = output_.rays;
    output_.visits = visits_.take();
    output_.retries = retries_.take();
    scene_->regions.update_top(output_.visits, caster_.take_traffic(), *this);
    output_.runs = outbox_.take();
    path_memo_.end_turn(false);
  } catch (const std::exception& caught) {
    discard_rays();
    output_ = lose_turn(bundles, caught);
    // A damaged ray may have left its hit there.
    if (kept_ && blames_a_ray(caught)) kept_->clear();
  }
  output_.reused_shadows += shadow_memo_.take_answered();
  regions_.let_go();
  caster_.set_top(nullptr);
  caster_.carried().clear();
  return std::exchange(output_, {});
}

// A pixel's samples nearly all start in the same region. If the first sample's region is on another
// worker, all are sent there unborn: as a pixel and a sample, from which that worker makes the ray.
// Once one pixel starts here, the rest of the range is assumed to, so local paths pay nothing.
void BundleTracer::start_paths(Attempt attempt, const PathRange& range) {
  const ScopedActivity doing(Activity::kTracing);
  const auto key_at = [&](uint32_t index) {
    const uint32_t place = index / range.samples;
    const Pixel pixel{static_cast<uint16_t>(range.tile.x0 + place % range.tile.width()),
                      static_cast<uint16_t>(range.tile.y0 + place / range.tile.width())};
    return RayKey{pixel, static_cast<uint16_t>(range.first_sample + index % range.samples)};
  };
  uint32_t index = range.first_path;
  const uint32_t end = index + range.paths;
  for (std::optional<uint32_t> abroad; range.samples > 1 && index < end; ++index) {
    const RayKey key = key_at(index);
    if (index == range.first_path || key.sample == range.first_sample)
      abroad = first_region_if_abroad(start_path(*frame_, key).ray);
    if (!abroad) break;
    visits_.count(*abroad);
    outbox_.forward(attempt, routes_->workers[*abroad], PathRay{.key = key}, Hit{}, Cursor{});
  }
  for_each_start(*frame_, index, end, key_at, [&](const PathRay& path) {
    launch(attempt, path);
    run_waves_of(RayCaster::kWaveSize);
  });
}

std::optional<uint32_t> BundleTracer::first_region_if_abroad(const Ray& ray) {
  const Site site = map_.first_site(ray);
  if (site == kNoSite || route_to(site) == self_ || route_to(site) == kNoWorker)
    return std::nullopt;
  return site;
}

void BundleTracer::unpack(Attempt attempt, ByteView records) {
  PathRay path;
  ShadowRay shadow;
  Hit hit;
  std::optional<Scouted> last;
  for (ByteReader reader(records); !reader.empty(); run_waves_of(RayCaster::kWaveSize)) {
    if (RayRecord::is_shadow(reader)) {
      const Cursor cursor = RayRecord::read(reader, shadow, caster_.carried(), frame_.get());
      outbox_.note_crossing(attempt, shadow);
      resume(attempt, shadow, Cast::of_shadow(*frame_, shadow, cursor), shadows_);
      continue;
    }
    const Cursor cursor = RayRecord::read(reader, path, hit, caster_.carried(), frame_.get());
    outbox_.note_crossing(attempt, path);
    if (!path.has_gone_on() && cursor.site == kNoSite && hit.kind == Hit::Kind::kNothing) {
      resume_unborn(attempt, path.key, last);
      continue;
    }
    if (!path.has_gone_on()) path = start_path(*frame_, path.key);
    if (cursor.site != kNoSite) {
      resume(attempt, path, Cast::of_path(*frame_, path, hit, cursor), paths_);
    } else if (hit.kind != Hit::Kind::kNothing) {
      land_guest(attempt, path, hit);
    } else {
      launch(attempt, path);
    }
  }
}

// A deferred ray may be retried many times before a replica arrives or its server has room. Until
// then it is not cast, and counts as a retry and not as another visit.
template <typename Record>
void BundleTracer::resume(Attempt attempt, const Record& record, const Cast& cast,
                          Wave<Record>& wave) {
  const Site next = cast.cursor.site;
  if (next == kNoSite || route_to(next) == self_) return wave.add(attempt, record, cast);
  retries_.count(next);
  forward(attempt, route_to(next), record, cast);
}

// An unborn path reaches its own home only after it has been deferred. As at its start, one sample
// finds the way for its whole pixel. One that waited for a page on its trail must use that here.
void BundleTracer::resume_unborn(Attempt attempt, RayKey key, std::optional<Scouted>& last) {
  if (outbox_.ticket(attempt).home == self_ && held_ == nullptr &&
      (!last || last->pixel != key.pixel))
    last = Scouted{key.pixel, first_region_if_abroad(start_path(*frame_, key).ray)};
  if (!last || !last->abroad) return launch(attempt, start_path(*frame_, key));
  retries_.count(*last->abroad);
  outbox_.forward(attempt, routes_->workers[*last->abroad], PathRay{.key = key}, Hit{}, Cursor{});
}

void BundleTracer::launch(Attempt attempt, const PathRay& path, const Cursor& cursor,
                          const Lineage& lineage) {
  if (!WalkMemo::begins_a_walk(path)) return add_to_wave(attempt, path, cursor, lineage);
  const PathRay next = walk_memo_.begin(path);
  const uint32_t skipped = next.walk.step - path.walk.step;
  output_.rays += skipped;
  output_.reused_paths += skipped;
  add_to_wave(attempt, next, cursor, {});
}

void BundleTracer::add_to_wave(Attempt attempt, const PathRay& path, const Cursor& cursor,
                               const Lineage& lineage) {
  if (must_wait(path)) return outbox_.forward(attempt, self_, path, Hit{}, Cursor{});
  ++output_.rays;
  paths_.add(attempt, path, InPlace([&] { return Cast::of_path(*frame_, path, {}, cursor); }),
             lineage);
}

bool BundleTracer::must_wait(const PathRay& path) const {
  const bool is_long = path.minor_vertices() > 0 || path.bounce + path.crossings > kLongPathBounces;
  return (is_long && outbox_.size() >= kFullOutbox) || !has_room_to_park();
}

void BundleTracer::follow(Attempt attempt, const PathRay& path, TrailStep from) {
  if (must_wait(path)) return launch(attempt, path);
  if (from.leaves_the_scene()) {
    land(attempt, path, {}, {.is_recalled = true});
  } else if (const TrailStep next = from.next(); next) {
    append_ahead(followers_, InPlace([&] { return Follower{path, attempt, next}; }));
  } else {
    return launch(attempt, path);
  }
  ++output_.rays;
  ++output_.reused_paths;
}

void BundleTracer::launch(Attempt attempt, const ShadowRay& shadow, const Cursor& cursor,
                          TrailStep from) {
  ++output_.rays;
  const uint64_t fingerprint = from ? RayRecord::fingerprint(shadow) : 0;
  if (const auto met = from ? from.recall_shadow(fingerprint) : std::nullopt) {
    ++output_.reused_shadows;
    Hit hit{.kind = *met};
    block_by_shot_lights(*frame_, shadow, hit);
    return advance(*frame_, shadow, hit, Sink{*this, attempt});
  }
  shadows_.add(attempt, shadow, InPlace([&] { return Cast::of_shadow(*frame_, shadow, cursor); }),
               {from, fingerprint});
}

// Casts and shades until fewer than `least` paths, and fewer than `least` shadow rays, are left.
void BundleTracer::run_waves_of(size_t least) {
  while (paths_.size() + landed_.size() + followers_.size() >= least || shadows_.size() >= least ||
         waiting_.size() >= kMostWaiting) {
    const ScopedActivity doing(Activity::kTracing);
    if (waiting_.size() >= kMostWaiting) {
      const auto [region, group] = waiting_.take_largest();
      admit(region, group);
    }
    stop_followers_at_lights();
    recall_paths();
    cast_wave();
    std::swap(paths_, cast_paths_);
    paths_.clear();
    settle_shadows();
    relight_followers();
    settle_paths();
    shade_landed();
    path_memo_.end_wave();
    // The waves now hold only new rays. Clearing the table keeps it from growing through a turn.
    if (waiting_.size() == 0) caster_.carried().forget_hits();
  }
}

// A path that one of this frame's lights stops short of its step is cast after all.
void BundleTracer::stop_followers_at_lights() {
  path_memo_.find_stopped(
      followers_.size(),
      [&](size_t i) { return std::pair(&followers_[i].path, followers_[i].step); },
      [&](size_t i) {
        --output_.rays;
        --output_.reused_paths;
        launch(followers_[i].attempt, followers_[i].path);
        followers_[i] = followers_.back();
        followers_.pop_back();
      });
}

// A hit's region is still needed, to shade it, and so is still worth a replica.
void BundleTracer::recall_paths() {
  const std::span<const PathMemo::Answer> answers = path_memo_.recall(paths_.records);
  for (const auto& [i, name, hit, trail] : answers) {
    caster_.carried().remove_errands_of(paths_.casts[i].cursor);
    if (trail) {
      followers_.push_back({paths_.records[i], paths_.attempts[i], trail});
    } else {
      if (hit.is_primitive()) visits_.count(hit.site);
      land(paths_.attempts[i], paths_.records[i], hit, {paths_.lineages[i].from, true});
    }
  }
  output_.reused_paths += answers.size();
  if (answers.size() == paths_.size()) return paths_.clear();
  for (size_t i = answers.size(); i-- > 0;) paths_.remove(answers[i].ray);
}

void BundleTracer::cast_wave() {
  caster_.cast(shadow_memo_.recall(shadows_.records, shadows_.lineages, shadows_.casts),
               paths_.casts);
  shadow_memo_.keep(shadows_.lineages, shadows_.casts);
}

// Reads the regions that rays wait for, the most wanted first. While regions are being evicted, a
// read for a few rays would displace a region that more rays need. So then only a quarter of the
// rays are served, in at least one group, and the rest go back to the inbox until more rays join
// them. See journal/short-of-memory.md.
void BundleTracer::serve_waiting(uint64_t evictions_before) {
  const size_t enough = divide_up<size_t>(waiting_.size(), 4);
  for (size_t served = 0; waiting_.size() > 0;) {
    const auto [region, group] = waiting_.take_largest();
    if (served >= enough && regions_.evictions() != evictions_before) {
      requeue(group.paths);
      requeue(group.landed);
      requeue(group.shadows);
      continue;
    }
    served += group.size();
    admit(region, group);
    run_waves_of(1);
  }
}

void BundleTracer::admit(uint32_t region, const WaitingRoom::Group& group) {
  regions_.admit(region);
  paths_.add(group.paths);
  landed_.add(group.landed);
  shadows_.add(group.shadows);
}

template <typename Record>
void BundleTracer::requeue(const Wave<Record>& wave) {
  for (size_t i = 0; i < wave.size(); ++i)
    forward(wave.attempts[i], self_, wave.records[i], wave.casts[i]);
}

void BundleTracer::settle_paths() {
  ends_.clear();
  arrivals_.clear();
  for (size_t i = 0; i < cast_paths_.size(); ++i) {
    prefetch_after(cast_paths_.records, i);
    prefetch_after(cast_paths_.casts, i);
    prefetch_after(cast_paths_.lineages, i);
    const Attempt attempt = cast_paths_.attempts[i];
    const PathRay& path = cast_paths_.records[i];
    const Cast& cast = cast_paths_.casts[i];
    const Site next = cast.cursor.site;
    if (next == kNoSite && can_shade(cast.hit)) {
      add_landing(cast_paths_, i);
    } else if (next == kNoSite) {
      land(attempt, path, cast.hit);
    } else if (route_to(next) == self_) {
      waiting_.group_to_join(next).paths.add(attempt, path, cast);
    } else {
      count_needs(cast.cursor);
      forward(attempt, route_to(next), path, cast);
    }
  }
  for (size_t i = 0; i < landed_.size(); ++i) add_landing(landed_, i);
}

bool BundleTracer::can_shade(const Hit& hit) {
  return !hit.is_primitive() || (route_to(hit.site) == self_ && find(hit.site) != nullptr);
}

void BundleTracer::add_landing(const Wave<PathRay>& wave, size_t i) {
  append_ahead(ends_, wave.records[i], wave.casts[i].hit);
  append_ahead(arrivals_, Arrival{wave.attempts[i], &wave.casts[i].hit, &wave.lineages[i]});
}

void BundleTracer::settle_shadows() {
  std::swap(shadows_, cast_shadows_);
  shadows_.clear();
  block_by_shot_lights(*frame_, cast_shadows_.records, cast_shadows_.casts);
  for (size_t i = 0; i < cast_shadows_.size(); ++i) {
    prefetch_after(cast_shadows_.records, i);
    const Attempt attempt = cast_shadows_.attempts[i];
    ShadowRay& shadow = cast_shadows_.records[i];
    const Cast& cast = cast_shadows_.casts[i];
    if (cast.hit.kind == Hit::Kind::kSheets) shadow.met_sheets = true;
    shadow.cut_threads = cast.hit.cut_threads();
    const Site next = cast.cursor.site;
    if (next == kNoSite) {
      advance(*frame_, shadow, cast.hit, Sink{*this, attempt});
    } else if (route_to(next) == self_) {
      waiting_.group_to_join(next).shadows.add(attempt, shadow, cast);
    } else {
      count_needs(cast.cursor);
      forward(attempt, route_to(next), shadow, cast);
    }
  }
}

// A ray that leaves counts as a visit to each region that a replica would have spared it.
void BundleTracer::count_needs(const Cursor& cursor) {
  const std::span<const Errand> errands = caster_.carried().errands_of(cursor);
  if (errands.empty()) visits_.count(cursor.site);
  for (const Errand& errand : errands) visits_.count(errand.site);
}

template <typename Record>
void BundleTracer::forward(Attempt attempt, WorkerNumber to, const Record& record,
                           const Cast& cast) {
  CarriedInstances& carried = caster_.carried();
  const RayRecord::Instances instances{carried.instance_of(cast.hit, map_),
                                       carried.errands_of(cast.cursor)};
  if constexpr (std::is_same_v<Record, PathRay>) {
    const Site wanted = cast.cursor.site != kNoSite ? cast.cursor.site : cast.hit.site;
    if (straggler_rent_ > 0 && record.minor_vertices() > 0 && wanted < map_.region_count())
      retries_.count(wanted, straggler_rent_);
    outbox_.forward(attempt, to, record, cast.hit, cast.cursor, instances);
  } else {
    outbox_.forward(attempt, to, record, cast.cursor, instances);
  }
  carried.remove_errands_of(cast.cursor);
}

void BundleTracer::land(Attempt attempt, const PathRay& path, const Hit& hit,
                        const Lineage& lineage) {
  const InPlace cast([&] { return Cast::of_path(path.ray, hit); });
  if (can_shade(hit)) return landed_.add(attempt, path, cast, lineage);
  if (route_to(hit.site) == self_)
    return waiting_.group_to_join(hit.site).landed.add(attempt, path, cast);
  path_memo_.keep(path, hit, lineage);
  forward(attempt, route_to(hit.site), path, cast);
}

// For a path that came with its hit.
void BundleTracer::land_guest(Attempt attempt, const PathRay& path, const Hit& hit) {
  const std::span<const PathMemo::Answer> answers = path_memo_.recall({&path, 1});
  if (answers.empty() || !answers[0].trail)
    return land(attempt, path, hit, {.is_recalled = !answers.empty()});
  followers_.push_back({path, attempt, answers[0].trail});
}

void BundleTracer::relight_followers() {
  std::swap(followers_, relit_);
  followers_.clear();
  ends_.clear();
  kept_surfaces_.clear();
  for (const auto& [path, attempt, step] : relit_) {
    ends_.emplace_back(path, Hit{.distance = step.distance()});
    kept_surfaces_.push_back(step.surface());
    if (const TrailStep next = step.next()) next.prefetch();
  }
  shader_.relight(ends_, kept_surfaces_, [this](std::span<Landing> landings) {
    const ScopedActivity doing(Activity::kTracing);
    for (Landing& landing : landings) go_on_from_relit(landing);
  });
}

void BundleTracer::go_on_from_relit(Landing& landing) {
  const auto& [path, attempt, step] = relit_[landing.place];
  if (landing.lacks_page()) {  // It is a light's. The ray will be launched again.
    park(attempt, landing);
  } else if (landing.scatter.is_cut) {  // The frame that kept the step had another light cache.
    advance(*frame_, landing, Sink{*this, attempt});
  } else if (landing.scatter.passes_cut) {  // Likewise, and the later steps are not this path's.
    step.read_ray(landing.scatter.next);
    if (landing.scatter.next) landing.scatter.next->is_past_cut = true;
    advance(*frame_, landing, Sink{*this, attempt});
  } else {
    step.read_ray(landing.scatter.next);
    advance(*frame_, landing, Sink{.tracer = *this, .attempt = attempt, .followed = step});
  }
}

void BundleTracer::shade_landed() {
  const auto go_on = [this](std::span<Landing> landings) {
    const ScopedActivity doing(Activity::kTracing);
    for (Landing& landing : landings) go_on_from(landing);
  };
  shader_.shade(ends_, go_on, path_memo_.surfaces_to_keep());
  landed_.clear();
}

void BundleTracer::go_on_from(Landing& landing) {
  const auto [attempt, hit, lineage] = arrivals_[landing.place];
  if (landing.lacks_page()) return park(attempt, landing);
  if (WalkMemo::ends_a_walk(landing)) walk_memo_.end(*landing.path);
  const TrailStep step = path_memo_.keep(landing, *hit, *lineage);
  advance(*frame_, landing,
          Sink{*this, attempt, instance_to_search_first(landing), landing.hit.site, step});
}

bool BundleTracer::take_room_to_park(const std::vector<TexelRead>& reads) {
  if (!has_room_to_park()) return false;
  parked_bytes_ += ParkedHit::memory_with(reads);
  return true;
}

// A hit with several lookups takes its room at once, for those of one wave could take megabytes.
void BundleTracer::make_room_for(std::vector<TexelRead>& reads) {
  if (reads.size() <= 1 || take_room_to_park(reads)) return;
  const auto has_texels = [](const TexelRead& read) { return read.texels.has_value(); };
  reads = std::vector{std::ranges::min(reads, {}, has_texels)};
}

void BundleTracer::park(Attempt attempt, Landing& landing) {
  if (landing.reads.size() == 1 && !take_room_to_park(landing.reads))
    return forward(attempt, self_, *landing.path, Cast::of_path(landing.path->ray, landing.hit));
  outbox_.note_crossing(attempt, *landing.path);
  output_.parked.push_back(
      {outbox_.ticket(attempt), *landing.path, landing.hit, std::move(landing.reads)});
  if (const CarriedInstance* instance = caster_.carried().instance_of(landing.hit, map_))
    output_.parked.back().instance = *instance;
}

// Returns the cut instance that was hit if the rays leaving it would otherwise hop at once, or
// null.
const CarriedInstance* BundleTracer::instance_to_search_first(const Landing& landing) {
  const CarriedInstance* instance = caster_.carried().instance_of(landing.hit, map_);
  const Scatter& scatter = landing.scatter;
  if (instance == nullptr || instance->bounds.empty() || (!scatter.next && scatter.shadows.empty()))
    return nullptr;
  uint64_t& known = listed_here_[instance->id / 2 % listed_here_.size()];
  if (known == instance->id) return nullptr;
  const Ray& ray = scatter.next ? scatter.next->ray : scatter.shadows.front().ray;
  if (first_region_if_abroad(ray)) return instance;
  known = instance->id;
  return nullptr;
}

void BundleTracer::discard_rays() {
  paths_.clear();
  landed_.clear();
  followers_.clear();
  path_memo_.end_turn(true);
  shadows_.clear();
  waiting_ = {};
  outbox_.clear();
}

WorkerNumber BundleTracer::route_to(Site site) const {
  if (site >= map_.region_count()) throw ImpossibleRay("a ray names a region that the scene lacks");
  return routes_->workers[site];
}

const ResidentRegion& BundleTracer::resident(uint32_t region) {
  const ResidentRegion* replica = routes_->replicas[region].get();
  return replica != nullptr ? *replica : regions_.get(region);
}

const ResidentRegion* BundleTracer::find(uint32_t region) {
  if (routes_->workers[region] != self_) return nullptr;
  if (!routes_->replicas[region] && !regions_.hold_if_resident(region)) return nullptr;
  return &resident(region);
}

SiteGeometry BundleTracer::geometry_of(const Hit& hit) {
  const SiteGeometry geometry{hit.site, caster_.carried().instance_of(hit, map_),
                              resident(hit.site)};
  if (!hit.is_own && !geometry.has(hit))
    throw ImpossibleRay("a ray's hit is not in the region that it names");
  return geometry;
}

void BundleTracer::read(std::span<TexelRead> reads) {
  read_cached(scene_->pages, *frame_->scene, reads);
  if (held_ == nullptr) return;
  for (auto& [asset, quad, texels] : reads) {
    if (!texels && !held_->read(asset, quad, texels.emplace())) texels.reset();
  }
}

}  // namespace ferry
