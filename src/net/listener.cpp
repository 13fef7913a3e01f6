#include "net/listener.h"

#include <cstring>

namespace ferry {
namespace {

using asio::ip::tcp;

constexpr Duration kTimeToProve = 7s;

}  // namespace

Listener::Listener(AsioRuntime& runtime, const HostPort& bind_to, const Limits& limits)
    : runtime_(runtime),
      acceptor_(runtime.loop(), bind_to, limits.buffer_bytes),
      strangers_(kMostStrangers, 0),
      challenged_(limits.peers / 2, 0),
      peers_(limits.peers, limits.unfinished_bytes),
      buffer_(size_t{2} * limits.buffer_bytes) {}

void Listener::start(std::optional<Handshake> handshake, std::function<void(ByteView)> on_message) {
  handshake_ = std::move(handshake);
  on_message_ = std::move(on_message);
  acceptor_.open({std::bind_front(&Listener::admit, this), [this](const std::string& why) {
                    runtime_.warn("cannot accept a connection: {}", why);
                  }});
}

void Listener::admit(tcp::socket socket, const std::string& from) {
  const auto connection = connections_.emplace(connections_.end(), std::move(socket), from);
  if (!handshake_) connection->frames.emplace();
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

// One buffer a turn, so that no peer can keep the others waiting.
void Listener::read(Place connection) {
  const ssize_t count = recv(connection->socket.native_handle(), buffer_.data(), buffer_.size(), 0);
  if (count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR)) {
    connections_.erase(connection);
    return;
  }
  const ByteView bytes = ByteView(buffer_).first(std::max<ssize_t>(count, 0));
  if (!(connection->frames ? hear_frames(*connection, bytes) : hear_greeting(*connection, bytes))) {
    runtime_.warn("closed a connection from {}, which {}", LogField("peer", connection->from),
                  handshake_ ? "did not prove that it has the farm's key"
                             : "does not speak Ferry's protocol, or has --secrets");
    connections_.erase(connection);
    return;
  }
  connection->socket.async_wait(
      tcp::socket::wait_read,
      connection->lifetime.guard([this, connection](std::error_code) { read(connection); }));
  if (connection->slot->is_in(peers_)) connection->slot->hold(connection->frames->held_bytes());
}

// An honest dialler says no more until it is answered.
bool Listener::hear_greeting(Connection& connection, ByteView bytes) {
  Greeting greeting{};
  Bytes& heard = connection.greeting;
  if (heard.size() + bytes.size() > sizeof(greeting)) return false;
  heard.insert(heard.end(), bytes.begin(), bytes.end());
  if (!kKeyedHello.starts_with(text_of(heard).substr(0, kKeyedHello.size()))) return false;
  if (heard.size() < sizeof(greeting)) return true;

  std::memcpy(&greeting, std::exchange(heard, {}).data(), sizeof(greeting));
  std::optional<Handshake::Answer> answer = handshake_->answer(greeting);
  if (!answer) return false;
  connection.frames.emplace(std::move(answer->cipher));
  connection.slot->enter(challenged_, connection.from);
  return send(connection.socket.native_handle(), &answer->challenge, sizeof(Challenge),
              MSG_NOSIGNAL) == sizeof(Challenge);
}

bool Listener::hear_frames(Connection& connection, ByteView bytes) {
  const bool sound = connection.frames->feed(bytes, [&](ByteView message) {
    connection.slot->hold(0);
    on_message_(message);
  });
  if (sound && connection.time_to_prove && connection.frames->has_begun()) {
    connection.time_to_prove.reset();
    connection.slot->enter(peers_, connection.from);
  }
  return sound;
}

}  // namespace ferry
