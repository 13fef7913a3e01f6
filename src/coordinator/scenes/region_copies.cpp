#include "coordinator/scenes/region_copies.h"

#include <numeric>

namespace ferry {
namespace {

// Choosing a stand-in may cost as much as looking at one region for every this many workers.
constexpr size_t kWorkersWeighedPerUnit = 8;

}  // namespace

void RegionCopies::Queue::add(uint32_t region) {
  if (is_queued_[region]) return;
  is_queued_[region] = true;
  regions_.push_back(region);
}

uint32_t RegionCopies::Queue::take() {
  const uint32_t region = regions_.back();
  regions_.pop_back();
  is_queued_[region] = false;
  return region;
}

RegionCopies::RegionCopies(LeaderContext& context, const Membership& membership,
                           Placement placement, uint64_t scene_bytes, bool is_new)
    : context_(context),
      membership_(membership),
      placement_(std::move(placement)),
      sizes_(placement_.size(), scene_bytes / max<size_t>(placement_.size(), 1)),
      unsurveyed_(placement_.size()),
      unmended_(placement_.size()),
      servers_(placement_.size(), kNoWorker),
      is_short_(placement_.size(), true),
      lost_(placement_.size()),
      short_of_copies_(static_cast<uint32_t>(placement_.size())) {
  holdings_.resize(membership.size(), {.is_known = is_new});
  std::iota(lost_.begin(), lost_.end(), 0);
  for (uint32_t region = 0; region < placement_.size(); ++region) {
    for (const WorkerNumber holder : placement_[region]) {
      std::vector<uint32_t>& planned = holding(holder).planned;
      if (planned.empty() || planned.back() != region) planned.push_back(region);
      common_.set_holder(holder, true);
    }
    touch(region);
  }
  set_sizes(sizes_);
}

void RegionCopies::promise_room(WorkerNumber worker) {
  room_.clear(worker);
  for (const uint32_t region : regions_of(worker)) room_.add(worker, bytes_lacking(worker, region));
}

int64_t RegionCopies::bytes_lacking(WorkerNumber worker, uint32_t region) const {
  return holdings_[worker].is_known && !is_whole_on(worker, region)
             ? static_cast<int64_t>(sizes_[region])
             : 0;
}

void RegionCopies::set_sizes(std::vector<uint64_t> sizes) {
  if (sizes.size() != sizes_.size()) return;
  sizes_ = std::move(sizes);
  for (size_t worker = 0; worker < holdings_.size(); ++worker)
    promise_room(static_cast<WorkerNumber>(worker));
}

RegionCopies::Holding& RegionCopies::holding(WorkerNumber worker) {
  if (worker >= holdings_.size()) holdings_.resize(worker + 1);
  return holdings_[worker];
}

std::span<const uint32_t> RegionCopies::regions_of(WorkerNumber worker) const {
  if (worker >= holdings_.size()) return {};
  return holdings_[worker].planned;
}

std::span<const uint32_t> RegionCopies::reported_by(WorkerNumber worker) const {
  if (worker >= holdings_.size()) return {};
  return holdings_[worker].whole;
}

uint64_t RegionCopies::revision_for(WorkerNumber worker) const {
  return max(worker < holdings_.size() ? holdings_[worker].revision : 0, common_.given_at(worker));
}

void RegionCopies::touch(uint32_t region) {
  unsurveyed_.add(region);
  unmended_.add(region);
}

void RegionCopies::set_known(WorkerNumber worker, bool is_known) {
  Holding& own = holding(worker);
  if (own.is_known == is_known) return;
  own.is_known = is_known;
  if (is_known && own.stage == Return::kUnchecked) unchecked_.insert(worker);
  promise_room(worker);
  for (const uint32_t region : own.planned) touch(region);
}

void RegionCopies::forget_worker(WorkerNumber worker) {
  set_known(worker, false);
  unchecked_.erase(worker);
  holding(worker).stage = regions_of(worker).empty() ? Return::kOver : Return::kUnchecked;
}

bool RegionCopies::may_fetch(WorkerNumber worker) const {
  return !regions_of(worker).empty() && holdings_[worker].stage != Return::kUnchecked;
}

bool RegionCopies::lacks_fetchers() const {
  const auto may_bring_it = [&](WorkerNumber one) {
    return membership_.can_write(one) ? may_fetch(one) || !holdings_[one].is_known
                                      : membership_.is_worth_awaiting(one);
  };
  return is_mended() && std::ranges::any_of(lost_, [&](uint32_t region) {
           return std::ranges::none_of(placement_[region], may_bring_it);
         });
}

void RegionCopies::check_returns() {
  std::erase_if(unchecked_, [&](WorkerNumber worker) {
    if (!membership_.can_write(worker)) return false;
    Holding& own = holdings_[worker];
    const bool lacks_some = !std::ranges::includes(own.whole, own.planned);
    // Regions that no worker is known to have were not taken from it.
    if (lacks_some && (terms_.is_stored || unreported_ > 0) && !lost_.empty() &&
        context_.disks.room(worker, Need::kJob) < 0)
      return false;
    own.stage = lacks_some ? Return::kFetching : Return::kOver;
    own.revision = context_.plan.stamp();
    return true;
  });
}

bool RegionCopies::is_being_handed_over(uint32_t region) const {
  const WorkerNumber server = servers_[region];
  return !terms_.is_stored && membership_.standing(server) == Standing::kLeaving &&
         membership_[server].has_notice;
}

// A worker that has come back keeps its place only if the copy would be given room as a new one.
void RegionCopies::drop_the_overdrawn(uint32_t region) {
  if (servers_[region] == kNoWorker || is_being_handed_over(region)) return;
  const Need need = is_short_[region] ? Need::kRepair : Need::kNew;
  const auto is_overdrawn = [&](WorkerNumber worker) {
    return holdings_[worker].stage != Return::kOver && membership_.can_write(worker) &&
           bytes_lacking(worker, region) > 0 && context_.disks.room(worker, need) < 0;
  };
  if (std::ranges::none_of(placement_[region], is_overdrawn)) return;
  Holders holders = placement_[region];
  std::erase_if(holders, is_overdrawn);
  if (!holders.empty()) place(region, holders);
}

void RegionCopies::hear(WorkerNumber worker, std::vector<uint32_t> whole, bool is_listing) {
  if (!is_listing) set_known(worker, true);
  std::erase_if(whole, [&](uint32_t region) { return region >= placement_.size(); });
  std::ranges::sort(whole);
  whole.erase(std::unique(whole.begin(), whole.end()), whole.end());
  std::vector<uint32_t> changed;
  std::ranges::set_symmetric_difference(whole, reported_by(worker), std::back_inserter(changed));
  for (const uint32_t region : changed) touch(region);
  holding(worker).whole = std::move(whole);
  if (changed.empty()) return;
  promise_room(worker);
  Holding& own = holdings_[worker];
  if (own.stage == Return::kFetching && std::ranges::includes(own.whole, own.planned))
    own.stage = Return::kOver;
}

void RegionCopies::set_stored(bool is_stored) {
  const Spread before = spread();
  terms_.is_stored = is_stored;
  if (spread() == before) return;
  for (uint32_t region = 0; region < placement_.size(); ++region) touch(region);
}

void RegionCopies::notice_changed_workers() {
  if (membership_revision_ == membership_.copies_revision()) return;
  membership_revision_ = membership_.copies_revision();
  for (size_t worker = 0; worker < min(holdings_.size(), membership_.size()); ++worker) {
    Holding& own = holdings_[worker];
    const uint64_t state_hash = membership_.state_hash(static_cast<WorkerNumber>(worker));
    if (own.state_hash == state_hash) continue;
    own.state_hash = state_hash;
    for (const uint32_t region : own.planned) touch(region);
  }
  remember_short_regions();
}

// A worker that has joined, or whose disk has room again, may be the stand-in that they lacked.
void RegionCopies::remember_short_regions() {
  next_retry_ = context_.runtime.now() + kRepairDelay;
  for (uint32_t region = 0; region < placement_.size(); ++region) {
    if (is_short_[region] || placement_[region].size() < 2) unmended_.add(region);
  }
}

Holders RegionCopies::sound_holders(uint32_t region) const {
  Holders sound = placement_[region];
  std::erase_if(sound, [&](WorkerNumber worker) {
    return !membership_.is_up(worker) || !is_whole_on(worker, region);
  });
  return sound;
}

size_t RegionCopies::count_last_copies_on(WorkerNumber worker) const {
  return std::ranges::count_if(reported_by(worker), [&](uint32_t region) {
    return std::ranges::none_of(placement_[region], [&](WorkerNumber holder) {
      return membership_.is_in_service(holder) && is_whole_on(holder, region);
    });
  });
}

WorkerNumber RegionCopies::fetcher_of(uint32_t region) const {
  if (servers_[region] != kNoWorker || !context_.store.exists()) return kNoWorker;
  WorkerNumber fetcher = kNoWorker;
  for (const WorkerNumber holder : placement_[region]) {
    if (!membership_.can_write(holder)) continue;
    if (membership_.reaches_the_store(holder)) return holder;
    if (fetcher == kNoWorker) fetcher = holder;
  }
  return fetcher;
}

bool RegionCopies::are_all_in_two_domains() const {
  for (uint32_t region = 0; region < placement_.size(); ++region) {
    Holders sound = sound_holders(region);
    std::erase_if(sound, [&](WorkerNumber worker) { return !membership_.is_staying(worker); });
    if (!membership_.spans_domains(sound)) return false;
  }
  return true;
}

size_t RegionCopies::survey() {
  notice_changed_workers();
  size_t looked_at = 0;
  bool losses_changed = false;
  for (Holders sound; !unsurveyed_.empty(); ++looked_at) {
    const uint32_t region = unsurveyed_.take();
    const bool was_lost = servers_[region] == kNoWorker;
    survey(region, sound);
    losses_changed |= was_lost || servers_[region] == kNoWorker;
  }
  if (!losses_changed) return looked_at;
  const auto may_have_it = [&](WorkerNumber one) {
    return membership_.is_up(one) && !holdings_[one].is_known;
  };
  lost_.clear();
  unreported_ = 0;
  for (uint32_t region = 0; region < servers_.size(); ++region) {
    if (servers_[region] != kNoWorker) continue;
    lost_.push_back(region);
    if (std::ranges::any_of(placement_[region], may_have_it)) ++unreported_;
  }
  return looked_at;
}

// `sound` is scratch space.
void RegionCopies::survey(uint32_t region, Holders& sound) {
  sound.clear();
  for (const WorkerNumber worker : placement_[region]) {
    if (membership_.is_up(worker) && is_whole_on(worker, region)) sound.push_back(worker);
  }
  // A server that cannot read the store may be unable to give the region's texture pages.
  const auto handicaps = [&](WorkerNumber worker) {
    return std::pair(context_.store.exists() && membership_[worker].cannot_read_store,
                     !membership_.is_staying(worker) || membership_.is_relieved(worker));
  };
  servers_[region] = sound.empty() ? kNoWorker : std::ranges::min(sound, {}, handicaps);
  const auto supplier = std::ranges::find_if(sound, [&](WorkerNumber worker) {
    return worker != servers_[region] && handicaps(worker) == std::pair(false, false);
  });
  suppliers_[region] = supplier != sound.end() ? *supplier : servers_[region];
  if (const WorkerNumber fetcher = fetcher_of(region); fetcher != kNoWorker)
    holding(fetcher).revision = context_.plan.stamp();
  FERRY_ASSERT(!is_short_[region] || short_of_copies_ > 0);
  if (is_short_[region]) --short_of_copies_;
  is_short_[region] = membership_.staying_copies_among(sound, spread()) < spread().copies;
  if (is_short_[region]) ++short_of_copies_;
}

size_t RegionCopies::mend(size_t most_work) {
  notice_changed_workers();
  if (short_of_copies_ > 0 && context_.runtime.now() >= next_retry_) remember_short_regions();
  size_t work = 0;
  for (; !unmended_.empty() && work < most_work; ++work) {
    if (mend(unmended_.take(), true)) work += membership_.size() / kWorkersWeighedPerUnit;
  }
  if (unmended_.empty()) check_returns();
  return work;
}

bool RegionCopies::replace_absent_holders() {
  survey();
  bool all_have_places = true;
  for (uint32_t region = 0; region < placement_.size(); ++region) {
    if (!is_short_[region] || mend(region, false)) continue;
    const Thing thing{.copies = static_cast<uint32_t>(spread().copies),
                      .bytes = sizes_[region],
                      .is_on = [&](WorkerNumber one) { return is_whole_on(one, region); },
                      .bytes_beside = terms_.bytes_beside,
                      .is_stored = terms_.is_stored,
                      .spread = spread()};
    all_have_places &=
        wanted_holders(thing, placement_[region], membership_).size() == thing.copies;
  }
  return all_have_places;
}

// A worker that has restarted is down until that is recorded, and has not listed its disk yet.
bool RegionCopies::may_be_whole_on(WorkerNumber worker, uint32_t region) {
  return is_whole_on(worker, region) || (!membership_.is_up(worker) && !holding(worker).is_known);
}

bool RegionCopies::mend(uint32_t region, bool wait_for_the_absent) {
  drop_the_overdrawn(region);
  Holders holders = placement_[region];
  for (const WorkerNumber holder : holders) {
    if (servers_[region] == kNoWorker && membership_[holder].record.forgotten())
      forgotten_holders_.insert(membership_[holder].record.name());
  }
  const auto is_whole = [&](WorkerNumber worker) { return may_be_whole_on(worker, region); };
  terms_.sheds_copies = terms_.is_stored && !context_.store.is_failing && spread().copies == 1 &&
                        context_.disks.concession() == Spread{1};
  if (!mend_holders(holders, region, sizes_[region], membership_, wait_for_the_absent, is_whole,
                    terms_))
    return false;
  place(region, holders);
  return true;
}

// It never displaces another of them, which may only have yet to report. A finder may have none of
// the region's other blobs, so the first holders that are down and had all of it keep their places.
void RegionCopies::adopt(uint32_t region, std::span<const WorkerNumber> finders) {
  Holders holders = placement_[region];
  const auto newcomer = std::ranges::find_if(
      finders, [&](WorkerNumber worker) { return std::ranges::count(holders, worker) == 0; });
  if (newcomer == finders.end()) return;
  const auto rest = std::stable_partition(holders.begin(), holders.end(), [&](WorkerNumber worker) {
    return !membership_[worker].record.forgotten() && may_be_whole_on(worker, region);
  });
  const auto kept = min<ptrdiff_t>(rest - holders.begin(), membership_.most_copies());
  if (holders.size() >= most_holders(membership_)) {
    const auto spare = std::find_if(holders.rbegin(), holders.rend() - kept, [&](WorkerNumber one) {
      return std::ranges::count(finders, one) == 0;
    });
    if (spare == holders.rend() - kept) return;
    holders.erase(std::next(spare).base());
  }
  holders.insert(holders.begin() + kept, *newcomer);
  place(region, holders);
}

void RegionCopies::move_to(const Placement& placement) {
  for (uint32_t region = 0; region < placement_.size(); ++region) {
    if (placement[region] != placement_[region]) place(region, placement[region]);
  }
}

void RegionCopies::place(uint32_t region, const Holders& holders) {
  revision_ = context_.plan.stamp();
  const Holders before = std::exchange(placement_[region], holders);
  for (const WorkerNumber worker : before) {
    if (std::ranges::count(holders, worker) > 0) continue;
    if (std::erase(holding(worker).planned, region) > 0)
      room_.add(worker, -bytes_lacking(worker, region));
    common_.set_holder(worker, !regions_of(worker).empty());
    holding(worker).revision = revision_;
  }
  for (const WorkerNumber worker : holders) {
    std::vector<uint32_t>& planned = holding(worker).planned;
    if (std::ranges::binary_search(planned, region)) continue;
    planned.insert(std::ranges::lower_bound(planned, region), region);
    // Its room is checked when it reports. Until then, only that of a last copy is promised.
    if (!holding(worker).is_known) {
      holding(worker).stage = Return::kUnchecked;
      if (is_being_handed_over(region)) room_.add(worker, static_cast<int64_t>(sizes_[region]));
    }
    common_.set_holder(worker, true);
    room_.add(worker, bytes_lacking(worker, region));
    holding(worker).revision = revision_;
  }
  touch(region);
}

}  // namespace ferry
