#include "cli/ops/etcd/lobby.h"

#include <sstream>
#include <thread>

#include "base/error.h"
#include "cli/ops/port_blocks.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr const char* kPath = "/ferry/log-end";
// To a coordinator, 404 would mean an etcd that runs without its gateway.
constexpr int kUnavailable = 503;
constexpr size_t kSeats = 256;

}  // namespace

Lobby::Lobby(const MemberSettings& settings, Notice notice) {
  const std::optional<Tls>& tls = settings.self.tls;
  const std::string text = fmt::format("{} {} {:d} {} {}\n", notice.end.term, notice.end.index,
                                       notice.on_probation, notice.cluster, notice.token);
  wait_until_free(settings.listen_client);
  server_.emplace(
      settings.listen_client,
      WebServer::Options{tls ? tls->server_context(Tls::Clients::kCertified) : nullptr, kSeats},
      [text](const RequestHead& head) {
        return head.target == kPath ? WebResponse{.body = text} : WebResponse{kUnavailable};
      });
}

std::optional<Lobby::Notice> Lobby::ask(const EtcdMember& member) {
  std::istringstream answer(member.fetch(member.client, kPath).value_or(""));
  Notice notice;
  answer >> notice.end.term >> notice.end.index >> notice.on_probation;
  if (!answer) return std::nullopt;
  answer >> notice.cluster >> notice.token;
  return notice;
}

void wait_until_free(const HostPort& listen) {
  const auto deadline = std::chrono::steady_clock::now() + 3s;
  for (; !can_listen_on(listen); std::this_thread::sleep_for(20ms)) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw Failure("cannot listen on {}: address already in use, or not this machine's",
                    listen.text());
    }
  }
}

}  // namespace ferry
