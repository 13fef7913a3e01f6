#include "coordinator/jobs/job.h"

#include "coordinator/film/counts_record.h"
#include "protocol/view.h"
#include "render/image/allowed_attribute.h"
#include "render/proof.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr Duration kRecordPeriod = 500ms;
// Counts are recorded more often near the end, so that the client has few tiles left to fetch.
constexpr Duration kLastRecordPeriod = 100ms;
constexpr double kLastSeconds = 2;
constexpr Duration kPublishPeriod = 100ms;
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
    : context_(context),
      membership_(membership),
      directory_(directory),
      scene_(scene),
      id_(record.id()),
      blobs_(context.holds.hold_shot(held_by(record, context.store), record.transient())),
      record_(record),
      intended_(record),
      counts_(counts),
      ended_since_(has_ended() ? context.clock.time_of(record.ended_by()) : context.runtime.now()) {
  context.farm.note_ending(record.ending_order());
  if (!has_ended()) revision_ = context.plan.stamp_urgent();
  if (has_ended()) return;
  // Fill in the record's summary, which a new record lacks.
  open();
  record_.set_samples(shot_->samples);
  record_.set_pixels(shot_->window().area());
  record_.set_tiles(film_tiles(shot_->window()).count());
  record_.set_least_samples(std::ranges::min(film_->recorded()));
  record_.set_progress(film_->progress());
  intended_ = record_;
}

void Job::offer_shot(ByteView text) {
  if (text.size() <= kMaxShotBytesInAPlan) shot_text_ = text_of(text);
}

void Job::open() {
  if (is_open()) return;
  std::vector<uint32_t> counts;
  const auto take = [&](Shot shot) {
    counts = decode_counts(counts_, film_tiles(shot.window()).count(), record_.least_samples());
    shot_ = std::make_unique<Shot>(std::move(shot));
  };
  try {
    take(recorded_shot(record_));
  } catch (const BadInput& error) {
    take(stand_in_shot(record_));  // The board has decoded the counts of so many tiles.
    unreadable_ = fmt::format("this version of Ferry cannot read it ({:.300}); submit it again",
                              error.what());
  }
  view_ = record_.scene() + view_of(*shot_);
  film_ = std::make_unique<FilmLedger>(membership_, film_tiles(shot_->window()), shot_->samples,
                                       std::move(counts));
  film_->set_over(has_ended());
  reports_.replay(std::bind_front(&FilmLedger::hear, film_.get()));
  if (is_for_the_store()) {
    const auto note_change = [this] {
      ++states_revision_;
      unpublished_ = unrecorded_ = true;
      audited_at_ = counted_at_ = 0;
      if (!tracing_) next_mending_ = {};
    };
    image_ = std::make_unique<StoredImage>(context_, id_, film_->recorded().size(), is_stored(),
                                           note_change);
    film_->set_stored_image(image_.get());
  }
  membership_revision_ = 0;
}

bool Job::can_close() const {
  return has_ended() && !tracing_ && !intended_counts_ && !awaits_its_listing() &&
         intended_.is_stored() == record_.is_stored();
}

void Job::close() {
  FERRY_ASSERT(is_open() && can_close());
  film_.reset();
  image_.reset();
  shot_.reset();
  view_ = std::string();
  stuck_.clear();
  dealt_at_ = {};
  revision_ = 0;
  lacks_final_states_ = false;
}

bool Job::is_due_for_audit() const {
  return has_ended() && may_copy_tiles() &&
         (audited_at_ != membership_.copies_revision() ||
          (!audited_all_reports_ && has_all_reports()));
}

void Job::audit() {
  findings_ =
      reports_.audit(decode_counts(counts_, record_.tiles(), record_.least_samples()), membership_);
  copies_ = findings_.fewest_copies;
  counted_at_ = membership_.copies_revision();
  if (is_stored()) findings_.has_lost_tiles = false;
  if (is_safe_in_the_store()) findings_ = {.has_spare_copies = findings_.has_spare_copies};
  audited_at_ = membership_.copies_revision();
  audited_all_reports_ = has_all_reports();
  if (!findings_.needs_repair && (audited_all_reports_ || !findings_.has_lost_tiles))
    sound_at_ = audited_at_;
}

