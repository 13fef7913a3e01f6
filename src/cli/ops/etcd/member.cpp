#include "cli/ops/etcd/member.h"

#include <httplib.h>

#include <nlohmann/json.hpp>

#include "base/error.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr const char* kNoBound = "AA==";  // A zero byte, in base64.

std::unique_ptr<httplib::Client> connect(const HostPort& address, const std::optional<Tls>& tls,
                                         std::chrono::seconds patience) {
  auto client = web_client(address, tls);
  client->set_connection_timeout(1s);
  client->set_read_timeout(patience);
  return client;
}

json ask(const EtcdMember& member, const std::string& verb, const json& request) {
  const httplib::Result result = connect(member.client, member.tls, 3s)
                                     ->Post("/v3/" + verb, request.dump(), "application/json");
  if (!result) throw Failure("{} does not answer", member.name);
  json answer = json::parse(result->body, nullptr, false);
  if (result->status != 200 || !answer.contains("header")) {
    throw Failure("{} answers {}", member.name, result->body);
  }
  return answer;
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

std::optional<std::string> EtcdMember::fetch(const HostPort& port, const std::string& path) const {
  const httplib::Result result = connect(port, tls, 1s)->Get(path);
  if (!result || result->status != 200) return std::nullopt;
  return result->body;
}

}  // namespace ferry
