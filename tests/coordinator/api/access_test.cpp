#include "coordinator/api/access.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include "base/hash.h"
#include "base/system/file.h"
#include "client/farm_client.h"
#include "net/authority.h"
#include "net/web/client.h"
#include "support/fake_coordinator.h"
#include "support/temporary_folder.h"

namespace ferry::testing {
namespace {

using ::testing::UnorderedElementsAreArray;

pb::Caller caller(const std::string& name, pb::Caller::Role role) {
  pb::Caller made;
  made.set_name(name);
  made.set_role(role);
  return made;
}

pb::ApiRequest blank_request(const Route& route) {
  pb::ApiRequest request;
  google::protobuf::Message& chosen = *pb::ApiRequest::GetReflection()->MutableMessage(
      &request, pb::ApiRequest::descriptor()->FindFieldByNumber(route.request));
  for (int i = 0; i < chosen.GetDescriptor()->field_count(); ++i) {
    const auto* field = chosen.GetDescriptor()->field(i);
    if (field->type() == field->TYPE_STRING && !field->is_repeated()) {
      chosen.GetReflection()->SetString(&chosen, field, "x");
    }
  }
  return request;
}

TEST(Signing, GivesEachArtistKeysAndRoundsThatNoOtherCanName) {
  const auto signed_by = [](const std::string& name) {
    pb::ApiRequest request;
    pb::BakeWork& work = *request.mutable_bake()->mutable_work();
    work.set_artist("bob");
    work.mutable_cache()->set_stored_keys(std::string(sizeof(BlobId), 'k'));
    work.mutable_cache()->set_wanted_keys(work.cache().stored_keys());
    sign(request, caller(name, pb::Caller::ARTIST));
    return request.bake();
  };
  const pb::BakeRequest anns = signed_by("ann");
  const pb::BakeRequest bobs = signed_by("bob");
  EXPECT_EQ(anns.work().artist(), "ann");
  EXPECT_EQ(anns.work().cache().stored_keys(), anns.work().cache().wanted_keys());
  EXPECT_NE(anns.work().cache().stored_keys(), bobs.work().cache().stored_keys());
  EXPECT_NE(anns.work().round(), bobs.work().round());
  EXPECT_NE(anns.bake(), bobs.bake());
}

TEST(Signing, AChangeKeyIsOneCallersForOneChangeAtAnyVersion) {
  const auto key_of = [](const std::string& name, uint64_t version, uint64_t key = 1) {
    pb::ApiRequest request;
    request.mutable_tidy()->set_change_key(key);
    request.mutable_tidy()->set_version(version);
    sign(request, caller(name, pb::Caller::OPERATOR));
    bind_change_key(request);
    return request.tidy().change_key();
  };
  EXPECT_EQ(key_of("ann", 1), key_of("ann", 2));
  EXPECT_NE(key_of("ann", 1), key_of("bob", 1));
  EXPECT_EQ(key_of("ann", 1, 0), 0);
}

class AccessTest : public ::testing::Test {
 protected:
  AccessTest() { write_file_atomically(tokens.file(), {}); }

  pb::ApiResponse::Status ask(const std::string& token, const pb::ApiRequest& request) {
    return FarmClient({{{server.url()}, authority.certificate, token}}).ask_once(request).status();
  }

  // The routes by which a request with that token reaches the leader.
  std::vector<std::string> open_routes(const std::string& token) {
    std::vector<std::string> open;
    for (const Route& route : all_routes()) {
      const size_t before = server.requests().size();
      ask(token, blank_request(route));
      if (server.requests().size() > before)
        open.push_back(fmt::format("{} {}", route.method, route.path));
    }
    return open;
  }

