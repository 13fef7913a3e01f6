#include "cli/etcd/lobby.h"

#include <httplib.h>

#include <sstream>

#include "base/error.h"
#include "cli/local_farm/port_blocks.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr const char* kPath = "/ferry/log-end";

Failure taken(const HostPort& listen) {
  return Failure("cannot listen on {}: address already in use, or not this machine's",
                 listen.text());
}

}  // namespace

Lobby::Lobby(const HostPort& listen, Notice notice) : server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kEtcdMembers); };
  // An idle connection would hold up the destructor.
  server_->set_keep_alive_max_count(1).set_keep_alive_timeout(1).set_read_timeout(1s);
  // The default, SO_REUSEPORT, would share the port.
  server_->set_socket_options([](int socket) {
    const int yes = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof(yes));
  });
  server_->Get(kPath, [notice](const httplib::Request&, httplib::Response& response) {
    response.set_content(
        fmt::format("{} {} {:d}\n", notice.end.term, notice.end.index, notice.on_probation),
        "text/plain");
  });
  wait_until_free(listen);
  if (!server_->bind_to_port(listen.host, listen.port)) throw taken(listen);
  serving_ = std::async(std::launch::async, [this] { server_->listen_after_bind(); });
}

Lobby::~Lobby() {
  // A stop that comes before the server runs is lost.
  while (!server_->is_running() && serving_.wait_for(1ms) != std::future_status::ready) continue;
  server_->stop();
}

std::optional<Lobby::Notice> Lobby::ask(const EtcdMember& member) {
  std::istringstream answer(fetch(member.client, kPath).value_or(""));
  Notice notice;
  answer >> notice.end.term >> notice.end.index >> notice.on_probation;
  return answer ? std::optional(notice) : std::nullopt;
}

void wait_until_free(const HostPort& listen) {
  const auto deadline = std::chrono::steady_clock::now() + 3s;
  for (; !can_listen_on(listen); std::this_thread::sleep_for(20ms)) {
    if (std::chrono::steady_clock::now() > deadline) throw taken(listen);
  }
}

}  // namespace ferry
