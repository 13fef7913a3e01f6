#include "coordinator/jobs/stage.h"

#include "protocol/stages.h"
#include "protocol/view.h"

namespace ferry {
namespace {

constexpr Duration kPublishPeriod = 100ms;

}  // namespace

Stage::Stage(LeaderContext& context, const Membership& membership, const RecordedJob& job, JobId id,
             Shot shot, std::vector<uint32_t> counts)
    : context_(context),
      membership_(membership),
      job_(job),
      id_(id),
      shot_(std::move(shot)),
      view_(job.host().id() + view_of(shot_)),
      film_(membership, film_tiles(shot_.window()), shot_.samples, std::move(counts)) {
  film_.set_over(job.has_ended());
  if (!job.has_ended()) revision_ = context.plan.stamp_urgent();
}

void Stage::set_traced(bool is_traced) {
  if (is_traced != is_traced_) revision_ = context_.plan.stamp_urgent();
  is_traced_ = is_traced;
}

double Stage::seconds_left() const {
  const double done = film_.progress();
  if (done == 0 || !was_ever_dealt()) return std::numeric_limits<double>::infinity();
  return seconds(context_.runtime.now() - dealt_at_) * (1 - done) / done;
}

void Stage::hear(WorkerNumber worker, const pb::JobReport& report) {
  if (!job_.has_ended()) film_.adopt_keepers(worker, report);
  if (film_.hear_of_yields(worker, report)) unpublished_ = true;
}

void Stage::set_recorded(std::vector<uint32_t> counts) {
  film_.set_recorded(std::move(counts));
  lacks_final_states_ = !film_.has_every_final_state();
  unpublished_ = true;
}

void Stage::set_endangered(std::vector<BlobId> blobs) {
  if (blobs != endangered_) revision_ = context_.plan.stamp_urgent();
  endangered_ = std::move(blobs);
}

// Returns true if the tiles have been dealt, or have stopped being traced.
bool Stage::review_deal() {
  const std::vector<WorkerNumber>& homes = membership_.homes();
  if (!is_traced_) {
    const bool has_stopped = !dealt_to_.empty();
    dealt_to_.clear();
    return has_stopped;
  }
  // A frame that the last leader was tracing keeps the patches that it has.
  const bool adopts = !job_.has_ended() && !was_ever_dealt() && film_.has_keepers_for_most();
  // A worker that has joined gets a patch. When one leaves, only its own tiles move. A tile that
  // is moving opens no units, so each deal waits for the moves before it.
  const bool may_deal = !film_.has_moving_tiles();
  const bool deals = !adopts && may_deal && !std::ranges::includes(dealt_to_, homes);
  if ((adopts || deals) && !was_ever_dealt()) dealt_at_ = context_.runtime.now();
  if (deals) {
    left_out_ = film_.too_slow_to_help();
    film_.deal();
  }
  if (adopts || may_deal) dealt_to_ = homes;
  return adopts || deals;
}

bool Stage::review_keepers(const StallWatch& stalls, double share) {
  const Instant now = context_.runtime.now();
  bool changed = film_.set_over(job_.has_ended() && !is_traced_);
  changed |= membership_revision_ != membership_.copies_revision();
  membership_revision_ = membership_.copies_revision();
  changed |= review_deal();
  if (changed)
    std::erase_if(dealt_to_, [&](WorkerNumber one) {
      return !std::ranges::binary_search(membership_.homes(), one);
    });
  std::set<WorkerNumber> shunned = stalls.shunned();
  const bool are_only_slow = is_traced_ && shunned.empty();
  if (are_only_slow) shunned = left_out_;
  changed |= film_.shun(std::move(shunned), are_only_slow);
  if (changed || film_.has_its_turn()) next_mending_ = now;
  if (now < next_mending_ || (!is_traced_ && !film_.is_started())) return changed;

  const pb::JobRecord& record = job_.record();
  const uint64_t bytes = shot_.is_training ? record.training_bytes() : record.film_bytes();
  const uint32_t tiles = shot_.is_training ? film_tiles(shot_.window()).count() : record.tiles();
  changed |= is_traced_
                 ? film_.mend(false, 0, TileAllowance(membership_, bytes, tiles, share))
                 : film_.mend(job_.has_ended() || !film_.has_arrears(), bytes / max(tiles, 1U));
  next_mending_ = film_.lacks_keepers() ? now + kRepairDelay : Instant::max();
  return changed;
}

// Publishing more often than workers send heartbeats would be wasted.
bool Stage::is_due_to_publish() const {
  const Duration period =
      std::max<Duration>(kPublishPeriod, heartbeat_spacing(membership_.up().size()));
  return unpublished_ && context_.runtime.now() - last_published_ >= period;
}

void Stage::publish(const Stage* refined, bool is_urgent, bool has_all_reports) {
  // A repair can wait for the next heartbeat of the few workers that it concerns.
  const uint64_t revision =
      is_urgent && is_traced_ ? context_.plan.stamp_urgent() : context_.plan.stamp();
  refined_ = refined != nullptr ? refined->id_ : 0;
  film_.publish(refined != nullptr ? &refined->film_ : nullptr, revision, is_traced_);
  if (has_all_reports) lacks_final_states_ = film_.paths_left() > 0;
  if (last_published_ == Instant{} && is_traced_) revision_ = revision;
  unpublished_ = !has_all_reports;
  last_published_ = context_.runtime.now();
  published_revision_ = revision;
}

pb::JobPlan* Stage::add_to_plan(WorkerNumber worker, uint64_t since, const std::string& shot_text,
                                pb::Plan& whole) const {
  const uint64_t revision = max(revision_, is_traced_ ? job_.scene().host_revision() : 0);
  if (max(revision, film_.revision_for(worker)) <= since) return nullptr;
  const pb::JobRecord& record = job_.record();
  pb::JobPlan& plan = *whole.add_jobs();
  plan.set_job(id_);
  if (is_a_pilot(job_number(id_))) {
    plan.set_pilot_width(shot_.width);
    plan.set_pilot_height(shot_.height);
  }
  if (shot_.is_training) plan.set_training_paths(shot_.light_cache_paths.value());
  plan.set_scene(job_.host().id());
  *plan.mutable_shot() = record.shot();
  if (revision > since) {
    plan.set_shot_text(shot_text);
    plan.set_artist(record.artist());
  }
  if (is_traced_) *plan.mutable_images() = record.images();
  for (const BlobId& id : endangered_) plan.add_endangered()->set_id(id.hex());
  plan.set_samples(shot_.samples);
  plan.set_refines(refined_);
  plan.set_tracing(is_traced_);
  plan.set_frame_bytes(record.frame_bytes());
  // Until this leader first reviews the stage, the workers keep the tiles that the last leader gave
  // them.
  plan.set_amends_tiles(last_published_ == Instant{});
  film_.plan_for(worker, since, plan);
  return &plan;
}

}  // namespace ferry
