#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace ferry {

using Address = std::string;  // "host:port"

// What has gone wrong with a node's outgoing links since it started. Each is also logged.
struct LinkTroubles {
  static constexpr std::chrono::seconds kLate{1};

  uint64_t broken_links = 0;  // They had been made, and then stalled or were closed by their peer.
  uint64_t failed_dials = 0;
  uint64_t late_messages = 0;  // They had not reached their peer's machine after `kLate`.
};

// How an outgoing link that is in use is doing.
struct LinkSample {
  static constexpr std::chrono::milliseconds kLeastWait{50};

  Address to;
  // How long the network has kept the oldest message from the peer's machine. It is zero if that is
  // under kLeastWait, or if the peer is only too busy to read.
  std::chrono::microseconds wait{};
  uint64_t bytes = 0;  // What has reached the peer since the last sample.
};

// Whole messages between nodes, used on the loop. A message arrives at most once, and may be lost,
// or be overtaken by one sent after a broken connection. Nothing is ever sent again, and a node
// never stops reading. Connections are made when they are first needed.
class Transport {
 public:
  static constexpr size_t kMaxMessageBytes = 32 * kMegabyte;
  static constexpr std::chrono::milliseconds kProbeTime{600};

  struct Handlers {
    std::function<void(ByteView message)> on_message;
    // Called when a connection to that address could not be made, failed with messages on it, or
    // has been stalled for a few seconds. The messages that were waiting for it are dropped.
    std::function<void(const Address&)> on_broken;
    // Judges the first message of each connection. One that fails is not passed on, and its
    // connection is closed: a stranger's noise is then nobody's news, and a peer sees a broken
    // link.
    std::function<bool(ByteView message)> is_sound = [](ByteView) { return true; };
  };

  virtual ~Transport() = default;

  // The address at which other nodes reach this one.
  virtual const Address& address() const = 0;
  virtual void listen(Handlers handlers) = 0;

  virtual void send(const Address& to, Bytes message) = 0;
  // Drops whatever waits to go there, without calling on_broken.
  virtual void disconnect(const Address& to) = 0;

  // Finds out within `kProbeTime` whether a process still has that port open. The peer's kernel
  // answers, so a process that is busy or paused is there, and one that was killed or whose machine
  // is off or cut off is not. It sends no message.
  virtual void probe(const Address& to, std::function<void(bool is_there)> done) = 0;

  // The bytes that were given to `send` and still take up this node's memory.
  virtual size_t backlog() const = 0;
  virtual size_t backlog(const Address& to) const = 0;
  // Whether a message to that peer would now wait behind others, here or in the kernel.
  virtual bool is_sending_to(const Address& to) { return backlog(to) > 0; }

  virtual LinkTroubles troubles() const = 0;
  virtual std::vector<LinkSample> sample_links() = 0;
};

}  // namespace ferry
