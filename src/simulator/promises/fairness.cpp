#include "coordinator/schedule/fair_share.h"
#include "simulator/promises/promise.h"

namespace ferry::simulator {
namespace {

// The rule is checked only once nothing has changed for this long.
constexpr Duration kGrace = 5s;
// Toy jobs have too few tiles to fill a farm, and what they leave goes to others.
constexpr double kMostOverAShare = 2;
// The most that one artist may be ahead of another, in seconds of the whole farm. One may have been
// served early and the other late, hence twice the horizon.
constexpr double kMostAhead = 2 * FairShare::kHorizon;

class Fairness final : public Promise {
 public:
  using Promise::Promise;

  void witness(const Exchange& exchange) override {
    for (const pb::JobInfo& job : exchange.response.farm().jobs()) {
      if (job.state() == pb::JobInfo::QUEUED && job.reason().empty())
        throw Violation("job {} is waiting for no reason", job.job());
    }
    if (!truth_.scenario.has_flood) return;
    if (exchange.response.has_farm()) note_who_waits(exchange.response.farm());
    if (truth_.nemesis.calm() < kGrace) advantages_.clear();
    if (const pb::JobInfo* job = exchange.job()) {
      uint64_t& counted = busy_microseconds_[job->job()];
      const uint64_t before =
          std::exchange(counted, max(counted, job->counters().busy_microseconds()));
      note_work(job->artist(), 1e-6 * static_cast<double>(counted - before) / threads_);
    }
  }

 private:
  void note_who_waits(const pb::FarmInfo& farm) {
    threads_ = 1e-9;
    for (const pb::WorkerInfo& worker : farm.workers()) threads_ += worker.threads();
    std::set<std::string> waiting;
    for (const pb::JobInfo& job : farm.jobs()) {
      if (job.state() <= pb::JobInfo::RUNNING) waiting.insert(job.artist());
    }
    std::erase_if(advantages_, [&](const auto& entry) { return !waiting.contains(entry.first); });
    for (const std::string& artist : waiting) advantages_.try_emplace(artist);
  }

  void note_work(const std::string& served, double work) {
    for (auto& [artist, others] : advantages_) {
      if (artist == served) {
        for (auto& other : others) other.second = max(0.0, other.second - kMostOverAShare * work);
      } else if ((others[served] += work) > kMostAhead) {
        throw Violation("{} has had {:.0f} s of the farm too much while {} waited", served,
                        others[served], artist);
      }
      truth_.sightings.note(Sighting::kRivalry, artist != served && work > 0);
    }
  }

  double threads_ = 1;
  std::map<uint32_t, uint64_t> busy_microseconds_;  // By job.
  // For each artist who has a job unfinished, how far each other has got ahead meanwhile.
  std::map<std::string, std::map<std::string, double>> advantages_;
};

}  // namespace

std::unique_ptr<Promise> check_fairness(const Truth& truth) {
  return std::make_unique<Fairness>(truth);
}

}  // namespace ferry::simulator
