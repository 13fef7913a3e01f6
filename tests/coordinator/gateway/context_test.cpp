#include "coordinator/gateway/context.h"

#include <gmock/gmock.h>

#include "coordinator/candidate.h"
#include "protocol/wire/blob_transfer.h"

namespace ferry::testing {
namespace {

// A gateway that sends chunks to one worker, whose first chunk has just been answered.
class ChunksInFlight : public ::testing::Test {
 protected:
  ChunksInFlight() {
    send_chunk();
    world_.run_for(10ms);
  }

  void send_chunk() {
    pb::Request request;
    request.mutable_write_blob();
    gateway_.send_chunk("worker", request,
                        [this](const pb::Response& answer) { errors_.push_back(answer.error()); });
  }
  void serve(const pb::Request& request, const Endpoint::Respond& respond) {
    if (is_mute_) return;
    process_.after(request.has_ping() ? Duration{} : writing_time_, [respond] { respond({}); });
  }

  World world_;
  bool is_mute_ = false;
  Duration writing_time_{};
  std::vector<std::string> errors_;  // One for each chunk that has ended.
  simulator::Process process_{world_.timeline, world_.hardware, 0, [](const std::string&) {}};
  simulator::SimulatedTransport workers_port_{world_.timeline, world_.network, process_, "worker"};
  Endpoint worker_{
      process_, workers_port_, {.on_request = std::bind_front(&ChunksInFlight::serve, this)}};
  simulator::SimulatedTransport port_{world_.timeline, world_.network, process_, "gateway"};
  GatewayContext gateway_{process_, port_, {}};
};

TEST_F(ChunksInFlight, FailWithAPingEvenIfTheWorkerFellSilentJustAfterTheLastOne) {
  is_mute_ = true;
  send_chunk();
  world_.run_for(kCallTimeout + 1s);
  EXPECT_THAT(errors_, ::testing::ElementsAre("", ::testing::Ne("")));
}

TEST_F(ChunksInFlight, AreWaitedForWhileTheWorkerAnswersPings) {
  writing_time_ = kChunkTimeout - 1s;
  send_chunk();
  world_.run_for(kChunkTimeout);
  EXPECT_THAT(errors_, ::testing::ElementsAre("", ""));
}

}  // namespace
}  // namespace ferry::testing
