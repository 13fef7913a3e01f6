#include "coordinator/jobs/job.h"

#include "protocol/stages.h"
#include "render/film/film_layout.h"
#include "shading/shot/light_cache_shot.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr Duration kRecordPeriod = 500ms;
// Counts are recorded more often near the end, so that the client has few tiles left to fetch.
constexpr Duration kLastRecordPeriod = 100ms;
constexpr double kLastSeconds = 2;
constexpr double kNearlyDone = 0.95;
constexpr size_t kMaxShotBytesInAPlan = 16 * kKilobyte;

// A shot that has only the job's numbers of tiles and samples, which is enough to keep its copies.
Shot stand_in_shot(const pb::JobRecord& record) {
  const uint32_t tiles = clamp(record.tiles(), 1U, kMaxTiles);
  uint32_t rows = 1;
  for (uint32_t divisor = 2; divisor * divisor <= tiles; ++divisor)
    rows = tiles % divisor == 0 ? divisor : rows;
  return {.width = tiles / rows * kTileSide,
          .height = rows * kTileSide,
          .samples = max(record.samples(), 1U)};
}

std::vector<BlobId> held_by(const pb::JobRecord& record, const StoreCatalog& store) {
  std::vector<BlobId> ids = job_blobs(record);
  if (store.exists()) ids.push_back(image_id(record.id()));
  return ids;
}

Shot recorded_shot(const pb::JobRecord& record) {
  if (record.format() > kLatestJobFormat) throw BadInput("its record is of a later format");
  if (record.film_format() != FilmLayout::kFormat)
    throw BadInput("its tiles are of another format");
  Shot shot = parse_recorded_shot(record.bare_shot(), "its shot");
  if (record.tiles() != 0 && film_tiles(shot.window()).count() != record.tiles())
    throw BadInput("its shot has another number of tiles than was recorded");
  return shot;
}

}  // namespace

Job::Job(LeaderContext& context, const Membership& membership, const BlobDirectory& directory,
         const HeldScene& scene, const pb::JobRecord& record, const pb::CountsRecord& counts)
    : RecordedJob(context, scene, record, counts, [this] { waiting_for_ = kNotYetPlaced; }),
      membership_(membership),
      directory_(directory),
      blobs_(context.holds.hold_shot(held_by(record, context.store), record.transient())) {
  hold_light_cache();
  if (has_ended()) return;
  // Fill in the record's summary, which a new record lacks.
  open();
  intend().set_samples(shot().samples);
  intend().set_pixels(shot().window().area());
  intend().set_tiles(film_tiles(shot().window()).count());
  intend().set_least_samples(std::ranges::min(film().recorded()));
  intend().set_progress(film().progress());
  show_intended();
}

void Job::offer_shot(ByteView text) {
  if (text.size() <= kMaxShotBytesInAPlan) shot_text_ = text_of(text);
}

void Job::open() {
  if (is_open()) return;
  const auto take = [&](const Shot& bare) {
    frame_ = std::make_unique<Stage>(context_, membership_, *this, id(), bare,
                                     counts(film_tiles(bare.window()).count()));
  };
  try {
    take(recorded_shot(record()));
  } catch (const BadInput& error) {
    take(stand_in_shot(record()));  // The board has decoded the counts of so many tiles.
    unreadable_ = fmt::format("this version of Ferry cannot read it ({:.300}); submit it again",
                              error.what());
  }
  if (uses_light_cache(shot())) {
    training_ = std::make_unique<Training>(context_, membership_, directory_, *this, *frame_,
                                           std::bind_front(&Job::take_light_cache, this));
  }
  all_recorded_at_ = 0;
  image_.open(frame_->film(), [this] {
    note_new_states();
    if (!is_tracing()) frame_->mend_soon();
  });
}

bool Job::can_close() const {
  return has_ended() && !is_tracing() && !is_saving_counts() && !image_.awaits_its_listing() &&
         intended().is_stored() == record().is_stored();
}

void Job::close() {
  FERRY_ASSERT(is_open() && can_close());
  image_.close();
  training_.reset();
  frame_.reset();
  pilot_.reset();
  stuck_.clear();
}

