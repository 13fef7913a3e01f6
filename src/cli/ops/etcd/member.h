#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/ops/etcd/log_follower.h"
#include "store/etcd_client.h"

namespace ferry {

// With three members, any member's two peers form a quorum, and are all its peers. The gate
// (gate.h) relies on both facts.
constexpr size_t kEtcdMembers = 3;

// An etcd member as others reach it. Each call blocks, for a few seconds at most.
struct EtcdMember {
  // Some keys and their values, in a form that is the same for all undamaged members.
  struct Page {
    std::string contents;
    std::string last_key;  // Empty if none is left.

    bool operator==(const Page&) const = default;
  };

  // Parses "NAME=HOST:PEERPORT:CLIENTPORT". Throws BadInput.
  static EtcdMember parse(std::string_view text);
  // Makes a member of which only the client URL is known.
  static EtcdMember at(const std::string& client_url, const etcd::Access& access);
  std::string text() const;
  std::string peer_url() const { return url_of(peer, tls); }
  std::string client_url() const { return url_of(client, tls); }

  // Whether etcd has read its disk and is talking to its peers, with a leader or without.
  bool is_running() const;
  // The revision of a linearizable read. A member that gives one is in its leader's term, and has
  // every write that was committed before the call.
  std::optional<uint64_t> read_revision() const;
  // The id of its cluster, by such a read. If the member turns Ferry away, `refusal` gets why.
  std::optional<std::string> read_cluster(std::string* refusal = nullptr) const;
  std::optional<Page> page_at(uint64_t revision, const std::string& after) const;
  // Its term, and the last index that it knows to be committed.
  std::optional<LogEnd> committed() const;
  // The size of its store's file, or zero.
  uint64_t store_bytes() const;
  // The peer URLs of the members that it knows of so far. Empty if it does not say.
  std::vector<std::string> known_peers() const;

  // These change the membership of this member's cluster. They throw Failure, and may have taken
  // effect even so.
  void remove_any_at(const std::string& url) const;
  void add_at(const std::string& url) const;

  // The body of a successful answer to a GET at either port, if one comes within a second.
  std::optional<std::string> fetch(const HostPort& port, const std::string& path) const;

  std::string name;
  HostPort peer;
  HostPort client;
  std::optional<Tls> tls;  // Both ports then ask for a certificate.
  std::shared_ptr<etcd::User> user;
};

}  // namespace ferry