std::optional<Job::Errand> Job::errand() const {
  if (!has_ended()) return {};
  if (findings_.has_leaving_tiles && may_copy_tiles()) return Errand::kHandover;
  if (findings_.needs_repair && may_repair()) return Errand::kRepair;
  if (findings_.has_lost_tiles && audited_all_reports_ && record_.ending() == pb::JobRecord::DONE)
    return Errand::kRetrace;
  if (findings_.has_spare_copies || (is_for_the_store() && !is_stored())) return Errand::kUpkeep;
  return {};
}

bool Job::has_lost_tiles() const {
  if (store_may_have_more()) return false;
  if (is_open()) return !film_->lost_tiles().empty();
  return findings_.has_lost_tiles && audited_all_reports_ &&
         audited_at_ == membership_.copies_revision();
}

// A failing disk reports no state that it cannot read, but may have any that the others lack. So
// may a worker that went down before it reported.
bool Job::may_have_more(WorkerNumber worker) const {
  const Member& member = membership_[worker];
  return member.cannot_write || member.has_unreadable_tiles ||
         (!member.is_up() && member.unreported_below > record_.number());
}

size_t Job::count_relying_on(WorkerNumber worker) const {
  if (is_open()) return film_->count_relying_on(worker, may_have_more(worker));
  if (is_safe_in_the_store()) return 0;
  const bool is_short = membership_.copies_to_leave(worker) < membership_.wanted_copies()
                            ? findings_.has_leaving_tiles
                            : findings_.needs_repair;
  const bool may_have_the_lost =
      findings_.has_lost_tiles && (may_have_more(worker) || !membership_.is_up(worker));
  if (audited_at_ == membership_.copies_revision() && !is_short && !may_have_the_lost) return 0;
  return max<size_t>(reports_.count_on(worker), may_have_more(worker) ? 1 : 0);
}

bool Job::holds_up_a_drain() const {
  return has_ended() && record_.ending() != pb::JobRecord::DONE &&
         std::ranges::any_of(membership_.leaving(), std::bind_front(&Job::may_have_more, this)) &&
         membership_.all_have_reported_on(record_.number()) && has_lost_tiles();
}

void Job::hear(WorkerNumber worker, const pb::JobReport& report) {
  if (!is_evicted_ && reports_.hear(worker, report)) {
    if (is_open()) film_->hear(worker, report);
    ++states_revision_;
    unpublished_ = unrecorded_ = true;
    audited_at_ = counted_at_ = 0;
  }
  accounts_.hear(worker, report);
  if (!is_open()) return;
  if (!has_ended()) film_->adopt_keepers(worker, report);
  if (film_->hear_of_yields(worker, report)) unpublished_ = true;
  stalls_.hear(worker, report);
  stuck_.erase(worker);
  if (!report.waiting_for().empty()) stuck_.insert(worker);
  if (!report.failure().empty()) end(pb::JobRecord::FAILED, report.failure(), report.bad_input());
}

void Job::forget_worker(WorkerNumber worker) { hear(worker, {}); }

void Job::note_election() {
  if (!has_ended() && !record_.paused()) incidents_.note_election(intended_);
}

bool Job::review(const Job* refined) {
  // Until the workers have said what they have, the tiles of a finished image would seem lost.
  const bool lacks_reports = has_ended() && !tracing_ && !has_all_reports();
  if (lacks_reports && !may_copy_tiles()) return false;
  if (awaits_its_listing()) return false;
  const Instant now = context_.runtime.now();
  incidents_.review(tracing_ && !is_ending(), intended_);
  if (!tracing_ || film_->is_started()) std::string().swap(shot_text_);
  if (!has_ended()) film_->review_arrears();
  const bool has_news = review_keepers();
  // A keeper waits for any state that it is told to inherit, so it must hear when that has gone.
  const uint64_t refined_states = refined != nullptr ? refined->states_revision_ : 0;
  if (refined_states != refined_states_revision_) unpublished_ = true;
  refined_states_revision_ = refined_states;
  // Publishing more often than workers send heartbeats would be wasted.
  const Duration period =
      std::max<Duration>(kPublishPeriod, heartbeat_spacing(membership_.up().size()));
  const bool publishes = has_news || (unpublished_ && now - last_published_ >= period);
  if (publishes) {
    // A repair can wait for the next heartbeat of the few workers that it concerns.
    const uint64_t revision =
        has_news && tracing_ ? context_.plan.stamp_urgent() : context_.plan.stamp();
    refined_ = refined != nullptr ? refined->id_ : 0;
    if (has_ended() && !tracing_) film_->settle_keepers(stand_ins_);
    film_->publish(refined != nullptr ? refined->film_.get() : nullptr, revision, tracing_);
    if (!lacks_reports) lacks_final_states_ = film_->paths_left() > 0;
    if (last_published_ == Instant{} && tracing_) revision_ = revision;
    unpublished_ = lacks_reports;
    last_published_ = now;
  }
  const bool records = unrecorded_ && !intended_counts_ && may_record();
  if (records) record_counts();
  if (image_) review_stored_image();
  return publishes || records;
}