const Stage& Job::stage() const {
  if (is_training()) return *training_->stage();
  return is_piloting() && !frame_->is_traced() ? pilot_->stage() : *frame_;
}

Stage& Job::traced_stage() { return const_cast<Stage&>(stage()); }

bool Job::may_be_done() const {
  return is_open() &&
         (stage().film().may_be_done() || (is_piloting() && pilot_->stage().film().may_be_done()));
}

void Job::hold_light_cache() {
  if (const std::optional<BlobId> id = BlobId::parse(intended().light_cache().id()))
    light_cache_ = context_.holds.hold_shot({*id}, record().transient());
}

// The frame does not wait for etcd. So a new leader may find a job that has samples, or even all of
// them, and no cache. It makes the same cache again if that job needs tracing.
void Job::take_light_cache(const pb::BlobRef& cache) {
  if (!intended().has_light_cache()) {
    if (!needs_tracing()) return;
    *intend().mutable_light_cache() = cache;
    intend().set_trained_at(context_.runtime.unix_seconds());
    hold_light_cache();
    save();
  } else if (cache.id() != intended().light_cache().id()) {
    return end(pb::JobRecord::FAILED,
               "its light cache was lost, and came out differently when it was made again; a "
               "worker may have faulty memory");
  }
  on_light_cache_();
}

void Job::note_new_states() {
  frame_->note_new_states();
  all_recorded_at_ = 0;
}

void Job::hear(WorkerNumber worker, const pb::JobReport& report) {
  const bool has_new_states = image_.hear(worker, report);
  accounts_.hear(worker, report);
  if (!is_open()) return;
  if (has_new_states) note_new_states();
  frame_->hear(worker, report);
  if (training_) training_->hear_of_frame(worker, report);
  if (&stage() == frame_.get()) hear_of_troubles(worker, report);
  if (!report.failure().empty()) end(pb::JobRecord::FAILED, report.failure(), report.bad_input());
}

// A new leader learns from such a report that the last one gave the job a pilot.
void Job::hear_of_pilot(WorkerNumber worker, const pb::JobReport& report) {
  if (!pilot_ && is_open() && is_readable())
    pilot_ = Pilot::make(context_, membership_, *this, shot());
  if (!pilot_ || pilot_->stage().id() != report.job()) return;
  pilot_->hear(worker, report);
  accounts_.hear(worker, report);
  if (&stage() == &pilot_->stage()) hear_of_troubles(worker, report);
}

void Job::hear_of_training(WorkerNumber worker, const pb::JobReport& report) {
  if (!training_ || report.job() != training_id(id())) return;
  training_->hear(worker, report);
  accounts_.hear(worker, report);
  if (!is_training()) return;
  hear_of_troubles(worker, report);
  if (!report.failure().empty()) end(pb::JobRecord::FAILED, report.failure(), report.bad_input());
}

void Job::hear_of_troubles(WorkerNumber worker, const pb::JobReport& report) {
  stalls_.hear(worker, report);
  stuck_.erase(worker);
  if (!report.waiting_for().empty()) stuck_.insert(worker);
}

void Job::forget_worker(WorkerNumber worker) {
  hear(worker, {});
  if (pilot_) pilot_->hear(worker, {});
  if (training_) training_->hear(worker, {});
  hear_of_troubles(worker, {});
}

void Job::note_election() {
  if (!has_ended() && !record().paused()) incidents_.note_election(intend());
}

void Job::doubt_pack(const std::string& key) {
  if (image_.in_store() == nullptr || !key.starts_with(context_.store.keys().image(id()))) return;
  image_.in_store()->doubt(key);
  frame_->mend_soon();
}

