#include "net/dialler.h"

#include <netinet/tcp.h>

#include <array>
#include <bit>

#include "net/host_port.h"
#include "net/socket_options.h"
#include "net/tcp_tuning.h"

namespace ferry {
namespace {

using asio::ip::tcp;

// How long a connection may take to be made, and how long a peer may acknowledge nothing of what
// waits for it. It is counted in sweeps, so that a node whose own loop is late blames no peer.
constexpr Duration kPatience = 4s;
constexpr Duration kRedialPause = 100ms;
constexpr Duration kSweepPeriod = 500ms;
constexpr Duration kLateCountSpacing = 100ms;
// The kernel cuts packets when it is given the bytes, to suit the peer's window at that time. So
// while a new link's window is still opening, it is given little more than it can send at once.
constexpr uint64_t kOpeningBytes = 64 * kKilobyte;
constexpr int kUnsentWhileOpening = 1 << 10;

// Returns how much the socket took, or nothing if the connection has failed.
std::optional<size_t> write_some(tcp::socket& socket, ByteView bytes, int flags = 0) {
  const ssize_t count =
      send(socket.native_handle(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL | flags);
  if (count >= 0) return count;
  if (errno == EAGAIN || errno == EINTR) return 0;
  return std::nullopt;
}

}  // namespace

Dialler::Dialler(AsioRuntime& runtime, NameCache& names, const LinkSizes& sizes, const LinkTls* tls)
    : runtime_(runtime),
      names_(names),
      sizes_(sizes.outgoing),
      links_kept_open_(
          std::clamp<size_t>(sizes.socket_bytes / kMegabyte, kLinksKeptOpen, 5 * kLinksKeptOpen)),
      queues_(size_t{2} * sizes_.buffer_bytes, sizes.all_outgoing),
      tls_(tls),
      first_late_(runtime, [this] { count_late_messages(); }) {
  lifetime_.every(runtime, kSweepPeriod, [this] {
    fail_stalled();
    close_unused();
  });
}

void Dialler::report_to(std::function<void(const Address&)> on_broken) {
  on_broken_ = std::move(on_broken);
}

void Dialler::send(const Address& to, Bytes message) {
  const auto found = links_.find(to);
  Link& link = found != links_.end() ? found->second : add_link(to, {});
  link.idle_sweeps = 0;
  link.backlog += message.size();
  backlog_ += message.size();
  link.messages.push_back(std::move(message));
  const Instant now = runtime_.now();
  link.waiting.note_sent(now);
  first_late_.ring_by(now + LinkTroubles::kLate);
  if (link.state != Link::State::kIdle) return;
  link.state = Link::State::kWriting;
  runtime_.after({}, link.lifetime.guard([this, &link] { write(link); }));
}

void Dialler::disconnect(const Address& to) {
  const auto found = links_.find(to);
  if (found == links_.end()) return;
  // Closes with a reset, so that the kernel frees its buffers too.
  set_option(found->second.socket, SOL_SOCKET, SO_LINGER, linger{1, 0});
  queues_.forget(found->second.socket.native_handle());
  backlog_ -= found->second.backlog;
  links_.erase(found);
}

bool Dialler::is_sending_to(const Address& to) {
  const auto found = links_.find(to);
  if (found == links_.end()) return false;
  Link& link = found->second;
  return link.backlog > 0 || acknowledged_by_now(link) < link.written;
}

size_t Dialler::backlog(const Address& to) const {
  const auto found = links_.find(to);
  return found != links_.end() ? found->second.backlog : 0;
}

// After the pause the link is dialled, or is forgotten if nothing has been sent on it.
Dialler::Link& Dialler::add_link(const Address& to, Duration pause) {
  Link& link = links_.try_emplace(to, runtime_.loop(), to).first->second;
  runtime_.after(pause, link.lifetime.guard([this, &link] {
    if (link.messages.empty()) return disconnect(link.to);
    dial(link);
  }));
  return link;
}

void Dialler::dial(Link& link) {
  HostPort address;
  try {
    address = HostPort::parse(link.to);
  } catch (const BadInput& error) {
    return give_up_dialling(link, error.what());
  }
  // A link that fails meanwhile leaves the lookup running, for the next link to use.
  names_.resolve(address, link.lifetime.guard([this, &link](Endpoints found) {
    link.stalled_sweeps = 0;
    connect(link, std::move(found), asio::error::host_not_found);
  }),
                 link.lifetime.guard([this, &link] {
                   give_up_dialling(link, "its name has another address now");
                 }));
}

// Tries each endpoint in turn.
void Dialler::connect(Link& link, Endpoints endpoints, std::error_code last_error) {
  if (endpoints.empty()) return give_up_dialling(link, last_error.message());
  const tcp::endpoint first = endpoints.front();
  endpoints.erase(endpoints.begin());
  link.socket = tcp::socket(runtime_.loop());
  std::error_code left_to_connect;
  std::ignore = link.socket.open(first.protocol(), left_to_connect);
  recover_quickly(link.socket.native_handle());
  if (sizes_.packet_bytes) set_option(link.socket, IPPROTO_TCP, TCP_MAXSEG, *sizes_.packet_bytes);
  link.socket.async_connect(
      first, link.lifetime.guard([this, &link, rest = std::move(endpoints)](std::error_code error) {
        if (error) return connect(link, rest, error);
        greet(link);
      }));
}

void Dialler::greet(Link& link) {
  set_option(link.socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(link.socket, SOL_SOCKET, SO_SNDBUF, sizes_.buffer_bytes);
  set_option(link.socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentWhileOpening);
  if (tls_ == nullptr) return begin(link);
  link.tls = tls_->dial(link.to);
  shake_hands(link, {});
}

void Dialler::shake_hands(Link& link, ByteView input) {
  Bytes output;
  if (!link.tls->receive(input, output, [](ByteView) { return false; })) return refuse(link);
  // The handshake fits in any socket's buffer. Its last part waits to share a packet with frames.
  const int flags = link.tls->is_established() ? MSG_MORE : 0;
  if (write_some(link.socket, output, flags) != output.size())
    return give_up_dialling(link, "it hung up");
  if (link.tls->is_established()) return begin(link);
  link.socket.async_wait(
      tcp::socket::wait_read, link.lifetime.guard([this, &link](std::error_code) {
        std::array<uint8_t, 1024> answer;
        const ssize_t count =
            recv(link.socket.native_handle(), answer.data(), answer.size(), MSG_DONTWAIT);
        if (count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR)) return refuse(link);
        shake_hands(link, ByteView(answer).first(std::max<ssize_t>(count, 0)));
      }));
}

void Dialler::refuse(Link& link) {
  runtime_.warn("{} did not prove that it is that node of this farm; have both the same farm.key?",
                LogField("peer", link.to));
  ++troubles_.failed_dials;
  fail(link);
}

void Dialler::begin(Link& link) {
  // The peer writes nothing more, so anything to read is the end of the connection.
  link.socket.async_read_some(
      asio::buffer(&unwanted_, 1),
      link.lifetime.guard([this, &link](std::error_code, size_t) { note_closed(link); }));
  link.state = Link::State::kWriting;
  link.stalled_sweeps = 0;
  write(link);
}

// What the socket did not take last time goes first. Only when that has gone are more messages
// framed, so that a link holds no more than one write's bytes besides its messages.
void Dialler::write(Link& link) {
  const ByteView bytes = link.unsent.empty() ? take_frames(link) : ByteView(link.unsent);
  const size_t room = queues_.room(link.socket.native_handle(), bytes.size(), runtime_.now());
  const std::optional<size_t> count = write_some(link.socket, bytes.first(room));
  if (!count) return note_closed(link);
  queues_.note_written(link.socket.native_handle(), *count);
  if (link.written < kOpeningBytes && link.written + *count >= kOpeningBytes)
    set_option(link.socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, 0);
  link.written += *count;
  const bool lacks_room = room < bytes.size();
  if (*count > 0 || link.unsent.empty()) keep_unsent(link, bytes.subspan(*count));
  if (link.unsent.empty() && link.messages.empty()) {
    link.state = Link::State::kIdle;
    return;
  }
  if (lacks_room) {
    return runtime_.after(SendQueues::kRetryPeriod,
                          link.lifetime.guard([this, &link] { write(link); }));
  }
  link.socket.async_wait(tcp::socket::wait_write,
                         link.lifetime.guard([this, &link](std::error_code) { write(link); }));
}

// Takes as much from the link's messages as the kernel could hold, and returns it as it will be on
// the wire. The result lasts until the next call.
ByteView Dialler::take_frames(Link& link) {
  const size_t most = size_t{2} * sizes_.buffer_bytes;
  const std::string_view hello = link.has_said_hello ? "" : kHello;
  frames_.assign(hello.begin(), hello.end());
  link.has_said_hello = true;
  while (!link.messages.empty() && frames_.size() + sizeof(FrameLength) < most) {
    const Bytes& message = link.messages.front();
    if (link.framed == 0) {
      const auto length = static_cast<FrameLength>(message.size());
      append(frames_, std::bit_cast<std::array<uint8_t, sizeof(length)>>(length));
    }
    const size_t count = std::min(message.size() - link.framed, most - frames_.size());
    append(frames_, ByteView(message).subspan(link.framed, count));
    link.framed += count;
    if (link.framed < message.size()) break;
    link.framed = 0;
    link.backlog -= message.size();
    backlog_ -= message.size();
    link.messages.pop_front();
    link.waiting.note_framed(link.written + frames_.size());  // TLS will add a few bytes.
  }
  if (!link.tls) return frames_;
  records_.clear();
  link.tls->encrypt(frames_, records_);
  return records_;
}

void Dialler::keep_unsent(Link& link, ByteView bytes) {
  link.backlog += bytes.size() - link.unsent.size();
  backlog_ += bytes.size() - link.unsent.size();
  link.unsent = Bytes(bytes.begin(), bytes.end());
}

void Dialler::give_up_dialling(Link& link, std::string_view why) {
  runtime_.warn("cannot make a link to {}: {}", LogField("peer", link.to), why);
  ++troubles_.failed_dials;
  fail(link);
}

void Dialler::note_closed(Link& link) {
  runtime_.warn("the link to {} is broken: it was closed at the other end",
                LogField("peer", link.to));
  ++troubles_.broken_links;
  fail(link);
}

void Dialler::note_stalled(Link& link) {
  if (link.state == Link::State::kDialling) return give_up_dialling(link, "it does not answer");
  runtime_.warn("the link to {} is broken: nothing was acknowledged for {:.0f} s ({})",
                LogField("peer", link.to), seconds(kPatience),
                describe_connection(link.socket.native_handle()));
  ++troubles_.broken_links;
  fail(link);
}

void Dialler::fail(Link& link) {
  const Address to = link.to;
  disconnect(to);
  add_link(to, kRedialPause);
  if (on_broken_) on_broken_(to);
}

uint64_t Dialler::acknowledged_by_now(Link& link) {
  const uint64_t queued = unacknowledged_bytes(link.socket.native_handle());
  return link.written - std::min(link.written, queued);
}

// The sweeps forget nearly all messages in time, so this seldom has to ask the kernel.
void Dialler::count_late_messages() {
  const Instant now = runtime_.now();
  const Instant long_ago = now - LinkTroubles::kLate;
  for (auto& [to, link] : links_) {
    if (link.waiting.oldest_uncounted().value_or(now) <= long_ago)
      link.waiting.note_acknowledged(acknowledged_by_now(link));
    if (const uint64_t late = link.waiting.take_sent_by(long_ago); late > 0) {
      troubles_.late_messages += late;
      runtime_.warn("{} message(s) to {} have waited for over a second ({})",
                    LogField("messages", late), LogField("peer", to),
                    link.state == Link::State::kDialling
                        ? "the link is still being made"
                        : describe_connection(link.socket.native_handle()));
    }
    if (const std::optional<Instant> sent = link.waiting.oldest_uncounted())
      first_late_.ring_by(std::max(*sent + LinkTroubles::kLate, now + kLateCountSpacing));
  }
}

std::vector<LinkSample> Dialler::sample_links() {
  const Instant now = runtime_.now();
  std::vector<LinkSample> samples;
  for (auto& [to, link] : links_) {
    const uint64_t before = link.sampled;
    if (before != link.written) link.sampled = std::max(before, acknowledged_by_now(link));
    link.waiting.note_acknowledged(link.sampled);
    const Duration wait = now - link.waiting.oldest().value_or(now);
    const bool waits =
        wait >= LinkSample::kLeastWait && (link.state == Link::State::kDialling ||
                                           has_packets_in_flight(link.socket.native_handle()));
    if (waits || link.sampled > before)
      samples.push_back({to, waits ? wait : Duration{}, link.sampled - before});
  }
  return samples;
}

// This finds a peer that is gone, and one that has stopped reading. TCP_USER_TIMEOUT cannot serve:
// Linux also applies it to a peer that reads steadily, if its window is smaller than one write.
bool Dialler::has_got_nowhere(Link& link) {
  if (link.state == Link::State::kDialling) return true;
  if (link.acknowledged == link.written) return false;
  const uint64_t before = link.acknowledged;
  link.acknowledged = acknowledged_by_now(link);
  link.waiting.note_acknowledged(link.acknowledged);
  return link.acknowledged == before;
}

void Dialler::fail_stalled() {
  std::vector<Address> stalled;
  for (auto& [to, link] : links_) {
    link.stalled_sweeps = has_got_nowhere(link) ? link.stalled_sweeps + 1 : 0;
    if (link.stalled_sweeps * kSweepPeriod > kPatience) stalled.push_back(to);
  }
  for (const Address& to : stalled) {
    if (const auto found = links_.find(to); found != links_.end()) note_stalled(found->second);
  }
}

// The peer has all that such a link was given, so there is nothing to report.
void Dialler::close_unused() {
  for (auto next = links_.begin(); next != links_.end() && links_.size() > links_kept_open_;) {
    const auto entry = next++;
    if (entry->second.idle_sweeps * kSweepPeriod <= kPatience) continue;
    queues_.forget(entry->second.socket.native_handle());
    links_.erase(entry);
  }
  for (auto& [to, link] : links_) {
    if (link.state == Link::State::kIdle && link.acknowledged == link.written) ++link.idle_sweeps;
  }
}

}  // namespace ferry
