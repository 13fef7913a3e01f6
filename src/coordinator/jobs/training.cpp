#include "coordinator/jobs/training.h"

#include "protocol/stages.h"
#include "shading/shot/light_cache_shot.h"

namespace ferry {
namespace {

// The usual cause of a failed fold is a lost tile, which the next reports will show.
constexpr Duration kPauseAfterFailedFold = 100ms;

}  // namespace

Training::Training(LeaderContext& context, const Membership& membership,
                   const BlobDirectory& directory, const RecordedJob& job, const Stage& frame,
                   OnMade on_made)
    : context_(context),
      membership_(membership),
      directory_(directory),
      job_(job),
      frame_(frame),
      on_made_(std::move(on_made)),
      shot_(training_shot(frame.shot())) {}

void Training::begin() {
  stage_ = std::make_unique<Stage>(context_, membership_, job_, training_id(job_.id()), shot_,
                                   std::vector<uint32_t>());
  stage_->film().keep_one_copy();
  spent_at_ = 0;
}

double Training::progress() const {
  return 1 - static_cast<double>(paths_left()) /
                 static_cast<double>(shot_.window().area() * shot_.samples);
}

uint64_t Training::paths_left() const {
  if (!is_needed()) return 0;
  return stage_ ? stage_->film().paths_left() : shot_.window().area() * shot_.samples;
}

WorkerNumber Training::maker() const {
  const bool is_there =
      membership_.is_up(maker_) && membership_[maker_].record.session() == makers_session_;
  return is_there ? maker_ : kNoWorker;
}

bool Training::is_endangered() const {
  return !is_needed() && maker() == kNoWorker && directory_.is_complete() &&
         directory_.holders(blob_id(job_.intended().light_cache())).empty();
}

// A new leader learns from such a report what the last one had traced. A disk that cannot be
// written may hang, or be about to go, so its tiles are traced again.
void Training::hear(WorkerNumber worker, const pb::JobReport& report) {
  if (!stage_ && spent_at_ == 0 && report.job() != 0) begin();
  if (!stage_) return;
  stage_->film().hear(worker, membership_.can_write(worker) ? report : pb::JobReport());
  stage_->note_new_states();
  stage_->hear(worker, report);
  if (stage_->film().may_be_done()) review_tiles();
}

void Training::hear_of_frame(WorkerNumber worker, const pb::JobReport& report) {
  if (frame_.is_traced() && report.waiting_for() == job_.intended().light_cache().id()) {
    lacking_.try_emplace(worker, context_.runtime.now());
  } else {
    lacking_.erase(worker);
  }
}

void Training::review() {
  // The workers that are tracing the frame have the blob in memory, and are given time to save it.
  const Duration patience = frame_.film().is_started() ? kReportingTime : Duration{};
  const auto is_stuck = [&](const auto& entry) {
    return membership_.is_up(entry.first) && context_.runtime.now() - entry.second >= patience;
  };
  if (!is_needed() && std::ranges::any_of(lacking_, is_stuck) &&
      directory_.holders(blob_id(job_.intended().light_cache())).empty()) {
    context_.runtime.warn("job {} has lost its light cache, which is made again",
                          LogField("job", job_.record().number()));
    is_lost_ = true;
  }
  if (!frame_.is_traced()) lacking_.clear();
  if (stage_ && !is_needed() && !is_traced() && frame_.film().is_started()) {
    stage_.reset();
    spent_at_ = context_.plan.stamp();
  }
  if (stage_) review_tiles();
}

void Training::review_tiles() {
  FilmLedger& film = stage_->film();
  if (membership_revision_ != membership_.copies_revision()) {
    membership_revision_ = membership_.copies_revision();
    for (const WorkerNumber worker : membership_.up()) {
      if (!membership_.can_write(worker)) film.hear(worker, {});
    }
  }
  if (!is_traced() || !is_needed()) return;
  if (std::vector<uint32_t> counts = film.recordable(); counts != film.recorded())
    stage_->set_recorded(std::move(counts));
  if (!is_folding_ && context_.runtime.now() >= next_fold_ && film.may_be_done() &&
      film.is_final(std::ranges::min(film.recorded())) && film.lost_tiles().empty())
    fold();
}

// The leader cannot tell a fold that is stuck from one that is slow. So each try has another maker,
// and twice as long.
void Training::fold() {
  const FilmLedger& film = stage_->film();
  std::map<WorkerNumber, pb::TileHolder> holders;
  for (uint32_t tile = 0; tile < film.recorded().size(); ++tile)
    holders[film.holders(tile).front()].add_tiles(tile);
  const Duration patience = kSlowCallTimeout * (1 << min(failed_folds_, 10U));
  pb::Request request;
  pb::TrainingTiles& tiles = *request.mutable_make_light_cache();
  tiles.set_stage(stage_->id());
  tiles.set_bare_shot(job_.record().bare_shot());
  tiles.set_patience_ms(static_cast<uint32_t>(patience / 1ms));
  for (auto& [worker, holder] : holders) {
    holder.set_worker(worker);
    *tiles.add_holders() = std::move(holder);
  }
  const auto place = static_cast<int>((hash_of(job_.id()) + failed_folds_) % holders.size());
  const auto maker = static_cast<WorkerNumber>(tiles.holders(place).worker());
  const pb::WorkerRecord& record = membership_[maker].record;
  is_folding_ = true;
  fold_began_ = context_.runtime.now();
  context_.endpoint.call(
      record.address(), std::move(request), patience,
      lifetime_.guard(std::bind_front(&Training::end_fold, this, maker, record.session())));
}

void Training::end_fold(WorkerNumber maker, uint32_t session, const pb::Response& response) {
  is_folding_ = false;
  if (!BlobId::parse(response.light_cache().id())) {
    context_.runtime.warn("job {}'s light cache could not be made, and is tried again: {:.300}",
                          LogField("job", job_.record().number()), response.error());
    next_fold_ = context_.runtime.now() + backed_off(kPauseAfterFailedFold, failed_folds_++);
    return;
  }
  context_.runtime.info("job {}'s light cache has {}, and took {:.3f} s to fold",
                        LogField("job", job_.record().number()),
                        format_size(response.light_cache().bytes()),
                        seconds(context_.runtime.now() - fold_began_));
  failed_folds_ = 0;
  maker_ = maker;
  makers_session_ = session;
  is_lost_ = false;
  on_made_(response.light_cache());
}

void Training::set_traced(bool is_traced) {
  if (is_traced && !stage_) begin();
  if (stage_) stage_->set_traced(is_traced);
}

void Training::add_to_plan(WorkerNumber worker, uint64_t since, const std::string& shot_text,
                           pb::Plan& plan) const {
  if (stage_) stage_->add_to_plan(worker, since, shot_text, plan);
  if (spent_at_ > since) plan.add_spent_stages(training_id(job_.id()));
}

}  // namespace ferry
