#include "worker/leader_link.h"

#include "worker/denoise/denoise_service.h"

namespace ferry {
namespace {

constexpr Duration kBeatPeriod = 400ms;
// Enough for the preview and the end of two jobs.
constexpr int kEarlyBeatsInABurst = 4;
// After this long without a plan, heartbeats go to every coordinator.
constexpr Duration kLeaderSilence = 1s;
// After this long a standby must show again that it can reach the worker.
constexpr Duration kGreetingTime = 10s;
constexpr size_t kMaxGreetings = 16;
// Heartbeats are skipped above this backlog. It allows for a blob that the leader is reading.
constexpr uint64_t kMaxBacklog = 4 * kBlobChunkBytes;
// On a larger farm each worker reports less often, so that the leader hears no more.
constexpr size_t kWorkersAtFullPace = 1000;
// A page of reports has about this many tile states. Each job counts as kStatesForAJob more.
constexpr int kStatesInAPage = 4096;
constexpr int kStatesForAJob = 16;
// A report lists all of a job's states. Long ones are spaced out, so that they take a small share
// of the worker's time and of the leader's, however large the film.
constexpr Duration kSpacingForAState = 10us;

}  // namespace

LeaderLink::LeaderLink(WorkerContext& context, Handlers handlers)
    : context_(context), handlers_(std::move(handlers)), incarnation_(context.runtime.random()) {
  lifetime_.every(context.runtime, kBeatPeriod / 4, [this] {
    if (context_.runtime.now() - last_beat_ >= kBeatPeriod) beat();
    if (may_go_) beat_soon();
    // With something to lose, it waits for a leader for as long as its notice lasts.
    if (!has_data_ && context_.runtime.now() - std::max(last_plan_, started_) >= kSlowCallTimeout)
      go();
  });
  beat_soon();
}

void LeaderLink::receive(const Address& from, const pb::Plan& plan) {
  if (plan.incarnation() != incarnation_) return;
  if (plan.term() == 0) {
    if (greetings_.size() < kMaxGreetings) greetings_[from] = context_.runtime.now();
    return;
  }
  const uint64_t farm = context_.cluster.farm;
  if (farm != 0 && plan.farm() != 0 && plan.farm() != farm) {
    if (!is_led()) start_afresh("its coordinators now lead another farm");
    return;
  }
  if (plan.term() < term_ || (plan.term() == term_ && plan.leadership() != leadership_)) return;
  if (!plan.refusal().empty()) return context_.options.on_refused(plan.refusal());
  if (plan.farewell() && on_farewell_) return on_farewell_();
  if (plan.may_go()) go();
  const WorkerNumber number = context_.cluster.number;
  if (plan.revision() != 0 && number != kNoWorker && plan.number() != number)
    return start_afresh("the farm has given it another number");
  const bool reports_are_lost = plan.term() > term_ || plan.acknowledged() < acknowledged_;
  if (plan.term() > term_) {
    context_.runtime.info("following the leader of term {} at {}", LogField("term", plan.term()),
                          LogField("peer", from));
    term_ = plan.term();
    leadership_ = plan.leadership();
    revision_ = 0;
    beat_soon();
  }
  context_.cluster.leader = from;
  last_plan_ = context_.runtime.now();
  acknowledged_ = plan.acknowledged();
  std::erase_if(jobs_, [&](const auto& entry) { return entry.second <= acknowledged_; });
  if (reports_are_lost) {
    jobs_.clear();
    last_page_ = 0;
    handlers_.on_reports_lost();
  }
  if (!deferred_.empty() && acknowledged_ >= last_page_) beat_soon();
  if (plan.since() > revision_ || plan.revision() <= revision_) return;
  revision_ = plan.revision();
  handlers_.on_plan(plan);
}

bool LeaderLink::is_led() const { return context_.runtime.now() - last_plan_ < kLeaderSilence; }

// More plans may arrive before the process has ended.
void LeaderLink::start_afresh(const std::string& reason) {
  if (on_farewell_ || is_starting_afresh_) return;
  is_starting_afresh_ = true;
  if (may_go_) return go();  // A new process would not know that it has been told to stop.
  context_.options.on_new_identity(reason);
}

void LeaderLink::touch_scene(const std::string& scene) {
  scenes_[scene] = ++sequence_;
  beat_soon();
}

void LeaderLink::touch_job(JobId job) {
  jobs_[job] = ++sequence_;
  deferred_.erase(job);
  beat_soon();
}

void LeaderLink::offer_accounts(std::span<const JobId> traced) {
  if (++seconds_without_accounts_ * kWorkersAtFullPace < context_.cluster.live_workers.size())
    return;
  seconds_without_accounts_ = 0;
  are_accounts_due_ = true;
  for (const JobId job : traced) touch_job(job);
}

bool LeaderLink::wants_accounts() const {
  return are_accounts_due_ || context_.cluster.live_workers.size() <= kWorkersAtFullPace;
}

void LeaderLink::forget_job(JobId job) {
  jobs_.erase(job);
  deferred_.erase(job);
}

void LeaderLink::give_notice(std::function<void()> may_go) {
  may_go_ = std::move(may_go);
  beat();
}

void LeaderLink::go() {
  if (may_go_) context_.runtime.after({}, lifetime_.guard(std::exchange(may_go_, [] {})));
}

void LeaderLink::say_goodbye(std::function<void()> on_heard) {
  on_farewell_ = std::move(on_heard);
  beat();
}

void LeaderLink::beat_soon() {
  const Duration spacing = heartbeat_spacing(context_.cluster.live_workers.size());
  next_beat_.ring_by(last_beat_ + std::max(spacing, kSpacingForAState * last_states_));
}

// A token bucket, which gains one token in each usual spacing.
void LeaderLink::beat_now() {
  const Instant now = context_.runtime.now();
  const Duration spacing = heartbeat_spacing(context_.cluster.live_workers.size());
  const Instant refilled = std::max(early_beats_refilled_, now) + spacing;
  if (refilled > now + kEarlyBeatsInABurst * spacing) return beat_soon();
  early_beats_refilled_ = refilled;
  next_beat_.ring_by(now);
}

void LeaderLink::add_reports(pb::Heartbeat& heartbeat) {
  for (const auto& [scene, changed] : scenes_) {
    if (changed > acknowledged_) *heartbeat.add_scenes() = handlers_.report_scene(scene);
  }
  for (const auto& entry : jobs_) *heartbeat.add_jobs() = handlers_.report_job(entry.first);
  const bool starts_a_page = term_ != 0 && acknowledged_ >= last_page_;
  are_accounts_due_ = false;
  const auto page = static_cast<int>(kStatesInAPage * kWorkersAtFullPace /
                                     max(context_.cluster.live_workers.size(), kWorkersAtFullPace));
  for (int states = 0; starts_a_page && !deferred_.empty() && states < page;) {
    const JobId job = deferred_.extract(std::prev(deferred_.end())).value();
    jobs_[job] = last_page_ = ++sequence_;
    const pb::JobReport& report = *heartbeat.add_jobs() = handlers_.report_job(job);
    states += kStatesForAJob + report.tiles_size();
  }
  if (!deferred_.empty()) heartbeat.set_unreported_below(job_number(*deferred_.rbegin()) + 1);
  heartbeat.set_since(acknowledged_);
  heartbeat.set_sequence(sequence_);
}

void LeaderLink::beat() {
  next_beat_.unset();
  const WorkerOptions& options = context_.options;
  pb::Envelope envelope;
  pb::Heartbeat& heartbeat = *envelope.mutable_heartbeat();
  handlers_.describe_health(heartbeat);
  has_data_ = heartbeat.disk_use().blobs() + heartbeat.disk_use().tiles() > 0;
  pb::WorkerRecord& self = *heartbeat.mutable_worker();
  self.set_name(options.name);
  self.set_domain(options.domain);
  self.set_address(context_.endpoint.transport().address());
  self.set_memory(options.memory);
  self.set_threads(options.threads);
  self.set_denoisers(DenoiseService::denoisers(options));
  self.set_incarnation(incarnation_);
  heartbeat.set_kernel(options.kernel);
  heartbeat.set_goodbye(on_farewell_ != nullptr);
  heartbeat.set_has_notice(may_go_ != nullptr);
  heartbeat.set_probe_microseconds(options.probe_microseconds);
  heartbeat.set_farm(context_.cluster.farm);
  heartbeat.set_term(term_);
  heartbeat.set_leadership(leadership_);
  heartbeat.set_revision(revision_);
  add_reports(heartbeat);
  last_states_ = 0;
  for (const pb::JobReport& report : heartbeat.jobs()) last_states_ += report.tiles_size();

  last_beat_ = context_.runtime.now();
  heartbeat.set_unled_ms(
      static_cast<uint32_t>(std::min<Duration>(last_beat_ - last_plan_, 1h) / 1ms));
  std::erase_if(greetings_,
                [&](const auto& entry) { return last_beat_ - entry.second >= kGreetingTime; });
  for (const auto& entry : greetings_) heartbeat.add_greeted_by(entry.first);
  for (const Address& to : is_led() ? std::vector{context_.cluster.leader} : options.coordinators) {
    if (context_.endpoint.transport().backlog(to) < kMaxBacklog)
      context_.endpoint.notify(to, envelope);
  }
}

}  // namespace ferry
