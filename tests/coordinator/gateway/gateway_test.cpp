#include "coordinator/gateway/gateway.h"

#include <gtest/gtest.h>

#include "coordinator/candidate.h"
#include "protocol/terms.h"
#include "render/film/film_layout.h"
#include "shading/shot/shot_json.h"
#include "store/tile_state.h"

namespace ferry::testing {
namespace {

// Answers every call by one function, in simulated time.
struct Node {
  Node(World& world, const Address& name, const std::function<pb::Response()>& answer)
      : process(world.timeline, world.hardware, 0, [](const std::string&) {}),
        transport(world.timeline, world.network, process, name),
        endpoint(process, transport,
                 {.on_request = [answer](const pb::Request&, const Endpoint::Respond& respond) {
                   respond(answer());
                 }}) {}

  simulator::Process process;
  simulator::SimulatedTransport transport;
  Endpoint endpoint;
};

pb::Response tile_on_both_keepers() {
  pb::Response response;
  pb::TileLocations::Tile& tile = *response.mutable_gateway()->mutable_tiles()->add_tiles();
  tile.set_samples(4);
  tile.add_holders("first");
  tile.add_holders("second");
  return response;
}

pb::Response pixels() {
  pb::Response response;
  response.add_pixels()->set_samples(4);
  return response;
}

class GatewayTest : public ::testing::Test {
 protected:
  GatewayTest() { gateway.set_leader("leader"); }

  void ask_for_the_tile() {
    pb::ApiRequest request;
    request.mutable_pixels()->add_tiles(0);
    gateway.handle(request, [this](const pb::ApiResponse& answer) { answers.push_back(answer); });
  }

  World world;
  Node leader{world, "leader", tile_on_both_keepers};
  Node first{world, "first", pixels};
  Node second{world, "second", pixels};
  simulator::Process process{world.timeline, world.hardware, 0, [](const std::string&) {}};
  simulator::SimulatedTransport transport{world.timeline, world.network, process, "gateway"};
  Gateway gateway{process, transport};
  std::vector<pb::ApiResponse> answers;
};

TEST_F(GatewayTest, ASilentKeeperCostsHalfASecondEvenBeforeTheLeaderKnows) {
  world.network.powered_off.insert("first");
  ask_for_the_tile();
  world.run_for(500ms);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].pixels_size(), 1);
}

TEST_F(GatewayTest, AHolderOfABlobThatIsKnownToBeSilentIsAskedLast) {
  const Node other_leader(world, "other leader", [] {
    pb::Response response;
    for (const char* holder : {"first", "second"}) response.mutable_gateway()->add_sources(holder);
    return response;
  });
  gateway.set_leader("other leader");
  first.process.pause();
  world.run_for(20s);
  pb::ApiRequest request;
  request.mutable_download()->set_id(BlobId{}.hex());
  gateway.handle(request, [this](const pb::ApiResponse& answer) { answers.push_back(answer); });
  world.run_for(100ms);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].status(), pb::ApiResponse::OK);
}

TEST_F(GatewayTest, KeepersThatAreOnlySlowAreWaitedFor) {
  first.process.pause();
  second.process.pause();
  ask_for_the_tile();
  world.run_for(2s);
  second.process.resume();
  world.run_for(100ms);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].pixels_size(), 1);
}

TEST_F(GatewayTest, AKeeperThatTakesFiveSecondsOverEveryReadIsWaitedFor) {
  simulator::SimulatedTransport line{world.timeline, world.network, first.process, "slow"};
  const auto answer_late = [&](const pb::Request&, const Endpoint::Respond& respond) {
    first.process.after(5s, [respond] { respond(pixels()); });
  };
  const Endpoint keeper(first.process, line, {.on_request = answer_late});
  const Node other_leader(world, "other leader", [] {
    pb::Response response;
    response.mutable_gateway()->mutable_tiles()->add_tiles()->add_holders("slow");
    return response;
  });
  gateway.set_leader("other leader");
  ask_for_the_tile();
  world.run_for(30s);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].pixels_size(), 1);
}

TEST_F(GatewayTest, ItAnswersOnceWhenNoKeeperDoes) {
  world.network.powered_off = {"first", "second"};
  ask_for_the_tile();
  world.run_for(60s);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].status(), pb::ApiResponse::UNAVAILABLE);
}

