#include "cli/ops/etcd/member.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "net/crypto.h"
#include "store/etcd_calls.h"

namespace ferry {
namespace {

using nlohmann::json;

constexpr const char* kNoBound = "AA==";  // A zero byte, in base64.
constexpr int kPageLength = 32;

json ask(const EtcdMember& member, const std::string& verb, const json& request,
         Duration patience = 3s) try {
  etcd::Client connection(member.client_url(), {member.tls, member.user});
  json answer = connection.call(verb, request, patience);
  if (!answer["header"].is_object()) throw Failure("its answer is not etcd's");
  return answer;
} catch (const etcd::Refusal&) {
  throw;
} catch (const Failure& failure) {
  throw Failure("{}: {}", member.name, failure.what());
}

}  // namespace

EtcdMember EtcdMember::parse(std::string_view text) {
  const size_t equals = text.find('=');
  const size_t colon = text.rfind(':');
  if (equals == 0 || equals == text.npos || text.find(':', equals) >= colon) {
    throw BadInput("'{}' is not NAME=HOST:PEERPORT:CLIENTPORT", text);
  }
  const HostPort peer = HostPort::parse(text.substr(equals + 1, colon - equals - 1));
  const uint16_t client_port = HostPort::parse(fmt::format("host{}", text.substr(colon))).port;
  return {std::string(text.substr(0, equals)), peer, {peer.host, client_port}};
}

EtcdMember EtcdMember::at(const std::string& client_url, const etcd::Access& access) {
  return {.name = client_url,
          .client = address_in(client_url, access.tls),
          .tls = access.tls,
          .user = access.user};
}

std::string EtcdMember::text() const {
  return fmt::format("{}={}:{}", name, peer.text(), client.port);
}

bool EtcdMember::is_running() const { return fetch(peer, "/version").has_value(); }

std::optional<uint64_t> EtcdMember::read_revision() const try {
  return std::stoull(ask(*this, "kv/range", {{"key", kNoBound}})["header"].value("revision", "0"));
} catch (const Failure&) {
  return std::nullopt;
}

// A sound member refuses the reads that were waiting when its cluster elected a leader.
std::optional<std::string> EtcdMember::read_cluster(std::string* refusal) const {
  for (int tries = 0; tries < 2; ++tries) {
    try {
      return ask(*this, "kv/range", {{"key", to_base64(etcd::kNoKey)}})["header"].value(
          "cluster_id", "0");
    } catch (const etcd::Refusal& error) {
      if (refusal != nullptr) *refusal = error.what();
      break;
    } catch (const Failure& failure) {
      if (std::string_view(failure.what()).find("leader changed") == std::string_view::npos) break;
    }
  }
  return std::nullopt;
}

std::optional<EtcdMember::Page> EtcdMember::page_at(uint64_t revision,
                                                    const std::string& after) const try {
  const json range{{"key", to_base64(after + '\0')},
                   {"range_end", kNoBound},
                   {"revision", revision},
                   {"limit", kPageLength}};
  const json entries = std::move(ask(*this, "kv/range", range, 10s)["kvs"]);
  if (entries.empty()) return Page{};
  return Page{entries.dump(), from_base64(entries.back().value("key", "")).value_or("")};
} catch (const Failure&) {
  return std::nullopt;
}

std::optional<LogEnd> EtcdMember::committed() const try {
  const json status = ask(*this, "maintenance/status", json::object());
  return LogEnd{std::stoull(status.value("raftTerm", "0")),
                std::stoull(status.value("raftIndex", "0"))};
} catch (const Failure&) {
  return std::nullopt;
}

uint64_t EtcdMember::store_bytes() const try {
  return std::stoull(ask(*this, "maintenance/status", json::object()).value("dbSize", "0"));
} catch (const Failure&) {
  return 0;
}

std::vector<std::string> EtcdMember::known_peers() const try {
  std::vector<std::string> urls;
  for (const json& listed : json::parse(fetch(peer, "/members").value_or("[]"))) {
    for (const json& url : listed.at("peerURLs")) urls.push_back(url.get<std::string>());
  }
  return urls;
} catch (const json::exception&) {
  return {};
}

void EtcdMember::remove_any_at(const std::string& url) const {
  const json urls = json::array({url});
  json listing = ask(*this, "cluster/member/list", json::object());
  for (json& listed : listing["members"]) {
    if (listed["peerURLs"] == urls) ask(*this, "cluster/member/remove", {{"ID", listed["ID"]}});
  }
}

void EtcdMember::add_at(const std::string& url) const {
  ask(*this, "cluster/member/add", {{"peerURLs", json::array({url})}});
}

std::optional<std::string> EtcdMember::fetch(const HostPort& port, const std::string& path) const
    try {
  const WebResponse response = WebClient(port, tls).send({"GET", path}, {1s, 1s});
  if (response.status != 200) return std::nullopt;
  return response.body;
} catch (const Failure&) {
  return std::nullopt;
}

}  // namespace ferry
