#include "coordinator/drain/drainer.h"

#include <fmt/format.h>

#include "coordinator/schedule/job_fit.h"

namespace ferry {

void Drainer::change(const pb::WorkerChange& change, const Reply& reply) {
  using Change = pb::WorkerChange;
  if (change.action() == Change::NONE || !Change::Action_IsValid(change.action()))
    throw BadInput("the action must be DRAIN, UNDRAIN or FORGET");
  pb::ApiResponse response;
  if (const auto known = membership_.known().find(change.worker());
      known != membership_.known().end()) {
    const WorkerNumber worker = known->second;
    apply(change, worker);
    if (change.action() != Change::FORGET) *response.mutable_worker() = membership_.info(worker);
  } else if (change.action() != Change::FORGET) {
    throw NotFound("the farm knows no worker '{:.200}'", change.worker());
  }
  context_.election.confirm([reply, response] { reply.send(response); });
}

void Drainer::apply(const pb::WorkerChange& change, WorkerNumber worker) {
  const pb::WorkerRecord& record = membership_[worker].record;
  const bool forgets = change.action() == pb::WorkerChange::FORGET;
  const bool drains = change.action() == pb::WorkerChange::DRAIN;
  if (change.has_version() && change.version() != record.version()) {
    if (!forgets && drains == record.draining()) return;
    throw Conflict("{} has been changed meanwhile; look at it, and ask again", record.name());
  }
  if (forgets && membership_.seems_to_run(worker))
    throw RefusedForNow("{} is running; drain it and stop it first", record.name());
  if (drains && !record.draining() && membership_.is_up(worker)) check_can_drain(worker);
  if (forgets) {
    membership_.forget(worker);
  } else {
    membership_.set_draining(worker, drains);
  }
}

void Drainer::check_can_drain(WorkerNumber worker) const {
  const std::string& name = membership_[worker].record.name();
  const auto goes = [&](WorkerNumber other) {
    return other == worker || membership_[other].record.draining();
  };
  if (!membership_.can_spare(goes)) {
    throw RefusedForNow(
        "without {}, too few workers or failure domains would be left to keep two copies apart, or "
        "have the room; add a worker first",
        name);
  }
  if (const std::optional<uint32_t> job = job_that_needs(goes)) {
    throw RefusedForNow(
        "without {}, no worker would have the memory for the shot or the scene of job {}, or the "
        "disks no room for its image; add a worker, or wait for the job",
        name, *job);
  }
  uint64_t memory = 0;
  for (const WorkerNumber other : membership_.writable())
    memory += goes(other) ? 0 : membership_[other].budget().scene;
  for (const auto& [id, scene] : library_.scenes()) {
    if (scene.record().geometry_bytes() <= memory || scene.can_do_without_workers()) continue;
    throw RefusedForNow(
        "without {}, the workers would have {} of memory for geometry, and scene {} has {}; add a "
        "worker first",
        name, format_size(memory), scene.record().name(),
        format_size(scene.record().geometry_bytes()));
  }
}

// Returns an unfinished job or sequence that only workers that are to go can load or hold, if there
// is one.
std::optional<uint32_t> Drainer::job_that_needs(
    const std::function<bool(WorkerNumber)>& goes) const {
  std::vector<WorkerNumber> going;
  std::vector<WorkerNumber> staying;
  for (const auto& [name, worker] : membership_.known()) {
    const Member& member = membership_[worker];
    if (!member.can_inherit() && !(member.lags() && membership_.seems_to_run(worker))) continue;
    std::vector<WorkerNumber>& side = goes(worker) ? going : staying;
    side.push_back(worker);
  }
  if (going.empty()) return std::nullopt;
  const uint64_t room_left = room_when_empty(staying, membership_);
  std::vector<WorkerNumber> all = staying;
  all.insert(all.end(), going.begin(), going.end());
  const uint64_t room = room_when_empty(all, membership_);
  const auto needs_them = [&](const pb::JobRecord& record, const HeldScene* scene) {
    return (record.film_bytes() > room_left && record.film_bytes() <= room) ||
           (can_any_load(record, scene, going, membership_) &&
            !can_any_load(record, scene, staying, membership_));
  };
  for (const auto& [number, job] : board_.open_jobs()) {
    if (!job->has_ended() && job->needs_tracing() && needs_them(job->record(), &job->scene()))
      return number;
  }
  for (const auto& [place, later] : board_.held_for_later()) {
    if (!board_.rooms().is_unfinished(place.first)) continue;
    const pb::JobRecord& largest = board_.rooms().all().at(place.first).largest;
    if (needs_them(largest, &library_.scenes().at(later.first.scene()))) return place.first;
  }
  return std::nullopt;
}

void Drainer::review() {
  // The regions of a scene of another version are strays, in case the farm goes back.
  blobs_.review(std::ranges::any_of(library_.scenes(), [](const auto& entry) {
    const HeldScene& scene = entry.second;
    return !scene.is_readable() && (!scene.record().removed() || scene.is_pinned());
  }));
  search_.review();
  const Instant now = context_.runtime.now();
  if (membership_revision_ == membership_.revision() && now - last_review_ < kUpkeepPeriod) return;
  membership_revision_ = membership_.revision();
  last_review_ = now;
  const auto drains = [&](WorkerNumber one) { return membership_[one].is_unwanted(); };
  membership_.set_needs_the_draining(job_that_needs(drains).has_value());
  const std::vector<WorkerNumber> departing = membership_.departing();
  search_.choose_images(departing);
  for (const WorkerNumber worker : departing) membership_.set_needed_for(worker, need_for(worker));
  if (membership_.are_blobs_being_handed_over() &&
      std::ranges::none_of(membership_.leaving(),
                           std::bind_front(&Drainer::hands_over_blobs, this)))
    membership_.note_blobs_handed_over();
  forget_one_of_the_dead();
}

size_t Drainer::count_last_copies_on(WorkerNumber worker) const {
  size_t count = 0;
  for (const auto& entry : library_.scenes()) count += entry.second.count_last_copies_on(worker);
  for (const auto& entry : board_.jobs())
    count += entry.second.image().count_last_copies_on(worker);
  return count;
}

bool Drainer::hands_over_blobs(WorkerNumber worker) const {
  const auto relies = [&](const auto& entry) { return entry.second.count_relying_on(worker) > 0; };
  return membership_[worker].has_notice &&
         (blobs_.count_relying_on(worker) != 0U || std::ranges::any_of(library_.scenes(), relies));
}

// A farm that knows only two workers, or one domain, would settle for fewer copies. Any worker may
// have records while etcd has forgotten some.
void Drainer::forget_one_of_the_dead() {
  if (membership_.known().size() <= CopySet::kMost || !membership_.can_take_new_data() ||
      membership_.spread_of_jobs().copies < membership_.most_copies() ||
      context_.may_lack_records || context_.farm.has_forgotten_scenes() ||
      records_.is_handing_over())
    return;
  for (size_t left = membership_.size(); left > 0; --left) {
    const auto worker = last_considered_ =
        static_cast<WorkerNumber>((last_considered_ + 1) % membership_.size());
    const Member& member = membership_[worker];
    // A drain ends with its worker's record, and must outlast the work that it was for.
    const Duration patience = member.record.draining() ? membership_.longest_wait() : kBootingTime;
    if (membership_.seems_to_run(worker) || member.record.forgotten() ||
        last_review_ - std::max(member.down_since, member.last_heard) < patience)
      continue;
    if (!need_for(worker).empty()) return;
    context_.runtime.info("worker {} is {}", LogField("worker", member.record.name()),
                          LogField("state", "forgotten"));
    return membership_.forget(worker);
  }
}

std::string Drainer::need_for(WorkerNumber worker) {
  if (membership_.is_up(worker) && membership_[worker].reported == 0)
    return "it has yet to say what it has";
  size_t regions = 0;
  size_t tiles = 0;
  // A worker that is released has no heir for its regions or records.
  const bool has_an_heir = !membership_.is_up(worker) || !membership_[worker].is_released;
  for (const auto& entry : library_.scenes())
    regions += has_an_heir ? entry.second.count_relying_on(worker) : 0;
  for (const auto& entry : board_.jobs()) tiles += entry.second.image().count_relying_on(worker);
  if (regions + tiles > 0)
    return fmt::format("{} regions and {} tiles are still to be copied", regions, tiles);

  if (!membership_.is_up(worker))
    return board_.shots().awaits(worker) ? "it may have a lost blob" : "";
  if (has_an_heir && records_.relies_on(worker))
    return "its copies of the farm's records are still to be handed over";
  if (membership_[worker].unreported_below > 0) return "it has yet to say all that it has";
  if (!has_an_heir && (!context_.store.is_listed() || context_.store.is_out_of_reach))
    return "the store is being listed";
  // Reports leave out the jobs' shots and the blobs of incomplete regions.
  const std::optional<size_t> blobs = blobs_.count_relying_on(worker);
  if (!blobs) return "its copies are being counted";
  return *blobs == 0 ? "" : fmt::format("{} blobs are still to be copied", *blobs);
}

}  // namespace ferry
