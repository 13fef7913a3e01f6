#include "coordinator/coordinator.h"

#include <gtest/gtest.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

// A coordinator that leads, and a worker of which it hears only what the test sends.
class Rivals : public ::testing::Test {
 protected:
  Rivals() { world_.run_for(5s); }

  uint64_t term() {
    pb::ApiRequest request;
    request.mutable_coordinator();
    uint64_t led = 0;
    coordinator_.handle(request,
                        [&](const pb::ApiResponse& answer) { led = answer.coordinator().term(); });
    world_.run_for(1s);
    return led;
  }

  void hear_of_the_first_term_under(uint64_t leadership) {
    pb::Envelope notice;
    notice.mutable_heartbeat()->set_term(1);
    notice.mutable_heartbeat()->set_leadership(leadership);
    worker_.notify("leader", notice);
    world_.run_for(1s);
  }

  World world_;
  simulator::Process process_{world_.timeline, world_.hardware, 0, [](const std::string&) {}};
  simulator::SimulatedMetadata etcd_{world_.timeline, world_.network, world_.etcd, process_,
                                     "leader"};
  simulator::SimulatedTransport leaders_{world_.timeline, world_.network, process_, "leader"};
  simulator::SimulatedTransport workers_{world_.timeline, world_.network, process_, "worker"};
  Coordinator coordinator_{
      {.name = "leader", .url = "http://leader", .address = "leader"}, process_, leaders_, etcd_};
  Endpoint worker_{process_, workers_, {.on_notice = [](const pb::Envelope&) {}}};
};

TEST_F(Rivals, ALeaderResignsIfAWorkerFollowsAnotherInItsTerm) {
  ASSERT_EQ(term(), 1);
  hear_of_the_first_term_under(7);
  EXPECT_NE(term(), 1);
}

}  // namespace
}  // namespace ferry::testing
