#pragma once

#include <map>
#include <set>

#include "net/transport.h"
#include "simulator/process.h"

namespace ferry::simulator {

class SimulatedTransport;

// A model of what carries one connection's messages, in order. Its handlers may not destroy it.
class Wire {
 public:
  // The sender gives up on a connection that has got nowhere for this long.
  static constexpr Duration kPatience = 4s;

  struct Handlers {
    std::function<void()> on_arrival;  // Of the oldest message.
    std::function<void()> on_stalled;
  };

  virtual ~Wire() = default;
  virtual void send(size_t bytes) = 0;
};

// What lies between the nodes. Faults change it as they talk.
struct Network {
  // An address is a host's name, or "HOST:PORT" for a second transport on that host.
  using Hosts = std::set<Address>;
  using Meddler = std::function<void(Bytes& message)>;
  // No connection can be made or used from one side to the other. The way back may be open.
  struct Cut {
    Hosts from;
    Hosts to;
  };

  bool is_open(const Address& from, const Address& to) const;

  Duration latency = 200us;
  uint64_t bytes_per_second = 1000 * kMegabyte;
  uint64_t socket_bytes = 64 * kKilobyte;  // What a connection holds outside its sender's memory.
  // The chance that a message needs a packet sent again. Some of those break their connection, and
  // some arrive garbled.
  float loss = 0;
  Meddler meddler;  // If there is one, it may change each message as it arrives.
  std::map<uint64_t, Cut> cuts;
  // A wrong MTU: from one address to another, a message of more bytes than this stalls its link.
  std::map<std::pair<Address, Address>, size_t> narrow_links;
  // All that goes to such a host shares one line, of so many bytes a second.
  struct SlowLine {
    uint64_t bytes_per_second = 0;
    Time free_at{};
  };
  std::map<Address, SlowLine> slow_lines;
  Hosts powered_off;
  Hosts resetting;  // Their connections break when they are used, and lose all that they held.
  // If there is one, it gives the size for which a message is charged.
  std::function<size_t(ByteView message)> modelled_size;
  // If there is one, its wires say when messages arrive, in place of the latency and the rate.
  std::function<std::unique_ptr<Wire>(const Address& from, const Address& to, Wire::Handlers)>
      make_wire;
  std::map<Address, SimulatedTransport*> listeners;
};

// TCP, as TcpTransport shows it. Each link is in order. A dead process refuses at once; a machine
// that is off, cut off or no longer reading is given up after four seconds. Some of what a broken
// link held may still arrive, and late.
class SimulatedTransport final : public Transport {
 public:
  SimulatedTransport(Timeline& timeline, Network& network, Process& process, Address address);
  // Resets its connections, unless the machine's power is off.
  ~SimulatedTransport() override;

  const Address& address() const override { return address_; }
  void listen(Handlers handlers) override;
  void send(const Address& to, Bytes message) override;
  void disconnect(const Address& to) override;
  void probe(const Address& to, std::function<void(bool)> done) override;
  size_t backlog() const override { return backlog_; }
  size_t backlog(const Address& to) const override;
  LinkTroubles troubles() const override { return troubles_; }
  std::vector<LinkSample> sample_links() override;

 private:
  class Link;

  void fail(const Address& to);

  Timeline& timeline_;
  Network& network_;
  Process& process_;
  const Address address_;
  RandomStream random_;
  const uint64_t life_;  // Tells this process from others at the same address.
  Handlers handlers_;
  std::map<Address, std::shared_ptr<Link>> links_;
  std::map<Address, Time> failed_at_;
  size_t backlog_ = 0;
  LinkTroubles troubles_;
};

}  // namespace ferry::simulator
