#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/terms.h"
#include "simulator/promises/promise.h"

namespace ferry::simulator {
namespace {

// An answer that took longer may have been overtaken by the end of the drain.
constexpr Duration kFresh = 100ms;

class Drains final : public Promise {
 public:
  using Promise::Promise;

  void witness(const Exchange& exchange) override {
    if (const pb::JobInfo* job = exchange.job(); job != nullptr && !job->counts().empty())
      counts_[exchange.order].assign(job->counts().begin(), job->counts().end());
    if (exchange.response.has_worker()) check_version(exchange, exchange.response.worker());
    for (const pb::WorkerInfo& worker : exchange.response.farm().workers()) {
      check_version(exchange, worker);
      if (worker.drained() && truth_.timeline.now() - exchange.asked < kFresh)
        check_spare(worker.name());
    }
  }

 private:
  struct Acknowledged {
    pb::WorkerInfo worker;
    Time at;
  };

  void check_version(const Exchange& exchange, const pb::WorkerInfo& worker) {
    if (const auto last = changes_.find(worker.name());
        last != changes_.end() && last->second.at < exchange.asked) {
      const pb::WorkerInfo& was = last->second.worker;
      if (worker.version() < was.version() ||
          (worker.version() == was.version() && worker.draining() != was.draining()))
        throw Violation("an acknowledged change to {} was lost", worker.name());
    }
    if (exchange.response.has_worker()) changes_[worker.name()] = {worker, truth_.timeline.now()};
  }

  void check_spare(const std::string& name) const {
    truth_.sightings.note(Sighting::kDrain);
    Farm& farm = truth_.farm;
    const auto disk = static_cast<uint32_t>(
        std::ranges::find(farm.machines(), name, &Machine::name) - farm.machines().begin());
    for (const Order& order : truth_.orders) {
      if (order.job == 0 || order.is_discarded) continue;
      for (const BlobId& id : order.blobs()) {
        if (farm.has(disk, Ledger::blob(id)) && !farm.is_safe_without(disk, Ledger::blob(id)))
          throw Violation("{} is drained, and blob {} is only on {}", name, id.hex(),
                          farm.holders(Ledger::blob(id)));
      }
      const auto counts = counts_.find(&order);
      for (uint32_t tile = 0; counts != counts_.end() && tile < counts->second.size(); ++tile) {
        if (relies_on(disk, order, tile, counts->second[tile]))
          throw Violation("{} is drained, and tile {} of job {} relies on it", name, tile,
                          order.job);
      }
    }
  }

  // A later state of the tile counts as a copy too.
  bool relies_on(uint32_t disk, const Order& order, uint32_t tile, uint32_t count) const {
    if (!truth_.farm.has(disk, Ledger::tile_state(order.job, tile, count))) return false;
    for (;; count = unit_end(count, order.shot.samples)) {
      if (truth_.farm.is_safe_without(disk, Ledger::tile_state(order.job, tile, count)))
        return false;
      if (count >= order.shot.samples) return true;
    }
  }

  std::map<const Order*, std::vector<uint32_t>> counts_;  // As last shown.
  std::map<std::string, Acknowledged> changes_;
};

}  // namespace

std::unique_ptr<Promise> check_drains(const Truth& truth) {
  return std::make_unique<Drains>(truth);
}

}  // namespace ferry::simulator
