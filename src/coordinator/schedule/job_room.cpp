#include "coordinator/schedule/job_room.h"

#include "coordinator/schedule/job_fit.h"
#include "shading/shot/light_cache_shot.h"

namespace ferry {
namespace {

// The records of kept tiles are budgeted half of a share that is nearly empty. An accepted frame
// may take all of it, so that the loss of a worker does not stop one that was at the limit.
constexpr uint64_t kSlackForTiles = 2;

bool is_paused_by_request(const Job& job) { return job.record().paused() && !job.has_ended(); }

bool awaits_the_shelf(const Job& job) {
  return !job.host().is_whole() && job.host().can_be_fetched() && job.is_of_this_version() &&
         !is_paused_by_request(job);
}

}  // namespace

void JobRoom::review(const std::map<uint32_t, Job*>& jobs, const std::vector<uint32_t>& able) {
  const Instant now = context_.runtime.now();
  if (able == able_ && membership_revision_ == membership_.revision() && now < next_review_) return;
  able_ = able;
  membership_revision_ = membership_.revision();
  next_review_ = now + kCostlyPeriod / 2;

  std::vector<Demand> demands = list_demands(jobs);
  if (std::ranges::none_of(demands, &Demand::waits)) last_moving_ = now;
  if (!demands.empty()) {
    const RoomSupply supply(context_, membership_.writable(), membership_.spread_of_jobs());
    const uint64_t most_tiles = most_tiles_of_any(membership_.writable(), membership_);
    discount_written(demands, supply);
    for (Demand& demand : demands) pass_over_if_too_large(demand, supply, most_tiles);
    turns_.arrange(demands, now);
    if (grant(demands, supply, most_tiles)) last_moving_ = now;
  }
  turns_.note_grants(demands, now);
  concessions_.review(demands);
  // What keeps the first job from its room may stay, as a paused job's tiles do.
  const Demand* first = serve_the_first(demands);
  if (first != nullptr && context_.disks.pressure.is_starving() &&
      now - last_moving_ >= kRecoveryTime) {
    turns_.send_back(first->number(), now);
    last_moving_ = now;
  }
  for (const auto& entry : jobs) entry.second->set_room({});
  for (const Demand& demand : demands) demand.job->set_room(demand.room);
}

std::vector<Demand> JobRoom::list_demands(const std::map<uint32_t, Job*>& jobs) const {
  std::vector<Demand> demands;
  for (const auto& [number, job] : jobs) {
    if (!job->needs_tracing() || membership_.writable().empty()) continue;
    const bool is_able = std::ranges::binary_search(able_, number);
    demands.push_back({job, whole_bytes_of(*job), is_able, is_able || awaits_the_shelf(*job)});
  }
  return demands;
}

// It goes over the tiles, and so only if that may matter.
void JobRoom::discount_written(std::vector<Demand>& demands, const RoomSupply& supply) const {
  uint64_t all = 0;
  for (const Demand& demand : demands) all += demand.bytes.most(supply.copies());
  if (all <= supply.spare()) return;
  for (Demand& demand : demands) {
    const Job& job = *demand.job;
    if (demand.bytes.training > 0)
      demand.bytes.training =
          demand.bytes.training * job.paths_to_train() / training_paths(job.shot());
    if (!job.film().is_started()) continue;
    const uint64_t missing = job.film().count_missing_copies() * job.record().film_bytes() /
                             max(job.record().tiles(), 1U) / supply.copies();
    demand.bytes.image -= job.record().film_bytes() - min(job.record().film_bytes(), missing);
  }
}

void JobRoom::pass_over_if_too_large(Demand& demand, const RoomSupply& supply,
                                     uint64_t most_tiles) const {
  const pb::JobRecord& record = demand.job->record();
  const HeldScene& scene = demand.job->scene();
  std::string& lack = demand.room.lack;
  if (!can_any_load(record, &scene, membership_.writable(), membership_)) {
    lack = describe_unloadable(record, membership_.writable(), membership_);
  } else if (record.tiles() > kSlackForTiles * most_tiles && !demand.job->film().is_started()) {
    lack = fmt::format(
        "it has {} tiles, and the workers that are up have the memory to keep {}; add workers",
        record.tiles(), most_tiles);
  } else {
    lack = supply.why_too_large(demand.bytes, scene);
    demand.lacks_disk = !lack.empty();
  }
  demand.room.is_too_large = !lack.empty();
}

bool JobRoom::grant(std::vector<Demand>& demands, const RoomSupply& supply,
                    uint64_t most_tiles) const {
  const uint64_t copies = supply.copies();
  std::vector<Demand*> line;
  // These are of the jobs that have begun, and could go on.
  size_t begun = 0;
  uint64_t owed = 0;
  uint64_t tiles = 0;
  const auto goes_on = [&](const Demand& one) {
    return has_begun(*one.job) && supply.fits_alone(one.bytes);
  };
  for (Demand& demand : demands) {
    if (!demand.is_able || demand.room.is_too_large) continue;
    line.push_back(&demand);
    if (!goes_on(demand)) continue;
    ++begun;
    owed += demand.bytes.least(copies);
    tiles += demand.job->record().tiles();
  }
  uint64_t bytes = 0;
  std::vector<Demand*> granted;
  for (Demand* demand : line) {
    const bool joins_others = begun > 0 && !goes_on(*demand);
    const uint64_t needed = bytes + demand->bytes.most(copies) + (joins_others ? owed : 0);
    demand->lacks_disk = granted.empty() && !joins_others ? !supply.fits_alone(demand->bytes)
                                                          : needed > supply.spare();
    if (demand->lacks_disk) {
      demand->room.lack =
          "the workers' disks have no room for its image until other jobs have ended, or older "
          "images have gone";
      context_.disks.pressure.note_shortage();
      continue;
    }
    if (joins_others && tiles + demand->job->record().tiles() > kSlackForTiles * most_tiles) {
      demand->room.lack =
          "the workers lack the memory to keep its tiles until other jobs have ended";
      continue;
    }
    bytes += demand->bytes.most(copies);
    granted.push_back(demand);
    if (goes_on(*demand)) {
      owed -= demand->bytes.least(copies);
    } else {
      ++begun;
      tiles += demand->job->record().tiles();
    }
  }
  for (Demand* demand : granted) {
    demand->room.share =
        static_cast<double>(demand->bytes.most(copies) + 1) / static_cast<double>(bytes + 1);
  }
  return !granted.empty();
}

// The first job is the first that room alone would let run. If there is none, one that is paused
// keeps its room, unless some job waits for a push.
const Demand* JobRoom::serve_the_first(std::vector<Demand>& demands) const {
  DiskLedger& disks = context_.disks;
  disks.awaited = {.uploads = std::ranges::any_of(demands, &Job::awaits_a_client, &Demand::job)};
  disks.awaited.by_all = std::ranges::none_of(demands, &Demand::has_room);
  const auto find = [&](const auto& counts) -> const Demand* {
    const auto found = std::ranges::find_if(
        demands, [&](const Demand& one) { return !one.room.is_too_large && counts(one); });
    return found == demands.end() ? nullptr : &*found;
  };
  const Demand* first = find([](const Demand& one) { return one.waits; });
  const Demand* holder =
      first != nullptr ? first : find([&](const Demand&) { return !disks.awaited.uploads; });
  const uint64_t copies =
      min<uint64_t>(membership_.spread_of_jobs().copies, membership_.writable().size());
  disks.set_aside_for_the_first(holder != nullptr ? copies * holder->bytes.most(copies) : 0,
                                membership_.writable(), membership_.spread_of_jobs());
  if (first != nullptr) {
    disks.awaited.scene = first->job->host().id();
    if (!first->room.lack.empty()) disks.pressure.note_starving();
  }
  const bool starves = first != nullptr && first->room.share == 0 && disks.pressure.is_starving();
  for (Demand& demand : demands) {
    demand.room.yields_its_scene =
        demand.room.is_too_large || (starves && &demand != first && demand.room.share == 0);
  }
  return first;
}

}  // namespace ferry
