#pragma once

#include "simulator/farm.h"
#include "simulator/order.h"

namespace ferry::simulator {

// A simulated client's connection to the coordinators, in place of HTTP. Every answer is shown to
// the checkers. If none comes, it reports UNAVAILABLE and turns to another coordinator.
class Client {
 public:
  using Listener = std::function<void(const Exchange&)>;

  Client(Timeline& timeline, Farm& farm, std::string name, Listener witness)
      : timeline_(timeline), farm_(farm), name_(std::move(name)), witness_(std::move(witness)) {}

  const std::string& name() const { return name_; }

  void ask(Order* order, pb::ApiRequest request, Listener listener);
  void switch_coordinator();
  void turn_to(Machine& coordinator) { coordinator_ = &coordinator; }

 private:
  struct Call;

  void seek_the_leader(const std::string& url);
  void hand_over(Machine& machine, const std::shared_ptr<Call>& call);
  void finish(Call& call, pb::ApiResponse response);

  Timeline& timeline_;
  Farm& farm_;
  const std::string name_;
  RandomStream random_ = timeline_.timing_stream("client " + name_);
  Listener witness_;
  Machine* coordinator_ = nullptr;
};

}  // namespace ferry::simulator
