#include "coordinator/scenes/sticky_placement.h"

namespace ferry {
namespace {

// How far over its share a worker may be, to save a copy.
constexpr int64_t kSlackPercent = 15;

// How many more bytes each worker may be first holder of.
class Room {
 public:
  Room(const SceneIndex& scene, const Placement& fresh) : regions_(scene.regions()) {
    for (size_t region = 0; region < fresh.size(); ++region)
      left_[fresh[region][0]] += bytes(region);
    for (const auto& [worker, share] : left_) slack_[worker] = share * kSlackPercent / 100;
  }

  bool has(WorkerNumber worker) const { return left_.contains(worker) && left_.at(worker) > 0; }
  bool has_slack(WorkerNumber worker) const {
    return left_.contains(worker) && left_.at(worker) + slack_.at(worker) > 0;
  }
  WorkerNumber roomiest() const {
    return std::ranges::max_element(left_, {}, [](const auto& e) { return e.second; })->first;
  }
  void take(WorkerNumber worker, size_t region) { left_[worker] -= bytes(region); }

 private:
  int64_t bytes(size_t region) const { return static_cast<int64_t>(regions_[region].bytes); }

  std::span<const SceneIndex::RegionRecord> regions_;
  std::map<WorkerNumber, int64_t> left_;
  std::map<WorkerNumber, int64_t> slack_;
};

std::vector<WorkerNumber> choose_firsts(const SceneIndex& scene, const Placement& fresh,
                                        const Placement& incumbents) {
  Room room(scene, fresh);
  std::vector<WorkerNumber> firsts(fresh.size(), kNoWorker);
  // Regions that already have both copies choose first, since moving them costs most.
  for (const size_t least_copies : {2, 1}) {
    for (size_t region = 0; region < fresh.size(); ++region) {
      const Holders& holders = incumbents[region];
      if (firsts[region] != kNoWorker || holders.size() < least_copies) continue;
      if (room.has_slack(holders[0])) room.take(firsts[region] = holders[0], region);
    }
  }
  for (size_t region = 0; region < fresh.size(); ++region) {
    if (firsts[region] != kNoWorker) continue;
    Holders choices = incumbents[region];
    if (region > 0) choices.push_back(firsts[region - 1]);
    choices.push_back(fresh[region][0]);
    const auto choice = std::ranges::find_if(choices, [&](WorkerNumber w) { return room.has(w); });
    room.take(firsts[region] = choice != choices.end() ? *choice : room.roomiest(), region);
  }
  return firsts;
}

}  // namespace

Placement find_incumbents(const SceneIndex& scene, const Placement& fresh,
                          const std::map<BlobId, Holders>& before,
                          std::span<const WorkerNumber> writable, const BlobLocations& locations) {
  Placement incumbents(fresh.size());
  const auto add = [&](size_t region, const Holders& workers) {
    for (const WorkerNumber worker : workers) {
      if (std::ranges::binary_search(writable, worker) &&
          std::ranges::count(incumbents[region], worker) == 0)
        incumbents[region].push_back(worker);
    }
  };
  for (size_t region = 0; region < fresh.size(); ++region) {
    const BlobId& blob = scene.regions()[region].blob;
    const Holders holders = locations.holders(blob);
    if (before.contains(blob)) add(region, before.at(blob));
    if (std::ranges::count(holders, fresh[region][0]) > 0) add(region, {fresh[region][0]});
    add(region, holders);
  }
  // A region that was edited has no second copy yet, but its textures have.
  for (const SceneIndex::AssetRecord& record : scene.assets()) {
    if (!before.empty() && record.home < fresh.size() && incumbents[record.home].size() == 1)
      add(record.home, locations.holders(record.asset.blob));
  }
  return incumbents;
}

Placement keep_incumbents(const SceneIndex& scene, const Placement& fresh,
                          const Placement& incumbents,
                          const std::function<bool(WorkerNumber, WorkerNumber)>& are_apart) {
  if (std::ranges::all_of(incumbents, &Holders::empty)) return fresh;
  // The regions that `fresh` gives a worker show who its partners are, and their shares.
  std::map<WorkerNumber, std::vector<const Holders*>> examples;
  for (const Holders& holders : fresh) examples[holders[0]].push_back(&holders);
  const std::vector<WorkerNumber> firsts = choose_firsts(scene, fresh, incumbents);
  std::map<WorkerNumber, size_t> totals;
  std::map<WorkerNumber, size_t> seen;
  for (const WorkerNumber first : firsts) ++totals[first];
  Placement placement;
  for (const WorkerNumber first : firsts) {
    const Holders& example =
        *examples[first][seen[first]++ * examples[first].size() / totals[first]];
    Holders choices = incumbents[placement.size()];
    choices.insert(choices.end(), example.begin(), example.end());
    Holders& holders = placement.emplace_back(1, first);
    for (const bool may_share_a_domain : {false, true}) {
      for (const WorkerNumber choice : choices) {
        const auto suits = [&](WorkerNumber other) {
          return may_share_a_domain ? choice != other : are_apart(choice, other);
        };
        if (holders.size() < example.size() && std::ranges::all_of(holders, suits))
          holders.push_back(choice);
      }
    }
  }
  return placement;
}

}  // namespace ferry
