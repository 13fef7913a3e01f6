#include "worker/trace/ray_plane.h"

#include "base/system/activity.h"
#include "worker/trace/previews_first.h"

namespace ferry {
namespace {

// At each hop, an urgent job's ray waits for the turns that are under way. So the jobs behind it
// take turns of this size. With more threads they are larger, or the loop could not keep up.
constexpr size_t kRaysBehindAnUrgentJob = 256;
constexpr size_t kRaysPerThreadBehindAnUrgentJob = 64;
// A loss of rays is reported for this long.
constexpr Duration kTroubleMemory = 30s;
// A turn costs two wake-ups and starts with cold caches, so turns of few rays are spaced out.
constexpr Duration kShortTurnSpacing = 4ms;
// An artist waits for the first pass, so turns stay short for this long after one of its rays.
constexpr Duration kPreviewHurry = 500ms;

// Puts some jobs that are ready in the order in which to take their work.
std::vector<uint32_t> previews_first(const JobLoader& loader, std::vector<uint32_t> lineup,
                                     auto has_first_pass_work) {
  if (lineup.size() < 2) return lineup;
  std::vector<JobInLine> line;
  for (const uint32_t number : lineup) {
    const LoadedJob& job = *loader.ready(number);
    const Shot& shot = job.frame->shot;
    line.push_back({number, shot.window().area(), shot.samples, has_first_pass_work(job)});
  }
  put_previews_first(line);
  std::ranges::transform(line, lineup.begin(), &JobInLine::number);
  return lineup;
}

}  // namespace

RayPlane::RayPlane(const WorkerContext& context, JobStats& stats, JobLoader& loader,
                   PageCache& page_cache, BatchRouter& router, RayInbox& inbox, Home& home,
                   Replicators& replicators)
    : context_(context),
      stats_(stats),
      loader_(loader),
      router_(router),
      inbox_(inbox),
      home_(home),
      replicators_(replicators),
      pages_(context, stats, loader, page_cache,
             {[this] { wake(); },
              [this](const Ticket& ticket) {
                note_loss(ticket.job, "a texture page could not be fetched");
                send_to_home({ticket, RunKind::kLost});
              },
              [this](JobId job, const std::string& reason) { loader_.refuse(job, reason); }}),
      tracers_(context, loader),
      meter_(context.options.threads),
      congestion_(context, stats, router, inbox_, meter_,
                  [this](const Run& run) { home_.receive(run); }) {
  lifetime_.every(context.runtime, 2s, [this] {
    drop_strays();
    tracers_.review();
  });
}

void RayPlane::receive(const Run& run) {
  const ScopedActivity doing(Activity::kForwarding);
  if (run.kind == RunKind::kRays || run.kind == RunKind::kProbe || run.kind == RunKind::kEcho) {
    congestion_.receive(run, home_.free_ray_memory());
  } else {
    home_.receive(run);
  }
  wake();
}

void RayPlane::review() {
  tracers_.review();
  pages_.review();
  if (context_.cluster.is_tracing() && !was_tracing_) drop_strays();
  was_tracing_ = context_.cluster.is_tracing();
  std::erase_if(losses_, [&](const auto& entry) { return !loader_.is_planned(entry.first); });
  congestion_.forget_jobs_if([&](uint32_t job) { return !loader_.is_planned(job); });
  wake();
}

void RayPlane::describe(uint32_t job, pb::JobReport& report) const {
  pages_.describe(job, report);
  const auto loss = losses_.find(job);
  if (loss != losses_.end() && context_.runtime.now() - loss->second.at < kTroubleMemory)
    report.set_trouble(fmt::format("its rays are lost: {:.200}", loss->second.why));
  tracers_.describe(job, report);
}

void RayPlane::note_loss(uint32_t job, const std::string& why) {
  if (loader_.is_planned(job)) losses_[job] = {context_.runtime.now(), why};
}

void RayPlane::send_to_home(const Run& run) {
  if (run.ticket.home == context_.cluster.number) return home_.receive(run);
  stats_.counters(run.ticket.job).result_bytes += router_.add(run.ticket.home, run);
}

void RayPlane::wake() {
  pump_now_.start(context_.runtime, {}, [this] { pump(); });
}

void RayPlane::pump_after(Duration delay) {
  pump_later_.start(context_.runtime, delay, [this] { pump(); });
}

// Keeps two turns queued for each compute thread, so that a thread never waits for the loop.
void RayPlane::pump() {
  const ScopedActivity doing(Activity::kForwarding);
  while (meter_.turns() < 2 * context_.options.threads && tracers_.has_room_for_a_turn()) {
    if (context_.endpoint.transport().backlog() > context_.budget.sending) {
      meter_.wait(context_.runtime.now(), Wait::kForNetwork);
      return pump_after(2ms);
    }
    if (!start_turn()) break;
  }
  if (meter_.turns() < context_.options.threads)
    meter_.wait(context_.runtime.now(), cause_of_waiting());
  // Idle time is not worth spending on messages while rays are waiting for a congested worker.
  router_.set_activity(meter_.turns() == 0 && home_.deferred_bytes() == 0, is_in_a_hurry());
  router_.set_urgent_jobs(home_.urgent_jobs(),
                          urgent_turns_ == 0 && !home_.has_deferred_urgent_rays());
}

// Whether delay to rays and pages would soon idle a thread.
bool RayPlane::is_in_a_hurry() const {
  return pages_.waiting_memory() > context_.budget.parked_rays() / 2;
}

Wait RayPlane::cause_of_waiting() const {
  if (loader_.is_preparing()) return Wait::kForScene;
  // A few hits are nearly always parked. Pages are blamed only if enough are parked to block the
  // home.
  const bool are_many = !has_room_to_park() || pages_.waiting_hits() * 2 > home_.paths_out();
  return are_many ? Wait::kForPages : home_.cause_of_waiting();
}

bool RayPlane::has_room_to_park() const {
  return pages_.waiting_memory() <= context_.budget.parked_rays();
}

uint64_t RayPlane::memory_of_a_turn() const {
  return context_.budget.tracers / (uint64_t{2} * context_.options.threads);
}

// How much one of the job's turns may park. A job whose pages do not come fills the pool, and must
// not stop the others. So they share half as much again, which their turns take in small parts.
uint64_t RayPlane::room_to_park(uint32_t job) const {
  if (has_room_to_park()) return memory_of_a_turn();
  const uint64_t share =
      context_.budget.parked_rays() / 2 / max<size_t>(context_.cluster.lineup.size(), 1);
  const uint64_t left = share - min<uint64_t>(share, pages_.waiting_memory(job));
  return min(memory_of_a_turn(), divide_up<uint64_t>(left, context_.options.threads));
}

// The rays of the others stay in the inbox, where they must hold up nobody's.
std::vector<uint32_t> RayPlane::jobs_that_may_park() {
  std::vector<uint32_t> going;
  std::vector<uint32_t> stalled;
  for (const uint32_t job : loader_.lineup())
    (room_to_park(job) > 0 ? going : stalled).push_back(job);
  inbox_.set_stalled_jobs(std::move(stalled));
  return going;
}

bool RayPlane::start_turn() {
  if (!context_.cluster.is_tracing()) return false;
  const std::vector<uint32_t> jobs = jobs_that_may_park();
  const auto has_pieces = [&](const LoadedJob& job) { return home_.has_first_pass_work(job.id); };
  if (!jobs.empty()) home_.feed(paths_in_a_turn(), previews_first(loader_, jobs, has_pieces));
  const std::vector<uint32_t> lineup = previews_first(loader_, jobs, [&](const LoadedJob& job) {
    return inbox_.has_first_pass(job_number(job.id));
  });
  const auto rays_of = [&](uint32_t job) { return rays_in_a_turn(job, lineup); };
  if (const auto parked = pages_.take_ready(2 * paths_in_a_turn(), memory_of_a_turn() / 2)) {
    const uint32_t job = parked->hits.job();
    const bool may_park = std::ranges::count(jobs, job) > 0;
    trace(*loader_.ready(job),
          may_park ? inbox_.take(rays_of, std::array{job}) : std::vector<Bundle>(), parked);
    return true;
  }
  if (!inbox_.has_rays(1, lineup)) return false;
  if (!has_a_full_turn(lineup) && !may_start_short_turn()) return false;
  std::vector<Bundle> bundles = inbox_.take(rays_of, lineup);
  const LoadedJob& job = *loader_.ready(bundles.front().job());
  trace(job, std::move(bundles), nullptr);
  return true;
}

size_t RayPlane::paths_in_a_turn() const {
  const std::vector<uint32_t>& lineup = context_.cluster.lineup;
  if (lineup.size() != 1 || last_job_ != lineup[0] || home_.is_urgent(lineup[0]) ||
      is_in_a_hurry() || context_.runtime.now() - last_preview_turn_ < kPreviewHurry)
    return turn_size_.when_short();
  return turn_size_.when_long();
}

size_t RayPlane::rays_in_a_turn(uint32_t job, std::span<const uint32_t> lineup) const {
  const auto is_urgent = [&](uint32_t other) { return home_.is_urgent(other); };
  if (std::none_of(lineup.begin(), std::ranges::find(lineup, job), is_urgent))
    return 2 * paths_in_a_turn();
  return clamp<size_t>(kRaysPerThreadBehindAnUrgentJob * context_.options.threads,
                       kRaysBehindAnUrgentJob, 2 * TurnSize::kShort);
}

// An inbox may fill before it has the usual number of rays. To wait for more would only send them
// back to their homes, whose windows would shrink.
bool RayPlane::has_a_full_turn(std::span<const uint32_t> lineup) const {
  return inbox_.has_rays(turn_size_.when_short(), lineup) ||
         2 * inbox_.memory() >= context_.budget.queued_rays();
}

bool RayPlane::may_start_short_turn() {
  if (meter_.turns() >= context_.options.threads) return false;
  const Instant now = context_.runtime.now();
  if (now < next_short_turn_) {
    pump_after(next_short_turn_ - now);
    return false;
  }
  next_short_turn_ = now + kShortTurnSpacing / context_.options.threads;
  return true;
}

void RayPlane::trace(const LoadedJob& job, std::vector<Bundle> bundles,
                     const std::shared_ptr<PageFetcher::Ready>& parked) {
  const std::shared_ptr<Tracer> tracer = tracers_.begin_turn(job);
  // Hits that have been parked may lack further pages, and must then keep the texels that they
  // have.
  tracer->set_room_to_park(parked ? memory_of_a_turn() : room_to_park(job_number(job.id)));
  size_t taken = 0;
  size_t started = 0;
  for (const Bundle& bundle : bundles) {
    taken += bundle.ray_count();
    started += bundle.starts().paths;
  }
  // A path that starts here is about twice the work of a ray that arrives from a peer.
  const double guest_share =
      static_cast<double>(taken - started) / static_cast<double>(max<size_t>(taken + started, 1));
  if (parked) bundles.insert(bundles.begin(), std::move(parked->hits));
  const bool is_first_pass = bundles.front().pass() == 0;
  if (is_first_pass) last_preview_turn_ = context_.runtime.now();
  const std::shared_ptr<const Routes> routes = current_routes(job, context_.cluster);
  meter_.begin_turn(context_.runtime.now());
  const bool is_urgent = home_.is_urgent(job_number(job.id));
  if (is_urgent) ++urgent_turns_;
  const auto turn = std::make_shared<const std::vector<Bundle>>(std::move(bundles));
  turns_.push_back(turn);
  context_.runtime.offload(
      Runtime::Pool::kCompute,
      [tracer, parked, routes, turn] {
        return tracer->trace(*turn, *routes, parked ? &parked->texels : nullptr);
      },
      [this, job, routes, tracer, turn, taken, started, guest_share, is_urgent,
       is_first_pass](Result<TraceOutput> result) {
        std::erase(turns_, turn);
        if (is_urgent) --urgent_turns_;
        FERRY_ASSERT(result.value.has_value());
        meter_.end_turn(context_.runtime.now(), taken, result.value->rays);
        const Duration busy = meter_.busy(context_.runtime.now());
        const Duration time = busy - std::exchange(busy_noted_, busy);
        last_job_ = job_number(job.id);
        turn_size_.note(taken, result.value->rays, time);
        home_.note_turn(job.id, started, result.value->rays, time);
        if (Replicator* replicator = replicators_.find(job.scene->index->id().hex())) {
          replicator->note({job, loader_.is_first_of_its_scene(job), *routes, result.value->visits,
                            result.value->retries, time, guest_share, is_first_pass});
        }
        if (tracer->meter().is_stopped() && !result.value->error_is_final)
          result.value->error.clear();
        tracers_.end_turn(tracer);
        finish_turn(job, *routes, std::move(*result.value), time);
        if (!pump_now_.is_pending()) pump();
      });
}

void RayPlane::finish_turn(const LoadedJob& job, const Routes& routes, TraceOutput output,
                           Duration length) {
  const ScopedActivity doing(Activity::kForwarding);
  JobCounters& counters = stats_.counters(job_number(job.id));
  counters.rays += output.rays;
  counters.merged_rays += output.merged_rays;
  counters.busy += length;
  counters.reused_rays += output.reused_paths + output.reused_shadows;
  counters.reused_shadow_rays += output.reused_shadows;
  stats_.profiles().count_turn(job_number(job.id), length);
  std::erase_if(output.visits, [&](RegionVisits visits) {
    return routes.workers[visits.region] != context_.cluster.number;
  });
  stats_.profiles().count_visits(job_number(job.id), output.visits);
  if (output.error_is_final) {
    loader_.refuse(job.id, output.error);
  } else if (!output.error.empty()) {
    context_.runtime.warn("some rays of job {} are lost: {}", LogField("job", job_number(job.id)),
                          output.error);
    note_loss(job_number(job.id), output.error);
  }
  output.runs.for_each_run([&](WorkerNumber to, const Run& run) {
    if (run.kind == RunKind::kRays && to == context_.cluster.number) {
      congestion_.receive(run, home_.free_ray_memory());
    } else if (run.kind == RunKind::kRays) {
      congestion_.forward(to, run);
    } else {
      send_to_home(run);
    }
  });
  pages_.park(std::move(output.parked));
}

// A worker that has not loaded a job may never, so it does not answer for that job's rays.
void RayPlane::for_each_held(const RollCallAnswers::Visit& visit) const {
  const auto visit_if_ready = [&](const Ticket& ticket) {
    if (loader_.ready(ticket.job) != nullptr) visit(ticket);
  };
  inbox_.for_each_ticket(visit_if_ready);
  pages_.for_each_ticket(visit_if_ready);
  for (const auto& turn : turns_) {
    for (const Bundle& bundle : *turn)
      bundle.for_each_share([&](const Ticket& ticket, ByteView) { visit(ticket); });
  }
}

// Drops the rays of jobs that this worker will not trace. Rays can arrive before their job's plan,
// so they are dropped only at the second look. While nothing is traced they stay, since other
// workers may be holding their job.
void RayPlane::drop_strays() {
  std::set<uint32_t> suspects = std::exchange(stray_jobs_, {});
  if (!context_.cluster.is_tracing()) suspects.clear();
  std::set<Ticket> dropped;
  inbox_.drop_if([&](const Ticket& ticket) {
    if (!suspects.contains(ticket.job) || loader_.has_room_for(ticket.job)) return false;
    dropped.insert(ticket);
    return true;
  });
  for (const Ticket& ticket : dropped) send_to_home({ticket, RunKind::kLost});
  for (const uint32_t job : inbox_.jobs()) {
    if (!loader_.has_room_for(job)) stray_jobs_.insert(job);
  }
}

}  // namespace ferry
