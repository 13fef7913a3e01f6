#include "simulator/wrangler.h"

#include <algorithm>

namespace ferry::simulator {
namespace {

constexpr uint32_t kMostBought = 4;
constexpr Duration kLongestEcho = 20s;

}  // namespace

Wrangler::Wrangler(Timeline& timeline, const Scenario& scenario, Farm& farm,
                   std::deque<Order>& orders, Sightings& sightings, Client::Listener witness)
    : timeline_(timeline),
      scenario_(scenario),
      farm_(farm),
      orders_(orders),
      sightings_(sightings),
      client_(timeline, farm, "wrangler", std::move(witness)) {}

void Wrangler::look() {
  pb::ApiRequest request;
  request.mutable_farm();
  client_.ask(nullptr, request, [this](const Exchange& exchange) {
    timeline_.after(random_.spread(100ms, 2s), [this] { look(); });
    if (!exchange.is_ok()) return;
    status_ = exchange.response.farm();
    for (const pb::JobInfo& job : status_.jobs()) change_job(job);
    if (!is_busy_) return;
    if (random_.chance(0.04f) && bought_ < kMostBought) buy();
    if (status_.workers().empty() || !random_.chance(0.5f)) return;
    const pb::WorkerInfo& worker =
        status_.workers(static_cast<int>(random_.below(status_.workers_size())));
    const bool is_news = timeline_.now() - exchange.asked < 100ms;
    if (worker.drained() && is_news && random_.chance(0.6f)) {
      retire(worker.name());
    } else {
      change_worker(worker);
    }
  });
}

void Wrangler::change_job(const pb::JobInfo& job) {
  const auto order = std::ranges::find(orders_, job.job(), &Order::job);
  if (order == orders_.end() || has_ended(job)) return;
  if (!job.paused_by_request() && !(is_busy_ && random_.chance(0.2f))) return;
  pb::ApiRequest request;
  pb::JobChange& change = *request.mutable_change();
  change.set_job(job.job());
  change.set_version(job.version());
  if (is_busy_ && random_.chance(0.4f)) {
    change.set_priority(static_cast<int32_t>(random_.below(1000)) - 500);
  } else {
    change.set_paused(!job.paused_by_request());
  }
  order->changes.push_back(change);
  send(&*order, request);
}

void Wrangler::change_worker(const pb::WorkerInfo& worker) {
  const bool forgets = !worker.up() && may_forget(worker.name());
  if (!forgets && !random_.chance(0.3f)) return;
  pb::ApiRequest request;
  pb::WorkerChange& change = *request.mutable_change_worker();
  change.set_worker(worker.name());
  change.set_version(worker.version());
  change.set_action(forgets             ? pb::WorkerChange::FORGET
                    : worker.draining() ? pb::WorkerChange::UNDRAIN
                                        : pb::WorkerChange::DRAIN);
  timeline_.log("wrangler", "asks: {}", change.ShortDebugString());
  send(nullptr, request);
}

// A farm that knows only two workers has weaker promises.
bool Wrangler::may_forget(const std::string& name) {
  const auto stays = [&](const pb::WorkerInfo& other) {
    return other.name() != name && !forgotten_.contains(other.name());
  };
  if (std::ranges::count_if(status_.workers(), stays) < 3) return false;
  forgotten_.insert(name);
  return true;
}

// Retiring a worker is not a fault, so every promise must hold as if nothing had happened.
void Wrangler::retire(const std::string& name) {
  Machine& machine = *std::ranges::find(farm_.machines(), name, &Machine::name);
  std::set<std::string> domains;
  for (const Machine* other : farm_.remaining(Machine::Role::kWorker)) {
    if (other != &machine && other != farm_.outcast) domains.insert(other->domain);
  }
  if (!machine.running || &machine == farm_.outcast || domains.size() < 2) return;
  sightings_.note(Sighting::kRetirement);
  machine.running->process.run([&machine] { machine.running->worker->say_goodbye([] {}); });
  timeline_.after(20ms, [this, &machine] { farm_.lose(machine); });
  machine.gone = machine.is_retired = true;
}

void Wrangler::buy() {
  ++bought_;
  Machine& machine = farm_.add(Machine::Role::kWorker);
  machine.memory = scenario_.memory << random_.below(3);
  farm_.start(machine);
}

void Wrangler::send(Order* order, const pb::ApiRequest& request) {
  const auto ask = [this, order, request] { client_.ask(order, request, [](const Exchange&) {}); };
  if (random_.chance(0.8f)) ask();
  if (random_.chance(0.5f)) timeline_.after(random_.spread(1ms, kLongestEcho), ask);
}

std::string Wrangler::unfinished_drain() const {
  for (const pb::WorkerInfo& worker : status_.workers()) {
    if (!worker.still_needed().empty() && !worker.still_needed().starts_with("too few"))
      return fmt::format("{} is still draining: {}", worker.name(), worker.still_needed());
  }
  return {};
}

}  // namespace ferry::simulator
