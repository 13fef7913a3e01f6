#pragma once

#include "simulator/client.h"

namespace ferry::simulator {

// Plays an overactive operator. It pauses, resumes and reprioritises jobs, adds workers of other
// sizes, drains and undrains workers, stops those that are drained, and forgets any that are down.
// Many of its requests are delivered again, much later.
class Wrangler {
 public:
  Wrangler(Timeline& timeline, const Scenario& scenario, Farm& farm, std::deque<Order>& orders,
           Sightings& sightings, Client::Listener witness);

  void begin() { look(); }
  // From now on it only resumes what is paused.
  void settle_down() { is_busy_ = false; }
  // A drain that should be over by now, or nothing.
  std::string unfinished_drain() const;

 private:
  void look();
  void change_job(const pb::JobInfo& job);
  void change_worker(const pb::WorkerInfo& worker);
  bool may_forget(const std::string& name);
  void retire(const std::string& name);
  void buy();
  void send(Order* order, const pb::ApiRequest& request);

  Timeline& timeline_;
  RandomStream random_ = timeline_.story_stream("wrangler");
  const Scenario& scenario_;
  Farm& farm_;
  std::deque<Order>& orders_;
  Sightings& sightings_;
  Client client_;
  pb::FarmInfo status_;
  std::set<std::string> forgotten_;
  uint32_t bought_ = 0;
  bool is_busy_ = true;
};

}  // namespace ferry::simulator
