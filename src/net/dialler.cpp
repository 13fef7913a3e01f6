#include "net/dialler.h"

#include <netinet/tcp.h>

#include <array>

#include "net/host_port.h"
#include "net/socket_options.h"

namespace ferry {
namespace {

using asio::ip::tcp;

// For a connection to be made, and for a peer to take any of what waits for it.
constexpr std::chrono::milliseconds kPatience = 4s;
constexpr Duration kRedialPause = 100ms;
constexpr Duration kSweepPeriod = 1s;
constexpr size_t kMaxFramesPerWrite = 64;
constexpr size_t kPiecesPerFrame = 4;
constexpr int kLargestSegment = 65535;

// Nothing unless the address is in numbers, and so needs no name server.
std::optional<tcp::endpoint> numeric_endpoint(const HostPort& address) {
  std::error_code not_numeric;
  const asio::ip::address host = asio::ip::make_address(address.host, not_numeric);
  if (not_numeric) return std::nullopt;
  return tcp::endpoint(host, address.port);
}

}  // namespace

Dialler::Dialler(AsioRuntime& runtime, int buffer_bytes, std::optional<Handshake> handshake)
    : runtime_(runtime),
      buffer_bytes_(buffer_bytes),
      handshake_(std::move(handshake)),
      resolver_(runtime.loop()) {
  lifetime_.every(runtime, kSweepPeriod, [this] { close_unused(); });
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
  link.frames.push_back({static_cast<FrameLength>(message.size()), std::move(message)});
  if (link.state != Link::State::kIdle) return;
  link.state = Link::State::kWriting;
  runtime_.after({}, link.lifetime.guard([this, &link] { write(link); }));
}

void Dialler::disconnect(const Address& to) {
  const auto found = links_.find(to);
  if (found == links_.end()) return;
  // A reset, so that the kernel too lets go of what it holds.
  set_option(found->second.socket, SOL_SOCKET, SO_LINGER, linger{1, 0});
  backlog_ -= found->second.backlog;
  links_.erase(found);
}

size_t Dialler::backlog(const Address& to) const {
  const auto found = links_.find(to);
  return found != links_.end() ? found->second.backlog : 0;
}

// After the pause it is dialled, or forgotten if nothing has been sent.
Dialler::Link& Dialler::add_link(const Address& to, Duration pause) {
  Link& link = links_.try_emplace(to, runtime_.loop(), to).first->second;
  runtime_.after(pause, link.lifetime.guard([this, &link] {
    link.frames.empty() ? disconnect(link.to) : dial(link);
  }));
  return link;
}

void Dialler::dial(Link& link) {
  HostPort address;
  try {
    address = HostPort::parse(link.to);
  } catch (const BadInput&) {
    return fail(link);
  }
  set_deadline(link);
  if (const auto endpoint = numeric_endpoint(address)) return connect(link, {*endpoint});
  resolver_.async_resolve(
      address.host, std::to_string(address.port), tcp::resolver::numeric_service,
      link.lifetime.guard([this, &link](std::error_code, const tcp::resolver::results_type& found) {
        connect(link, {found.begin(), found.end()});
      }));
}

// Tries each in turn.
void Dialler::connect(Link& link, Endpoints endpoints) {
  if (endpoints.empty()) return fail(link);
  const tcp::endpoint first = endpoints.front();
  endpoints.erase(endpoints.begin());
  link.socket = tcp::socket(runtime_.loop());
  // A peer may delay its acknowledgement until it has two segments. With jumbo frames or on
  // loopback, a small buffer would not hold that many, and would empty 25 times a second.
  if (std::error_code error; buffer_bytes_ < kLargestSegment) {
    std::ignore = link.socket.open(first.protocol(), error);
    set_option(link.socket, IPPROTO_TCP, TCP_MAXSEG, buffer_bytes_ / 2);
  }
  link.socket.async_connect(
      first, link.lifetime.guard([this, &link, rest = std::move(endpoints)](std::error_code error) {
        error ? connect(link, rest) : greet(link);
      }));
}

void Dialler::greet(Link& link) {
  set_option(link.socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(link.socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(kPatience.count()));
  set_option(link.socket, SOL_SOCKET, SO_SNDBUF, buffer_bytes_);
  const auto say = [&](const auto& words, size_t size, int flags) {
    return ::send(link.socket.native_handle(), &words, size, MSG_DONTWAIT | MSG_NOSIGNAL | flags) ==
           static_cast<ssize_t>(size);
  };
  if (!handshake_) return say(kHello.front(), kHello.size(), MSG_MORE) ? begin(link) : fail(link);
  const Greeting greeting = handshake_->greet();
  say(greeting, sizeof(greeting), 0) ? await_challenge(link, greeting) : fail(link);
}

void Dialler::await_challenge(Link& link, const Greeting& sent) {
  const auto judge = [this, &link, sent](std::error_code) {
    Challenge challenge{};
    const ssize_t count =
        recv(link.socket.native_handle(), &challenge, sizeof(challenge), MSG_DONTWAIT);
    if (count < 0 && errno == EAGAIN) return await_challenge(link, sent);
    if (count == sizeof(challenge)) link.cipher = handshake_->conclude(sent, challenge, link.to);
    if (link.cipher) return begin(link);
    runtime_.warn(
        "{} did not prove that it is that node of this farm; have both the same farm.key?",
        LogField("peer", link.to));
    fail(link);
  };
  // The socket is not readable until all of it has come.
  set_option(link.socket, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(sizeof(Challenge)));
  link.socket.async_wait(tcp::socket::wait_read, link.lifetime.guard(judge));
}

void Dialler::begin(Link& link) {
  // The peer writes nothing more, so anything to read is the end of the connection.
  link.socket.async_read_some(
      asio::buffer(&unwanted_, 1),
      link.lifetime.guard([this, &link](std::error_code, size_t) { fail(link); }));
  link.state = Link::State::kWriting;
  write(link);
}

void Dialler::write(Link& link) {
  std::array<iovec, kPiecesPerFrame * kMaxFramesPerWrite> pieces;
  msghdr gathered{.msg_iov = pieces.data()};
  size_t skipped = link.written;
  size_t offered = 0;
  const auto gather = [&](void* data, size_t size) {
    const size_t skip = std::min(skipped, size);
    skipped -= skip;
    offered += size - skip;
    pieces[gathered.msg_iovlen++] = {static_cast<uint8_t*>(data) + skip, size - skip};
  };
  for (Frame& frame : link.frames) {
    // No more is sealed in one turn than the kernel could take.
    if (gathered.msg_iovlen == pieces.size() || offered > size_t{2} * buffer_bytes_) break;
    if (link.cipher && !frame.tags) {
      frame.tags = {
          link.cipher->seal({reinterpret_cast<uint8_t*>(&frame.length), sizeof(frame.length)}),
          link.cipher->seal(frame.message)};
    }
    gather(&frame.length, sizeof(frame.length));
    if (frame.tags) gather(frame.tags->front().data(), sizeof(LinkCipher::Tag));
    gather(frame.message.data(), frame.message.size());
    if (frame.tags) gather(frame.tags->back().data(), sizeof(LinkCipher::Tag));
  }

  const ssize_t count =
      sendmsg(link.socket.native_handle(), &gathered, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (count < 0 && errno != EAGAIN && errno != EINTR) return fail(link);
  if (count > 0) discard_written(link, count);
  if (link.frames.empty()) {
    link.state = Link::State::kIdle;
    link.deadline.cancel();
    return;
  }
  set_deadline(link);
  link.socket.async_wait(tcp::socket::wait_write,
                         link.lifetime.guard([this, &link](std::error_code) { write(link); }));
}

void Dialler::discard_written(Link& link, size_t count) {
  const size_t framing = sizeof(FrameLength) + (link.cipher ? 2 * sizeof(LinkCipher::Tag) : 0);
  link.written += count;
  while (!link.frames.empty()) {
    const size_t length = link.frames.front().message.size();
    if (link.written < framing + length) return;
    link.written -= framing + length;
    link.backlog -= length;
    backlog_ -= length;
    link.frames.pop_front();
  }
}

// TCP_USER_TIMEOUT covers a peer that is gone. This also covers one that has stopped reading.
void Dialler::set_deadline(Link& link) {
  link.deadline.expires_after(kPatience);
  link.deadline.async_wait(link.lifetime.guard([this, &link](std::error_code cancelled) {
    const bool overdue = link.deadline.expiry() <= std::chrono::steady_clock::now();
    if (!cancelled && overdue && link.state != Link::State::kIdle) fail(link);
  }));
}

void Dialler::fail(Link& link) {
  const Address to = link.to;
  disconnect(to);
  add_link(to, kRedialPause);
  if (on_broken_) on_broken_(to);
}

// A link that had lost anything would have failed by now, so there is nothing to report.
void Dialler::close_unused() {
  std::erase_if(links_, [&](auto& entry) {
    const Link& link = entry.second;
    return links_.size() > kLinksKeptOpen && link.idle_sweeps * kSweepPeriod > kPatience;
  });
  for (auto& [to, link] : links_) link.idle_sweeps += link.state == Link::State::kIdle ? 1 : 0;
}

}  // namespace ferry
