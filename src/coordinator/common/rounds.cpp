#include "coordinator/common/rounds.h"

#include "coordinator/config/timing.h"

namespace ferry {
namespace {

constexpr int kPingsInAReview = 128;
// By then the leader has given up a worker that is silent to all, or has itself been replaced.
constexpr Duration kLasting = kCallTimeout + kLeastSilence;

}  // namespace

Rounds::Rounds(Endpoint& endpoint, Port port, Handlers handlers)
    : endpoint_(endpoint), port_(port), handlers_(std::move(handlers)) {
  lifetime_.every(runtime_, kUpkeepPeriod, [this] { review(); });
}

void Rounds::set_leader(const Address& leader) {
  leader_ = leader;
  next_roll_ = {};
  unanswered_since_.reset();
}

void Rounds::review() {
  const Instant now = runtime_.now();
  if (!leader_.empty() && now >= next_roll_) ask_for_the_roll();
  int pings = 0;
  for (auto& [worker, peer] : peers_) {
    const bool is_urgent = peer.is_silent || now < hurries_until_;
    const Duration usual = is_urgent ? kReportingTime : kRepairDelay;
    if (ping(worker, peer, handlers_.is_busy(worker) ? kUpkeepPeriod : usual) &&
        ++pings == kPingsInAReview)
      break;
  }
  if (!has_a_roll_ || are_enough(peers_.size() - count_silent())) last_in_touch_ = now;
}

void Rounds::ask_for_the_roll() {
  pb::Request request;
  pb::TakeRoll& roll = *request.mutable_gateway()->mutable_take_roll();
  if (port_ == Port::kGateway && has_a_roll_) {
    roll.set_gateway(endpoint_.transport().address());
    for (const auto& [worker, peer] : peers_) {
      if (peer.is_silent) roll.add_silent(worker);
    }
  }
  if (port_ == Port::kNode && leader_ != endpoint_.transport().address())
    roll.set_standby(endpoint_.transport().address());
  next_roll_ = runtime_.now() + kCostlyPeriod;
  if (!unanswered_since_) unanswered_since_ = runtime_.now();
  endpoint_.call(leader_, std::move(request), kCallTimeout,
                 lifetime_.guard([this, asked = leader_](const pb::Response& response) {
                   if (asked == leader_ && response.error().empty()) take_roll(response.gateway());
                 }));
}

// A leader's own port is tested by the heartbeats.
void Rounds::take_roll(const pb::GatewayAnswer& roll) {
  unanswered_since_.reset();
  has_a_roll_ = leader_ != endpoint_.transport().address();
  std::map<Address, Peer> before = std::exchange(peers_, {});
  if (has_a_roll_) {
    for (const Address& worker : roll.sources()) peers_[worker] = before[worker];
  }
  handlers_.on_roll(roll);
}

bool Rounds::check(const Address& worker) {
  Peer& peer = peers_[worker];
  ping(worker, peer, kUpkeepPeriod);
  return !peer.is_silent;
}

bool Rounds::ping(const Address& worker, Peer& peer, Duration period) {
  const Instant now = runtime_.now();
  // A ping that had to wait behind bulk data would prove nothing.
  if (peer.is_asked || (peer.last_asked && now - *peer.last_asked < period) ||
      endpoint_.transport().is_sending_to(worker))
    return false;
  peer.is_asked = true;
  peer.last_asked = now;
  const auto hear = [this, worker, now](const pb::Response& response) {
    const auto found = peers_.find(worker);
    if (found == peers_.end() || found->second.last_asked != now) return;
    found->second.is_asked = false;
    found->second.is_silent = !response.error().empty();
    if (!found->second.is_silent) {
      found->second.last_answered = now;
      return;
    }
    // The leader should know before the client tries another gateway, which would wait as long.
    if (handlers_.is_busy(worker)) ask_for_the_roll();
    handlers_.on_silence(worker, response);
  };
  pb::Request request;
  request.mutable_ping();
  endpoint_.call(worker, std::move(request), kCallTimeout, lifetime_.guard(hear));
  return true;
}

size_t Rounds::count_silent() const {
  return std::ranges::count_if(peers_, [](const auto& entry) { return entry.second.is_silent; });
}

bool Rounds::is_silent(const Address& worker) const {
  const auto peer = peers_.find(worker);
  return peer != peers_.end() && peer->second.is_silent;
}

bool Rounds::is_cut_off_from(const Address& worker) const {
  return is_silent(worker) && runtime_.now() - last_in_touch_ >= kLeastSilence;
}

std::string Rounds::trouble() const {
  const Instant now = runtime_.now();
  const Address& own = endpoint_.transport().address();
  if (unanswered_since_ && now - *unanswered_since_ >= kLasting)
    return fmt::format("gets no answer from the leader at its port {}", own);
  const size_t silent = count_silent();
  if (silent == 0 || now - last_in_touch_ < kLeastSilence) return {};
  return fmt::format("gets no answer from {} of {} workers at its port {}", silent, peers_.size(),
                     own);
}

std::set<Address> Rounds::workers_in_touch() {
  const Instant now = runtime_.now();
  hurries_until_ = now + kReportingTime;
  std::set<Address> workers;
  for (const auto& [worker, peer] : peers_) {
    if (peer.last_answered && now - *peer.last_answered < kLeastSilence) workers.insert(worker);
  }
  return workers;
}

}  // namespace ferry
