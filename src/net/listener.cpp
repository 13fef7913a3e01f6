#include "net/listener.h"

namespace ferry {
namespace {

using asio::ip::tcp;

constexpr Duration kTimeToProve = 7s;
// A busy node's turns are long, and the whole farm may dial it at once. A link that waits to be
// accepted stalls, and is dialled again, which makes the queue longer still.
constexpr size_t kAcceptedInATurn = 64;

}  // namespace

Listener::Listener(AsioRuntime& runtime, const HostPort& bind_to, const Limits& limits)
    : runtime_(runtime),
      acceptor_(runtime.loop(), bind_to, limits.links.incoming),
      strangers_(kMostStrangers, 0),
      handshakes_(limits.handshakes, 0),
      peers_(limits.peers, limits.unfinished_bytes),
      kernel_buffers_(limits.links),
      buffer_(size_t{2} * limits.links.grown_bytes) {}

void Listener::start(const LinkTls* tls, std::function<void(ByteView)> on_message,
                     std::function<bool(ByteView)> is_sound) {
  tls_ = tls;
  is_sound_ = std::move(is_sound);
  on_message_ = std::move(on_message);
  acceptor_.open(
      {std::bind_front(&Listener::admit, this),
       [this](const std::string& why) { runtime_.warn("cannot accept a connection: {}", why); }},
      kAcceptedInATurn);
}

void Listener::admit(tcp::socket socket, const std::string& from) {
  const auto connection =
      connections_.emplace(connections_.end(), std::move(socket), from, kernel_buffers_);
  if (tls_ != nullptr) connection->tls = tls_->accept();
  connection->slot.emplace([this, connection] {
    runtime_.warn("closed a connection from {} to make room for others",
                  LogField("peer", connection->from));
    connections_.erase(connection);
  });
  connection->slot->enter(strangers_, from);
  connection->time_to_prove = std::make_unique<asio::steady_timer>(runtime_.loop(), kTimeToProve);
  connection->time_to_prove->async_wait(
      connection->lifetime.guard([this, connection](std::error_code) {
        if (connection->time_to_prove) connections_.erase(connection);
      }));
  read(connection);
}

// Reads one buffer in each turn of the loop, so that no peer can keep the others waiting.
void Listener::read(Place connection) {
  const ssize_t count = recv(connection->socket.native_handle(), buffer_.data(), buffer_.size(), 0);
  if (count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR)) {
    connections_.erase(connection);
    return;
  }
  const ByteView bytes = ByteView(buffer_).first(std::max<ssize_t>(count, 0));
  if (!(connection->tls ? hear_records(*connection, bytes) : hear_frames(*connection, bytes))) {
    runtime_.warn("closed a connection from {}, which {}", LogField("peer", connection->from),
                  connection->tls
                      ? "did not prove that it has the farm's key, or dialled another address"
                      : "does not speak Ferry's protocol, or has --secrets");
    connections_.erase(connection);
    return;
  }
  connection->socket.async_wait(
      tcp::socket::wait_read,
      connection->lifetime.guard([this, connection](std::error_code) { read(connection); }));
  const bool is_peer = connection->slot->is_in(peers_);
  // A first record may be several windows long, so the buffer does not wait for it.
  if (is_peer || (connection->tls && connection->tls->is_established()))
    connection->buffer.note_read(connection->socket, bytes.size());
  if (!is_peer) return;
  connection->slot->hold(connection->frames.held_bytes() +
                         (connection->tls ? connection->tls->held_bytes() : 0));
}

bool Listener::hear_records(Connection& connection, ByteView bytes) {
  Bytes answer;
  const auto on_plaintext = [&](ByteView plaintext) { return hear_frames(connection, plaintext); };
  if (!connection.tls->receive(bytes, answer, on_plaintext)) return false;
  if (connection.slot->is_in(strangers_) && connection.tls->has_keyed_hello())
    connection.slot->enter(handshakes_, connection.from);
  // The only answer is the listener's part of the handshake, which fits in any socket's buffer.
  return answer.empty() || send(connection.socket.native_handle(), answer.data(), answer.size(),
                                MSG_NOSIGNAL) == std::ssize(answer);
}

bool Listener::hear_frames(Connection& connection, ByteView bytes) {
  bool is_noise = false;
  const bool is_framed = connection.frames.feed(bytes, [&](ByteView message) {
    is_noise = is_noise || !(connection.has_made_sense || is_sound_(message));
    if (is_noise) return;
    connection.has_made_sense = true;
    connection.slot->hold(0);
    on_message_(message);
  });
  if (!is_framed || is_noise) return false;
  if (connection.time_to_prove && connection.frames.has_begun()) {
    connection.time_to_prove.reset();
    connection.slot->enter(peers_, connection.from);
  }
  return true;
}

}  // namespace ferry
