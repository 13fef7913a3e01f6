#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "client/farm_client.h"
#include "protocol/api/http_api.h"
#include "protocol/terms.h"
#include "support/fake_coordinator.h"

namespace ferry {
namespace {

using nlohmann::json;
using testing::HasSubstr;

template <typename Message>
Message parsed(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

FakeCoordinator::Script always(const std::string& response) {
  return [response](const pb::ApiRequest&) { return parsed<pb::ApiResponse>(response); };
}

TEST(HttpServer, EveryRequestAndItsAnswerSurviveTheTrip) {
  const std::pair<const char*, const char*> exchanges[] = {
      {R"(upload { worker: 0 chunk { offset: 5 data: "a\0b" } })", ""},
      {"push { name: 'x' version: 0 index { bytes: 3 } }",
       "wanted { worker: 2 } scene { progress: 0.5 }"},
      {"find_baked { bake: 1 keys: 'k' }", "bakers { worker: 2 } outcomes { part: 'p' }"},
      {"bake { worker: 2 work { round: 3 ends: true } }", "outcomes { failure: 'f' }"},
      {"scene { scene: 'a/b c?d%+é' }", "scene { shots { name: 's' } }"},
      {"submit { priority: -1 shot: '{}' }", "job { job: 1 }"},
      {"job { job: 4294967295 }", "job { counts: [1, 2] }"},
      {"cancel { job: 7 }", "job { state: CANCELLED }"},
      {"change { job: 7 paused: false version: 0 }", "job { version: 1 }"},
      {"change_worker { worker: 'a b' action: DRAIN }", "status: CONFLICT"},
      {"tiles { job: 7 tiles: [0, 131071, 3] }", R"(states: ["\377", ""])"},
      {"proofs { job: 7 tiles: 3 layer: 'light_key' step: 2 }", "proofs { samples: 4 }"},
      {"band { job: 7 band: 2 }", "exr: 'v/1'"},
      {"regions { scene: 'a/b' }", "atlas { visits: [0, 9] }"},
      {"explain { job: 7 }", "job { job: 7 } explanation { retried_share: 0.5 }"},
      {"remove { scene: 'ab' name: 'x' jobs: [1, 2] version: 0 }", "scene { removed: true }"},
      {"download { id: 'b' offset: 4 bytes: 8 region: 0 }", "data: 'page'"},
      {"leader {}", ""},
      {"watch { job: 7 etag: 4294967295 }", "job { etag: 1 }"},
      {"pixels { job: 7 tiles: [1, 2] }", "pixels { tile: 2 data: 'z' }"},
      {"denoise { job: 7 worker: 'w' block { side: 2 denoising { draft: true } } }",
       "pixels { tile: 2 }"},
      {"tidy {}", "farm { term: 2 }"},
      {"backups {}", "backups { backup: 'b' farm: 2 }"},
      {"change_backup { backup: 'b-1' action: RESTORE }", "status: CONFLICT"},
      {"farm {}", "farm { workers { up: true } }"},
      {"coordinator {}", "coordinator { term: 3 }"},
      {"job { job: 1 }", "status: REFUSED_FOR_NOW message: 'full'"},
  };
  std::set<int> cases;
  for (const auto& [request_text, response_text] : exchanges) {
    FakeCoordinator server(always(response_text));
    const auto request = parsed<pb::ApiRequest>(request_text);
    EXPECT_EQ(FarmClient({{{server.url()}}}).ask_once(request).DebugString(),
              parsed<pb::ApiResponse>(response_text).DebugString());
    EXPECT_EQ(server.requests().at(0).DebugString(), request.DebugString());
    cases.insert(request.request_case());
  }
  EXPECT_EQ(cases.size(), pb::ApiRequest::descriptor()->oneof_decl(0)->field_count());
}

TEST(HttpServer, SpeaksJsonByDefault) {
  FakeCoordinator server(always("farm { workers { free_bytes: 1 } } job { job: 3 }"));
  httplib::Client http(server.url());
  const json worker = json::parse(http.Get("/v1/farm")->body).at("workers").at(0);
  EXPECT_EQ(worker.at("free_bytes"), "1");
  EXPECT_EQ(worker.at("up"), false);

  const auto submitted = http.Post("/v1/jobs", R"({"request_key": "k"})", "application/json");
  EXPECT_EQ(json::parse(submitted->body).at("job").at("state"), "QUEUED");
  EXPECT_EQ(server.requests().back().submit().request_key(), "k");
}

TEST(HttpServer, StatusesBecomeHttpStatuses) {
  const std::map<std::string, int> codes = {{"BAD_INPUT", 400},
                                            {"NOT_FOUND", 404},
                                            {"REFUSED_FOR_NOW", 429},
                                            {"FAILED", 500},
                                            {"UNAVAILABLE", 503}};
  for (const auto& [status, code] : codes) {
    FakeCoordinator server(always("leader_url: 'u' status: " + status));
    const auto result = httplib::Client(server.url()).Get("/v1/jobs/1");
    EXPECT_EQ(result->status, code);
    EXPECT_EQ(json::parse(result->body), json({{"status", status}, {"leader_url", "u"}}));
  }
}

TEST(HttpServer, WhatIsMalformedNeverReachesTheLeader) {
  FakeCoordinator server(always(""));
  httplib::Client http(server.url());
  http.set_url_encode(false);
  for (const char* target : {"/v1/jobs/x", "/v1/jobs/-1", "/v1/jobs/4294967296", "/v1/farm?a=1",
                             "/v1/jobs/1/tiles?tiles=1,x", "/v1/scenes/%", "/v1/scenes/%zz"}) {
    EXPECT_EQ(http.Get(target)->status, 400) << target;
  }
  EXPECT_EQ(http.Get("/v1/jobs/1/cancel")->status, 404);
  EXPECT_EQ(http.Delete("/v1/jobs/1")->status, 405);
  EXPECT_EQ(http.Post("/v1/jobs", R"({"colour": 1})", "application/json")->status, 400);
  EXPECT_EQ(http.Post("/v1/jobs", "\xff\xff", kProtobufMediaType)->status, 400);

  const std::string bomb = R"({"name": ")" + std::string(kMegabyte, 'a') + R"("})";
  EXPECT_THAT(http.Post("/v1/scenes", bomb, "application/json")->body, HasSubstr("limit"));
  http.set_compress(true);  // Nothing is ever inflated.
  EXPECT_EQ(http.Post("/v1/scenes", bomb, "application/json")->status, 400);
  EXPECT_TRUE(server.requests().empty());
}

TEST(HttpServer, ANameThatIsNotUtf8IsRefusedInWordsThatAClientCanRead) {
  FakeCoordinator server([](const pb::ApiRequest&) {
    return api_refusal(pb::ApiResponse::NOT_FOUND, "there is no caf\xe9");
  });
  FarmClient farm({{{server.url()}}});
  pb::ApiRequest request;
  request.mutable_scene()->set_scene("caf\xe9");
  EXPECT_EQ(farm.ask_once(request).status(), pb::ApiResponse::NOT_FOUND);
  request.mutable_proofs()->set_layer("caf\xe9");
  EXPECT_EQ(farm.ask_once(request).status(), pb::ApiResponse::BAD_INPUT);
}

TEST(HttpServer, ServesThePageWithoutALeader) {
  FakeCoordinator server(always("status: UNAVAILABLE"));
  httplib::Client http(server.url());
  EXPECT_THAT(http.Get("/?left=x")->body, HasSubstr("/page/main.js"));
  const auto script = http.Get("/page/main.js");
  EXPECT_THAT(script->get_header_value("Content-Type"), HasSubstr("text/javascript"));
  EXPECT_THAT(script->get_header_value("Content-Security-Policy"), HasSubstr("default-src 'none'"));
  EXPECT_EQ(http.Get("/page/../CMakeLists.txt")->status, 404);
  EXPECT_TRUE(server.requests().empty());
}

TEST(HttpServer, ShowsAnotherSiteOnlyThatItIsAlive) {
  FakeCoordinator server(always("status: UNAVAILABLE"));
  httplib::Client http(server.url());
  const auto sign = http.Get("/alive");
  EXPECT_EQ(sign->status, 200);
  EXPECT_EQ(sign->body, "");
  EXPECT_FALSE(sign->has_header("Cross-Origin-Resource-Policy"));
  EXPECT_TRUE(http.Get("/alive/more")->has_header("Cross-Origin-Resource-Policy"));
}

TEST(HttpServer, DoesNotShareAPort) {
  const FakeCoordinator first(always(""));
  EXPECT_THROW(HttpServer({"127.0.0.1", static_cast<uint16_t>(first.port())}, {}, {}), Failure);
}

TEST(HttpServer, RefusesAClientOfAnotherVersionAndServesOneThatStatesNone) {
  FakeCoordinator server(always("farm { term: 2 }"));
  httplib::Client http(server.url());
  const auto stating = [&](uint32_t version) {
    return http.Get("/v1/farm", {{"Ferry-API-Version", std::to_string(version)}});
  };
  EXPECT_EQ(stating(kApiVersion)->status, 200);
  EXPECT_EQ(stating(kApiVersion - 1)->status, 400);
  EXPECT_THAT(stating(kApiVersion + 1)->body, HasSubstr("install the farm's version"));
  EXPECT_EQ(http.Get("/v1/farm")->status, 200);
  EXPECT_EQ(http.Get("/v1/farm", {{"Accept", kProtobufMediaType}})->status, 200);
  EXPECT_EQ(server.requests().size(), 3);
}

}  // namespace
}  // namespace ferry
