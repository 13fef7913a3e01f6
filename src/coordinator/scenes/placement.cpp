#include "coordinator/scenes/placement.h"

#include <limits>
#include <numeric>
#include <set>

#include "coordinator/scenes/dealing_order.h"
#include "coordinator/scenes/shares.h"
#include "scene/resident_region.h"

namespace ferry {
namespace {

// The second copies of one worker's regions are spread over at most this many peers.
constexpr size_t kSecondRuns = 32;
// A worker that lacks an eighth of the memory that it needs is hardly slower. One that lacks a
// quarter takes twice as long. See journal/short-of-memory.md.
constexpr uint64_t kBearableShortfall = 8;

// The workers that have a share of a scene, each with an arc of a circle as long as that share.
class Ring {
 public:
  Ring(const SceneIndex& scene, const Membership& membership) {
    const std::vector<double> shares =
        fair_shares(membership, scene.geometry_bytes() + scene.texture_bytes());
    for (size_t place = 0; place < shares.size(); ++place) {
      if (shares[place] <= 0) continue;
      workers_.push_back(membership.writable()[place]);
      ends_.push_back(shares[place]);
    }
    std::partial_sum(ends_.begin(), ends_.end(), ends_.begin());
  }

  WorkerNumber at(double turn) const {
    return workers_[std::lower_bound(ends_.begin(), ends_.end() - 1, turn) - ends_.begin()];
  }

  // Returns the worker at the fraction `part` of the way round the circle outside this worker's
  // arc.
  WorkerNumber beyond(WorkerNumber worker, double part) const {
    const size_t place =
        std::lower_bound(workers_.begin(), workers_.end() - 1, worker) - workers_.begin();
    const double share = ends_[place] - (place == 0 ? 0 : ends_[place - 1]);
    const double turn = ends_[place] + part * (1 - share);
    return at(turn - std::floor(turn));
  }

