#include "coordinator/schedule/job_room.h"

#include "coordinator/schedule/job_fit.h"

namespace ferry {
namespace {

using Measure = DiskLedger::Measure;

// The records of kept tiles are budgeted half of a share that is nearly empty. An accepted frame
// may take all of it, so that the loss of a worker does not stop one that was at the limit.
constexpr uint64_t kSlackForTiles = 2;

bool is_paused_by_request(const Job& job) { return job.record().paused() && !job.has_ended(); }

bool awaits_the_shelf(const Job& job) {
  return !job.scene().is_whole() && job.scene().can_be_fetched() && job.is_of_this_version() &&
         !is_paused_by_request(job);
}

}  // namespace

void JobRoom::review(const std::map<uint32_t, Job*>& jobs, const std::vector<uint32_t>& able) {
  const Instant now = context_.runtime.now();
  if (able == able_ && membership_revision_ == membership_.revision() && now < next_review_) return;
  able_ = able;
  membership_revision_ = membership_.revision();
  next_review_ = now + kCostlyPeriod / 2;
  std::erase_if(sent_back_, [&](const auto& entry) { return !jobs.contains(entry.first); });

  const bool has_work =
      !membership_.writable().empty() &&
      std::ranges::any_of(jobs, [](const auto& entry) { return entry.second->needs_tracing(); });
  const Supply supply = has_work ? measure() : Supply();
  std::vector<Demand> demands = has_work ? list_demands(jobs, supply) : std::vector<Demand>();
  const auto waits = [&](const Demand& one) { return is_able(one) || awaits_the_shelf(*one.job); };
  if (grant(demands, supply) || std::ranges::none_of(demands, waits)) last_moving_ = now;
  break_deadlock(demands, serve_the_first(demands));
  for (const auto& entry : jobs) entry.second->set_room({});
  for (const Demand& demand : demands) demand.job->set_room(demand.room);
}

JobRoom::Supply JobRoom::measure() const {
  const auto room = [&](Measure measure) {
    return context_.disks.room_for_jobs(membership_.writable(), membership_.wanted_copies(),
                                        measure);
  };
  return {room(Measure::kSpare), room(Measure::kFree), room(Measure::kUtmost),
          room(context_.store.exists() ? Measure::kWithoutData : Measure::kWithoutImages),
          most_kept_tiles(membership_.writable(), membership_)};
}

std::vector<JobRoom::Demand> JobRoom::list_demands(const std::map<uint32_t, Job*>& jobs,
                                                   const Supply& supply) const {
  const uint64_t copies = min<uint64_t>(membership_.wanted_copies(), membership_.writable().size());
  std::vector<Demand> demands;
  uint64_t all = 0;
  for (const auto& [number, job] : jobs) {
    if (!job->needs_tracing()) continue;
    const uint64_t bytes = copies * job->record().film_bytes();
    all += demands.emplace_back(Demand{job, bytes, 2 * bytes}).most;
  }
  for (Demand& demand : demands) {
    const Job& job = *demand.job;
    // What it has written is counted only if that may matter.
    if (all > supply.spare && job.film().is_started()) {
      const uint64_t missing = job.film().count_missing_copies() * job.record().film_bytes() /
                               max(job.record().tiles(), 1U);
      const uint64_t written = demand.least - min(demand.least, missing);
      demand.least -= written;
      demand.most -= written;
    }
    demand.room.lack = why_too_large(demand, supply);
    demand.room.is_too_large = !demand.room.lack.empty();
  }
  std::ranges::stable_sort(demands, {}, [&](const Demand& demand) {
    const Job& job = *demand.job;
    const bool is_under_way = job.room().share > 0 && job.was_ever_dealt();
    const auto sent = sent_back_.find(job.record().number());
    return std::tuple(!is_under_way, sent == sent_back_.end() ? Instant::min() : sent->second,
                      job.place());
  });
  return demands;
}

std::string JobRoom::why_too_large(const Demand& demand, const Supply& supply) const {
  const pb::JobRecord& record = demand.job->record();
  const HeldScene& scene = demand.job->scene();
  if (!can_any_load(record, &scene, membership_.writable(), membership_))
    return describe_unloadable(record, membership_.writable(), membership_);
  if (record.tiles() > kSlackForTiles * supply.tiles && !demand.job->film().is_started()) {
    return fmt::format(
        "it has {} tiles, and the workers that are up have the memory to keep {}; add workers",
        record.tiles(), supply.tiles);
  }
  const uint64_t beside =
      context_.store.exists() && !scene.is_whole() ? scene.record().geometry_bytes() : 0;
  // Only the room for a second state may come out of the reserve.
  const uint64_t needed = min(demand.most, demand.least + supply.utmost - supply.free) + beside;
  if (needed <= supply.attainable) return {};
  return fmt::format(
      "it needs {} of disk, and the workers that are up can make room for {}; add workers, or free "
      "some space",
      format_size(needed), format_size(supply.attainable));
}

bool JobRoom::is_able(const Demand& demand) const {
  return std::ranges::binary_search(able_, demand.job->record().number());
}

// States are seldom as large as they are reckoned. So a job that has the disks to itself is tried
// in less room than it may need, and before copies that have only been promised theirs.
bool JobRoom::grant(std::vector<Demand>& demands, const Supply& supply) const {
  uint64_t bytes = 0;
  uint64_t tiles = 0;
  std::vector<Demand*> granted;
  for (Demand& demand : demands) {
    if (!is_able(demand) || demand.room.is_too_large) continue;
    const bool has_disk = granted.empty()
                              ? demand.least <= supply.free || demand.most <= supply.utmost
                              : bytes + demand.most <= supply.spare;
    if (!has_disk) {
      demand.room.lack =
          "the workers' disks have no room for its image until other jobs have ended, or older "
          "images have gone";
      context_.disks.note_shortage();
    } else if (!granted.empty() &&
               tiles + demand.job->record().tiles() > kSlackForTiles * supply.tiles) {
      demand.room.lack =
          "the workers lack the memory to keep its tiles until other jobs have ended";
    } else {
      bytes += demand.most;
      tiles += demand.job->record().tiles();
      granted.push_back(&demand);
    }
  }
  for (Demand* demand : granted)
    demand->room.share = static_cast<double>(demand->most + 1) / static_cast<double>(bytes + 1);
  return !granted.empty();
}

// The first job is the first that room alone would let run. If there is none, one that is paused
// keeps its room, unless some job waits for a push.
const JobRoom::Demand* JobRoom::serve_the_first(std::vector<Demand>& demands) const {
  DiskLedger& disks = context_.disks;
  disks.awaited = {.uploads = std::ranges::any_of(demands, &Job::awaits_a_client, &Demand::job)};
  const auto find = [&](const auto& counts) -> const Demand* {
    const auto found = std::ranges::find_if(
        demands, [&](const Demand& one) { return !one.room.is_too_large && counts(one); });
    return found == demands.end() ? nullptr : &*found;
  };
  const Demand* first =
      find([&](const Demand& one) { return is_able(one) || awaits_the_shelf(*one.job); });
  const Demand* holder =
      first != nullptr ? first : find([&](const Demand&) { return !disks.awaited.uploads; });
  disks.set_aside_for_the_first(holder != nullptr ? holder->most : 0, membership_.writable(),
                                membership_.wanted_copies());
  if (first != nullptr) {
    disks.awaited.scene = first->job->record().scene();
    if (!first->room.lack.empty()) disks.note_starving();
  }
  const bool starves = first != nullptr && first->room.share == 0 && disks.is_starving();
  for (Demand& demand : demands) {
    demand.room.yields_its_scene =
        demand.room.is_too_large || (starves && &demand != first && demand.room.share == 0);
  }
  return first;
}

// What keeps the first job from its room may stay, as a paused job's tiles do.
void JobRoom::break_deadlock(const std::vector<Demand>& demands, const Demand* first) {
  const Instant now = context_.runtime.now();
  if (now - last_moving_ < kRepairDelay) return;
  const auto oldest = std::ranges::find_if(demands, std::bind_front(&JobRoom::is_able, this));
  if (oldest != demands.end()) give_up_full_domains(oldest->least);
  if (first != nullptr && context_.disks.is_starving() && now - last_moving_ >= kRecoveryTime) {
    sent_back_[first->job->record().number()] = now;
    last_moving_ = now;
  }
}

// As a repair does (wanted_holders.h), an accepted job does without a failure domain that has no
// room for a copy, if the others have room for all.
void JobRoom::give_up_full_domains(uint64_t bytes) const {
  const std::vector<WorkerNumber>& workers = membership_.writable();
  const uint32_t copies = membership_.wanted_copies();
  const uint64_t one_copy = bytes / copies;
  std::map<uint32_t, double> rooms;
  for (size_t i = 0; const double room : context_.disks.rooms_for_jobs(workers, Measure::kFree))
    rooms[membership_.domain_number(workers[i++])] += room;
  std::vector<WorkerNumber> full;
  std::vector<WorkerNumber> rest;
  std::ranges::partition_copy(
      workers, std::back_inserter(full), std::back_inserter(rest), [&](WorkerNumber one) {
        return rooms[membership_.domain_number(one)] < static_cast<double>(one_copy);
      });
  if (rest.size() < copies || context_.disks.room_for_jobs(rest, copies, Measure::kFree) < bytes)
    return;
  for (const WorkerNumber worker : full) context_.disks.note_refusal(worker, one_copy);
}

}  // namespace ferry
