#include <gmock/gmock.h>

#include <csignal>
#include <deque>

#include "base/error.h"
#include "net/authority.h"
#include "net/web/client.h"
#include "net/web/request_parser.h"
#include "net/web/server.h"
#include "support/stranger.h"

namespace ferry::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::EndsWith;
using ::testing::StartsWith;

constexpr uint64_t kMostBody = 100;
constexpr uint64_t kBigAnswer = 32 * kMegabyte;

WebServer::Verdict echo(const RequestHead& head) {
  if (head.target == "/closed") return WebResponse{403};
  const auto serve = [big = head.target == "/big"](const std::string& body,
                                                   const WebServer::Respond& respond) {
    respond([big, body] { return WebResponse{.body = big ? std::string(kBigAnswer, 'x') : body}; });
  };
  return WebServer::Admission{serve, kMostBody};
}

WebServer serving(const WebServer::Options& options) { return {{"127.0.0.1", 0}, options, echo}; }

std::string answer_to(const std::string& request) {
  const WebServer server = serving({});
  return hear_out(connect_and_say(server.port(), request));
}

TEST(WebServer, AnswersRequestsInTurnWhetherOrNotTheirBodiesAreChunked) {
  const std::string answers = answer_to(
      "POST / HTTP/1.1\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\none"
      "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"
      "1\r\nt\r\n2\r\nwo\r\n0\r\n\r\n");
  EXPECT_THAT(answers, ::testing::MatchesRegex("HTTP/1.1 100 .*200 OK.*one.*200 OK.*two"));
}

TEST(WebServer, RefusesWhatIsMalformedOrTooLong) {
  std::string many_headers;
  while (many_headers.size() <= RequestParser::kMaxHeadBytes) many_headers += "a: b\r\n";
  const std::string endless(20 * RequestParser::kMaxHeadBytes, 'a');
  const std::string chunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  for (const std::string& request :
       {std::string("\x16\x03\x01\r\n\r\n"), "GET /" + endless,
        "GET / HTTP/1.1\r\n" + many_headers + "\r\n",
        std::string("POST / HTTP/1.1\r\nContent-Length: 101\r\n\r\n"),
        std::string("POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab"),
        chunked + "40\r\n" + std::string(0x40, 'a') + "\r\n40\r\n", chunked + "1;" + endless}) {
    EXPECT_THAT(answer_to(request), StartsWith("HTTP/1.1 400 ")) << request.substr(0, 60);
  }
}

TEST(WebServer, ARefusalIsHeardByAClientThatSendsItsBodyAnyway) {
  EXPECT_THAT(answer_to("POST /closed HTTP/1.1\r\nContent-Length: 900000\r\n\r\n" +
                        std::string(900000, 'a')),
              StartsWith("HTTP/1.1 403 "));
}

TEST(WebServer, ClosesAConnectionThatDrips) {
  const WebServer server = serving({.patience = 100ms});
  for (const char* start : {"GET /", "POST / HTTP/1.1\r\nContent-Length: 100\r\n\r\n"}) {
    const File dripping = connect_and_say(server.port(), start);
    while (say(dripping, "a")) std::this_thread::sleep_for(50ms);
    EXPECT_EQ(hear_out(dripping), "");
  }
}

TEST(WebServer, ClosesAConnectionThatDoesNotRead) {
  const WebServer server = serving({.bytes = 2 * kBigAnswer, .patience = 100ms});
  const File deaf = connect_and_say(server.port(), "GET /big HTTP/1.1\r\n\r\n");
  while (say(deaf, " ")) std::this_thread::sleep_for(50ms);
  EXPECT_LT(hear_out(deaf).size(), kBigAnswer);
}

TEST(WebServer, StrangersTakeNoClientsSeatAndKeepNoNewcomerOut) {
  const WebServer server = serving({.slots = 8, .patience = 1h});
  const std::string head = "POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: 2\r\n\r\n";
  const File client = connect_and_say(server.port(), head + "o");
  std::deque<File> flood;
  while (flood.size() < 100) flood.push_back(connect_and_say(server.port(), "GET /"));
  EXPECT_THAT(hear_out(connect_and_say(server.port(), head + "hi")), EndsWith("hi"));
  EXPECT_GE(std::ranges::count_if(flood, was_closed), 100 - 8);
  say(client, "k");
  EXPECT_THAT(hear_out(client), EndsWith("ok"));
}