bool Job::review(const Job* refined) {
  if (refined != nullptr && !share_their_samples(refined->shot(), shot())) refined = nullptr;
  const bool is_at_rest = has_ended() && !is_tracing();
  // Until the workers have said what they have, the tiles of a finished image would seem lost.
  const bool lacks_reports = is_at_rest && !image_.has_all_reports();
  if ((lacks_reports && !image_.may_copy_tiles()) || image_.awaits_its_listing()) return false;
  incidents_.review(is_tracing() && !is_ending(), intend());
  if (!is_tracing() || film().is_started()) std::string().swap(shot_text_);
  if (!has_ended()) frame_->film().review_arrears();
  if (is_tracing()) stalls_.review(stage().film(), accounts_.effort());
  if (is_piloting()) review_early_stage(pilot_->stage());
  if (is_training()) review_early_stage(*training_->stage());
  const bool has_news = frame_->review_keepers(stalls_, room_.share);
  // A keeper waits for any state that it is told to inherit, so it must hear when that has gone.
  const uint64_t refined_revision = refined != nullptr ? refined->image_.revision() : 0;
  if (refined_revision != refined_revision_) frame_->note_new_states();
  refined_revision_ = refined_revision;
  const bool publishes = has_news || frame_->is_due_to_publish();
  if (publishes) {
    if (is_at_rest) frame_->film().settle_keepers(image_.stand_ins());
    frame_->publish(refined != nullptr ? refined->frame_.get() : nullptr, has_news, !lacks_reports);
  }
  const bool records = may_record();
  if (records) record_counts();
  if (StoredImage* stored = image_.in_store()) review_stored_image(*stored);
  return publishes || records;
}

void Job::review_early_stage(Stage& stage) {
  const bool has_news = stage.review_keepers(stalls_, room_.share);
  if (has_news || stage.is_due_to_publish()) stage.publish(nullptr, has_news, true);
}

// An artist waits for the first preview and the last count, so those are recorded without delay.
bool Job::may_record() const {
  if (all_recorded_at_ == membership_.copies_revision() || is_saving_counts()) return false;
  return is_time_to_record() || film().may_be_done() ||
         (intended().previewed_at() == 0 && film().may_have_a_preview());
}

bool Job::is_time_to_record() const {
  const Duration period = frame_->seconds_left() < kLastSeconds ? kLastRecordPeriod : kRecordPeriod;
  return has_arrears() || context_.runtime.now() - last_recorded_ >= period;
}

void Job::record_counts() {
  const std::vector<uint32_t> counts = film().recordable();
  if (counts == film().recorded()) {
    all_recorded_at_ = membership_.copies_revision();
    return;
  }
  pb::JobRecord& next = intend();
  const double now = context_.runtime.unix_seconds();
  if (next.nearly_done_at() == 0 && film().share_done(counts) >= kNearlyDone)
    next.set_nearly_done_at(now);
  const uint32_t least = std::ranges::min(counts);
  const bool previewed = least > 0 && next.previewed_at() == 0;
  const bool done = film().is_final(least);
  if (!previewed && !done && !is_time_to_record()) return;

  if (previewed) next.set_previewed_at(now);
  next.set_counted_at(now);
  next.set_least_samples(least);
  next.set_progress(film().share_done(counts));
  context_.farm.set_vouched_for(next, done && image_.is_stored());
  if (done && !is_ending() && image_.in_store() == nullptr) intend_ending(pb::JobRecord::DONE);
  all_recorded_at_ = membership_.copies_revision();
  last_recorded_ = context_.runtime.now();
  save(counts, [this, counts] {
    frame_->set_recorded(counts);
    image_.forget_audit();
  });
}

// A job that is for the store is done once the store has all its tiles.
void Job::review_stored_image(StoredImage& stored) {
  stored.review(has_ended());
  if (!has_all_samples(record()) || is_saving_counts()) return;
  const bool ends = stored.is_whole() && !is_ending();
  const bool is_unconfirmed = ends && !stored.confirm();
  if (claim_check_.passes(context_.claim, context_.runtime.now(), ends) != ends || is_unconfirmed)
    return;
  if (ends) intend_ending(pb::JobRecord::DONE);
  if (context_.farm.set_vouched_for(intend(), stored.is_whole()) || ends) save();
}

bool Job::awaits_the_store() const {
  return image_.in_store() != nullptr && !has_ended() && has_all_samples(record()) &&
         !frame_->lacks_final_states();
}

bool Job::needs_tracing() const {
  if (awaits_the_store()) return false;
  return !has_ended() || (is_done() && is_open() && frame_->lacks_final_states());
}

