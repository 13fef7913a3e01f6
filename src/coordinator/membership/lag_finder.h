#pragma once

#include "coordinator/membership/member.h"
#include "coordinator/membership/trial.h"

namespace ferry {

// Finds a machine's link, or a disk, that is far slower than the others, and puts the workers that
// share it in quarantine.
//
// Waits only raise a suspicion, since a sound device that has more than its share of the work keeps
// calls waiting too. The verdict is on capacity: what the suspect carries, and what it gives a
// trial besides, must be under half of what another link gives the same trial, or a third for a
// disk, three times in a row. So a farm that is busy or slow all over loses nobody. Nor does one
// whose workers all share one host and one disk, which have nothing to be compared with. A calm
// farm has no trials.
//
// The workers come back once their device does clearly better than that. That mark sinks
// slowly, so that none is out for good because the farm was once faster.
class LagFinder {
 public:
  LagFinder(Endpoint& endpoint, std::vector<Member>& members)
      : endpoint_(endpoint), members_(members) {}

  void hear(WorkerNumber worker, const pb::Heartbeat& heartbeat);
  void forget(WorkerNumber worker);
  // While the workers seem short of CPU time no disk is suspected, since its calls wait for that
  // too. Links still are: a very slow one is enough to make them seem so.
  void review(bool is_overloaded);
  bool is_trying_the_link_of(const Member& member) const;
  // How long the link of the worker's machine keeps messages waiting, or zero if that is harmless.
  double link_wait_of(const Member& member) const;

 private:
  // The first five are averages over the last second or two, and the rates are in bytes a second.
  struct Load {
    double link_wait = 0;  // In seconds, summed over the connections to it and from it.
    double sent = 0;
    double received = 0;  // Only congested connections count, as all do on a full link.
    double disk_wait = 0;
    double disk_moved = 0;

    double last_disk_wait = 0;  // These are as of its last heartbeat.
    uint64_t disk_bytes = UINT64_MAX;
    uint64_t network_bytes = UINT64_MAX;
  };
  using Key = std::pair<Device, std::string>;  // The name is a machine's, or a volume's number.
  using Workers = std::vector<WorkerNumber>;
  // The trials of one device.
  struct Case {
    bool is_under_way = false;
    uint32_t rounds = 0;  // In a row, that have gone against its present verdict.
    double least_of_the_others = 0;
    Instant next_round;
  };

  static Key key_of(Device device, const Member& member);
  bool can_be_tried(Device device, const Member& member) const;
  Workers workers_of(const Key& key) const;
  double wait_of(Device device, const Workers& workers) const;
  double carried_by(Device device, const Workers& workers) const;
  void age_loads();
  void look_for_suspects(Device device);
  void try_out(Device device, const Workers& workers, std::function<void(double)> done);
  void try_a_suspect(const Key& key, const Workers& workers, const Workers& others);
  void judge(const Key& key, double own, double of_another);
  void try_again(const Key& key);

  Endpoint& endpoint_;
  Runtime& runtime_ = endpoint_.runtime();
  std::vector<Member>& members_;
  std::vector<Load> loads_;  // By worker.
  std::map<Key, Case> cases_;
  Instant aged_at_ = runtime_.now();
  Lifetime lifetime_;
};

}  // namespace ferry
