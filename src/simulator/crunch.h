#pragma once

#include "simulator/client.h"

namespace ferry::simulator {

// Keeps a deep queue of large frames on small, unequal and shared disks. Some frames are paused,
// and some superseded. Meanwhile workers get notice, die, or return with smaller disks, and the
// farm is scaled to zero and back.
//
// Then a worker with almost no room joins, and the others are drained or lost until one is left.
//
// No disk may fill, and no region may be lost. In the end every accepted job must end, and the idle
// farm must take a small frame.
class Crunch {
 public:
  // Passes time until the function returns an empty string, or throws Violation after the limit.
  using Await = std::function<void(Duration, const std::function<std::string()>&)>;

  // `status` must be kept up to date.
  Crunch(Timeline& timeline, const Scenario& scenario, Farm& farm, const pb::FarmInfo& status,
         Await await)
      : timeline_(timeline),
        scenario_(scenario),
        farm_(farm),
        status_(status),
        await_(std::move(await)) {}

  // It has a few megabytes, and the farm must hold it.
  static const ToyScene& scene();
  // A frame of it that is cheap to trace, and counts as about a megabyte for each row of tiles.
  static pb::ApiRequest frame(const std::string& key, const std::string& artist, uint32_t rows);

  // Throws Violation.
  void play();

 private:
  std::vector<Machine*> workers() { return farm_.remaining(Machine::Role::kWorker); }
  void await(Duration limit, const std::function<std::string()>& awaited);
  void await_repairs();
  void pass(Duration time);
  pb::ApiResponse ask(const pb::ApiRequest& request);
  void set_paused(uint32_t job, bool paused);
  void resume_all();
  void set_pace(Duration compute_time);

  void shrink(Machine& worker, uint64_t beside = 0);
  void shrink_disks();
  void queue_frames();
  void strike();
  void scale_to_zero();
  void give_notice(Machine& worker);
  void squeeze();
  void drain(Machine& worker);
  void await_all_jobs();
  Duration time_to_make_room() const;
  void finish();

  Timeline& timeline_;
  RandomStream random_ = timeline_.story_stream("crunch");
  const Scenario& scenario_;
  Farm& farm_;
  const pb::FarmInfo& status_;
  const Await await_;
  Client client_{timeline_, farm_, "crunch", [](const Exchange&) {}};
  uint32_t submits_ = 0;
  std::vector<uint32_t> paused_;
};

}  // namespace ferry::simulator
