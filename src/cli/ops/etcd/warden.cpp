#include "cli/ops/etcd/warden.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/system/detached_thread.h"
#include "base/system/installation.h"
#include "cli/ops/etcd/member_folder.h"
#include "cli/ops/etcd/store_comparison.h"
#include "net/guarding_relay.h"

namespace ferry {
namespace {

// The warden's end of a pipe to etcd. Nothing is written to it, but each sees the other close it.
constexpr int kTether = 3;
constexpr int kWatermarkPeriodMs = 50;
constexpr auto kComparisonGap = 10s;
constexpr int kRestPerComparisonTime = 20;

std::vector<std::string> own_command() {
  std::vector<std::string> command;
  std::ifstream file("/proc/self/cmdline");
  for (std::string argument; std::getline(file, argument, '\0');) command.push_back(argument);
  if (command.empty()) throw Failure("cannot read its own command from /proc");
  command = as_typed(std::move(command));
  command.front() = own_program();
  return command;
}

// The kernel then sends this process the signal when the other end closes, even after an exec.
void ask_for_signal(int tether, int number) {
  fcntl(tether, F_SETFD, 0);
  fcntl(tether, F_SETOWN, getpid());
  fcntl(tether, F_SETSIG, number);
  fcntl(tether, F_SETFL, O_ASYNC);
}

[[noreturn]] void end_both(Log& log) {
  log.flush();
  _exit(EXIT_SUCCESS);
}

[[noreturn]] void keep_comparing(const EtcdMember& self, std::span<const EtcdMember> others,
                                 const MemberFolder& folder, Log& log) {
  using SteadyClock = std::chrono::steady_clock;
  uint64_t cluster = 0;
  for (SteadyClock::duration took{};;) {
    std::this_thread::sleep_for(std::max<SteadyClock::duration>(kComparisonGap, took));
    const SteadyClock::time_point start = SteadyClock::now();
    if (cluster == 0) cluster = folder.cluster();
    if (cluster != 0 && cluster_served_by(others).value_or(cluster) != cluster) break;
    if (is_outvoted(self, others)) break;
    took = (SteadyClock::now() - start) * kRestPerComparisonTime;
  }
  log.write(LogEntry::of(LogEntry::Level::kWarning,
                         "its store differs from the one that the others agree on, so it stops. "
                         "At its next start it catches up from them"));
  end_both(log);
}

// The last reading follows etcd's end, and so misses nothing that it acknowledged.
void keep_watermark(const MemberFolder& folder, Log& log) {
  const Watermark& watermark = folder.watermark();
  LogFollower follower = folder.follow_log();
  LogEnd highest = watermark.read();
  for (bool has_ended = false; !has_ended;) {
    pollfd tether{kTether};
    has_ended = poll(&tether, 1, kWatermarkPeriodMs) > 0;
    try {
      const LogEnd end = follower.read_on();
      if (end > highest && watermark.write(end)) highest = end;
    } catch (const std::runtime_error& error) {
      log.write(LogEntry::of(LogEntry::Level::kWarning, "cannot read its log: {}", error.what()));
    }
  }
}

}  // namespace

Warden::Warden(const MemberSettings& etcd) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0)
    throw Failure("cannot make a pipe: {}", std::strerror(errno));
  const File wardens_end("the tether", ends[1]);
  File own_end("the tether", ends[0]);
  std::vector<std::string> command = own_command();
  command.insert(command.end(),
                 {kOption, etcd.listen_peer.text() + "," + etcd.listen_client.text()});
  process_.emplace(std::move(command), std::map<int, const File*>{{kTether, &wardens_end}});
  ask_for_signal(tether_.emplace(std::move(own_end)).descriptor(), SIGKILL);
}

void run_warden(const MemberSettings& settings, const HostPort& etcds_peer_port,
                const HostPort& etcds_client_port, Log& log) {
  // These are sent to both processes, and etcd needs the warden until it has stopped.
  for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGPIPE}) std::signal(number, SIG_IGN);
  ask_for_signal(kTether, SIGCONT);  // Left frozen, it would keep the ports from the next start.
  const MemberFolder folder(settings.data_dir, settings.self.name);
  EtcdMember self = settings.self;
  const GuardingRelay clients(settings.listen_client, etcds_client_port, self.tls);
  std::optional<GuardingRelay> peers;
  if (self.tls) {
    peers.emplace(settings.listen_peer, etcds_peer_port, self.tls);
    self.client = etcds_client_port;
  }
  start_detached_thread([&] { keep_comparing(self, settings.others, folder, log); });
  keep_watermark(folder, log);
  end_both(log);
}

}  // namespace ferry