  const TemporaryFolder folder;
  const TokenStore tokens{folder.path() / "tokens"};
  const CertifiedKey authority = create_ca();
  const CertifiedKey own = certify_hosts(authority, {});
  FakeCoordinator server{[](const pb::ApiRequest&) { return pb::ApiResponse(); },
                         {{Tls(authority.certificate, own.certificate, own.key),
                           std::make_shared<TokenCache>(tokens)}}};
};

TEST_F(AccessTest, EachRoleReachesItsRoutesAndNoOthers) {
  std::vector<std::string> expected;
  for (const Route& route : all_routes()) {
    if (route.method == "GET") expected.push_back(fmt::format("GET {}", route.path));
  }
  EXPECT_THAT(open_routes(tokens.issue(caller("eve", pb::Caller::VIEWER))),
              UnorderedElementsAreArray(expected));
  expected.insert(
      expected.end(),
      {"POST /v1/blobs", "POST /v1/blobs/download", "POST /v1/bakes", "POST /v1/bakes/work",
       "POST /v1/scenes", "POST /v1/jobs", "POST /v1/jobs/{job}", "POST /v1/jobs/{job}/cancel",
       "POST /v1/jobs/{job}/denoise", "POST /v1/scenes/{scene}/remove"});
  EXPECT_THAT(open_routes(tokens.issue(caller("ann", pb::Caller::ARTIST))),
              UnorderedElementsAreArray(expected));
  EXPECT_EQ(open_routes(tokens.issue(caller("otto", pb::Caller::OPERATOR))).size(),
            all_routes().size());
}

TEST_F(AccessTest, APageOverPlainHttpAtTheFarmsAddressIsAnotherSite) {
  httplib::Client browser(server.url());
  browser.enable_server_certificate_verification(false);
  browser.set_basic_auth("otto", tokens.issue(caller("otto", pb::Caller::OPERATOR)));
  const auto status_from = [&](const std::string& scheme) {
    const std::string origin = fmt::format("{}://127.0.0.1:{}", scheme, server.port());
    return browser.Post("/v1/farm/tidy", {{"Origin", origin}}, "", "text/plain")->status;
  };
  EXPECT_EQ(status_from("https"), 200);
  EXPECT_EQ(status_from("http"), 403);
}

TEST_F(AccessTest, NothingIsOpenWithoutAGoodToken) {
  const std::string revoked = tokens.issue(caller("otto", pb::Caller::OPERATOR));
  const std::string kept = tokens.issue(caller("olga", pb::Caller::OPERATOR));
  EXPECT_EQ(ask(revoked, blank_request(all_routes().front())), pb::ApiResponse::OK);
  EXPECT_EQ(tokens.revoke("otto"), 1);
  const std::string book(text_of(read_file(tokens.file())));
  EXPECT_EQ(book.find(kept.substr(6)), std::string::npos);
  for (const std::string& token : {std::string(), revoked, kept + "0", book.substr(0, 64)}) {
    EXPECT_THAT(open_routes(token), ::testing::IsEmpty());
  }
  EXPECT_EQ(ask(revoked, blank_request(all_routes().front())), pb::ApiResponse::UNAUTHENTICATED);
  std::filesystem::remove(tokens.file());
  EXPECT_THAT(open_routes(kept), ::testing::IsEmpty());
}

TEST_F(AccessTest, ABrowserIsAskedForTheTokenAndLendsItToNoOtherSite) {
  const auto browser = std::make_unique<httplib::Client>(server.url());
  browser->enable_server_certificate_verification(false);  // OpenSSL verifies it instead.
  Tls(authority.certificate).set_up_client(*browser->ssl_context(), "127.0.0.1");
  const httplib::Result challenged = browser->Get("/");
  EXPECT_EQ(challenged->status, 401);
  EXPECT_THAT(challenged->get_header_value("WWW-Authenticate"), ::testing::StartsWith("Basic "));
  browser->set_basic_auth("anything", tokens.issue(caller("ann", pb::Caller::ARTIST)));
  EXPECT_EQ(browser->Get("/")->status, 200);
  for (const auto& [origin, status] :
       std::map<std::string, int>{{server.url(), 200}, {"https://127.0.0.1", 403}, {"null", 403}}) {
    EXPECT_EQ(browser->Post("/v1/jobs/1/cancel", {{"Origin", origin}}, "", "text/plain")->status,
              status);
  }
}

TEST(OpenFarm, AnswersNeitherAnotherSiteNorANameThatWasPointedAtIt) {
  FakeCoordinator server([](const pb::ApiRequest&) { return pb::ApiResponse(); });
  httplib::Client browser(server.url());
  EXPECT_EQ(
      browser.Post("/v1/jobs", {{"Origin", "http://evil.example"}}, "{}", "text/plain")->status,
      403);
  for (const char* host :
       {"evil.example:7480", "127.0.0.1.evil.example", "localhost.evil.example"}) {
    EXPECT_EQ(browser.Get("/v1/farm", {{"Host", host}})->status, 403) << host;
  }
  EXPECT_TRUE(server.requests().empty());
  for (const char* host : {"localhost:7480", "[::1]:7480", "127.0.0.2"}) {
    EXPECT_EQ(browser.Get("/v1/farm", {{"Host", host}})->status, 200) << host;
  }
}

TEST(Access, EveryRouteHasTheFieldThatItsRuleNeeds) {
  for (const Route& route : all_routes()) {
    pb::ApiRequest request = blank_request(route);
    sign(request, caller("ann", pb::Caller::ARTIST));
    EXPECT_EQ(job_to_own(request).has_value(), route.access == Access::kOwnJob);
    EXPECT_EQ(request.DebugString().find("\"ann/x\"") != std::string::npos,
              route.access == Access::kOwnSceneName);
  }
}

}  // namespace
}  // namespace ferry::testing
