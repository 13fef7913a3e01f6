#pragma once

#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "base/error.h"
#include "net/web/client.h"
#include "runtime/runtime.h"

namespace ferry::etcd {

constexpr Duration kConnectTimeout = 1500ms;

// The member runs, and will not serve Ferry until its setup or Ferry's is changed.
struct Refusal : Failure {
  using Failure::Failure;
};

// One of etcd's users, and the token that each member has given it. Any thread may use it.
class User {
 public:
  // Throws BadInput, without quoting the password, unless both are text.
  User(const std::string& name, const std::string& password);

  // Empty if the member has given none.
  std::string token_for(const std::string& url) const;
  // Has the member give a new token. Throws Failure, or Refusal.
  void log_in(WebClient& member, const std::string& url, Duration patience);

 private:
  struct Session {
    std::string token;
    std::string refusal;
    std::chrono::steady_clock::time_point refused_until;
  };

  std::string request_;
  mutable std::mutex mutex_;
  std::map<std::string, Session> sessions_;  // By the member's URL.
};

// What a cluster asks of its clients.
struct Access {
  std::optional<Tls> tls;
  std::shared_ptr<User> user;
};

// A blocking client of one member (3.4 or later), through its JSON gateway.
class Client {
 public:
  // Throws BadInput unless the URL is "http://HOST:PORT", or "https://HOST:PORT" with TLS.
  Client(const std::string& url, const Access& access)
      : url_(url), user_(access.user), web_(address_in(url, access.tls), access.tls) {}

  // Throws Failure if the member refuses, or is silent for longer than `patience`. A request is
  // repeated only if it was turned away for its token, and so has had no effect.
  nlohmann::json call(const std::string& verb, const nlohmann::json& request, Duration patience);

 private:
  const std::string url_;
  const std::shared_ptr<User> user_;
  WebClient web_;
};

}  // namespace ferry::etcd