uint64_t Job::paths_awaited() const {
  const auto pixels = static_cast<double>(shot().window().area());
  const double samples =
      record().previewed_at() == 0 ? 1 : shot().samples * (1 - film().progress());
  return paths_to_train() + static_cast<uint64_t>(pixels * samples);
}

// Workers that have the blob in memory may finish a job that is being traced.
void Job::set_loss(BlobLoss loss) {
  loss_ = std::move(loss);
  if (loss_.is_final && !is_tracing() && !awaits_the_store()) end(pb::JobRecord::FAILED, loss_.why);
}

// The workers that trace a job have its blobs in memory, but only until it stops.
std::vector<BlobId> Job::endangered_blobs(bool goes_on) const {
  std::vector<BlobId> ids = job_blobs(record());
  std::erase_if(ids, [&](const BlobId& id) {
    if (!goes_on) return !needs_tracing() || directory_.has_enough_copies(id);
    return !directory_.holders(id).empty() || !directory_.is_complete();
  });
  if (training_ && needs_tracing() && training_->is_endangered())
    ids.push_back(blob_id(intended().light_cache()));
  return ids;
}

bool Job::is_past_its_pilot() const {
  const auto has_begun = [](const Stage* stage) {
    return stage != nullptr &&
           (stage->is_traced() || stage->was_ever_dealt() || stage->film().is_started());
  };
  return has_begun(frame_.get()) || (training_ && has_begun(training_->stage())) ||
         record().progress() > 0;
}

void Job::offer_a_pilot(bool beside) {
  if (is_past_its_pilot()) return;
  if (!pilot_) pilot_ = Pilot::make(context_, membership_, *this, shot());
  waits_for_its_pilot_ = !beside;
}

void Job::set_tracing(bool tracing, std::string waiting_for) {
  FERRY_ASSERT(is_open() && (!tracing || needs_tracing()));
  waiting_for_ = std::move(waiting_for);
  if (tracing && intended().started_at() == 0)
    intend().set_started_at(context_.runtime.unix_seconds());
  // A loss that stops the job is noted before it stops.
  incidents_.review(is_tracing() && !is_ending(), intend());
  if (pilot_) pilot_->review();
  if (pilot_ && intended().piloted_at() == 0 && !is_ending() && pilot_->is_whole()) {
    intend().set_piloted_at(context_.runtime.unix_seconds());
    save();  // That tells the clients which watch the job.
  }
  // When a job that has been stopped goes on, the workers have room for only one of its stages.
  waits_for_its_pilot_ |= !tracing;
  const bool pilots = tracing && pilot_ && pilot_->is_worth_tracing() &&
                      (!waits_for_its_pilot_ || !is_past_its_pilot());
  const bool goes_further = tracing && !(pilots && waits_for_its_pilot_);
  if (training_) training_->review();
  const bool trains = goes_further && training_ && training_->is_needed();
  if (is_tracing()) traced_stage().set_endangered(endangered_blobs(tracing));
  const auto before = std::pair(is_tracing(), stage().id());
  if (pilot_) pilot_->stage().set_traced(pilots);
  if (training_) training_->set_traced(trains);
  frame_->set_traced(goes_further && !trains);
  if (before != std::pair(tracing, stage().id())) stalls_.reset();
}

// Only a job that has been traced has an earlier stage, or follows its scene to another host.
uint64_t Job::plan_revision() const {
  if (is_tracing() || pilot_ || (training_ && training_->has_begun())) return UINT64_MAX;
  return frame_->last_revision();
}

void Job::add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const {
  if (pilot_) pilot_->stage().add_to_plan(worker, since, shot_text_, plan);
  if (training_) training_->add_to_plan(worker, since, shot_text_, plan);
  pb::JobPlan* frame = frame_->add_to_plan(worker, since, shot_text_, plan);
  if (frame == nullptr || !frame->tracing() || !training_) return;
  *frame->mutable_light_cache() = intended().light_cache();
  if (training_->maker() != kNoWorker) frame->set_light_cache_maker(training_->maker());
}

}  // namespace ferry