// Returns true if the membership or the keepers have changed.
bool Job::review_keepers() {
  const Instant now = context_.runtime.now();
  bool changed = film_->set_over(has_ended() && !tracing_);
  if (membership_revision_ != membership_.copies_revision()) {
    membership_revision_ = membership_.copies_revision();
    unrecorded_ = changed = true;
  }
  // A frame that the last leader was tracing keeps the patches that it has.
  if (tracing_ && !has_ended() && !was_ever_dealt() && film_->has_keepers_for_most()) {
    dealt_to_ = membership_.homes();
    dealt_at_ = now;
    changed = true;
  }
  // A worker that has joined gets a patch. When one leaves, only its own tiles move. A tile that
  // is moving opens no units, so each deal waits for the moves before it.
  const bool may_deal = !tracing_ || !film_->has_moving_tiles();
  if (tracing_ && may_deal && !std::ranges::includes(dealt_to_, membership_.homes())) {
    if (!was_ever_dealt()) dealt_at_ = now;
    left_out_ = film_->too_slow_to_help();
    film_->deal();
    changed = true;
  }
  if (!tracing_ && !dealt_to_.empty()) changed = true;
  if (may_deal) dealt_to_ = tracing_ ? membership_.homes() : std::vector<WorkerNumber>{};
  if (changed)
    std::erase_if(dealt_to_, [&](WorkerNumber one) {
      return !std::ranges::binary_search(membership_.homes(), one);
    });
  if (tracing_) stalls_.review(*film_, effort());
  std::set<WorkerNumber> shunned = stalls_.shunned();
  const bool are_only_slow = tracing_ && shunned.empty();
  if (are_only_slow) shunned = left_out_;
  changed |= film_->shun(std::move(shunned), are_only_slow);
  if (changed || film_->has_its_turn()) next_mending_ = now;
  if (now >= next_mending_ && (tracing_ || film_->is_started())) {
    const uint64_t state_bytes = tracing_ ? 0 : record_.film_bytes() / max(record_.tiles(), 1U);
    changed |=
        film_->mend(!tracing_ && !has_arrears(), state_bytes,
                    tracing_ ? TileAllowance(membership_, record_, room_.share) : TileAllowance());
    next_mending_ = film_->lacks_keepers() ? now + kRepairDelay : Instant::max();
  }
  return changed;
}

// Estimates the time left from the pace so far.
double Job::seconds_left() const {
  const double done = film_->progress();
  if (done == 0 || !was_ever_dealt()) return std::numeric_limits<double>::infinity();
  return seconds(context_.runtime.now() - dealt_at_) * (1 - done) / done;
}

// An artist waits for the first preview and the last count, so those are recorded without delay.
bool Job::may_record() const {
  return is_time_to_record() || film_->may_be_done() ||
         (intended_.previewed_at() == 0 && film_->may_have_a_preview());
}

bool Job::is_time_to_record() const {
  const Duration period = seconds_left() < kLastSeconds ? kLastRecordPeriod : kRecordPeriod;
  return has_arrears() || context_.runtime.now() - last_recorded_ >= period;
}

