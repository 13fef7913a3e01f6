#include "worker/flow/relays.h"

#include <gtest/gtest.h>

#include <set>

#include "worker/common/options.h"

namespace ferry {
namespace {

// Workers are numbered as they join, so those of one machine are not neighbours.
class MachinesOfWorkers {
 public:
  explicit MachinesOfWorkers(const std::vector<size_t>& sizes) {
    for (size_t port = 0; port < std::ranges::max(sizes); ++port) {
      for (size_t machine = 0; machine < sizes.size(); ++machine) {
        const auto number = static_cast<WorkerNumber>(cluster.live_workers.size());
        if (port < sizes[machine])
          cluster.live_workers[number] = {fmt::format("[fd00::{}]:{}", machine, 7400 + port)};
      }
    }
  }

  std::vector<Relays> all_relays() {
    std::vector<Relays> all;
    for (cluster.number = 0; cluster.number < cluster.live_workers.size(); ++cluster.number)
      all.emplace_back(cluster, options_.grid_columns, options_.machine_of);
    return all;
  }

  // Calls `visit` with each pair's way, from the sender to the destination.
  void for_each_way(size_t choice, auto visit) {
    const std::vector<Relays> relays = all_relays();
    for (const auto& [from, sender] : cluster.live_workers) {
      for (const auto& [to, receiver] : cluster.live_workers) {
        if (from == to) continue;
        std::vector way{from, relays[from].for_own[to][choice]};
        while (way.back() != to && way.size() < 10)
          way.push_back(relays[way.back()].for_others[to][choice]);
        visit(way);
      }
    }
  }

  size_t crossings(const std::vector<WorkerNumber>& way) const {
    size_t count = 0;
    for (size_t leg = 1; leg < way.size(); ++leg)
      count += machine_of(way[leg - 1]) != machine_of(way[leg]) ? 1 : 0;
    return count;
  }
  std::string machine_of(WorkerNumber worker) const {
    return options_.machine_of(*cluster.address_of(worker));
  }

  ClusterView cluster;

 private:
  const WorkerOptions options_;
};

TEST(Relays, CrossTheNetworkOnceAmongMachinesOfManyWorkers) {
  for (const std::vector<size_t>& sizes :
       {std::vector<size_t>(50, 8), std::vector<size_t>(2, 16), {8, 1, 20, 3, 8, 8, 7, 2}}) {
    MachinesOfWorkers farm(sizes);
    for (const size_t choice : {0, 1}) {
      farm.for_each_way(choice, [&](const std::vector<WorkerNumber>& way) {
        ASSERT_LE(way.size(), 4);
        ASSERT_EQ(std::set(way.begin(), way.end()).size(), way.size());
        ASSERT_LE(farm.crossings(way), 1);
      });
    }
  }
}

TEST(Relays, HaveAThirdOfTheGridsLinksWithEightWorkersOnAMachine) {
  for (const Relays& relays : MachinesOfWorkers(std::vector<size_t>(50, 8)).all_relays())
    EXPECT_LE(relays.neighbours, 14);
}

TEST(Relays, ShareTheCrossingsAmongAMachinesWorkersEvenIfThereAreFewMachines) {
  for (const size_t machines : {4, 9, 50}) {
    MachinesOfWorkers farm(std::vector<size_t>(machines, 8));
    std::vector<size_t> sent(8 * machines);
    farm.for_each_way(0, [&](const std::vector<WorkerNumber>& way) {
      for (size_t leg = 1; leg < way.size(); ++leg)
        sent[way[leg - 1]] += farm.crossings({way[leg - 1], way[leg]});
    });
    EXPECT_LE(std::ranges::max(sent), 2 * std::ranges::min(sent)) << machines;
  }
}

TEST(Relays, KeepToTheGridWhereTrunksWouldNeedMoreLinks) {
  for (const std::vector<size_t>& sizes : {std::vector<size_t>(200, 2), {400}, {12, 12}}) {
    MachinesOfWorkers farm(sizes);
    farm.for_each_way(0, [](const std::vector<WorkerNumber>& way) { ASSERT_LE(way.size(), 3); });
    for (const Relays& relays : farm.all_relays()) EXPECT_LE(relays.neighbours, 39);
  }
}

TEST(Relays, PassThroughNoWorkerThatIsNoRelay) {
  MachinesOfWorkers farm(std::vector<size_t>(6, 8));
  for (auto& [number, peer] : farm.cluster.live_workers)
    peer.is_no_relay = number % 6 == 0 || number % 5 == 0;  // The first machine has no relay.
  for (const size_t choice : {0, 1}) {
    farm.for_each_way(choice, [&](const std::vector<WorkerNumber>& way) {
      ASSERT_LE(way.size(), 4);
      for (size_t stop = 1; stop + 1 < way.size(); ++stop)
        ASSERT_FALSE(farm.cluster.live_workers.at(way[stop]).is_no_relay);
    });
  }
}

}  // namespace
}  // namespace ferry
