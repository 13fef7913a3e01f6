#include "coordinator/copies/wanted_holders.h"

#include <boost/container/small_vector.hpp>

namespace ferry {
namespace {

// The reluctance, and then how far a copy would go into the disk's reserves.
using Cost = std::pair<double, double>;

uint64_t bytes_on(const Thing& thing, WorkerNumber worker) {
  return thing.bytes + (thing.bytes_beside ? thing.bytes_beside(worker) : 0);
}

bool fits(const Thing& thing, WorkerNumber worker, Need need, const Membership& membership) {
  return thing.bytes == 0 || membership.disks().fits(worker, bytes_on(thing, worker), need);
}

Cost cost_of(const Thing& thing, WorkerNumber worker, const DiskLedger& disks) {
  if (thing.bytes == 0) return {thing.reluctance(worker), 0};
  return {thing.reluctance(worker),
          max(0.0, static_cast<double>(bytes_on(thing, worker)) - disks.room(worker, Need::kNew))};
}

// Draws among the partners that cost nothing, in proportion to their sizes.
WorkerNumber draw_partner(const Thing& thing, const CopySet& set, const Membership& membership) {
  boost::container::small_vector<Ring::Partner, 2 * Ring::kPartners> willing;
  double sizes = 0;
  for (const Ring::Partner& partner : membership.ring().partners_of(set[0])) {
    if (!membership.adds_a_copy(set, partner.worker, thing.spread) ||
        cost_of(thing, partner.worker, membership.disks()) != Cost{})
      continue;
    sizes += partner.size;
    willing.push_back({partner.worker, sizes});
  }
  if (willing.empty()) return kNoWorker;
  const auto rendezvous = [&](const Ring::Partner& one) { return hash_of(thing.lot, one.worker); };
  if (thing.is_steady) return std::ranges::max_element(willing, {}, rendezvous)->worker;
  const double mark = sizes * (static_cast<double>(thing.lot) * 0x1p-64);
  return std::ranges::lower_bound(willing, mark, {}, &Ring::Partner::size)->worker;
}

// Goes round the ring, from the first holder or else from the lot, to the worker that costs least.
WorkerNumber find_cheapest(const Thing& thing, const CopySet& set, Need need,
                           const Membership& membership) {
  const Ring& ring = membership.ring();
  const size_t start = ring.place_of(set.size() > 0 ? lot_of(set[0]) : thing.lot);
  WorkerNumber cheapest = kNoWorker;
  Cost least{std::numeric_limits<double>::infinity(), 0};
  for (size_t place = start; place < start + ring.size() && least != Cost{}; ++place) {
    if (!membership.adds_a_copy(set, ring[place], thing.spread)) continue;
    const Cost cost = cost_of(thing, ring[place], membership.disks());
    if (cost >= least || !fits(thing, ring[place], need, membership)) continue;
    cheapest = ring[place];
    least = cost;
  }
  return cheapest;
}

WorkerNumber choose(const Thing& thing, const CopySet& set, Need need,
                    const Membership& membership) {
  WorkerNumber next = draw_partner(thing, set, membership);
  if (next == kNoWorker) next = find_cheapest(thing, set, std::min(need, Need::kJob), membership);
  if (next == kNoWorker && need == Need::kVital) next = find_cheapest(thing, set, need, membership);
  return next;
}

void ask_for_room(const Thing& thing, const CopySet& set, const Membership& membership) {
  DiskLedger& disks = membership.disks();
  const std::vector<WorkerNumber>& writable = membership.writable();
  const auto is_apart = [&](WorkerNumber one) {
    return membership.adds_a_copy(set, one, thing.spread);
  };
  if (std::ranges::none_of(writable, is_apart)) return;
  disks.pressure.want(thing.bytes * writable.size());
  const auto could_take_it = [&](WorkerNumber one) {
    return !is_apart(one) && !set.contains(one) && fits(thing, one, thing.need, membership);
  };
  if (thing.is_stored) return;
  if (std::ranges::none_of(writable, could_take_it)) {
    if (thing.need >= Need::kRepair)
      disks.pressure.want_for_a_repair(thing.bytes * writable.size());
    return;
  }
  for (const WorkerNumber worker : writable) {
    if (is_apart(worker)) disks.note_refusal(worker, bytes_on(thing, worker));
  }
}

CopySet choose_all(const Thing& thing, std::span<const WorkerNumber> incumbents,
                   const Membership& membership) {
  const auto is_a_source = [&](WorkerNumber one) {
    return membership.is_up(one) && thing.is_on(one);
  };
  const auto will_keep_it = [&](WorkerNumber one) {
    return membership.is_staying(one) && thing.is_on(one);
  };
  const auto counts = [&](WorkerNumber worker) {
    if (membership.can_write(worker)) return true;
    if (membership.is_staying(worker)) return thing.is_on(worker);
    if (!thing.awaits_the_absent) return false;
    // One that has notice may only be restarting too, so its time goes to what no other has.
    if (membership.is_up(worker))
      return membership[worker].has_notice && std::ranges::any_of(incumbents, will_keep_it);
    return membership.is_worth_awaiting(worker, thing.is_on(worker)) ||
           (membership.is_briefly_down(worker) && thing.is_on(worker) &&
            !membership.has_a_store() && std::ranges::none_of(incumbents, is_a_source));
  };
  CopySet set = membership.independent(incumbents, thing.copies, counts, thing.spread);
  const auto has_notice = [&](WorkerNumber one) {
    return membership.is_up(one) && membership[one].has_notice;
  };
  const bool is_last = thing.need >= Need::kRepair && !thing.is_stored &&
                       std::ranges::any_of(incumbents, has_notice) &&
                       std::ranges::none_of(incumbents, will_keep_it);
  while (set.size() < thing.copies) {
    Need need = thing.need;
    // The second copy of one thing must not take the room of another's only one.
    if (is_last) need = set.size() == 0 ? thing.need_of_the_last : Need::kNew;
    const WorkerNumber next = choose(thing, set, need, membership);
    if (next == kNoWorker) {
      if (thing.bytes > 0 && need != Need::kNew) ask_for_room(thing, set, membership);
      break;
    }
    set.push_back(next);
  }
  return set;
}

bool is_stranded(const Thing& thing, std::span<const WorkerNumber> holders,
                 const Membership& membership) {
  return (thing.is_for_a_gateway && membership.are_all_spared(holders, Chore::kGateway)) ||
         (thing.is_for_the_store && membership.are_all_spared(holders, Chore::kStore));
}

}  // namespace

CopySet wanted_holders(const Thing& thing, std::span<const WorkerNumber> incumbents,
                       const Membership& membership) {
  const CopySet usual = choose_all(thing, incumbents, membership);
  if (!is_stranded(thing, usual, membership)) return usual;
  Thing chore = thing;
  chore.copies = 1;
  chore.reluctance = [&](WorkerNumber one) {
    return is_stranded(thing, {&one, 1}, membership) ? std::numeric_limits<double>::infinity()
                                                     : thing.reluctance(one);
  };
  std::vector<WorkerNumber> workers(incumbents.begin(), incumbents.end());
  std::erase_if(workers, [&](WorkerNumber one) { return std::isinf(chore.reluctance(one)); });
  const CopySet runner = choose_all(chore, workers, membership);
  workers.assign(runner.begin(), runner.end());
  workers.insert(workers.end(), usual.begin(), usual.end());
  return choose_all(thing, workers, membership);
}

CopySet copies_to_keep(std::span<WorkerNumber> sound, uint32_t most, const Membership& membership) {
  const auto apart = std::ranges::find_if(sound, [&](WorkerNumber one) {
    return membership.domain_number(one) != membership.domain_number(sound[0]);
  });
  if (apart != sound.end()) std::rotate(sound.begin() + 1, apart, apart + 1);
  return membership.independent(sound, most, [](WorkerNumber) { return true; });
}

}  // namespace ferry
