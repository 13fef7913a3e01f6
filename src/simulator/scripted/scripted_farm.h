#pragma once

#include "coordinator/gateway/gateway.h"
#include "simulator/scripted/metered_coordinator.h"
#include "simulator/scripted/scripted_worker.h"

namespace ferry::simulator {

// Two real coordinators and any number of scripted workers, on simulated time. It is for measuring
// and bounding the leader's work on a farm much larger than the real roles could be simulated at.
class ScriptedFarm {
 public:
  struct Frame {
    uint32_t width = 3840;
    uint32_t height = 2160;
    uint32_t samples = 256;
    std::string_view scene = "harbor";
  };

  // Each machine has two workers.
  explicit ScriptedFarm(uint32_t workers, bool verbose = false);

  // Returns when the scene is held.
  void generate_harbor(const std::string& name, uint64_t bytes, uint64_t triangles,
                       uint32_t textures_per_region);
  // As if they had been rendered, each tile with two copies. The coordinators are started afresh.
  void add_finished_jobs(uint32_t count, Frame frame);
  // Each by another artist. Returns the last one's number.
  uint32_t submit(uint32_t count, Frame frame);
  // How fast the whole farm finishes units.
  void set_units_per_second(double units);

  void add_worker();
  // These two go silent, as machines do that lose power.
  void power_off_worker(size_t index);
  void power_off_leader();
  // Starts another coordinator in place of any that is off.
  void replace_coordinators();

  void run_for(Duration duration);
  // False if the time ran out first. The condition is tested once each `step`.
  bool run_until(const std::function<bool()>& condition, Duration limit, Duration step = 100ms);
  Time now() const { return timeline_.now(); }
  // Tries the coordinators in turn until one answers.
  pb::ApiResponse ask(const pb::ApiRequest& request);
  pb::JobInfo job(uint32_t number);
  pb::FarmInfo status();
  // Null while none leads.
  MeteredCoordinator* leader();

  // Of all the coordinators together, since the last call.
  LoopCost take_cost() { return std::exchange(cost_, {}); }
  // The finished jobs that have a tile with fewer than two copies on running workers.
  size_t count_images_short_of_copies() const;
  // Null where a worker is off.
  const std::vector<std::unique_ptr<ScriptedWorker>>& workers() const { return workers_; }
  Network& network() { return network_; }

 private:
  pb::SubmitRequest order(Frame frame);
  void push(const std::string& name, const Bytes& index);

  Timeline timeline_;
  Network network_;
  MetadataCluster etcd_;
  LoopCost cost_;
  Script script_;
  // A gateway has a loop of its own, so its work is no part of the leader's cost.
  Hardware gateway_hardware_;
  Process gateway_process_{timeline_, gateway_hardware_, 0, [](const std::string&) {}};
  SimulatedTransport gateway_transport_{timeline_, network_, gateway_process_, "gateway"};
  Gateway gateway_{gateway_process_, gateway_transport_};
  std::array<std::unique_ptr<MeteredCoordinator>, 2> coordinators_;
  std::vector<std::unique_ptr<ScriptedWorker>> workers_;
  uint32_t finished_tiles_ = 0;
  uint32_t orders_ = 0;
};

}  // namespace ferry::simulator
