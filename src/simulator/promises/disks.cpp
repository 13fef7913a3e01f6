#include <algorithm>

#include "protocol/terms.h"
#include "simulator/promises/promise.h"

namespace ferry::simulator {
namespace {

constexpr Duration kTimeToNotice = 15s;
// A leader that has just been told of other slow disks may still make allowance for them.
constexpr Duration kLeaderMemory = 10s;
// Enough for links to be made again, and for an election.
constexpr Duration kRecovery = 15s;

class Disks final : public Promise {
 public:
  using Promise::Promise;

  void inspect() override {
    if (!has_only({Fault::kHungDisk, Fault::kSlowDisk}) && is_disturbed())
      last_disturbed_ = truth_.timeline.now();
    const std::vector<Machine*> workers = truth_.farm.remaining(Machine::Role::kWorker);
    const auto is_troubled = [](const Machine* worker) { return !worker->disk.latency.is_sound(); };
    if (workers.size() < 2 || std::ranges::count_if(workers, is_troubled) > 1)
      last_excused_ = truth_.timeline.now();
    const bool are_alike = std::ranges::all_of(workers, [&](const Machine* worker) {
      return is_troubled(worker) && !worker->disk.refuses() &&
             !worker->disk.latency.has_ever_hung();
    });
    // The disk of a worker that the wrangler adds is not busy.
    const bool may_differ = !has_only({Fault::kBusyDisks}) || truth_.scenario.has_wrangler;
    if (truth_.scenario.has(Fault::kBusyDisks) && may_differ &&
        std::ranges::any_of(workers, is_troubled) &&
        (!are_alike || truth_.timeline.now() - last_disturbed_ < kRecovery))
      last_in_doubt_ = truth_.timeline.now();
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

  // Whether some other fault may be keeping news from the leader, or its answers from its clients.
  bool is_disturbed() {
    const Farm& farm = truth_.farm;
    bool disturbed = farm.network.loss > 0 || farm.etcd.doubt > 0 || !farm.network.cuts.empty();
    for (const Machine& machine : truth_.farm.machines()) {
      const Process* process = machine.running ? &machine.running->process : nullptr;
      const std::pair life(machine.starts, process != nullptr ? process->pauses() + 1 : 0);
      std::pair<uint32_t, uint32_t>& known = lives_[machine.name];
      disturbed |= life != known || (process != nullptr ? process->is_paused() : !machine.gone);
      known = life;
    }
    return disturbed;
  }

  // When all disks are busy, the leader can tell so only if it hears the others undisturbed.
  void check_accusation(const Machine& worker) const {
    if (worker.disk.latency.has_ever_hung() || truth_.farm.hears_lies) return;
    if (truth_.timeline.now() - last_in_doubt_ < kLeaderMemory) return;
    throw Violation("the disk of {} is said to hang, and has never done so", worker.name);
  }

  void check_silence(const Machine& worker, Time asked) const {
    const Time hung_since = truth_.timeline.now() - worker.disk.latency.hung_for();
    if (asked - std::max({hung_since, last_excused_ + kLeaderMemory, last_disturbed_ + kRecovery}) >
        kTimeToNotice) {
      throw Violation("the disk of {} has hung for {:.0f} s, and the farm does not say so",
                      worker.name, seconds(asked - hung_since));
    }
  }

  // When a hung disk last had no healthy majority to be compared with.
  Time last_excused_ = -kLeaderMemory;
  Time last_disturbed_ = -kRecovery;
  // When some disks were busy, and the leader could not have seen that all were.
  Time last_in_doubt_ = -kLeaderMemory;
  std::map<std::string, std::pair<uint32_t, uint32_t>> lives_;  // Each machine's starts and pauses.
  std::set<std::string> was_hung_;
};

}  // namespace

std::unique_ptr<Promise> check_disks(const Truth& truth) { return std::make_unique<Disks>(truth); }

}  // namespace ferry::simulator
