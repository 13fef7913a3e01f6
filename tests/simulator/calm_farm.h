#pragma once

#include <gtest/gtest.h>

#include "simulator/artist.h"
#include "simulator/farm.h"

namespace ferry::simulator {

// The real roles, with four workers, and no faults but those that a test makes.
class CalmWorld {
 protected:
  CalmWorld(const Scenario& chosen, uint64_t timing)
      : scenario_(chosen), timeline_(1, false, timing) {
    run_for(5s);
  }

  static Scenario scenario() {
    Scenario calm = Variation{.workers = 4, .faults = "none", .memory = 64 * kMegabyte}.scenario();
    calm.workers_per_domain = 1;
    calm.compute_time = 20ms;
    calm.replica_percent = 0;
    calm.relays = false;
    return calm;
  }

  void run_for(Duration duration) { timeline_.run_for(duration); }
  bool run_until(const std::function<bool()>& condition, Duration limit) {
    return timeline_.run_until(condition, limit, 10ms);
  }

  // Orders the next of the fixed frames.
  Artist& order(const ToyScene& scene = toy_scenes().front()) {
    const size_t number = orders_.size();
    return place(orders_.emplace_back(fmt::format("ann/{}", number), scene, number));
  }
  Artist& place(Order& order) {
    Artist& artist =
        artists_.emplace_back(timeline_, farm_, order, false, [this](const Exchange& seen) {
          if (seen.job() != nullptr) job_ = *seen.job();
          if (seen.request.has_push() && seen.response.status() == pb::ApiResponse::REFUSED_FOR_NOW)
            ++refused_pushes_;
          if (seen.request.has_upload()) {
            longest_upload_ = std::max<Duration>(longest_upload_, timeline_.now() - seen.asked);
            if (!seen.is_ok()) ++failed_uploads_;
          }
          EXPECT_NE(seen.response.status(), pb::ApiResponse::BAD_INPUT) << seen.response.message();
        });
    artist.never_cancel();
    artist.begin();
    return artist;
  }
  bool finishes(const Artist& artist, Duration limit) {
    return run_until([&] { return artist.is_satisfied(); }, limit) &&
           job_.state() == pb::JobInfo::DONE;
  }

  Machine& worker(size_t index) { return *farm_.remaining(Machine::Role::kWorker)[index]; }
  void restart(Machine& machine) {
    farm_.crash(machine, Farm::Crash::kKill);
    farm_.start(machine);
  }
  void restart_coordinators(const std::function<void()>& meanwhile) {
    const std::vector<Machine*> all = farm_.remaining(Machine::Role::kCoordinator);
    for (Machine* machine : all) farm_.crash(*machine, Farm::Crash::kKill);
    run_for(1s);
    meanwhile();
    for (Machine* machine : all) farm_.start(*machine);
    run_for(10s);
  }
  pb::ApiResponse ask(const pb::ApiRequest& request) {
    std::optional<pb::ApiResponse> answer;
    while (!answer) {
      bool is_over = false;
      operator_.ask(nullptr, request, [&](const Exchange& exchange) {
        if (exchange.is_ok()) answer = exchange.response;
        is_over = true;
      });
      while (!is_over) timeline_.step();
    }
    return *answer;
  }
  pb::FarmInfo ask_about_the_farm() {
    pb::ApiRequest request;
    request.mutable_farm();
    return ask(request).farm();
  }
  void forget(const Machine& machine) { change(machine, pb::WorkerChange::FORGET); }
  pb::WorkerInfo change(const Machine& machine, pb::WorkerChange::Action action) {
    const pb::FarmInfo farm = ask_about_the_farm();
    pb::ApiRequest request;
    pb::WorkerChange& change = *request.mutable_change_worker();
    change.set_worker(machine.name);
    change.set_version(
        std::ranges::find(farm.workers(), machine.name, &pb::WorkerInfo::name)->version());
    change.set_action(action);
    return ask(request).worker();
  }

  const Scenario scenario_;
  Sightings sightings_;
  Timeline timeline_;
  Farm farm_{timeline_, scenario_, sightings_};
  Client operator_{timeline_, farm_, "operator", [](const Exchange&) {}};
  std::deque<Order> orders_;
  std::deque<Artist> artists_;
  pb::JobInfo job_;  // As an artist last saw it.
  int refused_pushes_ = 0;
  int failed_uploads_ = 0;
  Duration longest_upload_{};
};

class CalmFarm : public ::testing::Test, protected CalmWorld {
 protected:
  explicit CalmFarm(const Scenario& chosen = scenario()) : CalmWorld(chosen, 0) {}
};

}  // namespace ferry::simulator
