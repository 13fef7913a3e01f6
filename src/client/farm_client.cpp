#include "client/farm_client.h"

#include <fmt/format.h>

#include <future>
#include <random>
#include <set>
#include <thread>

#include "base/error.h"
#include "base/units.h"
#include "protocol/api/http_api.h"
#include "protocol/versions.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr auto kConnectTimeout = 10s;  // The probe ends the wait for one that is gone.
constexpr auto kAnswerTimeout = 40s;   // A leader answers within half a minute.
constexpr auto kLeastAnswerTime = 2s;  // With no patience left, a question is still worth asking.
constexpr auto kProbeInterval = 600ms;
constexpr auto kProbeTimeout = 2s;
constexpr auto kLongestProbe = 8s;
// This timeout applies to the requests with which a client follows a frame, which are cheap to
// repeat.
constexpr auto kShortProbeTimeout = 800ms;
// For this long after a coordinator fails a probe, it gets no request until it passes a quick one.
constexpr auto kSuspicion = 5s;
constexpr auto kGlanceTimeout = 200ms;
constexpr int kConnectionsOpenedAhead = 4;  // To each gateway.
constexpr size_t kMostIdleConnections = 64;
constexpr auto kCallRetryPause = 50ms;
constexpr auto kSilentTrouble = 2s;
constexpr auto kReportInterval = 30s;
constexpr uint64_t kNoVersion = ~uint64_t{0};

void set_version(auto& change, uint64_t version) {
  change.set_version(version);
  if (change.change_key() == 0) change.set_change_key(draw_change_key());
}

}  // namespace

uint64_t draw_change_key() {
  std::random_device random;
  return uint64_t{random()} << 32 | random() | 1;
}

FarmClient::FarmClient(Options options)
    : options_(std::move(options)),
      tls_(options_.farm.tls()),
      gateways_(options_.farm.coordinators,
                [this](const std::string& url) { return open_connections(url); }) {
  FERRY_ASSERT(!options_.farm.coordinators.empty() || options_.in_process);
}

FarmClient::~FarmClient() = default;

// The first try has a version that the farm cannot have, and only finds out the true one. A
// conflict is tried again only if the farm is sure that no earlier try has had an effect.
pb::ApiResponse FarmClient::ask(const pb::ApiRequest& request) {
  if (!request.has_push() && !request.has_remove() && !request.has_tidy())
    return ask_the_leader(request);
  pb::ApiRequest versioned = request;
  for (uint64_t version = kNoVersion;;) {
    if (request.has_push()) set_version(*versioned.mutable_push(), version);
    if (request.has_remove()) set_version(*versioned.mutable_remove(), version);
    if (request.has_tidy()) set_version(*versioned.mutable_tidy(), version);
    pb::ApiResponse response = ask_the_leader(versioned);
    if (response.status() != pb::ApiResponse::CONFLICT) return response;
    if (version != kNoVersion && response.may_have_been_made()) return response;
    version = response.scenes_version();
  }
}

pb::ApiResponse FarmClient::ask_the_leader(const pb::ApiRequest& request) {
  Clock::time_point start = Clock::now();
  std::set<std::string> troubles;
  for (size_t tries = 1;; ++tries) {
    pb::ApiResponse response = ask_once(request, time_to_answer(request, Clock::now() - start));
    if (response.status() != pb::ApiResponse::UNAVAILABLE) return response;
    if (!response.backups().empty()) start = Clock::now();  // That backup is getting on.
    if (troubles.size() > 2 * options_.farm.coordinators.size()) troubles.clear();
    troubles.insert(response.message());
    const Seconds waited = Clock::now() - start;
    if (tries <= options_.farm.coordinators.size() && time_to_answer(request, waited) > 0s)
      continue;

    const std::string trouble =
        fmt::format("the farm has not answered for {} ({})", format_duration(waited.count()),
                    fmt::join(troubles, "; "));
    if (options_.patience && waited > *options_.patience) throw RefusedForNow("{}", trouble);
    if (waited > kSilentTrouble) report_trouble(trouble);
    std::this_thread::sleep_for(kCallRetryPause + std::min<Seconds>(waited / 50, 1s));
  }
}

std::chrono::milliseconds FarmClient::time_to_answer(const pb::ApiRequest& request,
                                                     Seconds waited) const {
  if (!options_.patience) return kAnswerTimeout;
  Seconds left = *options_.patience + options_.grace - waited;
  if (route_of(request).method == "GET")
    left = std::min(left, std::max<Seconds>(*options_.patience - waited, kLeastAnswerTime));
  return std::chrono::ceil<std::chrono::milliseconds>(std::min<Seconds>(left, kAnswerTimeout));
}