 private:
  std::vector<WorkerNumber> workers_;
  std::vector<double> ends_;
};

std::vector<WorkerNumber> deal_runs(const SceneIndex& scene, const Ring& ring) {
  double total_bytes = 0;
  for (const auto& region : scene.regions()) total_bytes += static_cast<double>(region.bytes);
  std::vector<WorkerNumber> firsts(scene.regions().size());
  double dealt = 0;
  for (const uint32_t region : dealing_order(scene)) {
    const auto bytes = static_cast<double>(scene.regions()[region].bytes);
    firsts[region] = ring.at((dealt + bytes / 2) / total_bytes);
    dealt += bytes;
  }
  return firsts;
}

// Like Membership::pick, but weighted by memory, and among workers with `least_spare` bytes of
// disk.
WorkerNumber pick_by_size(const Membership& membership, uint64_t lot, WorkerNumber other,
                          double least_spare = std::numeric_limits<double>::lowest()) {
  WorkerNumber chosen = kNoWorker;
  uint64_t total = 0;
  for (const WorkerNumber worker : membership.writable()) {
    if (other != kNoWorker && !membership.are_apart(worker, other)) continue;
    if (membership.spare_disk(worker) < least_spare) continue;
    const uint64_t weight = min(membership[worker].budget().scene, 1024 * kGigabyte) + 1;
    total += weight;
    if (hash_of(lot, worker) % total < weight) chosen = worker;
  }
  return chosen;
}

// A second copy matters more than the reserve, so if no disk can spare the bytes, the one with the
// most room takes them.
WorkerNumber pick_stand_in(const Membership& membership, uint64_t lot, WorkerNumber other,
                           uint64_t bytes) {
  WorkerNumber chosen = pick_by_size(membership, lot, other, static_cast<double>(bytes));
  if (chosen != kNoWorker) return chosen;
  for (const WorkerNumber worker : membership.writable()) {
    if (other != kNoWorker && !membership.are_apart(worker, other)) continue;
    if (chosen == kNoWorker || membership.spare_disk(worker) > membership.spare_disk(chosen))
      chosen = worker;
  }
  return chosen;
}

// Returns how many independent copies these holders make, up to two, and the index of the last.
std::pair<uint32_t, size_t> count_copies(const Holders& holders, const Membership& membership,
                                         const std::function<bool(WorkerNumber)>& counts) {
  const auto first = std::ranges::find_if(holders, counts);
  if (first == holders.end()) return {0, 0};
  const auto second = std::find_if(first, holders.end(), [&](WorkerNumber worker) {
    return counts(worker) && membership.are_apart(*first, worker);
  });
  if (second == holders.end()) return {1, first - holders.begin()};
  return {2, second - holders.begin()};
}

using Companions = std::set<std::pair<WorkerNumber, uint32_t>>;

// A lost worker's regions are served by their second holders. `served` has the companions that each
// worker keeps for its own regions.
void add_inheritances(const SceneIndex& scene, const Placement& placement, const Companions& served,
                      std::map<WorkerNumber, Burden>& burdens) {
  struct Estate {
    uint64_t bytes = 0;
    std::set<uint32_t> companions;
  };
  std::map<std::pair<WorkerNumber, WorkerNumber>, Estate> estates;
  for (uint32_t region = 0; region < placement.size(); ++region) {
    if (placement[region].size() < 2) continue;
    const WorkerNumber heir = placement[region][1];
    Estate& estate = estates[{placement[region][0], heir}];
    estate.bytes += scene.regions()[region].bytes;
    for (const uint32_t asset : scene.companions(region)) {
      if (!served.contains({heir, asset}) && estate.companions.insert(asset).second)
        estate.bytes += Companion::served_bytes(scene.assets()[asset].asset);
    }
    burdens[heir].inheritance = max(burdens[heir].inheritance, estate.bytes);
  }
}

// The least memory for geometry with which a worker can bear this burden.
uint64_t room_needed(const Burden& burden) {
  const uint64_t after_a_loss = burden.memory + burden.inheritance;
  return max(burden.memory, after_a_loss - after_a_loss / kBearableShortfall);
}

// The least --memory, in whole megabytes, that leaves `room` for geometry.
uint64_t cap_with_room(uint64_t room, uint32_t threads) {
  uint64_t too_small = 0;
  for (uint64_t step = kMegabyte << 30; step >= kMegabyte; step /= 2) {
    if (MemoryBudget(too_small + step, threads).scene < room) too_small += step;
  }
  return too_small + kMegabyte;
}

// How many workers would each need no more than `room`, if they were dealt regions as evenly as
// these. More workers divide only the regions, so there may be no such number.
std::optional<size_t> enough_workers(const Burden& burden, size_t workers, uint64_t room) {
  const uint64_t regions = (burden.memory - burden.undivided) * workers;
  for (size_t more = workers + 1; more <= kMaxWorkers; ++more) {
    const uint64_t share = divide_up<uint64_t>(regions, more);
    Burden smaller{.memory = burden.undivided + share};
    if (more > 2) smaller.inheritance = share / min(more - 1, kSecondRuns);
    if (room_needed(smaller) <= room) return more;
  }
  return std::nullopt;
}

// If only workers that get nowhere with a job could serve the region, another is put ahead of them.
bool add_able_holder(Holders& holders, uint32_t region, uint64_t region_bytes,
                     const Membership& membership, const auto& is_at_hand) {
  const auto is_able = [&](WorkerNumber worker) {
    return !membership.is_hindered(worker) && (is_at_hand(worker) || membership.can_write(worker));
  };
  if (holders.size() == kMaxHolders || std::ranges::any_of(holders, is_able) ||
      std::ranges::none_of(holders, is_at_hand))
    return false;
  const std::vector<WorkerNumber>& homes = membership.homes();
  for (size_t i = 0; i < homes.size(); ++i) {
    const WorkerNumber worker = homes[(region + i) % homes.size()];
    if (!is_able(worker) || membership.spare_disk(worker) < static_cast<double>(region_bytes))
      continue;
    holders.insert(holders.begin(), worker);
    return true;
  }
  return false;
}

// Whether the farm may soon have more room without anyone adding to it.
bool has_absent_workers(const Membership& membership) {
  return std::ranges::any_of(membership.known(), [&](const auto& entry) {
    const WorkerNumber worker = entry.second;
    return membership.is_briefly_down(worker, kBootingTime) ||
           (membership.is_up(worker) &&
            (!membership.can_write(worker) || membership.spare_disk(worker) <= 0));
  });
}

// A file system, which several workers may share.
struct Volume {
  uint64_t lacking() const {
    const uint64_t all = needed == 0 ? 0 : needed + reserve + awaited;
    return all - min(all, free);
  }

