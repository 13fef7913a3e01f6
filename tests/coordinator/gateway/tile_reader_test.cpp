#include "coordinator/gateway/tile_reader.h"

#include <gtest/gtest.h>

#include "protocol/terms.h"
#include "protocol/wire/test_node.h"
#include "support/real_loop.h"

namespace ferry::testing {
namespace {

constexpr size_t kCrowd = 40;

class TileReaderTest : public ::testing::Test {
 protected:
  TileReaderTest() {
    keeper.serve = [this](const pb::Request&, const Endpoint::Respond& respond) {
      asked.push_back(respond);
    };
    pb::ReadTiles request;
    for (int tile = 0; tile < kMaxTilesPerRequest; ++tile) request.add_tiles(tile);
    for (size_t i = 0; i < kCrowd; ++i) {
      reader.read(keeper.address(), request, 1h,
                  [this](const pb::Response& response) { errors.push_back(response.error()); });
    }
  }

  AsioRuntime runtime{"test", 1};
  TestNode leader{runtime};
  TestNode keeper{runtime};
  TileReader reader{leader.endpoint};
  std::vector<Endpoint::Respond> asked;
  std::vector<std::string> errors;
};

TEST_F(TileReaderTest, ACrowdReachesAKeeperAFewAtATime) {
  for (size_t answered = 0; answered < kCrowd; ++answered) {
    ASSERT_TRUE(run_until(runtime, [&] { return asked.size() > answered; }));
    EXPECT_LE(asked.size() - answered, 3);
    asked[answered]({});
  }
  ASSERT_TRUE(run_until(runtime, [&] { return errors.size() == kCrowd; }));
  EXPECT_EQ(errors, std::vector<std::string>(kCrowd));
}

TEST_F(TileReaderTest, NobodyGoesOnWaitingForAKeeperThatFailed) {
  ASSERT_TRUE(run_until(runtime, [&] { return asked.size() == 3; }));
  for (const Endpoint::Respond& respond : asked) respond(error_response("no"));
  ASSERT_TRUE(run_until(runtime, [&] { return errors.size() == kCrowd; }));
  EXPECT_EQ(errors, std::vector<std::string>(kCrowd, "no"));
  EXPECT_EQ(asked.size(), 3);
}

}  // namespace
}  // namespace ferry::testing