void Job::record_counts() {
  std::vector<uint32_t> counts = film_->recordable();
  unrecorded_ = counts != film_->recorded();
  if (!unrecorded_) return;
  if (intended_.nearly_done_at() == 0 && film_->share_done(counts) >= kNearlyDone)
    intended_.set_nearly_done_at(context_.runtime.unix_seconds());
  const uint32_t least = std::ranges::min(counts);
  const bool previewed = least > 0 && intended_.previewed_at() == 0;
  const bool done = least == shot_->samples;
  if (!previewed && !done && !is_time_to_record()) return;

  if (previewed) intended_.set_previewed_at(context_.runtime.unix_seconds());
  context_.farm.set_vouched_for(intended_, done && is_stored());
  if (done && !is_ending() && !image_) intend_ending(pb::JobRecord::DONE);
  intended_.set_counted_at(context_.runtime.unix_seconds());
  intended_.set_least_samples(least);
  intended_.set_progress(film_->share_done(counts));
  unrecorded_ = false;
  intended_counts_ = encode_counts(counts);
  last_recorded_ = context_.runtime.now();
  save(std::move(counts));
}

void Job::intend_ending(pb::JobRecord::Ending ending) {
  FERRY_ASSERT(!is_ending());
  intended_.set_ending(ending);
  intended_.set_ending_order(context_.farm.next_ending());
  intended_.set_ended_by(context_.clock.read());
  intended_.set_ended_at(context_.runtime.unix_seconds());
}

std::function<void()> Job::add_record_to(Election::Writes& writes) {
  writes[record_key(record_.number())] = intended_.SerializeAsString();
  const pb::CountsRecord& counts = intended_counts_ ? *intended_counts_ : counts_;
  std::optional<std::string>& value = writes[counts_key(record_.number())];
  if (counts.ByteSizeLong() > 0) value = counts.SerializeAsString();
  return lifetime_.guard([this, record = intended_] {
    FERRY_ASSERT(!has_ended() || record.ending() == record_.ending());
    FERRY_ASSERT(record.least_samples() >= record_.least_samples());
    if (!has_ended()) ended_since_ = context_.runtime.now();
    if (record_.paused() && !record.paused()) waiting_for_ = kNotYetPlaced;
    context_.logbook.note_job(record_, record);
    record_ = record;
  });
}

// The counts of a running job are not copied, since the workers' reports bring them back.
void Job::save(std::optional<std::vector<uint32_t>> counts) {
  Election::Writes writes;
  const std::function<void()> take_record = add_record_to(writes);
  if (!counts) return context_.history.write(std::move(writes), take_record);
  const auto take_counts = lifetime_.guard([this, take_record, counts]() mutable {
    take_record();
    counts_ = *std::exchange(intended_counts_, std::nullopt);
    film_->set_recorded(std::move(*counts));
    lacks_final_states_ = !film_->has_every_final_state();
    audited_at_ = counted_at_ = 0;
    unpublished_ = true;
  });
  if (is_ending()) return context_.history.write(std::move(writes), take_counts);
  context_.election.write(std::move(writes), take_counts);
}

void Job::end(pb::JobRecord::Ending ending, const std::string& failure, bool is_bad_input) {
  if (is_ending()) return;
  intend_ending(ending);
  // Cut between characters: a record that is not UTF-8 could never be read back.
  intended_.set_failure(fmt::format("{:.1000}", failure));
  intended_.set_bad_input(is_bad_input);

  save(std::nullopt);
}

std::function<void()> Job::supersede(uint32_t successor, Election::Writes& writes) {
  if (!can_be_superseded()) return [] {};
  intend_ending(pb::JobRecord::CANCELLED);
  intended_.set_superseded_by(successor);
  return add_record_to(writes);
}

std::function<void()> Job::restart_as(uint32_t successor, Election::Writes& writes) {
  intend_ending(pb::JobRecord::CANCELLED);
  intended_.set_restarted_as(successor);
  return add_record_to(writes);
}

// Only its index shows whether a scene can be read.
bool Job::needs_restart() const {
  return !is_ending() && record_.kernel() != context_.farm.kernel() && is_readable() &&
         !may_have_its_image() && scene_.knows_its_blobs() && scene_.is_readable();
}

// Even a change that alters nothing raises the version, so that delayed older changes are refused.
void Job::change(const pb::JobChange& change) {
  if (is_ending()) return;
  const bool paused = change.has_paused() ? change.paused() : intended_.paused();
  const int32_t priority = change.has_priority() ? change.priority() : intended_.priority();
  if (change.has_version() && change.version() != intended_.version()) {
    if (paused == intended_.paused() && priority == intended_.priority()) return;
    throw Conflict("job {} has been changed meanwhile; look at it, and ask again",
                   record_.number());
  }
  intended_.set_paused(paused);
  intended_.set_priority(priority);
  intended_.set_version(intended_.version() + 1);
  save(std::nullopt);
}

