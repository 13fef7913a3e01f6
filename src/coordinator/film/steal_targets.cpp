#include "coordinator/film/steal_targets.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace ferry {
namespace {

// A keeper is suggested to one more thief for every this many paths that it has left.
constexpr uint64_t kPathsPerThief = 1024;
constexpr size_t kMostVictims = 6;  // Two neighbours, and two from each lottery.

// A keeper's lag is the work that it has left beyond this fraction of the farm's average share.
constexpr double kLead = 0.9;

double share_left(std::span<const Backlog> backlogs) {
  uint64_t left = 0;
  uint64_t all = 1;
  for (const Backlog& backlog : backlogs) {
    left += backlog.paths;
    all += backlog.patch_paths;
  }
  return static_cast<double>(left) / static_cast<double>(all);
}

// Weighted sampling: lays the keepers' weights end to end, and finds the keeper at a given
// fraction.
class Lottery {
 public:
  template <typename Weight>
  Lottery(std::span<const Backlog> backlogs, Weight weight) {
    uint64_t total = 0;
    for (const Backlog& backlog : backlogs) ends_.push_back(total += weight(backlog));
  }

  size_t draw(uint64_t numerator, uint64_t denominator) const {
    const uint64_t mark = ends_.back() * (numerator % denominator) / denominator;
    return std::ranges::upper_bound(ends_, mark) - ends_.begin();
  }

 private:
  std::vector<uint64_t> ends_;
};

}  // namespace

std::map<WorkerNumber, std::vector<WorkerNumber>> suggest_victims(
    std::span<const Backlog> backlogs) {
  if (backlogs.empty()) return {};
  const uint32_t earliest = std::ranges::min(backlogs, {}, &Backlog::pass).pass;
  const Lottery by_pass(backlogs, [&](const Backlog& backlog) {
    return backlog.pass == earliest ? backlog.tiles_in_pass : 0;
  });
  const double leading_share = kLead * share_left(backlogs);
  const Lottery by_paths(backlogs, [&](const Backlog& backlog) {
    const double on_time = leading_share * static_cast<double>(backlog.patch_paths);
    return backlog.paths - min(backlog.paths, static_cast<uint64_t>(on_time));
  });

  std::vector<boost::container::static_vector<WorkerNumber, kMostVictims>> lists(backlogs.size());
  std::vector<uint64_t> thieves(backlogs.size());
  const auto suggest_to_each = [&](const auto& victim_for) {
    for (size_t place = 0; place < backlogs.size(); ++place) {
      const size_t victim = victim_for(place);
      if (!backlogs[place].may_steal || victim == place || victim >= backlogs.size()) continue;
      const Backlog& backlog = backlogs[victim];
      auto& list = lists[place];
      if (backlog.paths == 0 || thieves[victim] > 2 + backlog.paths / kPathsPerThief ||
          std::ranges::count(list, backlog.worker) > 0) {
        continue;
      }
      ++thieves[victim];
      list.push_back(backlog.worker);
    }
  };
  // Thieves take from the end of a patch, which adjoins the next.
  suggest_to_each([](size_t place) { return place - 1; });
  suggest_to_each([](size_t place) { return place + 1; });
  // The second round looks half the image away, in case a lagging keeper's neighbours all lag too.
  const size_t halves = 2 * backlogs.size();
  for (const size_t shift : {size_t{1}, 1 + halves / 2}) {
    for (const Lottery* lottery : {&by_pass, &by_paths})
      suggest_to_each([&](size_t place) { return lottery->draw(2 * place + shift, halves); });
  }
  std::map<WorkerNumber, std::vector<WorkerNumber>> victims;
  for (size_t place = 0; place < backlogs.size(); ++place) {
    if (lists[place].empty()) continue;
    victims.try_emplace(victims.end(), backlogs[place].worker, lists[place].begin(),
                        lists[place].end());
  }
  return victims;
}

}  // namespace ferry
