#include "coordinator/board/job_board.h"

#include "coordinator/film/counts_record.h"
#include "coordinator/jobs/job_requests.h"
#include "protocol/stages.h"

namespace ferry {
namespace {

constexpr Duration kExpiryPeriod = 500ms;
// Loading a job's record takes about as long as reviewing this many tiles.
constexpr int64_t kTilesToLoadAJob = 64;
constexpr size_t kMaxExpiredAtOnce = 128;
constexpr size_t kMaxRestartedAtOnce = 8;
// The most tiles reviewed in one tick: those of four traced 4K frames, and of two others.
constexpr int64_t kTracedTilesPerTick = 32'000;
constexpr int64_t kUntracedTilesPerTick = 16'000;
// A traced job has a plan for every worker, and hears from each, which costs as much as this.
constexpr int64_t kTilesForAWorker = 8;
// Many times what it takes to review a job that waits.
constexpr Duration kSpacingForAnOpenJob = 50us;

}  // namespace

JobBoard::JobBoard(LeaderContext& context, const Membership& membership,
                   const BlobDirectory& directory, SceneLibrary& library,
                   const Election::Entries& entries, std::function<void()> on_new_job)
    : context_(context),
      membership_(membership),
      directory_(directory),
      library_(library),
      on_new_job_(std::move(on_new_job)),
      shots_(context, membership, directory, entries) {
  library.has_ended = [this](uint32_t job) { return !is_unfinished(job); };
  for (auto entry = entries.lower_bound(Job::kPrefix);
       entry != entries.end() && entry->first.starts_with(Job::kPrefix); ++entry) {
    const uint32_t number = Job::number_in_key(entry->first);
    context.numbers.note(number);
    read_records(number, entry->second, entries);
  }
  std::ranges::stable_sort(unloaded_, {}, [](const auto& job) { return listing_order(job.first); });
  // In case the farm's own record was lost.
  if (!unloaded_.empty()) context.farm.raise_next_job(place_of(unloaded_.back().first) + 1);
}

// A job whose records are of no use is left in etcd for a while, for a later leader to try again.
void JobBoard::read_records(uint32_t number, const std::string& text,
                            const Election::Entries& entries) {
  pb::JobRecord record;
  pb::CountsRecord counts;
  const bool is_parsed = record.ParseFromString(text) && record.number() == number;
  try {
    if (!is_parsed || record.tiles() > kMaxTiles) throw BadInput("its record is malformed");
    job_blobs(record);  // Throws BadInput if an id is malformed.
    if (const auto found = entries.find(Job::counts_key(number)); found != entries.end()) {
      if (!counts.ParseFromString(found->second)) throw BadInput("its counts are malformed");
      const uint32_t most = std::ranges::max(decode_counts(counts, max(record.tiles(), 1U), 0));
      if (record.samples() != 0 && most > record.samples())
        throw BadInput("its counts pass its samples");
    }
    if (!library_.scenes().contains(record.scene()))
      throw BadInput("its scene has no record that can be read");
    unloaded_.emplace_back(std::move(record), std::move(counts));
  } catch (const BadInput& error) {
    context_.runtime.warn("job {} is set aside: {}", LogField("job", number), error.what());
    set_aside_[number] = {error.what(), is_parsed ? record.id() : 0};
    if (is_parsed && !library_.scenes().contains(record.scene()))
      awaited_scenes_.insert(record.scene());
    // The workers keep the tiles of any job that is listed.
    if (is_parsed) list_.add(record.id());
  }
}

// Nothing holds such a job's shot, or perhaps its scene, so it goes when they have been collected.
void JobBoard::forget_one_set_aside() {
  if (set_aside_.empty() || context_.runtime.now() - loaded_at_ < context_.options.keep_unused)
    return;
  const auto job = set_aside_.extract(set_aside_.begin());
  if (job.mapped().id != 0) list_.remove(job.mapped().id);
  erase_records(job.key());
}

// Only a new leader reads jobs' records.
void JobBoard::look_for_awaited_scenes() {
  const auto is_back = [&](const std::string& id) {
    const auto scene = library_.scenes().find(id);
    return scene != library_.scenes().end() && scene->second.record().was_held();
  };
  if (std::erase_if(awaited_scenes_, is_back) == 0) return;
  context_.election.confirm([this] {
    context_.runtime.after({}, lifetime_.guard([this] { context_.election.start_over(); }));
  });
}

bool JobBoard::load_some() {
  for (int64_t tiles = 0; !unloaded_.empty() && tiles < kTracedTilesPerTick;
       unloaded_.pop_front()) {
    const auto& [record, counts] = unloaded_.front();
    note_names(record);
    shots_.add(record);
    put_on_board(record, counts);
    Job& job = jobs_.at(record.number());
    job.note_election();
    tiles += kTilesToLoadAJob + (job.is_open() ? job.record().tiles() : 0);
  }
  return unloaded_.empty();
}

// Call it in the jobs' listing order, so that a restart takes over from the job before it.
void JobBoard::note_names(const pb::JobRecord& record) {
  if (record.sequence() == 0) {
    keys_.give(record.request_key(), record.number());
  } else {
    rooms().add_job(record.sequence(), record.number());
  }
  for (const uint32_t earlier : record.restarts()) restarted_[earlier] = record.number();
}

void JobBoard::put_on_board(const pb::JobRecord& record, const pb::CountsRecord& counts) {
  library_.scenes().at(record.scene()).pin(record.number());
  Job& job = jobs_
                 .try_emplace(record.number(), context_, membership_, directory_,
                              library_.scenes().at(record.scene()), record, counts)
                 .first->second;
  if (const auto old = jobs_.find(record.supersedes()); old != jobs_.end())
    old->second.set_next_try(record.number());
  job.watch_light_cache([this, &job] {
    shots_.add(job.intended());
    on_new_job_();
  });
  list_.add(job.id());
  if (job.is_open()) open_.use(job);
}

Job& JobBoard::find(uint32_t number) {
  if (const auto found = jobs_.find(number); found != jobs_.end()) {
    Job& job = found->second;
    if (!job.is_open()) open_.make_room();
    open_.use(job);
    if (job.has_ended() && !membership_.all_have_reported_on(number) &&
        !job.film().lost_tiles().empty())
      throw NotYetKnown("the workers have yet to report on job {}", number);
    return job;
  }
  if (const auto aside = set_aside_.find(number); aside != set_aside_.end())
    throw Failure("job {} cannot be read: {}; submit it again", number, aside->second.why);
  if (is_a_sequence(number)) {
    throw BadInput(
        "{0} is a sequence, which has no image of its own; `ferry status {0}` lists "
        "the jobs of its frames",
        number);
  }
  if (restarted_.contains(number))
    throw NotFound("job {} was {}", number, Job::describe_restart(latest(number)));
  if (number > 0 && context_.may_lack_records) {
    throw NotYetKnown(
        "etcd has gone back in time, and job {} may come back with a worker that is down; start "
        "those, or `ferry forget` them",
        number);
  }
  if (context_.numbers.was_given(number))
    throw NotFound("job {} has expired; `ferry status` says how long images are kept", number);
  throw NotFound("the farm has no job {}", number);
}

Job& JobBoard::find_owner(uint32_t stage) {
  return find(is_a_pilot(stage) && jobs_.contains(owner_of(stage)) ? owner_of(stage) : stage);
}

uint32_t JobBoard::latest(uint32_t number) const {
  const auto found = restarted_.find(number);
  if (found == restarted_.end()) return number;
  if (being_recorded_.contains(found->second))
    throw NotYetKnown("job {} is being started again", number);
  return found->second;
}

// Null unless the job is kept, or is being recorded.
const pb::JobRecord* JobBoard::record_of(uint32_t number) const {
  if (const auto job = jobs_.find(number); job != jobs_.end()) return &job->second.record();
  const auto entering = being_recorded_.find(number);
  return entering == being_recorded_.end() ? nullptr : &entering->second;
}

const pb::JobRecord* JobBoard::record_with_key(const std::string& key) const {
  const uint32_t number = keys_.find(key);
  if (is_a_sequence(number))
    throw BadInput("the request key belongs to sequence {}; use a new key", number);
  return record_of(number);
}

const pb::JobRecord* JobBoard::twin_of(pb::JobRecord asked) const {
  const pb::JobRecord* found = record_with_key(asked.request_key());
  if (found == nullptr) return nullptr;
  const pb::JobRecord& twin = *found;
  // A draft that has expired and been submitted again has a new number, but is the same frame.
  if (const auto draft = jobs_.find(asked.refines()); draft != jobs_.end()) {
    asked.set_scene(draft->second.record().scene());
    *asked.mutable_shot() = draft->second.record().shot();
  }
  if (const std::string_view difference = difference_between(asked, twin); !difference.empty()) {
    throw BadInput("the request key belongs to job {}, which {}; use a new key", twin.number(),
                   difference);
  }
  return &twin;
}

bool JobBoard::has_lost_blobs(const pb::JobRecord& job) const {
  const auto is_lost = [&](const BlobId& id) { return directory_.holders(id).empty(); };
  return std::ranges::any_of(job_blobs(job), is_lost);
}

bool JobBoard::awaits_shot(const BlobId& shot) const {
  return shots_.is_needed(shot, [&](uint32_t number) {
    const auto job = open_.jobs().find(number);
    return job != open_.jobs().end() && blob_id(job->second->record().shot()) == shot &&
           has_lost_blobs(job->second->record());
  });
}

bool JobBoard::awaits_a_blob_of(const pb::JobRecord& job) const {
  return std::ranges::any_of(job_blobs(job), [&](const BlobId& id) {
    return is_in_use(id) && directory_.holders(id).empty();
  });
}

void JobBoard::check_size(const pb::JobRecord& record) const {
  retention_.check_size_of(record, &library_.find_kept(record.scene()));
}

void JobBoard::check_room(const pb::JobRecord& record) const {
  const uint32_t superseded = record.supersedes();
  if (superseded != 0 && !context_.numbers.was_given(superseded))
    throw BadInput("the farm has no job {} to supersede", superseded);
  if (is_a_sequence(superseded))
    throw BadInput("{} is a sequence, which no job can supersede; cancel it", superseded);
  if (const pb::JobRecord* old = record_of(superseded);
      old != nullptr && old->artist() != record.artist()) {
    throw BadInput("job {} is {}'s, and only its own artist may supersede it", superseded,
                   old->artist());
  }
  const auto scene = library_.scenes().find(record.scene());
  retention_.check_room_for(record, being_recorded_,
                            scene != library_.scenes().end() ? &scene->second : nullptr);
}

uint32_t JobBoard::add(pb::JobRecord record, const std::shared_ptr<const Bytes>& shot,
                       const RecordedShots::Packed& packed) {
  record.set_supersedes(latest(record.supersedes()));
  check_room(record);
  library_.find_by_id(record.scene());  // It throws if the scene has been removed.
  if (packed) record_shot(record, packed);
  return enter(std::move(record), shot);
}

uint32_t JobBoard::add_frame(pb::JobRecord record, const std::shared_ptr<const Bytes>& shot,
                             const RecordedShots::Packed& packed) {
  if (rooms().jobs_of(record.sequence()).empty()) {
    shots_.record(blob_id(record.shot()), packed, std::bind_front(&JobBoard::is_unfinished, this),
                  true);
  } else {
    check_room(record);
    record_shot(record, packed);
  }
  return enter(std::move(record), shot);
}

void JobBoard::record_shot(const pb::JobRecord& record, const RecordedShots::Packed& packed) {
  const auto unfinished = std::bind_front(&JobBoard::is_unfinished, this);
  shots_.check_share(record, packed, unfinished);
  shots_.record(blob_id(record.shot()), packed, unfinished);
}

void JobBoard::hold_for_later(const pb::JobRecord& needs) {
  library_.scenes().at(needs.scene()).pin(needs.number());
  shots_.add(needs);
  for_later_[{needs.number(), needs.place()}] = {needs, context_.holds.hold_reel(job_blobs(needs))};
}

void JobBoard::release(const pb::JobRecord& needs) {
  shots_.remove(needs);
  for_later_.erase({needs.number(), needs.place()});
  const auto has_the_scene = [&](const auto& entry) {
    return entry.second.first.scene() == needs.scene();
  };
  if (std::none_of(for_later_.lower_bound({needs.number(), 0}),
                   for_later_.upper_bound({needs.number(), UINT32_MAX}), has_the_scene))
    library_.scenes().at(needs.scene()).unpin(needs.number());
}

void JobBoard::restart_some() {
  if (!is_upkeep_due_ || membership_.up().empty() || !being_recorded_.empty()) return;
  for (const auto& [number, job] : open_.jobs()) {
    if (job->needs_restart()) enter(new_restart_record(*job), nullptr);
    if (being_recorded_.size() == kMaxRestartedAtOnce) return;
  }
}

uint32_t JobBoard::enter(pb::JobRecord record, const std::shared_ptr<const Bytes>& shot) {
  Election::Writes writes;
  const uint32_t number = context_.numbers.take(writes);
  record.set_number(number);
  if (record.restarts().empty()) record.set_place(context_.farm.next_job());
  library_.scenes().at(record.scene()).pin(number);
  record.set_kernel(context_.farm.kernel());
  record.set_id(new_job_id(record, context_.farm.id()));
  record.set_submitted_at(context_.runtime.unix_seconds());
  context_.farm.raise_next_job(record.place() + 1);
  note_names(record);
  shots_.add(record);
  writes[FarmState::kKey] = context_.farm.serialized();
  writes[Job::record_key(number)] = record.SerializeAsString();
  std::function<void()> retire = [] {};
  if (const auto old = jobs_.find(record.supersedes()); old != jobs_.end())
    retire = old->second.supersede(number, writes);
  if (!record.restarts().empty())
    retire = jobs_.at(*record.restarts().rbegin()).restart_as(number, writes);
  // Whatever holds the blobs now, such as the job that is refined, may go before the write commits.
  const BlobHold hold = context_.holds.hold_shot(job_blobs(record), record.transient());
  being_recorded_[number] = std::move(record);
  retention_.admit(being_recorded_.at(number), being_recorded_);
  context_.history.write(std::move(writes), [this, number, retire, shot, hold] {
    retire();
    open_.make_room();
    put_on_board(being_recorded_.extract(number).mapped(), {});
    if (shot) jobs_.at(number).offer_shot(*shot);
    on_new_job_();
  });
  return number;
}

pb::JobInfo JobBoard::info(const Job& job, bool in_detail) const {
  pb::JobInfo info = job.info(in_detail);
  if (job.has_ended()) info.set_kept_seconds(seconds(retention_.kept_for(job)));
  return info;
}

bool JobBoard::is_unfinished(uint32_t number) const {
  if (const auto job = jobs_.find(number); job != jobs_.end()) return !job->second.has_ended();
  return being_recorded_.contains(number) || retention_.sequences.is_unfinished(number);
}

// A frame that is yet to be a job is taken to cost what one that is under way does.
double JobBoard::backlog() const {
  double backlog = scheduler_.backlog(open_.jobs());
  for (const auto& [number, room] : retention_.sequences.all()) {
    const Job* example = nullptr;
    for (const uint32_t job : retention_.sequences.jobs_of(number)) {
      if (example == nullptr && jobs_.contains(job)) example = &jobs_.at(job);
    }
    backlog += scheduler_.seconds_for(room.paths, room.scene, example);
  }
  return backlog;
}

bool JobBoard::is_in_use(const BlobId& id) const {
  return shots_.is_needed(id, std::bind_front(&JobBoard::is_unfinished, this));
}

// A job was acknowledged only once the store had its images. That was this store, or it has been
// filled since, if its scene is vouched for.
bool JobBoard::is_presumed_stored(const pb::BlobRef& image) const {
  if (context_.store.is_listed() || !context_.store.is_failing) return false;
  const auto is_it = [&](const pb::BlobRef& other) {
    return other.bytes() == image.bytes() && other.id() == image.id();
  };
  return std::ranges::any_of(jobs_, [&](const auto& entry) {
    const Job& job = entry.second;
    return !job.record().transient() && job.scene().is_stored() &&
           std::ranges::any_of(job.record().images(), is_it);
  });
}

void JobBoard::review_storage(BlobCopier& copier) {
  expire();
  list_.review();
  for (const auto& [number, job] : traced_) shots_.hasten(job->record(), copier);
  shots_.review(copier, std::bind_front(&JobBoard::is_unfinished, this), [this](uint32_t number) {
    if (const auto job = jobs_.find(number); job != jobs_.end())
      job->second.set_loss(shots_.loss_of(job->second.record()));
  });
  if (is_upkeep_due_) open_.review();
  is_upkeep_due_ = false;
}

void JobBoard::review() {
  const Duration spacing = kSpacingForAnOpenJob * static_cast<int>(open_.jobs().size());
  if (spacing <= kLeaderTick || context_.runtime.now() - all_reviewed_at_ >= spacing ||
      membership_revision_ != membership_.revision())
    return review_all();
  std::map<uint32_t, Job*> going_on = traced_;
  std::erase_if(going_on, [](const auto& entry) { return !entry.second->needs_tracing(); });
  review_in_turn(going_on, true, kTracedTilesPerTick, traced_cursor_);
}

void JobBoard::review_all() {
  all_reviewed_at_ = context_.runtime.now();
  membership_revision_ = membership_.revision();
  is_upkeep_due_ = true;
  for (const auto& [number, job] : open_.jobs()) {
    if (job->image().returns_to_the_workers(job->needs_tracing())) list_.add(job->id());
    if (job->needs_tracing() && job->is_of_this_version() && !job->room().yields_its_scene &&
        (job->has_ended() || !job->record().paused()))
      job->host().demand();
  }
  scheduler_.review(open_.jobs());
  traced_.clear();
  std::ranges::copy_if(open_.jobs(), std::inserter(traced_, traced_.end()),
                       [](const auto& entry) { return entry.second->is_tracing(); });
  review_in_turn(traced_, true, kTracedTilesPerTick, traced_cursor_);
  review_in_turn(open_.jobs(), false, kUntracedTilesPerTick, untraced_cursor_);
}

// Reviews jobs round robin from where the last tick stopped, until the budget of tiles is spent.
void JobBoard::review_in_turn(const std::map<uint32_t, Job*>& open, bool traced, int64_t tiles,
                              uint32_t& cursor) {
  const int64_t for_workers = traced ? kTilesForAWorker * std::ssize(membership_.up()) : 0;
  auto next = open.upper_bound(cursor);
  for (size_t left = open.size(); left > 0 && tiles > 0; --left, ++next) {
    if (next == open.end()) next = open.begin();
    Job& job = *next->second;
    if (job.is_tracing() != traced) continue;
    cursor = next->first;
    if (traced && !job.frame().was_ever_dealt()) {
      if (const Patches* last = open_.patches_for(job.frame().view())) job.inherit_patches(*last);
    }
    Job* refined = nullptr;
    if (const auto found = jobs_.find(job.record().refines());
        found != jobs_.end() && job.needs_tracing() &&
        found->second.record().kernel() == job.record().kernel()) {
      refined = &found->second;
      open_.use(*refined);
    }
    if (job.review(refined)) tiles -= job.record().tiles() + for_workers;
  }
}

void JobBoard::add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const {
  list_.add_to_plan(since, plan);
  open_.add_to_plan(worker, since, plan);
  scheduler_.add_to_plan(since, plan);
}

void JobBoard::expire() {
  if (context_.runtime.now() - last_expiry_ < kExpiryPeriod) return;
  last_expiry_ = context_.runtime.now();
  forget_one_set_aside();
  look_for_awaited_scenes();
  claim_room();
  for (const uint32_t number : retention_.images_in_the_way()) open_.evict(jobs_.at(number));
  std::vector<uint32_t> expired = retention_.review();
  expired.resize(min(expired.size(), kMaxExpiredAtOnce));
  for (const uint32_t number : expired) forget(number);

  const auto is_past_its_time = [this](uint32_t number) {
    const auto job = jobs_.find(number);
    return job != jobs_.end() && job->second.has_ended() &&
           retention_.kept_for(job->second) == Duration{};
  };
  expired = library_.jobs_in_the_way(is_past_its_time,
                                     !context_.store.exists() && retention_.are_disks_crowded());
  expired.resize(min(expired.size(), kMaxExpiredAtOnce));
  for (const uint32_t number : expired) forget(number);
}

// Workers delete a job's tiles when it leaves the job list. If this term ends before the erasure
// commits, the next leader finds a job with no tiles.
void JobBoard::forget(uint32_t number) {
  FERRY_ASSERT(jobs_.at(number).has_ended());
  const pb::JobRecord& record = jobs_.at(number).record();
  library_.scenes().at(record.scene()).unpin(number);
  for (const uint32_t earlier : record.restarts()) {
    const auto found = restarted_.find(earlier);
    if (found != restarted_.end() && found->second == number) restarted_.erase(found);
  }
  keys_.take_back(record.request_key(), number);
  if (record.sequence() != 0) rooms().remove_job(record.sequence(), number);
  shots_.remove(jobs_.at(number).intended());
  list_.remove(jobs_.at(number).id());
  open_.forget(number);
  traced_.erase(number);
  jobs_.erase(number);
  erase_records(number);
}

void JobBoard::erase_records(uint32_t number) {
  context_.history.write(
      {{Job::record_key(number), std::nullopt}, {Job::counts_key(number), std::nullopt}});
}

}  // namespace ferry
