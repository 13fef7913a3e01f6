#include "client/farm_client.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/error.h"
#include "client/farm_address.h"
#include "net/web/server.h"
#include "protocol/api/http_api.h"
#include "protocol/terms.h"
#include "support/fake_coordinator.h"

namespace ferry {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kNobody = "http://127.0.0.1:1";

pb::ApiResponse lead(const pb::ApiRequest&) {
  pb::ApiResponse response;
  response.mutable_job()->set_job(7);
  return response;
}

FakeCoordinator::Script point_to(const std::string& leader) {
  return [leader](const pb::ApiRequest&) {
    pb::ApiResponse response = api_refusal(pb::ApiResponse::UNAVAILABLE, "it stands by");
    response.set_leader_url(leader);
    return response;
  };
}

uint32_t ask_for_job(FarmClient& farm) {
  pb::ApiRequest request;
  request.mutable_job();
  return farm.call(request).job().job();
}

TEST(FarmClient, GoesRoundAGatewayThatCannotReachAWorker) {
  for (const bool is_leader_cut : {false, true}) {
    const auto gateway = [](bool leads, bool is_cut) {
      return [=](const pb::ApiRequest& request) {
        if (!request.has_upload()) return leads ? lead(request) : *point_to("")(request);
        return is_cut ? api_refusal(pb::ApiResponse::FAILED, "no answer") : pb::ApiResponse();
      };
    };
    FakeCoordinator leader(gateway(true, is_leader_cut));
    FakeCoordinator standby(gateway(false, !is_leader_cut));
    FarmClient farm({{{leader.url(), standby.url()}}});
    pb::ApiRequest upload;
    upload.mutable_upload();
    const auto uploads_at = [](FakeCoordinator& server) {
      return std::ranges::count_if(server.requests(), &pb::ApiRequest::has_upload);
    };
    // A standby is not used until it has answered a probe.
    pb::ApiResponse response;
    while (uploads_at(standby) == 0) response = farm.ask_once(upload);
    EXPECT_EQ(response.status(), pb::ApiResponse::OK);
    for (int i = 0; i < 10; ++i) EXPECT_EQ(farm.ask_once(upload).status(), pb::ApiResponse::OK);
    EXPECT_EQ(uploads_at(standby), is_leader_cut ? 11 : 1);
  }
}

TEST(FarmClient, FollowsAHintAndStaysWithTheLeader) {
  FakeCoordinator unlisted(lead);
  FakeCoordinator standby(point_to(unlisted.url()));
  FarmClient farm({{{kNobody, standby.url()}}});
  for (int i = 0; i < 3; ++i) EXPECT_EQ(ask_for_job(farm), 7);
  EXPECT_EQ(standby.requests().size(), 1);
}

TEST(FarmClient, GivesARemovalTheVersionThatItIsTold) {
  FakeCoordinator leader([](const pb::ApiRequest& request) {
    if (!request.remove().has_version() || request.remove().version() == 7)
      return pb::ApiResponse();
    pb::ApiResponse response = api_refusal(pb::ApiResponse::CONFLICT, "changed");
    response.set_scenes_version(7);
    return response;
  });
  FarmClient farm({{{leader.url()}}});
  pb::ApiRequest request;
  request.mutable_remove()->set_scene("a");
  farm.call(request);
  EXPECT_EQ(leader.requests().back().remove().version(), 7);
}

TEST(FarmClient, DoesNotRepeatAChangeThatMayHaveBeenMade) {
  FakeCoordinator leader([tries = 0](const pb::ApiRequest& request) mutable {
    if (!request.has_tidy() || ++tries > 3) return pb::ApiResponse();
    pb::ApiResponse response = api_refusal(pb::ApiResponse::CONFLICT, "changed");
    response.set_scenes_version(tries);
    response.set_may_have_been_made(tries != 2);
    return response;
  });
  FarmClient farm({{{leader.url()}}});
  pb::ApiRequest request;
  request.mutable_tidy();
  EXPECT_THROW(farm.call(request), RefusedForNow);
  std::set<uint64_t> keys;
  for (const pb::ApiRequest& sent : leader.requests()) {
    if (sent.has_tidy()) keys.insert(sent.tidy().change_key());
  }
  EXPECT_THAT(keys, ElementsAre(testing::Ne(0)));
  EXPECT_EQ(leader.requests().back().tidy().version(), 2);
}

TEST(FarmClient, GivesTheFarmsReasonForRefusingAShot) {
  const pb::ApiResponse refusal = api_refusal(pb::ApiResponse::BAD_INPUT, "unknown key far_clip");
  pb::ApiRequest request;
  request.mutable_submit();
  const auto answer_of = [&](const std::string& url) {
    return FarmClient({{{url}}}).ask(request).message();
  };
  FakeCoordinator present([&](const pb::ApiRequest&) { return refusal; });
  EXPECT_EQ(answer_of(present.url()), refusal.message());
  request.mutable_submit()->mutable_shot()->resize(2 * kMaxSubmittedShotBytes + 1, ' ');
  EXPECT_THAT(answer_of(present.url()), HasSubstr("the body is over"));
}

TEST(FarmClient, IsNotTrappedByAStaleHint) {
  FakeCoordinator leader(lead);
  FakeCoordinator standby(point_to(kNobody));
  FarmClient farm({{{kNobody, standby.url(), leader.url()}}, FarmClient::Seconds(60)});
  EXPECT_EQ(ask_for_job(farm), 7);
}

TEST(FarmClient, DoesNotStartWithAFrozenCoordinator) {
  FakeCoordinator frozen([](const pb::ApiRequest&) { return std::nullopt; });
  FakeCoordinator leader(lead);
  FarmClient farm({{{frozen.url(), leader.url()}}});
  EXPECT_EQ(ask_for_job(farm), 7);
  for (const pb::ApiRequest& request : frozen.requests()) EXPECT_TRUE(request.has_leader());
}

TEST(FarmClient, LeavesALeaderThatFreezesOnceAProbeFails) {
  FakeCoordinator frozen([](const pb::ApiRequest&) { return std::nullopt; });
  FakeCoordinator successor([&](const pb::ApiRequest& request) {
    return frozen.requests().empty() ? point_to(frozen.url())(request) : lead(request);
  });
  FarmClient farm({{{successor.url()}}});
  EXPECT_EQ(ask_for_job(farm), 7);
  EXPECT_EQ(frozen.requests().size(), 2) << "the request, and one probe";
}

TEST(FarmClient, LearnsToWaitForALeaderThatIsSlowAtEverything) {
  using namespace std::chrono_literals;
  std::vector<std::jthread> answers;
  std::mutex mutex;
  const HttpServer slow({"127.0.0.1", 0}, {}, [&](const pb::ApiRequest& request, auto answer) {
    const std::lock_guard lock(mutex);
    answers.emplace_back([request, answer] {
      std::this_thread::sleep_for(request.has_leader() ? 2500ms : 3500ms);
      answer(lead(request));
    });
  });
  FarmClient farm({{{fmt::format("http://127.0.0.1:{}", slow.port())}}, FarmClient::Seconds(60)});
  EXPECT_EQ(ask_for_job(farm), 7);
}

TEST(FarmClient, GivesUpOnALeaderThatAnswersOnlyItsProbes) {
  using namespace std::chrono_literals;
  FakeCoordinator leader([tries = 0](const pb::ApiRequest& request) mutable {
    return request.has_leader() || ++tries > 1 ? std::optional(lead(request)) : std::nullopt;
  });
  FarmClient farm({.farm = {{leader.url()}}, .patience = 500ms, .grace = 1s});
  EXPECT_THROW(ask_for_job(farm), RefusedForNow);
}

TEST(FarmClient, GivesUpAQuestionWhenItsPatienceEndsButHearsOfAChange) {
  using namespace std::chrono_literals;
  FakeCoordinator silent([](const pb::ApiRequest& request) {
    return request.has_leader() ? std::optional(lead(request)) : std::nullopt;
  });
  FarmClient farm({.farm = {{silent.url()}}, .patience = 1s, .grace = 1h});
  const auto start = FarmClient::Clock::now();
  EXPECT_THROW(ask_for_job(farm), RefusedForNow);
  EXPECT_LT(FarmClient::Clock::now() - start, 28s);

  FakeCoordinator late([](const pb::ApiRequest& request) {
    if (request.has_cancel()) std::this_thread::sleep_for(2500ms);
    return lead(request);
  });
  pb::ApiRequest change;
  change.mutable_cancel()->set_job(7);
  EXPECT_NO_THROW(FarmClient({.farm = {{late.url()}}, .patience = 0s}).call(change));
}

TEST(FarmClient, WaitsPastItsPatienceForALeaderThatIsOnlyLate) {
  using namespace std::chrono_literals;
  FakeCoordinator leader([](const pb::ApiRequest& request) {
    std::this_thread::sleep_for(300ms);
    return lead(request);
  });
  FarmClient farm({.farm = {{leader.url()}}, .patience = 0s});
  EXPECT_EQ(ask_for_job(farm), 7);
}

TEST(FarmClient, ItsThreadsShareOneProbe) {
  FakeCoordinator frozen([](const pb::ApiRequest&) { return std::nullopt; });
  FarmClient farm({{{frozen.url()}}});
  pb::ApiRequest request;
  request.mutable_job();
  std::vector<std::jthread> threads(32);
  for (std::jthread& thread : threads) thread = std::jthread([&] { farm.ask_once(request); });
  threads.clear();
  EXPECT_LT(std::ranges::count_if(frozen.requests(), &pb::ApiRequest::has_leader), 8);
}

pb::ApiRequest bulk_request() {
  pb::ApiRequest request;
  request.mutable_tiles()->set_job(7);
  return request;
}

size_t bulk_requests_at(FakeCoordinator& coordinator) {
  return std::ranges::count_if(coordinator.requests(), is_for_a_gateway);
}

TEST(FarmClient, SendsBulkDataThroughAStandbyUntilThatFails) {
  std::atomic<bool> standby_works = true;
  FakeCoordinator leader(lead);
  FakeCoordinator standby([&](const pb::ApiRequest& request) {
    return is_for_a_gateway(request) && standby_works ? lead(request) : point_to("")(request);
  });
  FarmClient farm({{{leader.url(), standby.url()}}});
  while (bulk_requests_at(standby) == 0) farm.call(bulk_request());
  const size_t before = bulk_requests_at(leader);
  for (int i = 0; i < 5; ++i) farm.call(bulk_request());
  EXPECT_EQ(bulk_requests_at(leader), before);

  standby_works = false;
  farm.call(bulk_request());
  EXPECT_EQ(bulk_requests_at(leader), before + 1);
}

TEST(FarmClient, SendsNoBulkDataToAFrozenStandby) {
  FakeCoordinator leader(lead);
  FakeCoordinator frozen([](const pb::ApiRequest&) { return std::nullopt; });
  FarmClient farm({{{leader.url(), frozen.url()}}});
  while (frozen.requests().empty()) farm.call(bulk_request());
  farm.call(bulk_request());
  EXPECT_EQ(bulk_requests_at(frozen), 0);
}

TEST(FarmClient, GivesUpWithWhatEachCoordinatorSaid) {
  FakeCoordinator standby(point_to(""));
  FarmClient farm({{{standby.url(), kNobody}}, FarmClient::Seconds(0)});
  EXPECT_THAT(
      [&] { ask_for_job(farm); },
      ThrowsMessage<RefusedForNow>(AllOf(HasSubstr("stands by"), HasSubstr("cannot connect"))));
}

TEST(FarmClient, TheLeadersRefusalIsNotRetried) {
  FakeCoordinator leader([](const pb::ApiRequest&) {
    return api_refusal(pb::ApiResponse::REFUSED_FOR_NOW, "the queue is full");
  });
  FarmClient farm({{{leader.url()}}});
  EXPECT_THROW(ask_for_job(farm), RefusedForNow);
  EXPECT_EQ(leader.requests().size(), 1);
}

TEST(FarmAddress, TakesAListOfUrls) {
  EXPECT_THAT(FarmAddress::find("http://a:1/,http://[::1]:2").coordinators,
              ElementsAre("http://a:1", "http://[::1]:2"));
  for (const char* bad : {"ftp://a:1", "http://a:1/v1", "http://a:1,b", "no/such/farm.json"}) {
    EXPECT_THROW(FarmAddress::find(bad), BadInput) << bad;
  }
}

}  // namespace
}  // namespace ferry
