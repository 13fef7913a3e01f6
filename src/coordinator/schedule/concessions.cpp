#include "coordinator/schedule/concessions.h"

namespace ferry {
namespace {

constexpr std::array<Spread, 7> kSteps{{{3, 3}, {3, 3}, {3, 2}, {2, 2}, {3, 1}, {2, 1}, {1, 1}}};
constexpr size_t kNoDrains = 1;  // From this one on, workers that are draining may have to stay.
constexpr size_t kOneCopy = kSteps.size() - 1;
constexpr Duration kPatienceWithImages = 2 * kMostSilence;
static_assert(kSteps[0].copies == CopySet::kMost);

}  // namespace

bool Concessions::leans_on_the_store() const {
  return context_.store.exists() && !context_.store.is_out_of_reach;
}

RoomSupply Concessions::measure(size_t step, const std::function<bool(const Member&)>& goes) const {
  std::vector<WorkerNumber> workers = membership_.up();
  std::erase_if(workers, [&](WorkerNumber one) {
    return goes(membership_[one]) ||
           (!membership_.can_write(one) && !membership_[one].can_inherit());
  });
  if (step == kOneCopy && !leans_on_the_store() && !workers.empty()) {
    const std::vector<double> rooms =
        context_.disks.rooms_for_jobs(workers, DiskLedger::Measure::kWithoutImages);
    workers = {workers[std::ranges::max_element(rooms) - rooms.begin()]};
  }
  Spread spread = kSteps[step];
  spread.copies = min<size_t>(spread.copies, membership_.most_copies());
  return {context_, workers, spread};
}

std::vector<RoomSupply> Concessions::measure_steps() const {
  std::vector<RoomSupply> supplies;
  supplies.reserve(kSteps.size());
  for (size_t step = 0; step < kSteps.size(); ++step) {
    supplies.push_back(
        measure(step, [&](const Member& one) { return step == 0 && one.record.draining(); }));
  }
  return supplies;
}

bool Concessions::needs_the_draining(const Demand& demand, size_t step) const {
  if (step <= kNoDrains) return step == kNoDrains;
  const auto prospect = [&](const RoomSupply& supply, ImageBytes bytes) {
    return std::pair(supply.why_too_large(bytes, demand.job->scene()).empty(),
                     supply.fits_alone(bytes));
  };
  // While they stay, what it has written may be on their disks.
  const ImageBytes without =
      context_.disks.keeps_the_draining() ? whole_bytes_of(*demand.job) : demand.bytes;
  const auto goes = [&](WorkerNumber one) { return membership_[one].is_unwanted(); };
  return std::ranges::any_of(membership_.up(), goes) &&
         prospect(measure(step, &Member::is_unwanted), without) <
             prospect(measure(
                          step, [](const Member&) { return false; }),
                      demand.bytes);
}

size_t Concessions::least_step_for(const Demand& demand,
                                   std::span<const RoomSupply> supplies) const {
  const HeldScene& scene = demand.job->scene();
  const ImageBytes whole = whole_bytes_of(*demand.job);
  // Images may make way for its second copy. But a paused job's never do, nor any before its time.
  const bool waited_in_vain = step_ == kOneCopy
                                  ? demand.number() == job_
                                  : context_.runtime.now() - last_unstuck_ >= kPatienceWithImages;
  if (!leans_on_the_store() && !waited_in_vain &&
      supplies[kOneCopy - 1].why_too_large(whole, scene).empty())
    supplies = supplies.first(kOneCopy);
  std::optional<size_t> attainable;
  for (size_t step = 0; step < supplies.size(); ++step) {
    // What it has written may be in the wrong places for a wider spread.
    const ImageBytes bytes = step < step_ ? whole : demand.bytes;
    if (!supplies[step].why_too_large(bytes, scene).empty()) continue;
    if (supplies[step].fits_alone(bytes)) return step;
    // With one copy, the scenes that the store has give up the room of their others.
    if (!attainable || leans_on_the_store()) attainable = step;
  }
  return attainable.value_or(0);
}

void Concessions::review(std::span<const Demand> demands) {
  const Instant now = context_.runtime.now();
  const bool any_has_room = std::ranges::any_of(demands, &Demand::has_room);
  const auto is_stuck = [&](const Demand& one) {
    return one.waits && one.lacks_disk && (one.room.is_too_large || !any_has_room);
  };
  if (std::ranges::none_of(demands, is_stuck)) last_unstuck_ = now;
  const Duration stuck_for = now - last_unstuck_;
  if (step_ == 0 && stuck_for < kRepairDelay) return;
  const std::vector<RoomSupply> supplies = measure_steps();

  // The next job inherits as much of a concession as it needs, and so does not wait for it again.
  auto holder = std::ranges::find(demands, job_, &Demand::number);
  if (holder == demands.end() || !holder->waits) {
    holder = std::ranges::find_if(
        demands, [](const Demand& one) { return one.waits && !one.room.is_too_large; });
  }
  if (holder == demands.end()) {
    concede(0, nullptr);
  } else {
    concede(min(step_, least_step_for(*holder, supplies)), &*holder);
  }

  for (const Demand& demand : demands) {
    const size_t step = is_stuck(demand) ? least_step_for(demand, supplies) : 0;
    const bool risks_the_image = step == kOneCopy && !leans_on_the_store();
    if (step <= step_ || stuck_for < (risks_the_image ? kMostSilence : kRepairDelay)) continue;
    context_.runtime.warn("job {} lacks room, so copies are kept less far apart until it ends",
                          LogField("job", demand.number()));
    last_unstuck_ = now;
    return concede(step, &demand);
  }
}

void Concessions::concede(size_t step, const Demand* holder) {
  step_ = step;
  job_ = holder != nullptr ? holder->number() : 0;
  context_.disks.concede(step > 0 ? std::optional(kSteps[step]) : std::nullopt,
                         holder != nullptr && needs_the_draining(*holder, step));
}

}  // namespace ferry
