#pragma once

#include "simulator/restores/site.h"

namespace ferry::simulator {

// Brings faults on one site. Each call to the store and each write to etcd is a step, at which the
// call may fail or be delayed, and the leader be killed or paused. The less often a kind of step
// has come, the likelier that is, so the few steps of a backup or a restore are not lost among the
// rest. Outages of the store and of etcd, and losses of workers, come at random times.
class Saboteur {
 public:
  // It adds to `deletions` the key of each one that the site sends.
  Saboteur(Timeline& timeline, Site& site, std::set<std::string>& deletions);

  void begin() { is_active_ = true; }
  // What it has stopped or paused goes on within `kLongestFault`.
  void rest();
  void switch_off();
  void switch_on();

  static constexpr Duration kLongestFault = 40s;

  // The machines of these roles cannot reach the store, even while it rests.
  std::set<Machine::Role> cut_off;

 private:
  // Calls of this verb, or of any if it is empty, have this fate.
  struct Outage {
    std::string_view verb;
    Site::Fate fate = Site::Fate::kFails;
    Time end{};
  };

  struct Step {
    float count = 0;
    bool is_weak = false;  // Such puts and deletions are often delayed, however many there are.
  };

  Site::Fate judge(const Machine& machine, std::string_view verb, const std::string& key);
  Site::Fate draw_fate(const Machine& machine, std::string_view verb, const std::string& key);
  const Step& take_step(const Machine& machine, const std::string& kind);
  void burn_fuse(const Machine& leader, float chance);
  void kill(Machine& machine);
  void strike();
  void land_some_late_calls();

  Timeline& timeline_;
  RandomStream strikes_ = timeline_.story_stream("saboteur's strikes");
  RandomStream random_ = timeline_.story_stream("saboteur");
  Site& site_;
  std::set<std::string>& deletions_;
  const float violence_;   // The chance that the leader is struck at the first step of a kind,
  const float flakiness_;  // and that the first call of a kind fails.
  const bool hoards_late_calls_;  // Until someone else has them land.
  std::map<std::string, Step> steps_;
  std::optional<uint32_t> fuse_;  // How many more steps the leader takes.
  Outage outage_;
  bool is_active_ = false;
  bool is_off_ = false;
};

}  // namespace ferry::simulator
