#include "worker/flow/relays.h"

#include <algorithm>
#include <set>

namespace ferry {
namespace {

// Each worker is a porter of at least about this many trunks, which evens out their loads.
constexpr size_t kLeastTrunksOfAPorter = 4;

using Housemates = std::vector<WorkerNumber>;

// They are in the order of their first workers.
std::vector<Housemates> machines_in(const ClusterView& cluster, const MachineOf& machine_of) {
  std::vector<Housemates> machines;
  std::map<std::string, size_t> places;
  for (const auto& [number, peer] : cluster.live_workers) {
    const auto [place, is_new] = places.try_emplace(machine_of(peer.address), machines.size());
    if (is_new) machines.emplace_back();
    machines[place->second].push_back(number);
  }
  return machines;
}

// Each side of the comparison is about the sum of all the workers' links.
bool trunks_need_fewer_links(const std::vector<Housemates>& machines, size_t workers,
                             uint32_t grid_columns) {
  size_t links = machines.size() * machines.size();
  for (const Housemates& machine : machines) links += machine.size() * machine.size();
  return workers > grid_columns && links < workers * (grid_columns + workers / grid_columns);
}

// The first two of a machine's workers that may relay, from the one at `place` on.
FirstHops porters_from(const ClusterView& cluster, const Housemates& machine, size_t place,
                       WorkerNumber otherwise) {
  FirstHops porters{otherwise, otherwise};
  for (size_t step = 0, found = 0; step < machine.size() && found < porters.size(); ++step) {
    const WorkerNumber worker = machine[(place + step) % machine.size()];
    if (!cluster.live_workers.at(worker).is_no_relay) porters[found++] = worker;
  }
  return porters;
}

void use_trunks(const ClusterView& cluster, const std::vector<Housemates>& machines,
                Relays& relays) {
  const auto is_own = [&](const Housemates& machine) {
    return std::ranges::binary_search(machine, cluster.number);
  };
  const size_t here = std::ranges::find_if(machines, is_own) - machines.begin();
  const size_t lanes = divide_up(kLeastTrunksOfAPorter * cluster.live_workers.size(),
                                 machines.size() * machines.size());
  for (size_t there = 0; there < machines.size(); ++there) {
    if (there == here) continue;
    for (size_t rank = 0; rank < machines[there].size(); ++rank) {
      const WorkerNumber to = machines[there][rank];
      // The destination is in the lane of its machine's porter, so some parcels end there.
      const size_t lane = rank % lanes;
      const size_t in_a_lane = divide_up(machines[there].size() - lane, lanes);
      const FirstHops entries =
          porters_from(cluster, machines[there], lane + lanes * (here % in_a_lane), to);
      FirstHops exits = porters_from(cluster, machines[here], lane + lanes * there, cluster.number);
      if (exits.front() == cluster.number) exits = entries;
      std::ranges::replace(exits, cluster.number, entries.front());
      relays.for_own[to] = exits;
      relays.for_others[to] = entries;
    }
  }
}

}  // namespace

Relays::Relays(const ClusterView& cluster, uint32_t grid_columns, const MachineOf& machine_of) {
  if (cluster.live_workers.empty()) return;
  for (uint32_t to = 0; to <= cluster.live_workers.rbegin()->first; ++to)
    for_others.push_back({static_cast<WorkerNumber>(to), static_cast<WorkerNumber>(to)});
  for_own = for_others;
  const std::vector<Housemates> machines = machines_in(cluster, machine_of);
  if (cluster.live_workers.contains(cluster.number) &&
      trunks_need_fewer_links(machines, cluster.live_workers.size(), grid_columns)) {
    use_trunks(cluster, machines, *this);
  } else {
    for (FirstHops& hops : for_own) hops = next_on_grid(cluster, grid_columns, hops.front());
  }
  std::set<WorkerNumber> linked;
  for (const auto& [number, peer] : cluster.live_workers) {
    if (number != cluster.number) linked.insert(for_own[number].front());
  }
  neighbours = linked.size();
}

}  // namespace ferry
