#include "coordinator/board/retention.h"

#include <numeric>

#include "coordinator/schedule/job_fit.h"

namespace ferry {
namespace {

// A transient, cancelled or failed job is kept just long enough for its client to see how it ended.
// But nobody chose to give up the samples of one that was restarted.
constexpr Duration kKeptBriefly = 5min;
// With less room than this, for longer than images are kept, the farm counts as full.
constexpr uint64_t kLeastUsefulRoom = 4 * kMegabyte;
constexpr size_t kFewAreOneIn = 8;
// The longest wait that a refusal suggests for a running job, since it may be cancelled at any
// time.
constexpr Duration kLongestGuess = 60s;
constexpr size_t kLeastJobsForACensus = 256;

bool never_started(const Job& job) { return job.has_ended() && job.record().started_at() == 0; }
uint64_t image_bytes(const Job& job) { return never_started(job) ? 0 : job.record().film_bytes(); }
uint64_t tiles_of(const Job& job) { return never_started(job) ? 0 : job.record().tiles(); }

bool holds_no_room(const Job& job) { return !job.has_ended() && job.room().is_too_large; }
// Whether the workers must keep its tiles, or be ready to.
bool is_on_workers(const Job& job) {
  return !job.image().is_stored() && (!holds_no_room(job) || job.image().is_on_disks());
}

uint64_t leader_bytes_of(uint64_t tiles, bool has_ended) {
  return tiles * (LeaderMemory::kBytesAKeptTile + (has_ended ? 0 : LeaderMemory::kBytesAnOpenTile));
}
uint64_t leader_bytes_of(const Job& job) { return leader_bytes_of(tiles_of(job), job.has_ended()); }

bool follows(const pb::JobRecord& record, const Job& earlier) {
  const uint32_t number = earlier.record().number();
  return number == record.supersedes() || number == record.refines();
}

// Each copy of a tile has two states while it is traced.
uint64_t room_for_images(const Membership& membership, std::span<const WorkerNumber> workers) {
  const size_t copies = membership.most_copies();
  return membership.disks().room_for_jobs(workers, kLeastSpread) /
         clamp<size_t>(membership.known().size(), 1, copies) / 2;
}

}  // namespace

Duration Retention::kept_for(const Job& job) const {
  const pb::JobRecord& record = job.record();
  // Its sequence forgets it, once its file is written.
  if (record.sequence() != 0) return kKeptBriefly;
  if (record.ending_order() <= context_.farm.kept_long_enough()) return {};
  if (record.transient() && job.next_try() != 0) return {};
  Duration promised = context_.options.limits.keep_images;
  if (record.transient() || (record.ending() != pb::JobRecord::DONE && record.restarted_as() == 0))
    promised = std::min(promised, kKeptBriefly);
  return std::max(Duration{}, job.ended_since() + promised - context_.runtime.now());
}

uint64_t Retention::bytes_of(const Job& job) const {
  return image_bytes(job) + shots_.bytes_charged_to(job.record().number());
}

// Returns the workers that are staying, and those that have been down for less than `absence`.
Retention::Workers Retention::workers_expected(Duration absence) const {
  Workers workers;
  for (const auto& [name, worker] : membership_.known()) {
    if (membership_.is_staying(worker) || membership_.is_briefly_down(worker, absence))
      workers.push_back(worker);
  }
  return workers;
}

// Returns how many more bytes of images and shots these workers' disks could take, or nothing if
// they are too few to tell.
std::optional<uint64_t> Retention::spare_room(const Workers& workers) const {
  const size_t enough = context_.store.exists() ? 1 : 2;
  if (workers.size() < clamp<size_t>(membership_.known().size(), 1, enough)) return std::nullopt;
  return room_for_images(membership_, workers);
}

uint64_t Retention::ended_bytes() const {
  uint64_t bytes = 0;
  for (const auto& entry : jobs_) bytes += entry.second.has_ended() ? image_bytes(entry.second) : 0;
  return bytes;
}

JobLimits Retention::limits(const Workers& workers, std::optional<uint64_t> ended) const {
  JobLimits limits = context_.options.limits;
  limits.leader_bytes = context_.memory.room_for_jobs(context_.options, membership_.known().size());
  std::optional<uint64_t> room = spare_room(workers);
  if (!room || context_.store.exists()) return limits;
  *room += shots_.bytes() + (ended ? *ended : ended_bytes());
  limits.image_bytes = min(limits.image_bytes, *room);
  limits.tiles = min(limits.tiles, most_kept_tiles(workers, membership_));
  return limits;
}

// The older half go if room is lacking, and any that fill over half of the workers' records. Those
// that clients are asking for go last, and only if work waits for room or they fill the records.
std::vector<uint32_t> Retention::images_in_the_way() {
  if (!context_.store.exists() || context_.store.is_out_of_reach) return {};
  std::vector<const Job*> cached;
  std::vector<const Job*> in_use;
  uint64_t tiles = 0;
  uint64_t tiles_in_use = 0;
  for (const auto& [number, job] : jobs_) {
    if (!job.has_ended() || job.image().is_on_disks()) tiles += tiles_of(job);
    if (!job.image().is_on_disks() || !job.image().is_stored() || !job.can_close()) continue;
    (job.is_open() ? in_use : cached).push_back(&job);
    if (job.is_open()) tiles_in_use += tiles_of(job);
  }
  const uint64_t most_tiles = most_kept_tiles(membership_.writable(), membership_) / 2;
  if (cached.empty() && (context_.disks.pressure.is_short() || tiles_in_use > 2 * most_tiles))
    cached = std::move(in_use);
  std::ranges::sort(cached, {}, [](const Job* job) { return job->record().ending_order(); });
  DiskLedger& disks = context_.disks;
  const bool lacks_room = disks.pressure.is_short() || disks.is_any_crowded(membership_.up());
  std::vector<uint32_t> numbers;
  for (const Job* job : cached) {
    if (tiles <= most_tiles && !(lacks_room && 2 * numbers.size() < cached.size())) break;
    numbers.push_back(job->record().number());
    tiles -= tiles_of(*job);
    disks.pressure.note_eviction();
  }
  return numbers;
}

bool Retention::are_many_absent(Duration least) const {
  const size_t all = workers_expected(Duration::max()).size();
  return all - workers_expected(least).size() > all / kFewAreOneIn;
}

// While many workers are down, and for a while afterwards, the disks of the rest have their repairs
// too, and so do not show how full the farm is.
bool Retention::do_disks_mislead() const {
  return are_many_absent({}) || context_.runtime.now() < last_long_absence_ + kRecoveryTime;
}

bool Retention::are_disks_crowded() const {
  if (context_.runtime.now() < context_.disks.pressure.last_lack() + kRepairDelay) return true;
  double used = 0;
  double free = 0;
  for (const WorkerNumber worker : workers_expected({})) {
    used += static_cast<double>(membership_[worker].disk_use.blobs());
    free += static_cast<double>(context_.disks[worker].free);
  }
  return used > free && !do_disks_mislead();
}

JobLimits Retention::limits_of_the_whole_farm() const {
  JobLimits most = limits(workers_expected(kBootingTime));
  if (do_disks_mislead()) {
    most = limits(workers_expected(Duration::max()));
    most.image_bytes = context_.options.limits.image_bytes;
  }
  // A small worker that is down does not make the farm smaller.
  if (membership_.can_take_new_data())
    most.tiles = max(most.tiles, limits(membership_.writable()).tiles);
  return most;
}

uint64_t Retention::tiles_of_the_whole_farm() const {
  const uint64_t tiles = most_kept_tiles(known_workers(membership_), membership_);
  if (membership_.writable().empty()) return tiles;
  return max(tiles, most_kept_tiles(membership_.writable(), membership_));
}

Retention::Backlogs Retention::backlogs(const std::map<uint32_t, pb::JobRecord>& arriving,
                                        uint32_t but) const {
  Backlogs backlogs;
  const auto count = [&](std::string_view artist, uint64_t bytes) {
    backlogs.by_artist[artist] += bytes;
    backlogs.all += bytes;
  };
  for (const auto& [number, job] : jobs_) {
    if (!job.has_ended() && job.needs_tracing() && !holds_no_room(job) && number != but)
      count(job.record().artist(), room_taken_by(job.intended(), membership_));
  }
  for (const auto& [number, record] : arriving)
    count(record.artist(), room_taken_by(record, membership_));
  for (const UnusedRoom& room : unused_rooms(arriving)) {
    if (room.bytes > 0 && room.sequence != but) count(room.tenant.artist, room.bytes);
  }
  return backlogs;
}

// With a store, jobs are taken while there are no disks to share out. If they turn out to be more
// than the disks hold, they claim no more than so many artists could have been given.
uint64_t Retention::claim_of(const Backlogs& backlogs, uint64_t spare) const {
  if (!context_.store.exists() || backlogs.all <= spare) return backlogs.all;
  return spare - spare / (backlogs.by_artist.size() + 1);
}

// Returns nothing for a job that need not be kept any longer.
std::optional<Tenant> Retention::tenant_of(const Job& job) const {
  Tenant tenant{job.record().artist(), bytes_of(job),
                std::nullopt,          context_.options.limits.keep_images,
                tiles_of(job),         job.awaits_the_store(),
                is_on_workers(job),    job.image().is_for_the_store()};
  if (holds_no_room(job)) tenant.image_bytes -= image_bytes(job);
  if (job.has_ended()) {
    tenant.kept_for = kept_for(job);
    if (tenant.kept_for == Duration{}) return std::nullopt;
  } else if (!job.is_ending()) {
    const double most = seconds(kLongestGuess);
    const double end = job.estimate() ? min(job.estimate()->end, most) : most;
    tenant.ends_in = Duration(static_cast<int64_t>(1e6 * end));
    if (!holds_no_room(job)) {
      tenant.passing_bytes = room_taken_by(job.intended(), membership_) - image_bytes(job);
      tenant.image_bytes += tenant.passing_bytes;
    }
  }
  return tenant;
}

Tenant Retention::tenant_of(const pb::JobRecord& arriving) const {
  return {arriving.artist(),
          room_taken_by(arriving, membership_) + shots_.bytes_charged_to(arriving.number()),
          kLongestGuess, context_.options.limits.keep_images, arriving.tiles()};
}

std::vector<Retention::UnusedRoom> Retention::unused_rooms(
    const std::map<uint32_t, pb::JobRecord>& arriving) const {
  const auto unfinished = [&](uint32_t number) -> const pb::JobRecord* {
    if (arriving.contains(number)) return &arriving.at(number);
    const auto job = jobs_.find(number);
    return job == jobs_.end() || job->second.is_ending() ? nullptr : &job->second.intended();
  };
  std::vector<UnusedRoom> unused;
  for (const auto& [number, room] : sequences.all()) {
    if (room.has_ended) continue;
    const uint64_t largest = room_taken_by(room.largest, membership_);
    Tenant tenant{room.artist, largest, kLongestGuess, {}, room.largest.tiles()};
    for (const uint32_t job : sequences.jobs_of(number)) {
      const pb::JobRecord* record = unfinished(job);
      if (record == nullptr) continue;
      tenant.jobs = 0;
      tenant.image_bytes -= min(tenant.image_bytes, room_taken_by(*record, membership_));
      tenant.tiles -= min<uint64_t>(tenant.tiles, record->tiles());
    }
    const uint64_t bytes = tenant.image_bytes;
    tenant.image_bytes += shots_.bytes_charged_to(number);
    unused.push_back({number, bytes, tenant});
  }
  return unused;
}

void Retention::Census::add(const Tenant& tenant) {
  const auto [entry, is_new] =
      tenants.try_emplace({std::string(tenant.artist), tenant.ends_in.has_value(),
                           tenant.awaits_the_store, tenant.is_on_workers},
                          tenant);
  Tenant& sum = entry->second;
  sum.artist = std::get<std::string>(entry->first);
  if (is_new) return;
  sum.image_bytes += tenant.image_bytes;
  sum.tiles += tenant.tiles;
  sum.jobs += tenant.jobs;
}

bool Retention::fits_beside_the_census(const pb::JobRecord& record, uint64_t bytes) const {
  if (!census_) return false;
  std::vector<Tenant> tenants;
  uint64_t on_disks = bytes;
  for (const auto& [kind, tenant] : census_->tenants) {
    tenants.push_back(tenant);
    if (tenant.ends_in || (context_.store.exists() && tenant.is_on_workers))
      on_disks += tenant.image_bytes;
  }
  const std::optional<uint64_t> spare = spare_room(membership_.writable());
  if (spare && 2 * on_disks >= *spare) return false;
  JobLimits most = limits(membership_.writable(), census_->ended_bytes);
  most.tiles = context_.options.limits.tiles;
  try {
    check_room(tenants, record.artist(), bytes, record.tiles(), most, {},
               spare ? most_kept_tiles(membership_.writable(), membership_) : most.tiles);
  } catch (const NoRoom&) {
    return false;
  }
  return true;
}

// A large board's disks are claimed afresh only at the next `claim_room`.
void Retention::admit(const pb::JobRecord& record,
                      const std::map<uint32_t, pb::JobRecord>& arriving) {
  if (!census_) return claim_room(arriving);
  census_->add(tenant_of(record));
  context_.memory.jobs += leader_bytes_of(record.tiles(), false);
}

void Retention::claim_room(const std::map<uint32_t, pb::JobRecord>& arriving) {
  const std::vector<UnusedRoom> unused = unused_rooms(arriving);
  census_.reset();
  if (jobs_.size() >= kLeastJobsForACensus) {
    census_ = Census{.ended_bytes = ended_bytes()};
    for (const auto& entry : jobs_) {
      if (const std::optional<Tenant> tenant = tenant_of(entry.second)) census_->add(*tenant);
    }
    for (const auto& entry : arriving) census_->add(tenant_of(entry.second));
    for (const UnusedRoom& room : unused) census_->add(room.tenant);
  }
  context_.memory.jobs = 0;
  for (const auto& [number, job] : jobs_) {
    if (!job.has_ended() || kept_for(job) > Duration{})
      context_.memory.jobs += leader_bytes_of(job);
  }
  for (const auto& entry : arriving)
    context_.memory.jobs += leader_bytes_of(entry.second.tiles(), false);
  for (const UnusedRoom& room : unused)
    context_.memory.jobs += leader_bytes_of(room.tenant.tiles, false);

  const Backlogs queue = backlogs(arriving);
  const bool is_capped = queue.all > 0 && context_.store.exists();
  const uint64_t claim =
      is_capped ? claim_of(queue, room_for_images(membership_, membership_.writable())) : queue.all;
  context_.disks.set_aside_for_the_queue(
      2 * copies() * claim, membership_.writable(),
      context_.disks.concession() ? membership_.spread_of_jobs() : Spread{copies()});
}

void Retention::check_size_of(const pb::JobRecord& record, const HeldScene* scene) const {
  if (record.sequence() == 0) {
    check_fit(record, scene, membership_);
  } else if (const std::string why = why_it_can_never_run(record, scene, membership_);
             !why.empty()) {
    throw BadInput("{}", why);
  }
  const uint64_t bytes = room_taken_by(record, membership_) + shots_.bytes_wanted_by(record);
  if (const uint64_t most = context_.options.limits.image_bytes; bytes > most) {
    throw BadInput("the image and its shot would take about {}, and the farm keeps {} at most",
                   format_size(bytes), format_size(most));
  }
}

void Retention::check_room_for(const pb::JobRecord& record,
                               const std::map<uint32_t, pb::JobRecord>& arriving,
                               const HeldScene* scene) const {
  check_size_of(record, scene);
  const JobLimits& stated = context_.options.limits;
  const uint64_t bytes = room_taken_by(record, membership_) + shots_.bytes_wanted_by(record);
  if (fits_beside_the_census(record, bytes)) return;
  JobLimits most = limits(membership_.writable());
  most.tiles = stated.tiles;
  // A draft's image stays beside its refinement's, and the two must leave a quarter to others.
  const bool counts_twice = record.refines() != 0 && bytes > most.image_bytes / 8 * 3;
  std::vector<Tenant> tenants;
  tenants.reserve(jobs_.size() + arriving.size());
  for (const auto& [number, job] : jobs_) {
    std::optional<Tenant> tenant = tenant_of(job);
    if (!tenant) continue;
    tenant->is_followed = follows(record, job) && !counts_twice;
    if (number == record.supersedes() && job.can_be_superseded()) tenant->ends_in.reset();
    tenants.push_back(*tenant);
  }
  for (const auto& entry : arriving) tenants.push_back(tenant_of(entry.second));
  for (const UnusedRoom& room : unused_rooms(arriving)) {
    if (room.sequence != record.sequence()) tenants.push_back(room.tenant);
  }
  std::optional<uint64_t> inherited_tiles;
  if (const auto old = jobs_.find(record.supersedes());
      old != jobs_.end() && old->second.can_be_superseded())
    inherited_tiles = old->second.record().tiles();
  const std::optional<uint64_t> spare = spare_room(membership_.writable());
  check_room(tenants, record.artist(), bytes, record.tiles(), most, inherited_tiles,
             spare ? most_kept_tiles(membership_.writable(), membership_) : stated.tiles);
  // That counts the room of images which are past their time, but a job must have it beforehand.
  const uint32_t gives_way = inherited_tiles ? record.supersedes() : record.sequence();
  if (spare) check_disks_for(record, bytes, backlogs(arriving, gives_way), *spare);
}

uint64_t Retention::free_bytes(const std::map<uint32_t, pb::JobRecord>& arriving) const {
  uint64_t taken = 0;
  for (const auto& entry : jobs_) taken += tenant_of(entry.second).value_or(Tenant{}).image_bytes;
  for (const auto& entry : arriving) taken += tenant_of(entry.second).image_bytes;
  for (const UnusedRoom& room : unused_rooms(arriving)) taken += room.tenant.image_bytes;
  const uint64_t most = limits(membership_.writable()).image_bytes;
  return most - min(most, taken);
}

// With a store, this is the only limit that the disks set, and so the one to share out. Images that
// the store does not take count too. They have one state of a tile, where `spare` allows for two.
void Retention::check_disks_for(const pb::JobRecord& record, uint64_t bytes,
                                const Backlogs& backlogs, uint64_t spare) const {
  const uint64_t taken = claim_of(backlogs, spare);
  uint64_t own = 0;
  uint64_t kept = 0;
  if (context_.store.exists()) {
    const auto old = jobs_.find(record.supersedes());
    const bool takes_its_place =
        old != jobs_.end() && !old->second.is_ending() &&
        room_taken_by(record, membership_) <= room_taken_by(old->second.record(), membership_);
    if (backlogs.by_artist.contains(record.artist()) && !takes_its_place)
      own = backlogs.by_artist.at(record.artist());
    for (const auto& [number, job] : jobs_) {
      if (!job.has_ended() || job.image().is_for_the_store() || !job.image().is_on_disks() ||
          kept_for(job) == Duration{})
        continue;
      kept += image_bytes(job) / 2;
      if (job.record().artist() == record.artist() && !follows(record, job))
        own += image_bytes(job) / 2;
    }
  }
  const bool fits = taken + bytes <= spare;
  if (fits && (own == 0 || may_take(bytes, own, taken + kept, spare + kept))) return;
  if (context_.store.exists())
    context_.disks.confirm_shortage(record.request_key(), membership_.writable());
  const uint64_t needed = max(taken + bytes, own > 0 ? max(taken + own + 1, 2 * (own + bytes)) : 0);
  context_.disks.pressure.want(2 * copies() * (needed - spare));
  if (!fits)
    throw NoRoom("the disks have no room for its images and shots until older ones have gone");
  throw NoRoom(
      fmt::format("{} has {} of unfinished images, and the rest of the disks' room for {} is "
                  "kept for other artists",
                  record.artist(), format_size(own), format_size(spare + kept)));
}

// Blobs that the leader cannot account for are kept for a day, in case etcd has lost a scene. But
// they may be the shots of jobs that an earlier leader expired, so they go early if disks are full
// and etcd has lost nothing.
void Retention::give_up_strays_if_full() {
  const Instant now = context_.runtime.now();
  const std::optional<uint64_t> room = spare_room(workers_expected(kBootingTime));
  if (room.value_or(kLeastUsefulRoom) >= kLeastUsefulRoom &&
      context_.disks.pressure.last_lack() < last_room_)
    last_room_ = now;
  if (now - last_room_ <= std::max(context_.options.limits.keep_images, kRepairDelay)) return;
  last_room_ = now;
  if (context_.farm.has_forgotten_scenes()) {
    return context_.runtime.warn(
        "the disks are full, but keep the scenes that etcd forgot; push those again, and then run "
        "`ferry remove --unused`");
  }
  context_.runtime.warn("the disks are full, so blobs of no scene or job are collected early");
  context_.holds.give_up_strays();
}

std::vector<uint32_t> Retention::review() {
  if (are_many_absent(kRepairDelay)) last_long_absence_ = context_.runtime.now();
  give_up_strays_if_full();
  std::vector<const Job*> ended;
  for (const auto& entry : jobs_) {
    if (entry.second.has_ended()) ended.push_back(&entry.second);
  }
  std::ranges::sort(ended, {}, [](const Job* job) { return job->record().ending_order(); });
  // This mark is recorded with the next job, so that a new leader need not restart these jobs'
  // timers. A job that was taken back from the workers may share its place with another.
  uint64_t mark = 0;
  for (const Job* job : ended) {
    const uint64_t order = job->record().ending_order();
    if (kept_for(*job) > Duration{}) {
      mark = min(mark, order - 1);
      break;
    }
    mark = order;
  }
  context_.farm.raise_kept_long_enough(mark);

  std::erase_if(ended, [&](const Job* job) { return kept_for(*job) > Duration{}; });
  const JobLimits most = limits_of_the_whole_farm();
  uint64_t bytes = shots_.bytes();
  uint64_t tiles = 0;
  uint64_t leader_bytes = 0;
  uint64_t worker_tiles = 0;
  for (const auto& entry : jobs_) {
    bytes += image_bytes(entry.second);
    leader_bytes += leader_bytes_of(entry.second);
    tiles += tiles_of(entry.second);
    if (is_on_workers(entry.second)) worker_tiles += tiles_of(entry.second);
  }
  const uint64_t most_worker_tiles =
      context_.store.exists() ? tiles_of_the_whole_farm() : most.tiles;
  std::vector<uint32_t> expired;
  for (const Job* job : ended) {
    const bool has_room =
        jobs_.size() - expired.size() <= most.jobs / 2 && bytes <= most.image_bytes / 2 &&
        tiles <= most.tiles / 2 && leader_bytes <= most.leader_bytes &&
        (job->image().is_for_the_store() || worker_tiles <= most_worker_tiles / 2);
    if (has_room && !job->record().transient() && !job->image().holds_up_a_drain()) continue;
    bytes -= bytes_of(*job);
    leader_bytes -= leader_bytes_of(*job);
    if (is_on_workers(*job)) worker_tiles -= tiles_of(*job);
    tiles -= tiles_of(*job);
    expired.push_back(job->record().number());
  }
  make_way(ended, expired);
  const auto had_images = [&](uint32_t one) { return !jobs_.at(one).record().images().empty(); };
  if (std::ranges::any_of(expired, had_images)) context_.disks.forget_refusals();
  return expired;
}

// Whether it is worth expiring for the sake of the workers that are up. An image that the store is
// yet to take is not, while others may be booting.
bool Retention::frees_room(const Job& job, bool are_some_booting) const {
  if (!context_.store.exists()) return job.image().is_at_hand();
  if (!job.image().is_for_the_store()) return job.image().is_on_disks() || job.image().is_at_hand();
  return job.image().is_at_hand() && !job.image().is_stored() && !are_some_booting;
}

// Adds to `expired` the oldest of the `old` jobs, if the workers that are left are short of room:
// for a request that was refused, for the unfinished jobs and repairs, or for the tiles' records.
void Retention::make_way(std::span<const Job* const> old, std::vector<uint32_t>& expired) {
  // With a store, workers are destroyed for good as a matter of course, so none is waited for.
  const Workers workers = workers_expected(context_.store.exists() ? Duration{} : kBootingTime);
  if (!spare_room(workers)) {
    context_.disks.pressure.take_wanted(UINT64_MAX);
    return;
  }
  Workers absent = workers;
  std::erase_if(absent, [&](WorkerNumber worker) { return membership_.is_up(worker); });
  const uint64_t coming_back = room_for_images(membership_, absent);
  const bool starves = context_.disks.pressure.is_starving() &&
                       (absent.empty() || context_.disks.pressure.time_starving() >= kRecoveryTime);
  const uint64_t spare = room_for_images(membership_, membership_.writable()) + coming_back;
  const auto excess = [](uint64_t amount, uint64_t limit) { return amount - min(amount, limit); };
  uint64_t wanted = context_.disks.pressure.take_wanted(2 * copies() * coming_back);
  // What lacks a copy waits for their room no longer than an accepted job does.
  std::erase_if(absent,
                [&](WorkerNumber one) { return !membership_.is_briefly_down(one, kRecoveryTime); });
  const uint64_t for_a_repair = excess(context_.disks.pressure.take_wanted_by_repairs(),
                                       2 * copies() * room_for_images(membership_, absent));
  if (context_.runtime.now() < next_making_way_) return;

  const std::set<uint32_t> going(expired.begin(), expired.end());
  std::vector<const Job*> candidates;
  uint64_t freeable = 0;
  uint64_t tiles = 0;
  for (const auto& [number, job] : jobs_) {
    if (!going.contains(number) && is_on_workers(job) &&
        (!job.has_ended() || job.image().is_at_hand()))
      tiles += tiles_of(job);
  }
  const bool are_some_booting = workers_expected(kBootingTime).size() > workers.size();
  for (const Job* job : old) {
    const uint64_t bytes = copies() * bytes_of(*job);
    if (going.contains(job->record().number())) {
      wanted = excess(wanted, bytes);
    } else if (frees_room(*job, are_some_booting)) {
      candidates.push_back(job);
      freeable += bytes;
    }
  }
  if (wanted > freeable) wanted = 0;
  wanted = max(wanted, 2 * copies() * excess(backlogs({}).all, spare));
  // That is only the size of one copy, and many may be lacking.
  const bool helps_repairs = for_a_repair > 0 && for_a_repair <= freeable;
  if (spare == 0 || starves || helps_repairs) wanted = max(wanted, freeable / 2);

  const uint64_t most_tiles =
      min(context_.options.limits.tiles, most_kept_tiles(workers, membership_));
  for (const Job* job : candidates) {
    if (wanted == 0 && tiles <= most_tiles) break;
    wanted = excess(wanted, copies() * bytes_of(*job));
    tiles -= tiles_of(*job);
    expired.push_back(job->record().number());
    next_making_way_ = context_.runtime.now() + kRepairDelay;
  }
}

pb::RoomInfo Retention::info() const {
  pb::RoomInfo info;
  for (const auto& [number, job] : jobs_) {
    info.set_unfinished_jobs(info.unfinished_jobs() + (job.has_ended() ? 0 : 1));
    info.set_image_bytes(info.image_bytes() + image_bytes(job));
  }
  const JobLimits most = limits(
      membership_.can_take_new_data() ? membership_.writable() : workers_expected(Duration::max()));
  info.set_lack(membership_.describe_lack_of_room());
  info.set_shot_bytes(shots_.bytes());
  info.set_jobs(static_cast<uint32_t>(jobs_.size()));
  info.set_most_unfinished_jobs(most.unfinished_jobs);
  info.set_most_jobs(most.jobs);
  info.set_most_image_bytes(most.image_bytes);
  info.set_keep_images_seconds(seconds(most.keep_images));
  return info;
}

}  // namespace ferry