void Job::restate() {
  if (!is_ending()) save(std::nullopt);
}

bool Job::needs_tracing() const {
  if (awaits_the_store()) return false;
  return !has_ended() || (record_.ending() == pb::JobRecord::DONE && lacks_final_states_);
}

uint64_t Job::paths_awaited() const {
  const auto pixels = static_cast<double>(shot_->window().area());
  const double samples = record_.previewed_at() == 0 ? 1 : shot_->samples * (1 - film_->progress());
  return static_cast<uint64_t>(pixels * samples);
}

bool Job::is_of_this_version() const {
  return record_.kernel() == context_.farm.kernel() && unreadable_.empty();
}

// Workers that have the blob in memory may finish a job that is being traced.
void Job::set_loss(BlobLoss loss) {
  loss_ = std::move(loss);
  if (loss_.is_final && !tracing_ && !awaits_the_store()) end(pb::JobRecord::FAILED, loss_.why);
}

// The workers that trace a job have its blobs in memory, but only until it stops.
void Job::list_endangered_blobs(bool goes_on) {
  std::vector<BlobId> ids = job_blobs(record_);
  std::erase_if(ids, [&](const BlobId& id) {
    if (!goes_on) return !needs_tracing() || directory_.has_enough_copies(id);
    return !directory_.holders(id).empty() || !directory_.is_complete();
  });
  if (ids != endangered_) revision_ = context_.plan.stamp_urgent();
  endangered_ = std::move(ids);
}

void Job::set_tracing(bool tracing, std::string waiting_for) {
  waiting_for_ = std::move(waiting_for);
  if (tracing && intended_.started_at() == 0)
    intended_.set_started_at(context_.runtime.unix_seconds());
  // A loss that stops the job is noted before it stops.
  incidents_.review(tracing_ && !is_ending(), intended_);
  if (tracing_) list_endangered_blobs(tracing);
  if (tracing != tracing_) {
    revision_ = context_.plan.stamp_urgent();
    stalls_.reset();
  }
  tracing_ = tracing;
}

// An open job is counted when a client asks. The closed jobs may be thousands, so their figures
// come from the audits, which are spread over many ticks.
void Job::describe_copies(pb::JobInfo& info) const {
  if (record_.progress() == 0)
    return info.set_copies(membership_.independent_copies(membership_.spread_of_jobs()));
  if (is_safe_in_the_store()) return info.set_copies(membership_.most_copies());
  if (is_open() && counted_at_ != membership_.copies_revision()) {
    std::vector<uint32_t> counts = film_->recorded();
    for (uint32_t tile = 0; tile < counts.size(); ++tile) {
      if (film_->is_stored(tile) && !context_.store.is_out_of_reach) counts[tile] = 0;
    }
    copies_ = reports_.audit(counts, membership_).fewest_copies;
    counted_at_ = membership_.copies_revision();
  }
  info.set_copies(copies_.value_or(0));
  info.set_counting_copies(counted_at_ != membership_.copies_revision() || !may_repair());
  info.set_short_of_copies(copies_ && may_repair() &&
                           *copies_ < max(2U, membership_.wanted_copies()));
}

