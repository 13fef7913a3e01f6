#include "worker/trace/ray_plane.h"

#include "base/system/activity.h"

namespace ferry {
namespace {

// A turn on a compute thread is a few milliseconds' work.
constexpr size_t kRaysPerTurn = 2048;
constexpr size_t kPathsPerTurn = 1024;
// A turn costs two wake-ups and starts with cold caches, so a trickle of rays is left to gather.
constexpr Duration kShortTurnSpacing = 4ms;
// A queue of this many rays for each thread is never called long.
constexpr uint64_t kShortQueueRays = 8192;
// Past the first pass a queue is long at this many periods of work. All the rays of one tile may
// come to one server, and to slow their home for such a burst only idles it.
constexpr uint64_t kLongQueuePeriods = 4;
// An artist waits for the first pass, so its rays take away most slack for this long.
constexpr Duration kPreviewHaste = 500ms;

}  // namespace

RayPlane::RayPlane(WorkerContext& context, JobLoader& loader, FilmKeeper& keeper,
                   BatchRouter& router)
    : context_(context),
      loader_(loader),
      router_(router),
      pages_(context, loader,
             {[this] { wake(); },
              [this](const Ticket& ticket) {
                send(ticket.home, {ticket, RunKind::kLost});
              },
              [this](JobId job, const std::string& reason) { loader_.fail(job, reason); }}),
      home_(context, loader, keeper, [this] { wake(); }),
      replicators_(context, loader),
      meter_(context.options.threads) {
  lifetime_.every(context.runtime, 2s, [this] { drop_strays(); });
}

void RayPlane::receive(const Run& run) {
  const ScopedActivity doing(Activity::kForwarding);
  deliver(run);
  wake();
}

void RayPlane::review() {
  std::erase_if(spare_tracers_, [&](const auto& tracer) {
    const LoadedJob* job = loader_.ready(tracer->job());
    return job == nullptr || !tracer->serves(*job);
  });
  replicators_.follow_loader();
  home_.review();
  drop_abandoned();
  wake();
}

void RayPlane::on_film_change() {
  home_.scheduler().commit_traced();
  wake();
}

// Every home abandons all its attempts when it hears the same news. But some may have heard it
// first, and started anew, so only what is known to be dead is dropped here.
void RayPlane::on_worker_lost() {
  home_.abandon_all();
  drop_abandoned();
}

// Paths that wait to start keep the home from starting others, even if their job has ended.
void RayPlane::drop_abandoned() {
  inbox_.drop_if([&](const Ticket& ticket) {
    return ticket.home == context_.cluster.number && !home_.is_live(ticket);
  });
}

void RayPlane::deliver(const Run& run) {
  if (run.kind != RunKind::kRays) return home_.receive(run);
  inbox_.add(run.ticket, run.records);
  backpressure_.note_arrival(run.ticket.home, run.records.size(), context_.runtime.now());
  relieve_inbox(run.ticket);
}

void RayPlane::send(WorkerNumber to, const Run& run) {
  if (to == context_.cluster.number) return deliver(run);
  JobCounters& tally = context_.job_counters[run.ticket.job];
  (run.kind == RunKind::kRays ? tally.ray_bytes : tally.result_bytes) += router_.add(to, run);
}

void RayPlane::relieve_inbox(const Ticket& arrived) {
  const uint64_t pool = context_.budget.rays / 4 * 3;
  const uint64_t periods = arrived.age < kAgesInAPass ? 1 : kLongQueuePeriods;
  const uint64_t long_queue =
      max(periods * meter_.taken_in_a_period(), kShortQueueRays * context_.options.threads);
  const double length =
      max(4 * static_cast<double>(inbox_.memory()) / static_cast<double>(pool),
          static_cast<double>(inbox_.ray_count()) / static_cast<double>(long_queue));
  if (backpressure_.should_tell(arrived.home, length, context_.runtime.now()))
    send(arrived.home, {arrived, RunKind::kBusy});
  while (inbox_.memory() > pool) {
    for (const Ticket& shed : inbox_.shed_youngest(pool / 16))
      send(shed.home, {shed, RunKind::kShed});
  }
}

void RayPlane::wake() { pump_after({}); }

void RayPlane::pump_after(Duration delay) {
  bool& is_due = delay == Duration{} ? will_pump_ : will_pump_later_;
  if (std::exchange(is_due, true)) return;
  context_.runtime.after(delay, [this, &is_due] {
    is_due = false;
    pump();
  });
}

// One turn more than there are threads, so that a thread never waits for the loop.
void RayPlane::pump() {
  const ScopedActivity doing(Activity::kForwarding);
  while (meter_.turns() <= context_.options.threads) {
    if (context_.endpoint.transport().backlog() > context_.budget.sending) {
      meter_.wait(context_.runtime.now(), Wait::kForNetwork);
      return pump_after(2ms);
    }
    if (!start_turn()) break;
  }
  meter_.wait(context_.runtime.now(), cause_of_waiting());
  router_.set_slack(slack());
  router_.set_idle(meter_.turns() == 0);
}

Duration RayPlane::slack() const {
  return home_.slack() / (context_.runtime.now() - last_preview_turn_ < kPreviewHaste ? 8 : 1);
}

Wait RayPlane::cause_of_waiting() const {
  if (loader_.is_preparing()) return Wait::kForScene;
  // A few hits are nearly always parked. They are to blame only if they hold up the home.
  const bool are_many = !has_room_to_park() || pages_.waiting_hits() * 2 > home_.paths_out();
  return are_many ? Wait::kForPages : Wait::kForRays;
}

bool RayPlane::has_room_to_park() const {
  return pages_.waiting_memory() <= context_.budget.rays / 4;
}

bool RayPlane::start_turn() {
  const bool may_park = has_room_to_park();
  const std::vector<uint32_t> lineup = loader_.lineup();
  if (may_park) home_.feed(inbox_, kPathsPerTurn, lineup);
  if (const std::shared_ptr<PageFetcher::Ready> parked = pages_.take_ready(kRaysPerTurn)) {
    const uint32_t job = parked->hits.job();
    trace(*loader_.ready(job),
          may_park ? inbox_.take(kRaysPerTurn, std::array{job}) : std::vector<Bundle>(), parked);
    return true;
  }
  if (!may_park || !inbox_.has_rays(1, lineup)) return false;
  if (!inbox_.has_rays(kPathsPerTurn, lineup) && !may_start_short_turn()) return false;
  std::vector<Bundle> bundles = inbox_.take(kRaysPerTurn, lineup);
  if (bundles.front().age() < kAgesInAPass) last_preview_turn_ = context_.runtime.now();
  const LoadedJob& job = *loader_.ready(bundles.front().job());
  trace(job, std::move(bundles), nullptr);
  return true;
}

bool RayPlane::may_start_short_turn() {
  if (meter_.turns() >= context_.options.threads) return false;
  const Instant now = context_.runtime.now();
  if (now < next_short_turn_) {
    pump_after(next_short_turn_ - now);
    return false;
  }
  next_short_turn_ = now + std::max(kShortTurnSpacing, slack() / 8) / context_.options.threads;
  return true;
}

void RayPlane::trace(const LoadedJob& job, std::vector<Bundle> bundles,
                     const std::shared_ptr<PageFetcher::Ready>& parked) {
  std::shared_ptr<BundleTracer> tracer;
  const auto spare =
      std::ranges::find_if(spare_tracers_, [&](const auto& t) { return t->serves(job); });
  if (spare == spare_tracers_.end()) {
    tracer = std::make_shared<BundleTracer>(job, context_.cluster.number);
  } else {
    tracer = std::move(*spare);
    spare_tracers_.erase(spare);
  }

  size_t taken = 0;
  size_t started = 0;
  for (const Bundle& bundle : bundles) {
    taken += bundle.ray_count();
    started += bundle.starts().paths;
  }
  // A whole path is about twice the work of the rest of one.
  const double guest_share =
      static_cast<double>(taken - started) / static_cast<double>(max<size_t>(taken + started, 1));
  if (parked) bundles.insert(bundles.begin(), std::move(parked->hits));
  meter_.begin_turn(context_.runtime.now());
  context_.runtime.offload(
      Runtime::Pool::kCompute,
      [tracer, parked, routes = job.routes, bundles = std::move(bundles)] {
        return tracer->trace(bundles, *routes, parked ? &parked->texels : nullptr);
      },
      [this, job, tracer, taken, guest_share](Result<TraceOutput> result) {
        FERRY_ASSERT(result.value.has_value());
        meter_.end_turn(context_.runtime.now(), taken, result.value->rays);
        const Duration busy = meter_.busy(context_.runtime.now());
        const Duration time = busy - std::exchange(busy_noted_, busy);
        if (Replicator* replicator = replicators_.find(job.scene->index->id().hex()))
          replicator->note(job, result.value->visits, time, guest_share);
        const LoadedJob* current = loader_.ready(tracer->job());
        if (current != nullptr && tracer->serves(*current)) spare_tracers_.push_back(tracer);
        finish_turn(job, std::move(*result.value), time);
        if (!will_pump_) pump();
      });
}

void RayPlane::finish_turn(const LoadedJob& job, TraceOutput output, Duration length) {
  const ScopedActivity doing(Activity::kForwarding);
  JobCounters& tally = context_.job_counters[job_number(job.id)];
  tally.rays += output.rays;
  tally.hops += output.hops;
  tally.busy += length;
  context_.profiles.count_turn(job_number(job.id), length);
  for (const auto [region, count] : output.visits) {
    if (job.routes->workers[region] == context_.cluster.number)
      context_.profiles.count_visits(job_number(job.id), region, count);
  }
  if (output.error_is_final) {
    loader_.fail(job.id, output.error);
  } else if (!output.error.empty()) {
    context_.runtime.warn("some rays of job {} are lost: {}", LogField("job", job_number(job.id)),
                          output.error);
  }
  output.post.for_each_run([this](WorkerNumber to, const Run& run) { send(to, run); });
  pages_.park(std::move(output.parked));
}

// Rays can come before the plan that announces their job, so they are given a while.
void RayPlane::drop_strays() {
  const std::set<uint32_t> suspects = std::exchange(stray_jobs_, {});
  inbox_.drop_if([&](const Ticket& ticket) {
    return suspects.contains(ticket.job) && !loader_.is_planned(ticket.job);
  });
  for (const uint32_t job : inbox_.jobs()) {
    if (!loader_.is_planned(job)) stray_jobs_.insert(job);
  }
}

}  // namespace ferry
