#pragma once

#include <set>

#include "protocol/wire/endpoint.h"

namespace ferry {

// Finds out which workers one port of a coordinator is in touch with, before anything depends on
// it. It asks the leader who is up, and pings each in turn. An answer comes over a connection of
// the worker's own making, so that tests both ways.
class Rounds {
 public:
  struct Handlers {
    std::function<void(const pb::GatewayAnswer&)> on_roll = [](const pb::GatewayAnswer&) {};
    // Whether calls await the worker's answers. It is then pinged often, so that they fail soon.
    std::function<bool(const Address&)> is_busy = [](const Address&) { return false; };
    std::function<void(const Address&, const pb::Response& failure)> on_silence =
        [](const Address&, const pb::Response&) {};
  };
  // A gateway tells the leader what it finds.
  enum class Port { kNode, kGateway };

  Rounds(Endpoint& endpoint, Port port, Handlers handlers);

  void set_leader(const Address& leader);
  // Pings a worker out of turn, unless it has just been. Returns false if its last ping failed.
  bool check(const Address& worker);

  // Whether its last ping failed.
  bool is_silent(const Address& worker) const;
  // Whether the worker is silent, and so many others have been that the fault is probably here.
  bool is_cut_off_from(const Address& worker) const;
  // What has been wrong for some seconds, for people, or an empty string.
  std::string trouble() const;
  // The workers that have answered in the last few seconds. Asking has all of them pinged again.
  std::set<Address> workers_in_touch();
  // Whether so many are enough of the workers that the leader last named.
  bool are_enough(size_t workers) const { return has_a_roll_ && 3 * workers >= 2 * peers_.size(); }

 private:
  struct Peer {
    std::optional<Instant> last_asked;
    std::optional<Instant> last_answered;  // When that ping was sent.
    bool is_asked = false;
    bool is_silent = false;
  };

  void review();
  void ask_for_the_roll();
  void take_roll(const pb::GatewayAnswer& roll);
  bool ping(const Address& worker, Peer& peer, Duration period);
  size_t count_silent() const;

  Endpoint& endpoint_;
  Runtime& runtime_ = endpoint_.runtime();
  const Port port_;
  const Handlers handlers_;
  Address leader_;
  Instant next_roll_;
  std::optional<Instant> unanswered_since_;  // By the leader.
  bool has_a_roll_ = false;
  std::map<Address, Peer> peers_;
  Instant last_in_touch_ = runtime_.now();  // With enough of them.
  Instant hurries_until_;
  Lifetime lifetime_;
};

}  // namespace ferry
