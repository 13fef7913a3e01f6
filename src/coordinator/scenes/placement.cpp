#include "coordinator/scenes/placement.h"

#include <boost/container/small_vector.hpp>
#include <limits>
#include <numeric>
#include <set>

#include "coordinator/scenes/dealing_order.h"
#include "coordinator/scenes/shares.h"
#include "scene/resident_region.h"

namespace ferry {
namespace {

// A worker that lacks an eighth of the memory that it needs is hardly slower. One that lacks a
// quarter takes twice as long. See journal/short-of-memory.md.
constexpr uint64_t kBearableShortfall = 8;
// A partner that has this many times its share of second copies is passed over.
constexpr double kFullShare = 1.1;

// `quotas` has the bytes of regions that each worker is to have of one copy.
std::vector<WorkerNumber> deal_runs(const SceneIndex& scene,
                                    const std::map<WorkerNumber, double>& quotas) {
  std::vector<WorkerNumber> firsts(scene.regions().size());
  auto taker = quotas.begin();
  double left = taker->second;
  for (const uint32_t region : dealing_order(scene)) {
    const auto bytes = static_cast<double>(scene.regions()[region].bytes);
    while (left < bytes / 2 && std::next(taker) != quotas.end()) left += (++taker)->second;
    firsts[region] = taker->first;
    left -= bytes;
  }
  return firsts;
}

// Every holder keeps the index, and the images of the scene's shots.
std::map<BlobId, uint64_t> common_blobs(const SceneIndex& scene) {
  std::map<BlobId, uint64_t> common = {{scene.id(), scene.blob().size()}};
  for (const SceneIndex::AssetRecord& record : scene.assets()) {
    if (record.asset.kind == AssetKind::kShotImage) common[record.asset.blob] = record.asset.bytes;
  }
  return common;
}

// What a holder may need beyond its share, which for each copy is met only to the nearest region.
uint64_t overhead_of(const SceneIndex& scene, uint32_t copies) {
  uint64_t bytes = 0;
  for (const uint64_t size : region_sizes(scene, true)) bytes = max(bytes, size * copies);
  for (const auto& [blob, size] : common_blobs(scene)) bytes += size;
  return bytes;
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
    if (more > 2) smaller.inheritance = share / min(more - 1, Ring::kPartners);
    if (room_needed(smaller) <= room) return more;
  }
  return std::nullopt;
}

// If only workers that are relieved of their work could serve the region, another is put ahead.
bool add_able_holder(Holders& holders, const Thing& region, const Membership& membership) {
  const auto is_able = [&](WorkerNumber worker) {
    return membership.is_up(worker) && !membership.is_relieved(worker) &&
           (membership.can_write(worker) || region.is_on(worker));
  };
  if (holders.size() >= most_holders(membership) || std::ranges::any_of(holders, is_able))
    return false;
  Thing copy{.lot = region.lot,
             .bytes = region.bytes,
             .need = Need::kNew,
             .bytes_beside = region.bytes_beside};
  copy.reluctance = [&](WorkerNumber worker) {
    return membership.is_relieved(worker) ? std::numeric_limits<double>::infinity() : 0;
  };
  // A partner of the first holder is best, but one in the same domain will do.
  for (const uint32_t copies : {2, 1}) {
    copy.copies = copies;
    for (const WorkerNumber worker :
         wanted_holders(copy, std::span(holders).first(copies - 1), membership)) {
      if (std::ranges::count(holders, worker) > 0) continue;
      holders.insert(holders.begin(), worker);
      return true;
    }
  }
  return false;
}

// Whether the farm may soon have more room without anyone adding to it.
bool has_absent_workers(const Membership& membership) {
  return std::ranges::any_of(membership.known(), [&](const auto& entry) {
    const WorkerNumber worker = entry.second;
    return membership.is_briefly_down(worker, kBootingTime) ||
           (membership.is_up(worker) &&
            (!membership.can_write(worker) || membership.disks().room(worker, Need::kNew) <= 0));
  });
}

DiskLedger::Shortage shortage_of(const std::map<WorkerNumber, Burden>& burdens,
                                 const Membership& membership, Need need) {
  std::map<WorkerNumber, uint64_t> bytes;
  for (const auto& [worker, burden] : burdens) bytes[worker] = burden.disk;
  return membership.disks().shortage_of(bytes, need);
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

Placement place_regions(const SceneIndex& scene, const Membership& membership, Need need) {
  if (scene.regions().size() > kMaxPlacedRegions) {
    throw BadInput(
        "the scene has {} regions, and a farm places {} at most; bake it with a larger "
        "--region-size",
        scene.regions().size(), kMaxPlacedRegions);
  }
  if (membership.writable().empty()) membership.require_writers();
  const auto bytes_of_region = [&](size_t region) {
    return static_cast<double>(scene.regions()[region].bytes);
  };
  double all = 0;
  for (size_t region = 0; region < scene.regions().size(); ++region) all += bytes_of_region(region);
  const std::vector<double> shares =
      fair_shares(membership, scene.geometry_bytes() + scene.texture_bytes(), {}, need,
                  overhead_of(scene, membership.wanted_copies()));
  std::map<WorkerNumber, double> quotas;
  for (size_t place = 0; place < shares.size(); ++place) {
    if (shares[place] > 0) quotas[membership.writable()[place]] = shares[place] * all;
  }
  const std::vector<WorkerNumber> firsts = deal_runs(scene, quotas);

  std::vector<uint64_t> totals(membership.size());
  std::vector<uint64_t> seen(membership.size());
  for (const WorkerNumber first : firsts) ++totals[first];
  // How much each has of its share of the other copies. One with no share is the last resort.
  std::vector<double> fullness(membership.size(), std::numeric_limits<double>::max());
  for (const auto& entry : quotas) fullness[entry.first] = 0;
  Thing thing{.copies = membership.wanted_copies(),
              .reluctance = [&](WorkerNumber one) { return max(0.0, fullness[one] - kFullShare); }};
  Placement placement;
  for (const WorkerNumber& first : firsts) {
    thing.lot = UINT64_MAX / (2 * totals[first]) * (2 * seen[first]++ + 1);
    const CopySet holders = wanted_holders(thing, {&first, 1}, membership);
    for (const WorkerNumber other : std::span(holders).subspan(1)) {
      if (quotas.contains(other))
        fullness[other] +=
            bytes_of_region(placement.size()) / (quotas[other] + 1) / (holders.size() - 1);
    }
    placement.emplace_back(holders.begin(), holders.end());
  }
  return placement;
}

std::vector<uint64_t> region_sizes(const SceneIndex& scene, bool with_textures) {
  std::vector<uint64_t> sizes;
  sizes.reserve(scene.regions().size());
  for (const auto& region : scene.regions()) sizes.push_back(region.bytes);
  for (const SceneIndex::AssetRecord& record : scene.assets()) {
    if (!with_textures && record.asset.kind == AssetKind::kTexture) continue;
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
    if (record.home < placement.size() && record.asset.kind != AssetKind::kShotImage)
      store(record.home, record.asset.blob, record.asset.bytes);
  }
  // Either of two workers would inherit everything, and a second worker would then add no room.
  if (burdens.size() > 2) add_inheritances(scene, placement, companions, burdens);
  const std::map<BlobId, uint64_t> common = common_blobs(scene);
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
  const DiskLedger::Shortage fullest = shortage_of(burdens, membership, Need::kNew);
  if (fullest.lacking == 0) return;
  const uint64_t free = membership.disks()[fullest.worker].free;
  const std::string why = fmt::format(
      "the farm cannot hold the scene: with its copies it needs {} on the disk of {}, which has {} "
      "free, and must keep {} for jobs and repairs; free some space, or add workers with disks of "
      "their own",
      format_size(fullest.needed), membership[fullest.worker].record.name(), format_size(free),
      format_size(fullest.kept));
  if (fullest.needed + kDiskReserve > free + fullest.used) throw BadInput("{}", why);
  membership.disks().pressure.want(fullest.lacking);
  throw NoRoom(why);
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

bool has_disk_for(const std::map<WorkerNumber, Burden>& burdens, const Membership& membership,
                  Need need) {
  return shortage_of(burdens, membership, need).lacking == 0;
}

bool mend_holders(Holders& holders, uint32_t region, uint64_t region_bytes,
                  const Membership& membership, bool wait_for_the_absent,
                  const std::function<bool(WorkerNumber)>& is_whole, const RegionTerms& terms) {
  const Holders before = holders;
  const auto is_forgotten = [&](WorkerNumber worker) {
    return membership[worker].record.forgotten();
  };
  if (!std::ranges::all_of(holders, is_forgotten)) std::erase_if(holders, is_forgotten);

  const auto is_at_hand = [&](WorkerNumber worker) {
    return membership.is_up(worker) && is_whole(worker);
  };
  // A full disk would stop the accepted jobs. But they need at least one copy of the region.
  const bool has_a_source = std::ranges::any_of(holders, is_at_hand);
  const auto is_good = [&](WorkerNumber one) {
    return membership.is_staying(one) && is_whole(one);
  };
  const auto is_leaving = [&](WorkerNumber one) { return is_at_hand(one) && !is_good(one); };
  Need need = has_a_source || terms.is_stored ? Need::kRepair : Need::kVital;
  if (has_a_source && terms.is_stored && std::ranges::none_of(holders, is_leaving))
    need = Need::kSpare;
  const Spread spread = terms.spread(membership);
  const Thing thing{.copies = static_cast<uint32_t>(spread.copies),
                    .lot = lot_of(region),
                    .bytes = region_bytes,
                    .need = need,
                    .is_on = is_whole,
                    .awaits_the_absent = wait_for_the_absent,
                    .bytes_beside = terms.bytes_beside,
                    .is_stored = terms.is_stored,
                    .spread = spread};
  if (has_a_source && add_able_holder(holders, thing, membership)) return true;

  const uint32_t enough = terms.sheds_copies ? 1 : membership.most_copies();
  const auto counts = [&](WorkerNumber one) {
    return is_good(one) && !(terms.sheds_copies && membership.is_relieved(one));
  };
  boost::container::small_vector<WorkerNumber, 2 * CopySet::kMost> sound;
  std::ranges::copy_if(holders, std::back_inserter(sound), counts);
  if (const CopySet good = copies_to_keep({sound.data(), sound.size()}, enough, membership);
      good.size() == enough) {
    while (!good.contains(holders.back())) holders.pop_back();
    std::erase_if(holders, [&](WorkerNumber one) { return !good.contains(one) && is_good(one); });
    return holders != before;
  }
  const CopySet wanted = wanted_holders(thing, holders, membership);
  const auto worth = [&](WorkerNumber one) {
    return std::pair(wanted.contains(one), is_at_hand(one));
  };
  for (const WorkerNumber worker : wanted) {
    if (std::ranges::count(holders, worker) > 0) continue;
    if (holders.size() >= most_holders(membership)) {
      const auto least = std::ranges::min_element(holders.rbegin(), holders.rend(), {}, worth);
      holders.erase(std::next(least).base());
    }
    holders.push_back(worker);
  }
  return holders != before;
}

void encode_placement(const Placement& placement, pb::SceneRecord& record) {
  record.clear_placement();
  if (record.is_shelved()) return;
  for (const Holders& holders : placement) {
    record.add_placement(static_cast<uint32_t>(holders.size()));
    for (const WorkerNumber holder : holders) record.add_placement(holder);
  }
}

Placement decode_placement(const pb::SceneRecord& record) {
  if (record.is_shelved()) return Placement(min<size_t>(record.regions(), kMaxPlacedRegions));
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
