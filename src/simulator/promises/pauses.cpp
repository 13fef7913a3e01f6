#include <algorithm>

#include "simulator/promises/promise.h"

namespace ferry::simulator {
namespace {

// The rule is checked only once nothing has changed for this long.
constexpr Duration kPauseGrace = 15s;

class Pauses final : public Promise {
 public:
  using Promise::Promise;

  void inspect() override {
    for (const Order& order : truth_.orders) {
      if (const auto watched = watched_.find(order.key); watched != watched_.end())
        look_for_copies(order, watched->second);
    }
  }

  void witness(const Exchange& exchange) override {
    const pb::JobInfo* job = exchange.job();
    if (job == nullptr) return;
    const Time now = truth_.timeline.now();
    Watch& watch = watched_.try_emplace(exchange.order->key, Watch{now, now}).first->second;
    look_for_copies(*exchange.order, watch);
    const bool paused = job->state() == pb::JobInfo::PAUSED && !job->paused_by_request();
    truth_.sightings.note(Sighting::kPause, paused);
    truth_.sightings.note(Sighting::kResumption,
                          watch.was_paused && job->state() == pb::JobInfo::DONE);
    watch.was_paused |= paused;
    if (job->state() == pb::JobInfo::PAUSED && job->reason().empty())
      throw Violation("job {} is paused for no reason", job->job());
    if (truth_.scenario.workers > 1 && !truth_.nemesis.has_struck_twice() &&
        (paused || !job->lost_tiles().empty())) {
      throw Violation("a single failure has stopped job {}: {}", job->job(), job->reason());
    }
    if (has_ended(*job)) {
      watched_.erase(exchange.order->key);
      return;
    }
    if (truth_.nemesis.calm() < kPauseGrace + (now - exchange.asked)) return;

    if (paused && exchange.asked - watch.last_lacked_a_blob > kPauseGrace)
      throw Violation("job {} is paused, and lacks nothing: {}", job->job(), job->reason());
    if (exchange.asked - watch.last_had_regions > kPauseGrace && exchange.request.has_job()) {
      if (job->state() != pb::JobInfo::PAUSED)
        throw Violation("job {} has lost a region, and is not paused", job->job());
      truth_.sightings.note(Sighting::kLongPause);
    }
  }

 private:
  struct Watch {
    Time last_lacked_a_blob;
    Time last_had_regions;
    bool was_paused = false;
  };

  void look_for_copies(const Order& order, Watch& watch) const {
    const Farm& farm = truth_.farm;
    const auto is_at_hand = [&](const BlobId& id) { return farm.is_at_hand(Ledger::blob(id)); };
    const auto seems_so = [&](const auto& region) { return farm.seems_at_hand(region.blob); };
    if (!std::ranges::all_of(order.blobs(), is_at_hand))
      watch.last_lacked_a_blob = truth_.timeline.now();
    if (std::ranges::all_of(order.scene.index->regions(), seems_so))
      watch.last_had_regions = truth_.timeline.now();
  }

  std::map<std::string, Watch> watched_;  // By the key of each job that has not ended.
};

}  // namespace

std::unique_ptr<Promise> check_pauses(const Truth& truth) {
  return std::make_unique<Pauses>(truth);
}

}  // namespace ferry::simulator
