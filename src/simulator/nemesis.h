#pragma once

#include "simulator/farm.h"

namespace ferry::simulator {

// Does the scenario's faults to the farm, and undoes them after a while. They overlap freely, so
// second failures come during recovery.
class Nemesis {
 public:
  Nemesis(Timeline& timeline, const Scenario& scenario, Farm& farm, Sightings& sightings)
      : timeline_(timeline), scenario_(scenario), farm_(farm), sightings_(sightings) {}

  void begin();
  // A promise has just been made, which is the worst time for a fault.
  void tempt();
  // Undoes all that can be undone, and does no more.
  void heal();
  // A worker finds damage that nothing has read only when it starts.
  void restart_corrupted();

  // For how long no node has started or stopped, and all that run have been in good health.
  Duration calm() const { return troubles_ > 0 ? Duration{} : timeline_.now() - last_upset_; }

 private:
  using Task = Timeline::Task;

  void strike_again();
  void strike();
  void crash(Machine& machine, Task meanwhile = nullptr);
  void crash_in_write(Machine& machine);
  void lose_worker(Machine& machine);
  void lose_region();
  void black_out();
  void pause(Machine& machine);
  void partition();
  void cut(std::vector<Network::Cut> cuts);
  void put_back_old_disk(Machine& machine);
  void corrupt(Machine& machine);

  Network::Hosts some_hosts();
  Network::Hosts all_but(const Network::Hosts& hosts);
  Duration a_while();
  // `undo` runs after the delay, or at the healing if that comes first.
  void undo_after(Duration delay, Task undo);
  void trouble_until_undone(Task undo);

  Timeline& timeline_;
  const Scenario& scenario_;
  Farm& farm_;
  Sightings& sightings_;
  std::vector<Fault> faults_;
  bool raging_ = false;
  uint64_t next_number_ = 0;
  std::map<uint64_t, Task> undos_;
  std::vector<Machine*> corrupted_;
  int troubles_ = 0;
  Time last_upset_{};
};

}  // namespace ferry::simulator
