#pragma once

#include <asio/ip/tcp.hpp>
#include <deque>
#include <unordered_map>

#include "net/framing.h"
#include "net/link_sizes.h"
#include "net/link_tls.h"
#include "net/name_cache.h"
#include "net/send_queues.h"
#include "net/waiting_messages.h"
#include "runtime/asio_runtime.h"

namespace ferry {

// The sending half of TcpTransport. All that one turn of the loop sends to a peer leaves in one
// system call. A message is dropped only with its link, and that is always reported. A
// node with many links closes those that it has not used for a while.
class Dialler {
 public:
  // A node keeps more, up to five times as many, if it has a megabyte of sockets' memory for each.
  static constexpr size_t kLinksKeptOpen = 100;

  // `tls` is null on a farm without secrets.
  Dialler(AsioRuntime& runtime, NameCache& names, const LinkSizes& sizes, const LinkTls* tls);

  void report_to(std::function<void(const Address&)> on_broken);

  void send(const Address& to, Bytes message);
  void disconnect(const Address& to);

  bool is_sending_to(const Address& to);
  size_t backlog() const { return backlog_; }
  size_t backlog(const Address& to) const;
  const LinkTroubles& troubles() const { return troubles_; }
  std::vector<LinkSample> sample_links();

 private:
  struct Link {
    enum class State { kDialling, kIdle, kWriting };

    Link(asio::io_context& loop, Address address) : to(std::move(address)), socket(loop) {}

    Address to;
    asio::ip::tcp::socket socket;
    State state = State::kDialling;
    std::unique_ptr<TlsSession> tls;
    bool has_said_hello = false;
    std::deque<Bytes> messages;
    WaitingMessages waiting;
    size_t framed = 0;  // The bytes of the first message that have been taken for writing.
    Bytes unsent;       // What the socket must take next, as it will be on the wire.
    size_t backlog = 0;
    uint64_t written = 0;       // All the bytes that the socket has taken.
    uint64_t acknowledged = 0;  // Those that the peer had at the last sweep.
    uint64_t sampled = 0;       // And at the last `sample_links`.
    uint32_t stalled_sweeps = 0;
    uint32_t idle_sweeps = 0;
    Lifetime lifetime;
  };
  using Endpoints = NameCache::Endpoints;

  Link& add_link(const Address& to, Duration pause);
  void dial(Link& link);
  void connect(Link& link, Endpoints endpoints, std::error_code last_error);
  void greet(Link& link);
  void shake_hands(Link& link, ByteView input);
  void refuse(Link& link);
  void begin(Link& link);
  void write(Link& link);
  ByteView take_frames(Link& link);
  void keep_unsent(Link& link, ByteView bytes);
  void give_up_dialling(Link& link, std::string_view why);
  void note_closed(Link& link);
  void note_stalled(Link& link);
  void fail(Link& link);
  static uint64_t acknowledged_by_now(Link& link);
  void count_late_messages();
  static bool has_got_nowhere(Link& link);
  void fail_stalled();
  void close_unused();

  AsioRuntime& runtime_;
  NameCache& names_;
  const LinkSizes::End sizes_;
  const size_t links_kept_open_;
  SendQueues queues_;
  const LinkTls* const tls_;
  std::function<void(const Address&)> on_broken_;
  std::unordered_map<Address, Link> links_;
  size_t backlog_ = 0;
  LinkTroubles troubles_;
  Alarm first_late_;
  Bytes frames_;  // These two are scratch space for one write.
  Bytes records_;
  uint8_t unwanted_ = 0;
  Lifetime lifetime_;
};

}  // namespace ferry
