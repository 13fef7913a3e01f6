#pragma once

#include "simulator/farm.h"

namespace ferry::simulator {

// The fault injector. It applies the scenario's faults to the farm, and undoes them after a while.
// Faults overlap freely, so second failures come during recovery. Each strike has a random stream
// of its own, so what one strike finds does not change the next.
class Nemesis {
 public:
  Nemesis(Timeline& timeline, const Scenario& scenario, Farm& farm, Sightings& sightings)
      : timeline_(timeline), scenario_(scenario), farm_(farm), sightings_(sightings) {}

  void begin();
  // A promise has just been made, which is the worst time for a fault. `promise` names the
  // random stream, so the same promise meets the same fault whenever it is made.
  void tempt(const std::string& promise);
  // Now and then, fills the disk of a worker that has been sent part of a source to bake.
  void aim_at_bakers();
  // Does no more, and undoes all that can be undone but the outcast's trouble.
  void heal();
  void spare_outcast();
  // Ends that too, and restarts corrupted workers: only then do they look at what nobody reads.
  void make_amends();

  // Whether any more than one worker, or one coordinator, has ever come to harm.
  bool has_struck_twice() const { return victims_ > 1; }
  // For how long no node has started or stopped, and all that run have been in good health.
  Duration calm() const { return troubles_ > 0 ? Duration{} : timeline_.now() - last_upset_; }

 private:
  using Task = Timeline::Task;

  void strike_again();
  void strike(const RandomStream& random);
  void inflict(Fault fault, Machine& worker, Machine& leader);
  void cast_out(Machine& worker);
  void hang_disk(Machine& worker);
  void garble(Machine& worker);
  void slow_down(const std::vector<Machine*>& workers, Duration delay);
  void crash(Machine& machine, Task meanwhile = nullptr);
  void crash_in_write(Machine& machine);
  void lose_worker(Machine& machine);
  void lose_region();
  void replace(Machine& machine);
  void replace_many(bool with_notice);
  void churn(uint32_t times);
  void lose_all();
  void trouble_the_store(Fault fault);
  void black_out();
  void pause(Machine& machine);
  void partition();
  void cut(std::vector<Network::Cut> cuts) { trouble_until_undone(make_cuts(std::move(cuts))); }
  // Returns what mends them.
  Task make_cuts(std::vector<Network::Cut> cuts);
  void put_back_old_disk(Machine& machine);
  void rewind_etcd(Task meanwhile = nullptr);
  void lose_at_most_one(Machine& worker);
  void corrupt(Machine& machine);

  Network::Hosts hosts_of(Machine::Role role);
  Network::Hosts some_hosts();
  Network::Hosts all_but(const Network::Hosts& hosts);
  Duration a_while();
  // `undo` runs after the delay, or at the healing if that comes first.
  void undo_after(Duration delay, Task undo);
  void trouble_until_undone(Task undo);

  Timeline& timeline_;
  RandomStream random_{0};  // That of the latest strike.
  const Scenario& scenario_;
  Farm& farm_;
  Sightings& sightings_;
  std::vector<Fault> faults_;
  bool raging_ = false;
  bool has_lost_one_ = false;
  uint64_t next_number_ = 0;
  std::map<uint64_t, Task> undos_;
  std::vector<Machine*> corrupted_;
  Task take_back_outcast_;
  int victims_ = 0;
  int troubles_ = 0;
  Time last_upset_{};
};

}  // namespace ferry::simulator
