#include "protocol/wire/endpoint.h"

#include <gmock/gmock.h>

#include "net/framing.h"
#include "store/byte_stream.h"
#include "support/noise.h"
#include "support/real_loop.h"
#include "support/stranger.h"
#include "test_node.h"

namespace ferry::testing {
namespace {

using ::testing::HasSubstr;

class EndpointTest : public ::testing::Test {
 protected:
  EndpointTest() {
    caller.serve = server.serve = [this](const pb::Request&, const Endpoint::Respond& respond) {
      unanswered.push_back(respond);
    };
  }

  void call(const Address& to, Duration timeout = 1h) {
    const size_t number = calls++;
    caller.endpoint.call(to, {}, timeout, [this, number](const pb::Response& response) {
      EXPECT_TRUE(replies.emplace(number, response).second) << "a second reply";
    });
    EXPECT_FALSE(replies.contains(number));
  }
  bool all_arrive() {
    return run_until(runtime, [&] { return unanswered.size() == calls; });
  }
  bool all_end() {
    return run_until(runtime, [&] { return replies.size() == calls; });
  }

  AsioRuntime runtime{"test", 1};
  TestNode caller{runtime};
  TestNode server{runtime};
  size_t calls = 0;
  std::vector<Endpoint::Respond> unanswered;
  std::map<size_t, pb::Response> replies;
};

TEST_F(EndpointTest, MatchesRepliesToCallsInAnyOrderEvenToItself) {
  for (const TestNode* node : {&server, &server, &caller}) {
    call(node->address());
    ASSERT_TRUE(all_arrive());
  }
  for (const size_t i : {1, 2, 1, 0}) unanswered[i](data_response(bytes_of(std::to_string(i))));
  ASSERT_TRUE(all_end());
  for (const auto& [number, reply] : replies) EXPECT_EQ(reply.data(), std::to_string(number));
}

TEST_F(EndpointTest, ACallTimesOutAndItsLateReplyIsDropped) {
  call(server.address(), 1ms);
  ASSERT_TRUE(all_end() && all_arrive());
  EXPECT_THAT(replies[0].error(), HasSubstr("in time"));
  unanswered[0]({});
  server.endpoint.notify(caller.address(), {});
  EXPECT_TRUE(run_until(runtime, [&] { return !caller.notices.empty(); }));
}

TEST_F(EndpointTest, ACallFailsWithItsConnectionAndNoOtherDoes) {
  std::optional<TestNode> doomed(runtime);
  doomed->serve = server.serve;
  call(doomed->address());
  call(server.address());
  ASSERT_TRUE(all_arrive());
  doomed.reset();
  ASSERT_TRUE(run_until(runtime, [&] { return !replies.empty(); }));
  EXPECT_THAT(replies[0].error(), HasSubstr("cannot be reached"));
  caller.endpoint.hang_up(server.address());
  EXPECT_FALSE(replies.contains(1));
  ASSERT_TRUE(all_end());
  EXPECT_THAT(replies[1].error(), HasSubstr("is down"));
}

TEST_F(EndpointTest, AHandlersErrorGoesBackToTheCaller) {
  server.serve = [](const pb::Request&, const Endpoint::Respond&) { throw BadInput("no such"); };
  call(server.address());
  ASSERT_TRUE(all_end());
  EXPECT_EQ(replies[0].error(), "no such");
}

TEST_F(EndpointTest, APlanThatIsTooLargeForOneMessageArrivesWholeOrNotAtAll) {
  TcpTransport relay(runtime, {"127.0.0.1", 0}, "127.0.0.1");
  int relayed = 0;
  relay.listen({[&](ByteView message) {
    if (++relayed != 2) relay.send(server.address(), Bytes(message.begin(), message.end()));
  }});
  pb::Envelope notice;
  notice.mutable_plan()->set_padding(std::string(text_of(noise(Transport::kMaxMessageBytes))));
  for (const uint64_t revision : {1, 2}) {
    notice.mutable_plan()->set_revision(revision);
    caller.endpoint.notify(relay.address(), notice);
  }
  ASSERT_TRUE(run_until(runtime, [&] { return !server.notices.empty(); }));
  EXPECT_EQ(server.notices[0].plan().revision(), 2);
  EXPECT_TRUE(server.notices[0].plan().padding() == notice.plan().padding());
}

TEST_F(EndpointTest, DropsAMessageThatWasDamagedAnywhere) {
  TcpTransport relay(runtime, {"127.0.0.1", 0}, "127.0.0.1");
  relay.listen({[&](ByteView message) {
    relay.send(server.address(), Bytes(message.begin(), message.end()));
    for (size_t i = 0; i < message.size(); ++i) {
      Bytes damaged(message.begin(), message.end());
      damaged[i] ^= 1;
      relay.send(server.address(), damaged);
      relay.send(server.address(), Bytes(message.begin(), message.begin() + std::ptrdiff_t(i)));
    }
    relay.send(server.address(), Bytes(message.begin(), message.end()));
  }});
  caller.endpoint.send_batch(relay.address(), noise(5));
  caller.endpoint.notify(relay.address(), {});
  caller.endpoint.send_batch(relay.address(), noise(6));
  ASSERT_TRUE(
      run_until(runtime, [&] { return std::ranges::count(server.batches, noise(6)) >= 2; }));
  EXPECT_EQ(server.batches, (std::vector{noise(5), noise(5), noise(6), noise(6)}));
  ASSERT_EQ(server.notices.size(), 2);
  for (const pb::Envelope& notice : server.notices) EXPECT_EQ(notice.from(), caller.address());
  EXPECT_GT(server.damaged, 0);
}

TEST_F(EndpointTest, AStrangersNoiseIsNoSignOfALoss) {
  Bytes stream(kHello.begin(), kHello.end());
  for (const FrameLength length : {1000, 100}) {
    put(stream, length);
    append(stream, noise(length));
  }
  const File stranger = connect_and_say(HostPort::parse(server.address()).port, text_of(stream));
  EXPECT_TRUE(run_until(runtime, [&] { return server.damaged > 0 || was_closed(stranger); }));
  EXPECT_EQ(server.damaged, 0);
}

TEST_F(EndpointTest, APeerWhoseFirstMessageIsDamagedLearnsOfTheLossAndIsHeardAfterwards) {
  call(server.address());
  caller.transport.disconnect(server.address());
  caller.transport.send(server.address(), noise(100));
  ASSERT_TRUE(all_end());
  EXPECT_THAT(replies[0].error(), HasSubstr("cannot be reached"));
  caller.endpoint.send_batch(server.address(), noise(5));
  EXPECT_TRUE(run_until(runtime, [&] { return !server.batches.empty(); }));
}

}  // namespace
}  // namespace ferry::testing