pb::JobInfo Job::info(bool in_detail) const {
  pb::JobInfo info;
  info.set_job(record_.number());
  info.set_unfetchable(why_unfetchable());
  const bool is_spoilt = record_.ending() == pb::JobRecord::DONE && !info.unfetchable().empty();
  info.set_reason(is_spoilt ? info.unfetchable() : reason());
  info.set_stalled(needs_tracing() && !is_paused() &&
                   (stalls_.is_in_trouble() || room_.is_too_large));
  info.set_progress(record_.progress());
  info.set_bad_input(record_.bad_input());
  switch (record_.ending()) {
    case pb::JobRecord::DONE: info.set_state(pb::JobInfo::DONE); break;
    case pb::JobRecord::CANCELLED: info.set_state(pb::JobInfo::CANCELLED); break;
    case pb::JobRecord::FAILED: info.set_state(pb::JobInfo::FAILED); break;
    default:
      info.set_state(is_paused() ? pb::JobInfo::PAUSED
                     : tracing_ || awaits_the_store() || (!scene_.is_whole() && film_->is_started())
                         ? pb::JobInfo::RUNNING
                         : pb::JobInfo::QUEUED);
  }
  info.set_stored(record_.is_stored() && is_stored());
  info.set_awaits_store(is_held_up_by_the_store());
  describe_copies(info);
  info.set_artist(record_.artist());
  info.set_priority(record_.priority());
  info.set_scene(record_.scene());
  info.set_scene_name(record_.scene_name().empty() ? scene_.record().name() : record_.scene_name());
  info.set_submitted_as(record_.scene_name());
  info.set_source(record_.source());
  const std::string allowed = allowed_in(scene_.record().allowed(), record_.lacks_motion());
  if (!allowed.empty()) info.set_allowed(allowed);
  info.set_samples(record_.samples());
  info.set_least_samples(record_.least_samples());
  info.set_paths(record_.pixels() * record_.samples());
  info.set_inherited_paths(record_.pixels() * record_.inherited_samples());
  info.set_submitted_at(record_.submitted_at());
  info.set_previewed_at(record_.previewed_at());
  info.set_nearly_done_at(record_.nearly_done_at());
  info.set_ended_at(record_.ended_at());
  if (estimate_ && !has_ended()) {
    info.set_starts_in_s(tracing_ ? 0 : estimate_->start);
    info.set_ends_in_s(estimate_->end);
  }
  info.set_shot_name(record_.shot_name());
  info.set_version(record_.version());
  info.set_paused_by_request(record_.paused() && !has_ended());
  info.set_superseded_by(record_.superseded_by());
  info.set_previous_try(record_.supersedes());
  info.set_next_try(next_try_);
  info.set_restarted_as(record_.restarted_as());
  if (!record_.restarts().empty()) info.set_restarts(*record_.restarts().rbegin());
  if (!in_detail) return info;

  info.set_bare_shot(record_.bare_shot());
  *info.mutable_index() = scene_.record().index();
  *info.mutable_shot() = record_.shot();
  *info.mutable_images() = record_.images();
  info.set_kernel(record_.kernel());
  for (const std::string& layer : layers_of(*shot_)) info.add_layers(layer);
  info.mutable_counts()->Add(film_->recorded().begin(), film_->recorded().end());
  for (const uint32_t tile : film_->lost_tiles()) info.add_lost_tiles(tile);
  if (info.reason().empty() && !info.lost_tiles().empty() &&
      record_.ending() != pb::JobRecord::CANCELLED) {
    info.set_reason(fmt::format("{} tiles have lost both their copies{}", info.lost_tiles_size(),
                                needs_tracing() ? ", and are being traced again" : ""));
  }
  if (needs_tracing() && scene_.is_missing_blobs() && scene_.is_readable())
    info.mutable_lost_regions()->Add(scene_.lost_regions().begin(), scene_.lost_regions().end());
  accounts_.add_counters(info);
  return info;
}

pb::Explanation Job::explain() const {
  return accounts_.explain(intended_, shot_->window().area() * shot_->samples, scene_);
}

void Job::add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& whole) const {
  if (max(revision_, film_->revision_for(worker)) <= since) return;
  pb::JobPlan& plan = *whole.add_jobs();
  plan.set_job(id_);
  plan.set_scene(record_.scene());
  *plan.mutable_shot() = record_.shot();
  if (revision_ > since) plan.set_shot_text(shot_text_);
  if (tracing_) *plan.mutable_images() = record_.images();
  for (const BlobId& id : endangered_) plan.add_endangered()->set_id(id.hex());
  plan.set_samples(shot_->samples);
  plan.set_refines(refined_);
  if (revision_ > since) plan.set_artist(record_.artist());
  plan.set_tracing(tracing_);
  plan.set_frame_bytes(record_.frame_bytes());
  // Until this leader first reviews the job, the workers keep the tiles that the last leader gave
  // them.
  plan.set_amends_tiles(last_published_ == Instant{});
  film_->plan_for(worker, since, plan);
}

}  // namespace ferry
