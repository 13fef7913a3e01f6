#include "store/etcd_client.h"

#include <nlohmann/json.hpp>

namespace ferry::etcd {
namespace {

using nlohmann::json;

constexpr size_t kMaxQuotedBytes = 200;
// Each try costs the member a hash that is slow by design.
constexpr Duration kPauseAfterRefusal = 2s;

WebResponse post(WebClient& member, const std::string& verb, const std::string& body,
                 const std::string& token, Duration patience) {
  WebRequest request{"POST", "/v3/" + verb, body, {{"Content-Type", "application/json"}}};
  // Without this, the gateway makes a request that has no token under its own certificate's name.
  request.headers["Accept"] = "application/json";
  if (!token.empty()) request.headers["Authorization"] = token;
  return member.send(request, {kConnectTimeout, patience});
}

// The statuses differ between etcd's versions, and the words do not.
bool says(const WebResponse& response, std::string_view words) {
  return response.status != 200 && response.body.find(words) != std::string::npos;
}

// A token expires, is lost when its member restarts, and may be voided by any change to the users.
bool asks_for_a_token(const WebResponse& response) {
  return says(response, "user name is empty") || says(response, "invalid auth token") ||
         says(response, "revision of auth store is old") ||
         says(response, "revision in header is old");
}

void throw_any_refusal(const WebResponse& response) {
  if (response.status == 404 && !says(response, "etcdserver")) {
    throw Refusal(
        "it has no JSON gateway (status 404); set `enable-grpc-gateway: true` in etcd's config "
        "file");
  }
  if (says(response, "CommonName") || says(response, "user name is empty")) {
    throw Refusal(
        "it has authentication enabled; give the coordinators --etcd-user and "
        "--etcd-password-file");
  }
  if (says(response, "authentication failed") ||
      says(response, "password was given for no password user")) {
    throw Refusal("authentication failed for the user; check --etcd-user and --etcd-password-file");
  }
  if (says(response, "permission denied"))
    throw Refusal("the user is not authorized (permission denied); grant it etcd's role `root`");
}

json answer_in(const WebResponse& response) {
  throw_any_refusal(response);
  if (response.status != 200)
    throw Failure("status {}: {}", response.status, response.body.substr(0, kMaxQuotedBytes));
  json answer = json::parse(response.body, nullptr, false);
  if (!answer.is_object()) throw Failure("its answer is not etcd's");
  return answer;
}

}  // namespace

User::User(const std::string& name, const std::string& password) {
  try {
    request_ = json{{"name", name}, {"password", password}}.dump();
  } catch (const json::exception&) {
    throw BadInput("etcd's user and password must be in UTF-8");
  }
}

std::string User::token_for(const std::string& url) const {
  const std::lock_guard lock(mutex_);
  return sessions_.contains(url) ? sessions_.at(url).token : std::string();
}

void User::log_in(WebClient& member, const std::string& url, Duration patience) {
  using Clock = std::chrono::steady_clock;
  std::unique_lock lock(mutex_);
  Session& session = sessions_[url];
  if (Clock::now() < session.refused_until) throw Refusal("{}", session.refusal);
  lock.unlock();
  const WebResponse response = post(member, "auth/authenticate", request_, "", patience);
  lock.lock();
  session.token.clear();
  if (says(response, "authentication is not enabled")) return;
  try {
    throw_any_refusal(response);
  } catch (const Refusal& refusal) {
    session = {"", refusal.what(), Clock::now() + kPauseAfterRefusal};
    throw;
  }
  // The answer is not quoted, in case something on the way has echoed the request.
  const json answer = json::parse(response.body, nullptr, false);
  if (!answer.contains("token") || !answer["token"].is_string())
    throw Failure("status {} when logging in", response.status);
  session.token = answer["token"];
}

json Client::call(const std::string& verb, const json& request, Duration patience) {
  const std::string body = request.dump();
  const auto send = [&] {
    return post(web_, verb, body, user_ ? user_->token_for(url_) : "", patience);
  };
  const WebResponse response = send();
  if (!user_ || !asks_for_a_token(response)) return answer_in(response);
  user_->log_in(web_, url_, patience);
  return answer_in(send());
}

}  // namespace ferry::etcd
