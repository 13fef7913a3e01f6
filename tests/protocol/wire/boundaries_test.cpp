#include <gmock/gmock.h>

#include "protocol/wire/ray_batch.h"
#include "support/real_loop.h"
#include "test_node.h"

namespace ferry::testing {
namespace {

class Boundaries : public ::testing::Test {
 protected:
  // Returns the error that the call was answered with.
  std::string call(const std::function<void()>& on_reply = [] {}) {
    std::optional<std::string> error;
    caller_.endpoint.call(server_.address(), {}, 1h, [&](const pb::Response& response) {
      error = response.error();
      on_reply();
    });
    EXPECT_TRUE(run_until(runtime_, [&] { return error.has_value(); }));
    return error.value_or("no answer");
  }

  AsioRuntime runtime_{"test", 1};
  TestNode caller_{runtime_};
  TestNode server_{runtime_};
};

TEST_F(Boundaries, ARequestThatThrowsAnythingIsAnswered) {
  server_.serve = [](const auto&, const auto&) { throw std::out_of_range("no such tile"); };
  EXPECT_EQ(call(), "internal error: no such tile");
  server_.serve = [](const auto&, const auto&) { throw std::bad_alloc(); };
  EXPECT_EQ(call(), "out of memory");
}

TEST_F(Boundaries, ANodeOutlivesAnAnswerThatMakesNoSense) {
  server_.serve = [](const auto&, const Endpoint::Respond& respond) { respond({}); };
  EXPECT_EQ(call([] { throw BadInput("a malformed id"); }), "");
  EXPECT_EQ(call([] { throw std::bad_optional_access(); }), "");
}

TEST_F(Boundaries, OffloadedWorkThatThrowsAnythingHasAResult) {
  std::string said;
  runtime_.try_in(
      Runtime::Pool::kCompute, [] { throw std::length_error("too long"); },
      [&](const std::string& error) { said = error; });
  EXPECT_TRUE(run_until(runtime_, [&] { return !said.empty(); }));
  EXPECT_EQ(said, "internal error: too long");
}

TEST(Results, WhoseSplitSampleTakesASumOutOfRangeAreRefused) {
  constexpr Sum kLeast = 1 - (Sum{1} << 120);
  Shot shot{.width = 1, .height = 1};
  shot.clamp = 10;
  SplitSamples samples(IndirectClamp(shot), 1, 0, 2);
  Bytes records;
  put_varints<1>(records, {1 << 1});  // One pixel.
  for (const uint32_t sample : {0, 1}) {
    put_varints<1>(records, {sample + 1});
    put(records, uint16_t{0});
    for (uint32_t i = 0; i < samples.channel_count(); ++i) put_sum(records, kLeast);
  }
  put_varints<1>(records, {0});
  put(records, uint16_t{0});
  put_varints<1>(records, {1});  // All its credit.
  TileSums sums(shot.window(), FilmLayout(shot));
  std::array due{kWholeCredit};
  EXPECT_THAT([&] { add_results(records, 0, sums, due, &samples); },
              ::testing::ThrowsMessage<BadInput>(::testing::StrEq("a sum is out of range")));
}

}  // namespace
}  // namespace ferry::testing