  std::string worker;
  uint64_t needed = 0;
  uint64_t free = 0;
  uint64_t reserve = 0;
  uint64_t awaited = 0;  // Of other scenes.
  uint64_t used = 0;     // By the farm.
};

std::map<uint64_t, Volume> volumes_of(const std::map<WorkerNumber, Burden>& burdens,
                                      const Membership& membership) {
  std::map<uint64_t, Volume> volumes;
  for (const auto& [worker, burden] : burdens) {
    const Membership::Member& member = membership[worker];
    Volume& volume = volumes[member.volume];
    volume.worker = member.record.name();
    volume.needed += burden.disk;
    volume.free = member.free_bytes;
    volume.reserve = membership.reserve(worker);
    volume.awaited += membership.awaited_bytes(worker);
    volume.used += member.disk_use.blobs() + member.disk_use.tiles() + member.disk_use.temporary();
  }
  return volumes;
}

std::string describe_shortage(const Burden& burden, uint64_t all_memory,
                              const Membership::Member& member, size_t workers) {
  const uint64_t room = member.budget().scene;
  const uint64_t needed = room_needed(burden);
  std::string remedy = fmt::format("give it a cap of {}MB or more",
                                   cap_with_room(needed, member.record.threads()) / kMegabyte);
  if (const std::optional<size_t> enough = enough_workers(burden, workers, room))
    remedy = fmt::format("add workers to make {} or more, or {}", *enough, remedy);
  return fmt::format(
      "the farm cannot hold the scene: its geometry needs {} of memory over {} workers, and {} on "
      "{}{}, whose cap of {} leaves {} for geometry. More workers would not divide {} of that, "
      "which is the index, small prototypes and masks; {}",
      format_size(all_memory), workers, format_size(needed), member.record.name(),
      needed > burden.memory ? " if another worker is lost" : "",
      format_size(member.record.memory()), format_size(room), format_size(burden.undivided),
      remedy);
}

}  // namespace

Placement place_regions(const SceneIndex& scene, const Membership& membership) {
  if (scene.regions().size() > kMaxPlacedRegions) {
    throw BadInput(
        "the scene has {} regions, and a farm places {} at most; bake it with a larger "
        "--region-size",
        scene.regions().size(), kMaxPlacedRegions);
  }
  if (membership.writable().empty()) membership.require_writers();
  const Ring ring(scene, membership);
  const std::vector<WorkerNumber> dealt = deal_runs(scene, ring);

  std::map<WorkerNumber, size_t> totals;
  std::map<WorkerNumber, size_t> seen;
  for (const WorkerNumber first : dealt) ++totals[first];
  Placement placement;
  for (const WorkerNumber first : dealt) {
    const size_t runs = min(totals[first], kSecondRuns);
    const size_t run = seen[first]++ * runs / totals[first];
    WorkerNumber second =
        ring.beyond(first, (static_cast<double>(run) + 0.5) / static_cast<double>(runs));
    if (!membership.are_apart(first, second))
      second = pick_stand_in(membership, hash_of(first, run), first, 1);
    placement.push_back(second == kNoWorker ? Holders{first} : Holders{first, second});
  }
  return placement;
}

std::vector<uint64_t> region_sizes(const SceneIndex& scene) {
  std::vector<uint64_t> sizes;
  sizes.reserve(scene.regions().size());
  for (const auto& region : scene.regions()) sizes.push_back(region.bytes);
  for (const SceneIndex::AssetRecord& record : scene.assets()) {
    if (record.home < sizes.size() && record.asset.kind != AssetKind::kShotImage)
      sizes[record.home] += record.asset.bytes;
  }
  return sizes;
}

std::map<WorkerNumber, Burden> burdens_of(
    const SceneIndex& scene, const Placement& placement,
    const std::function<bool(const BlobId&, WorkerNumber)>& has) {
  std::map<WorkerNumber, Burden> burdens;
  const auto store = [&](uint32_t region, const BlobId& blob, uint64_t bytes) {
    for (const WorkerNumber holder : placement[region])
      burdens[holder].disk += has(blob, holder) ? 0 : bytes;
  };
  Companions companions;
  for (uint32_t region = 0; region < placement.size(); ++region) {
    const WorkerNumber first = placement[region][0];
    store(region, scene.regions()[region].blob, scene.regions()[region].bytes);
    burdens[first].memory += scene.regions()[region].bytes;
    for (const uint32_t asset : scene.companions(region)) {
      if (companions.emplace(first, asset).second)
        burdens[first].undivided += Companion::served_bytes(scene.assets()[asset].asset);
    }
  }
  for (const SceneIndex::AssetRecord& record : scene.assets()) {
    if (record.home < placement.size()) store(record.home, record.asset.blob, record.asset.bytes);
  }
  // Either of two workers would inherit everything, and a second worker would then add no room.
  if (burdens.size() > 2) add_inheritances(scene, placement, companions, burdens);
  // Every worker keeps the index, and the images of the scene's shots.
  std::map<BlobId, uint64_t> common = {{scene.id(), scene.blob().size()}};
  for (const SceneIndex::AssetRecord& record : scene.assets()) {
    if (record.asset.kind == AssetKind::kShotImage) common[record.asset.blob] = record.asset.bytes;
  }
  for (auto& [worker, burden] : burdens) {
    burden.undivided += bytes_when_empty(scene);
    burden.memory += burden.undivided;
    for (const auto& [blob, bytes] : common) burden.disk += has(blob, worker) ? 0 : bytes;
  }
  return burdens;
}

void check_capacity(const std::map<WorkerNumber, Burden>& burdens, const Membership& membership) {
  uint64_t all_memory = 0;
  for (const auto& entry : burdens) all_memory += entry.second.memory;
  // The worker that lacks most comes first, so that a refusal's advice is enough for them all.
  std::vector<std::pair<WorkerNumber, Burden>> neediest_first(burdens.begin(), burdens.end());
  std::ranges::stable_sort(neediest_first, std::greater(), [&](const auto& entry) {
    return static_cast<double>(room_needed(entry.second)) /
           static_cast<double>(membership[entry.first].budget().scene + 1);
  });
  for (const auto& [worker, burden] : neediest_first) {
    const Membership::Member& member = membership[worker];
    // The membership has not yet taken this worker off the writable list.
    if (member.cannot_write)
      throw RefusedForNow("the disk of {} has just filled or failed", member.record.name());
    if (room_needed(burden) > member.budget().scene) {
      const std::string shortage =
          describe_shortage(burden, all_memory, member, membership.writable().size());
      if (has_absent_workers(membership))
        throw RefusedForNow("{}; but some workers are down or take no data just now", shortage);
      throw BadInput("{}", shortage);
    }
  }
  const std::map<uint64_t, Volume> volumes = volumes_of(burdens, membership);
  if (volumes.empty()) return;
  const Volume& fullest = std::ranges::max_element(volumes, {}, [](const auto& entry) {
                            return entry.second.lacking();
                          })->second;
  if (fullest.lacking() == 0) return;
  const std::string why = fmt::format(
      "the farm cannot hold the scene: with its copies it needs {} on the disk of {}, which has {} "
      "free, and must keep {} for jobs and repairs; free some space, or add workers with disks of "
      "their own",
      format_size(fullest.needed), fullest.worker, format_size(fullest.free),
      format_size(fullest.reserve + fullest.awaited));
  if (fullest.needed + kDiskReserve > fullest.free + fullest.used) throw BadInput("{}", why);
  membership.want_room(fullest.lacking() * volumes.size());
  throw NoRoom(why, std::chrono::ceil<std::chrono::seconds>(kRepairDelay));
}

bool has_capacity(const std::map<WorkerNumber, Burden>& burdens, const Membership& membership) {
  const auto can_write = [&](const auto& entry) { return !membership[entry.first].cannot_write; };
  return std::ranges::all_of(burdens, can_write) && has_memory_for(burdens, membership) &&
         has_disk_for(burdens, membership);
}

bool has_memory_for(const std::map<WorkerNumber, Burden>& burdens, const Membership& membership) {
  return std::ranges::all_of(burdens, [&](const auto& entry) {
    return room_needed(entry.second) <= membership[entry.first].budget().scene;
  });
}

bool has_disk_for(const std::map<WorkerNumber, Burden>& burdens, const Membership& membership) {
  return std::ranges::all_of(volumes_of(burdens, membership),
                             [](const auto& entry) { return entry.second.lacking() == 0; });
}

bool mend_holders(Holders& holders, uint32_t region, uint64_t region_bytes,
                  const Membership& membership, bool wait_for_the_absent,
                  const std::function<bool(WorkerNumber)>& is_whole) {
  const Holders before = holders;
  const auto is_forgotten = [&](WorkerNumber worker) {
    return membership[worker].record.forgotten();
  };
  if (!std::ranges::all_of(holders, is_forgotten)) std::erase_if(holders, is_forgotten);

  const auto is_at_hand = [&](WorkerNumber worker) {
    return membership.is_up(worker) && is_whole(worker);
  };
  if (add_able_holder(holders, region, region_bytes, membership, is_at_hand)) return true;
  const auto is_good = [&](WorkerNumber worker) {
    return membership.is_staying(worker) && is_whole(worker);
  };
  if (const auto [copies, last] = count_copies(holders, membership, is_good); copies == 2) {
    holders.resize(last + 1);
    // A good holder between the two is in the domain of the first.
    const auto first = std::ranges::find_if(holders, is_good);
    holders.erase(std::remove_if(first + 1, holders.end() - 1, is_good), holders.end() - 1);
    return holders != before;
  }

  const bool has_a_source = std::ranges::any_of(holders, is_at_hand);
  const auto is_awaited = [&](WorkerNumber worker) {
    return membership.is_worth_awaiting(worker, is_whole(worker)) ||
           (!has_a_source && is_whole(worker) && membership.is_briefly_down(worker));
  };
  const auto is_promising = [&](WorkerNumber worker) {
    return is_good(worker) || membership.can_write(worker) ||
           (wait_for_the_absent && is_awaited(worker));
  };
  const auto [copies, last] = count_copies(holders, membership, is_promising);
  const WorkerNumber kept = copies == 0 ? kNoWorker : holders[last];
  if (copies >= membership.copies()) return holders != before;
  const WorkerNumber stand_in =
      pick_stand_in(membership, hash_of(region, holders.back()), kept, region_bytes);
  if (stand_in == kNoWorker) return holders != before;
  // A full disk would stop the accepted jobs. But they need at least one copy of the region.
  const uint64_t room = region_bytes + membership.reserve_of_jobs(stand_in);
  if (membership.unpromised_disk(stand_in) < static_cast<double>(room) && has_a_source) {
    membership.want_room(region_bytes * membership.writable().size());
    return holders != before;
  }
  if (holders.size() == kMaxHolders) {
    const auto worth = [&](WorkerNumber worker) {
      return std::pair(worker == kept, is_at_hand(worker));
    };
    const auto least = std::ranges::min_element(holders.rbegin(), holders.rend(), {}, worth);
    holders.erase(std::next(least).base());
  }
  holders.push_back(stand_in);
  return true;
}

void encode_placement(const Placement& placement, pb::SceneRecord& record) {
  record.clear_placement();
  for (const Holders& holders : placement) {
    record.add_placement(static_cast<uint32_t>(holders.size()));
    for (const WorkerNumber holder : holders) record.add_placement(holder);
  }
}

Placement decode_placement(const pb::SceneRecord& record) {
  Placement placement;
  for (auto next = record.placement().begin(); next != record.placement().end();) {
    const auto count = static_cast<std::ptrdiff_t>(*next++);
    if (count == 0 || count > record.placement().end() - next ||
        *std::max_element(next, next + count) >= kMaxWorkers)
      throw BadInput("its placement is malformed");
    placement.emplace_back(next, next + count);
    next += count;
  }
  return placement;
}

}  // namespace ferry