TEST_F(GatewayTest, AsksAgainForAsLongAsAKeeperGivesSomeAndHasMore) {
  constexpr uint32_t kTiles = 20;
  uint32_t given = 0;
  const Node keeper(world, "keeper", [&] {
    pb::Response response;
    response.add_pixels()->set_tile(given++);
    response.set_tiles_left(kTiles - given);
    return response;
  });
  const Node other_leader(world, "other leader", [&] {
    pb::Response response;
    for (uint32_t number = given; number < kTiles; ++number) {
      pb::TileLocations::Tile& tile = *response.mutable_gateway()->mutable_tiles()->add_tiles();
      tile.set_tile(number);
      tile.add_holders("keeper");
    }
    return response;
  });
  gateway.set_leader("other leader");
  ask_for_the_tile();
  world.run_for(20s);
  ASSERT_EQ(answers.size(), 1);
  EXPECT_EQ(answers[0].pixels_size(), kTiles);
}

// A band of 40 tiles, whose keeper gives one every two seconds.
class SlowBand : public GatewayTest {
 protected:
  static constexpr uint32_t kTiles = 40;

  // Repeats the request a second after each refusal, as the page does.
  bool fetch() {
    gateway.set_leader("band's leader");
    pb::ApiRequest request;
    request.mutable_band();
    for (size_t tries = 1; tries <= 6; ++tries) {
      gateway.handle(request, [this](const pb::ApiResponse& answer) { answers.push_back(answer); });
      while (answers.size() < tries) world.run_for(100ms);
      if (answers.back().status() == pb::ApiResponse::OK) return true;
      world.run_for(1s);
    }
    return false;
  }

  void locate(const pb::Request& request, const Endpoint::Respond& respond) const {
    pb::Response response;
    pb::TileLocations& job = *response.mutable_gateway()->mutable_tiles();
    job.set_bare_shot(shot_to_json(shot));
    job.mutable_index()->set_id(BlobId{}.hex());
    for (const uint32_t number : request.gateway().locate_tiles().tiles()) {
      pb::TileLocations::Tile& tile = *job.add_tiles();
      tile.set_tile(number);
      tile.set_samples(recorded);
      tile.add_holders("slow");
    }
    respond(response);
  }

  void read(const pb::Request& request, const Endpoint::Respond& respond) {
    const uint32_t tile = request.read_tiles().tiles(0);
    const TileSums sums(film_tiles(shot.window()).rect(tile), FilmLayout(shot));
    pb::Response response;
    response.add_states(std::string(text_of(encode_tile_state({0, tile, recorded}, sums))));
    response.set_tiles_left(static_cast<uint32_t>(request.read_tiles().tiles_size() - 1));
    first.process.after(2s, [respond, response] { respond(response); });
  }

  const Shot shot{.width = kTiles * kTileSide, .height = 1, .samples = 4};
  uint32_t recorded = 4;
  simulator::SimulatedTransport to_leader{world.timeline, world.network, leader.process,
                                          "band's leader"};
  simulator::SimulatedTransport to_keeper{world.timeline, world.network, first.process, "slow"};
  Endpoint locator{
      leader.process, to_leader, {.on_request = std::bind_front(&SlowBand::locate, this)}};
  Endpoint keeper{first.process, to_keeper, {.on_request = std::bind_front(&SlowBand::read, this)}};
};

TEST_F(SlowBand, ComesToARepeatOfItsRequest) {
  ASSERT_TRUE(fetch());
  EXPECT_GT(answers.size(), 3);
  EXPECT_FALSE(answers.back().exr().empty());
}

TEST_F(SlowBand, IsNotGivenToARepeatIfTheJobMayHaveGoneOnSince) {
  recorded = 2;
  EXPECT_FALSE(fetch());
}

TEST_F(GatewayTest, DropsLargeAnswersThatPileUpButNotTheFirst) {
  constexpr size_t kRequests = 100;
  const Node keeper(world, "keeper", [] {
    pb::Response response = pixels();
    response.mutable_pixels(0)->mutable_data()->resize(3 * kMegabyte);
    return response;
  });
  const Node other_leader(world, "other leader", [] {
    pb::Response response;
    for (uint32_t number = 0; const char* holder : {"keeper", "second"}) {
      pb::TileLocations::Tile& tile = *response.mutable_gateway()->mutable_tiles()->add_tiles();
      tile.set_tile(number++);
      tile.add_holders(holder);
    }
    return response;
  });
  gateway.set_leader("other leader");
  second.process.pause();
  std::vector<size_t> dropped;
  for (size_t number = 0; number < kRequests; ++number) {
    pb::ApiRequest request;
    request.mutable_pixels();
    gateway.handle(request, [&dropped, number](const pb::ApiResponse& answer) {
      if (answer.status() == pb::ApiResponse::UNAVAILABLE) dropped.push_back(number);
    });
    world.run_for(50ms);
  }
  EXPECT_GE(dropped.size(), kRequests - 192 / 3);
  EXPECT_EQ(std::ranges::count(dropped, 0), 0);
}

}  // namespace
}  // namespace ferry::testing