FarmClient::Connection FarmClient::connect(const std::string& url) const {
  return std::make_unique<WebClient>(address_in(url, tls_), tls_);
}

pb::ApiResponse FarmClient::exchange(WebClient& connection, const pb::ApiRequest& request,
                                     std::chrono::milliseconds timeout) const {
  HttpRequest http = encode_request(request);
  WebRequest web{http.method, http.target, std::move(http.body), {{"Accept", kProtobufMediaType}}};
  web.headers[kApiVersionHeader] = std::to_string(kApiVersion);
  if (web.method != "GET") web.headers["Content-Type"] = kProtobufMediaType;
  if (tls_) web.headers["Authorization"] = "Bearer " + options_.farm.token;
  WebResponse response = connection.send(
      web, {std::min<std::chrono::milliseconds>(timeout, kConnectTimeout), timeout});
  pb::ApiResponse answer =
      decode_response(route_of(request), {response.status, std::move(response.body)});
  answer.clear_api_version();
  return answer;
}

FarmClient::Presence FarmClient::ask_who_leads(WebClient& connection,
                                               std::chrono::milliseconds timeout) const try {
  pb::ApiRequest request;
  request.mutable_leader();
  const pb::ApiResponse answer = exchange(connection, request, timeout);
  return answer.status() == pb::ApiResponse::UNAVAILABLE ? Presence::kStandsBy : Presence::kLeads;
} catch (const Failure&) {
  return Presence::kSilent;
}

// The connection is kept, which saves the next request a handshake.
FarmClient::Presence FarmClient::glance(const std::string& url) {
  Connection connection = connect(url);
  const Presence presence = ask_who_leads(*connection, kGlanceTimeout);
  if (presence != Presence::kSilent) keep_connection(url, std::move(connection));
  return presence;
}

FarmClient::Presence FarmClient::probe(const std::string& url, std::chrono::milliseconds timeout) {
  const auto ask = [this](WebClient& connection) {
    return ask_who_leads(connection, kLongestProbe);
  };
  std::unique_lock lock(mutex_);
  CoordinatorProbe& shared = probes_.try_emplace(url, connect(url), ask).first->second;
  lock.unlock();
  return shared.check(timeout);
}

bool FarmClient::open_connections(const std::string& url) {
  for (int opened = 0; opened < kConnectionsOpenedAhead; ++opened) {
    if (glance(url) == Presence::kSilent) return opened > 0;
  }
  return true;
}

// No single timeout can tell a frozen coordinator from a slow disk. So the client waits for a late
// answer only while the coordinator shows, on another connection, that it still leads. For a
// gateway, any answer to the probe is enough.
pb::ApiResponse FarmClient::exchange_while_alive(WebClient& connection, const std::string& url,
                                                 const pb::ApiRequest& request,
                                                 std::chrono::milliseconds timeout) try {
  if (is_suspect(url) && probe(url, kGlanceTimeout) == Presence::kSilent)
    return api_refusal(pb::ApiResponse::UNAVAILABLE, "it does not answer");
  auto answer =
      std::async(std::launch::async, [&] { return exchange(connection, request, timeout); });
  const std::chrono::milliseconds probe_timeout =
      request.has_watch() || request.has_pixels() || request.has_denoise() ? kShortProbeTimeout
                                                                           : kProbeTimeout;
  const bool any_can_answer = is_for_a_gateway(request) || request.has_coordinator();
  const Presence needed = any_can_answer ? Presence::kStandsBy : Presence::kLeads;
  while (answer.wait_for(kProbeInterval) != std::future_status::ready) {
    if (probe(url, probe_timeout) >= needed) continue;
    suspect(url);
    connection.abort();
    break;
  }
  return answer.get();
} catch (const Failure& failure) {
  return api_refusal(pb::ApiResponse::UNAVAILABLE, failure.what());
}

void FarmClient::suspect(const std::string& url) {
  const std::lock_guard lock(mutex_);
  suspect_until_[url] = Clock::now() + kSuspicion;
}

bool FarmClient::is_suspect(const std::string& url) {
  const std::lock_guard lock(mutex_);
  return suspect_until_.contains(url) && Clock::now() < suspect_until_[url];
}

pb::ApiResponse FarmClient::ask_once(const pb::ApiRequest& request) {
  return ask_once(request, time_to_answer(request, {}));
}

