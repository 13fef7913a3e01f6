#include "net/tcp_tuning.h"

#include <fmt/format.h>
#include <linux/tcp.h>
#include <netinet/in.h>

#include "base/units.h"

namespace ferry {
namespace {

constexpr int kTcpRtoMaxMs = 44;  // From Linux 6.15 on. Older kernels refuse it, and back off more.
constexpr int kLongestBackoffMs = 1000;  // The least that it allows.

tcp_info connection_info(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

// BBR, which is some systems' default, takes a congested network for one that limits its rate, and
// then holds the link to a trickle for seconds after the congestion has ended. Reno is the one
// algorithm that every process may choose, and windows this small need no cleverer one.
void recover_quickly(int socket) {
  constexpr std::string_view kReno = "reno";
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kReno.data(), kReno.size());
  setsockopt(socket, IPPROTO_TCP, kTcpRtoMaxMs, &kLongestBackoffMs, sizeof(kLongestBackoffMs));
}

bool has_packets_in_flight(int socket) { return connection_info(socket).tcpi_unacked > 0; }

std::string describe_connection(int socket) {
  const tcp_info info = connection_info(socket);
  return fmt::format("window {}, packets of {}, round trip {:.1f} ms, {} of {} packets sent again",
                     format_size(info.tcpi_snd_wnd), format_size(info.tcpi_snd_mss),
                     info.tcpi_rtt / 1e3, info.tcpi_total_retrans, info.tcpi_data_segs_out);
}

}  // namespace ferry
