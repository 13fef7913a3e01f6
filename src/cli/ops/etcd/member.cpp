#include "cli/ops/etcd/member.h"

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr const char* kNoBound = "AA==";  // A zero byte, in base64.

json ask(const EtcdMember& member, const std::string& verb, const json& request) try {
  const WebResponse response =
      WebClient(member.client, member.tls)
          .send({"POST", "/v3/" + verb, request.dump(), {{"Content-Type", "application/json"}}},
                {1s, 3s});
  json answer = json::parse(response.body, nullptr, false);
  if (response.status != 200 || !answer.contains("header"))
    throw Failure("it answers {}", response.body);
  return answer;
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

EtcdMember EtcdMember::at(const std::string& client_url, const std::optional<Tls>& tls) {
  return {.name = client_url, .client = address_in(client_url, tls), .tls = tls};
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

std::optional<std::string> EtcdMember::contents_at(uint64_t revision) const try {
  const json everything{{"key", kNoBound}, {"range_end", kNoBound}, {"revision", revision}};
  return ask(*this, "kv/range", everything)["kvs"].dump();
} catch (const Failure&) {
  return std::nullopt;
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