// A gateway that fails may only be cut off from the worker, so the others are tried too.
pb::ApiResponse FarmClient::ask_once(const pb::ApiRequest& request,
                                     std::chrono::milliseconds timeout) {
  if (options_.in_process) return options_.in_process(request);
  if (!is_for_a_gateway(request)) return ask_at(presumed_leader(), request, timeout);
  std::set<std::string> tried{gateways_.acquire(presumed_leader())};
  pb::ApiResponse first = ask_at(*tried.begin(), request, timeout);
  if (first.status() != pb::ApiResponse::FAILED &&
      first.status() != pb::ApiResponse::REFUSED_FOR_NOW)
    return first;
  while (const std::optional<std::string> url =
             gateways_.acquire_another(presumed_leader(), tried)) {
    pb::ApiResponse response = ask_at(*url, request, timeout);
    if (response.status() == pb::ApiResponse::OK) {
      for (const std::string& failed : tried) gateways_.shun(failed);
      return response;
    }
    tried.insert(*url);
  }
  return first;
}

pb::ApiResponse FarmClient::ask_at(const std::string& url, const pb::ApiRequest& request,
                                   std::chrono::milliseconds timeout) {
  const bool is_bulk = is_for_a_gateway(request);
  Connection connection = take_connection(url);
  pb::ApiResponse response = exchange_while_alive(*connection, url, request, timeout);
  if (is_bulk) gateways_.release(url, response.status() == pb::ApiResponse::UNAVAILABLE);
  if (response.status() == pb::ApiResponse::UNAVAILABLE) {
    response.set_message(url + ": " + response.message());
    pass_over(url, response.leader_url());
  } else {
    keep_connection(url, std::move(connection));
  }
  return response;
}

pb::ApiResponse FarmClient::accepted(pb::ApiResponse response) {
  switch (response.status()) {
    case pb::ApiResponse::OK: return response;
    case pb::ApiResponse::BAD_INPUT:
    case pb::ApiResponse::UNAUTHENTICATED:
    case pb::ApiResponse::FORBIDDEN: throw BadInput("{}", response.message());
    case pb::ApiResponse::NOT_FOUND: throw NotOnTheFarm("{}", response.message());
    case pb::ApiResponse::CONFLICT:
    case pb::ApiResponse::REFUSED_FOR_NOW:
    case pb::ApiResponse::UNAVAILABLE: throw RefusedForNow("{}", response.message());
    default: throw Failure("{}", response.message());
  }
}

// The first call probes each coordinator briefly. Otherwise a frozen one that is listed first would
// hold up every command.
std::string FarmClient::presumed_leader() {
  const std::lock_guard lock(mutex_);
  if (!leader_.empty()) return leader_;
  const std::vector<std::string>& listed = options_.farm.coordinators;
  while (turn_ + 1 < listed.size() && glance(listed[turn_]) != Presence::kLeads) ++turn_;
  leader_ = listed[turn_];
  return leader_;
}

// Gives up on a coordinator. The listed ones are tried in rotation, and a hint does not advance the
// rotation, so wrong hints cannot keep any of them from being tried.
void FarmClient::pass_over(const std::string& url, const std::string& hint) {
  const std::vector<std::string>& listed = options_.farm.coordinators;
  const std::scoped_lock lock(mutex_, idle_mutex_);
  idle_.erase(url);
  if (leader_ != url) return;  // Another thread has moved on already.
  if (url == listed[turn_] && hint != url && is_coordinator_url(hint) &&
      hint.starts_with("https") == tls_.has_value()) {
    leader_ = hint;
    return;
  }
  for (size_t step = 0; step < listed.size() && leader_ == url; ++step) {
    turn_ = (turn_ + 1) % listed.size();
    leader_ = listed[turn_];
  }
}

FarmClient::Connection FarmClient::take_connection(const std::string& url) {
  std::unique_lock lock(idle_mutex_);
  auto idle = idle_.extract(url);
  lock.unlock();
  return idle ? std::move(idle.mapped()) : connect(url);
}

void FarmClient::keep_connection(const std::string& url, Connection connection) {
  const std::lock_guard lock(idle_mutex_);
  if (idle_.count(url) < kMostIdleConnections) idle_.emplace(url, std::move(connection));
}

void FarmClient::endure(const std::string& trouble, Seconds waited) {
  if (options_.patience && waited > *options_.patience) throw RefusedForNow("{}", trouble);
  report_trouble(trouble);
}

void FarmClient::report_trouble(const std::string& trouble) {
  const std::lock_guard lock(mutex_);
  if (Clock::now() < next_report_) return;
  next_report_ = Clock::now() + kReportInterval;
  options_.on_trouble(trouble);
}

}  // namespace ferry