TEST(WebServer, TakesOnNoMoreThanItsLimitEvenFromClientsThatHangUp) {
  std::vector<WebServer::Respond> unanswered;
  const auto hoard = [&](const std::string&, const WebServer::Respond& respond) {
    unanswered.push_back(respond);
    respond([] { return WebResponse(); });
  };
  const WebServer server({"127.0.0.1", 0}, {.bytes = 100 * kKilobyte},
                         [&](const RequestHead&) { return WebServer::Admission{hoard}; });
  for (const char* status : {"200", "200", "503"}) {
    EXPECT_EQ(hear_out(connect_and_say(server.port(), "GET / HTTP/1.0\r\n\r\n")).substr(9, 3),
              status);
  }
}

// The statuses of the clients' requests, whose answers of a megabyte all wait at once.
std::vector<std::string> statuses_of_a_pile(const std::vector<std::string>& names, uint64_t room) {
  std::vector<WebServer::Respond> waiting;
  // The one helper is busy here until every answer has been given.
  const auto answer_all = [&](const std::string&, const WebServer::Respond& respond) {
    waiting.push_back(respond);
    if (waiting.size() < names.size()) return;
    for (const WebServer::Respond& each : waiting) each([] { return WebResponse(); }, kMegabyte);
  };
  const WebServer server({"127.0.0.1", 0}, {.bytes = room}, [&](const RequestHead& head) {
    return WebServer::Admission{answer_all, 0, head.target};
  });
  std::deque<File> clients;
  for (const std::string& name : names)
    clients.push_back(connect_and_say(server.port(), "GET /" + name + " HTTP/1.0\r\n\r\n"));
  std::vector<std::string> statuses;
  for (const File& client : clients) statuses.push_back(hear_out(client).substr(9, 3));
  return statuses;
}

TEST(WebServer, DropsLargeAnswersThatPileUpAndLeavesRoomForOtherClients) {
  const auto statuses =
      statuses_of_a_pile({"eve", "eve", "eve", "eve", "eve", "ann"}, 4200 * kKilobyte);
  EXPECT_EQ(statuses.back(), "200");
  EXPECT_EQ(std::ranges::count(statuses, "503"), 2);
}

TEST(WebServer, DropsNoAnswerOfAClientThatFillsTwoThirdsOfTheRoom) {
  const auto statuses = statuses_of_a_pile(std::vector<std::string>(8, "ann"), 12 * kMegabyte);
  EXPECT_EQ(std::ranges::count(statuses, "200"), 8);
}

class TlsTest : public ::testing::Test {
 protected:
  TlsTest() { std::signal(SIGPIPE, SIG_IGN); }

  Tls certified_by(const CertifiedKey& issuer) const {
    const CertifiedKey own = certify_hosts(issuer, {"render7"});
    return Tls(authority.certificate, own.certificate, own.key);
  }

  static bool talk(const Tls& client, const Tls& server, Tls::Clients clients,
                   const std::string& host = "127.0.0.1") try {
    const WebServer running = serving({server.server_context(clients)});
    return WebClient({host, running.port()}, client).send({"POST", "/", "hi"}, {5s, 5s}).body ==
           "hi";
  } catch (const Failure&) {
    return false;
  }

  const CertifiedKey authority = create_ca();
  const Tls artist{authority.certificate};
  const Tls node = certified_by(authority);
  const Tls impostor = certified_by(create_ca());
};

TEST_F(TlsTest, AClientTrustsOnlyItsAuthorityAndOnlyForTheHostsThatItNamed) {
  EXPECT_TRUE(talk(artist, node, Tls::Clients::kAnyone));
  EXPECT_FALSE(talk(artist, impostor, Tls::Clients::kAnyone));
  EXPECT_FALSE(talk(artist, node, Tls::Clients::kAnyone, "localhost"));
}

TEST_F(TlsTest, AServerMayInsistOnACertificate) {
  EXPECT_TRUE(talk(node, node, Tls::Clients::kCertified));
  EXPECT_FALSE(talk(artist, node, Tls::Clients::kCertified));
  EXPECT_FALSE(talk(impostor, node, Tls::Clients::kCertified));
}

}  // namespace
}  // namespace ferry::testing
