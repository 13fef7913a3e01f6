#include <algorithm>

#include "protocol/terms.h"
#include "simulator/promises/promise.h"

namespace ferry::simulator {
namespace {

constexpr Duration kTimeToNotice = 15s;
// A leader that has just been told of other slow disks may still make allowance for them.
constexpr Duration kLeaderMemory = 10s;

class Disks final : public Promise {
 public:
  using Promise::Promise;

  void inspect() override {
    const std::vector<Machine*> workers = truth_.farm.remaining(Machine::Role::kWorker);
    const auto is_troubled = [](const Machine* worker) { return !worker->disk.latency.is_sound(); };
    if (workers.size() < 2 || std::ranges::count_if(workers, is_troubled) > 1)
      last_excused_ = truth_.timeline.now();
  }

  void witness(const Exchange& exchange) override {
    for (const pb::WorkerInfo& shown : exchange.response.farm().workers()) {
      const auto worker = std::ranges::find(truth_.farm.machines(), shown.name(), &Machine::name);
      if (worker == truth_.farm.machines().end()) continue;
      truth_.sightings.note(Sighting::kHungDisk, shown.disk_hangs());
      truth_.sightings.note(Sighting::kSlowDisk, shown.up() && shown.disk_wait_s() >= 1);
      truth_.sightings.note(Sighting::kBusyDisks,
                            shown.up() && shown.disk_wait_s() >= seconds(kLeastDiskTimeout));
      if (shown.disk_hangs()) {
        was_hung_.insert(shown.name());
        check_accusation(*worker);
      } else {
        truth_.sightings.note(Sighting::kThawedDisk,
                              shown.up() && was_hung_.erase(shown.name()) > 0);
        check_silence(*worker, exchange.asked);
      }
    }
  }

 private:
  bool has_only(std::initializer_list<Fault> faults) const {
    auto others = truth_.scenario.faults;
    for (const Fault fault : faults) others.reset(static_cast<size_t>(fault));
    return others.none();
  }

  // When all disks are busy, the leader can tell so only if it hears the others undisturbed.
  void check_accusation(const Machine& worker) const {
    if (worker.disk.latency.has_ever_hung() || truth_.farm.hears_lies) return;
    if (truth_.scenario.has(Fault::kBusyDisks) && !has_only({Fault::kBusyDisks})) return;
    throw Violation("the disk of {} is said to hang, and has never done so", worker.name);
  }

  // Other faults may keep the news from the leader, or the leader's answer from its client.
  void check_silence(const Machine& worker, Time asked) const {
    if (!has_only({Fault::kHungDisk, Fault::kSlowDisk})) return;
    const Time hung_since = truth_.timeline.now() - worker.disk.latency.hung_for();
    if (asked - std::max(hung_since, last_excused_ + kLeaderMemory) > kTimeToNotice) {
      throw Violation("the disk of {} has hung for {:.0f} s, and the farm does not say so",
                      worker.name, seconds(asked - hung_since));
    }
  }

  // When a hung disk last had no healthy majority to be compared with.
  Time last_excused_ = -kLeaderMemory;
  std::set<std::string> was_hung_;
};

}  // namespace

std::unique_ptr<Promise> check_disks(const Truth& truth) { return std::make_unique<Disks>(truth); }

}  // namespace ferry::simulator
