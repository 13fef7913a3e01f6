#include "coordinator/film/patches.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "base/math/hilbert.h"

#include "base/trial.h"

namespace ferry {
namespace {

// A patch may cost this much more or less than its home's share. Borrowing makes up for it.
constexpr double kTolerance = 0.08;
// Errors add up along the curve, so on a big farm one deal could move every home off its patch.
constexpr size_t kMovesToCrossAPatch = 8;
// A measurement of this many rays a home, some ten seconds' worth, counts as much as all that was
// believed before. A short one shows mostly which caches were cold.
constexpr double kTellingRays = 4e6;

}  // namespace

Patches::Patches(const TileGrid& grid)
    : grid_(grid), order_(hilbert_order(grid.columns(), grid.rows())), costs_(grid.count()) {}

void Patches::hear(WorkerNumber worker, const pb::JobReport& report) {
  if (FERRY_TRIES("nolearn")) return;
  for (int i = 0; i < min(report.costed_tiles_size(), report.costs_size()); ++i) {
    if (report.costed_tiles(i) < costs_.size()) costs_[report.costed_tiles(i)] = report.costs(i);
  }
  Meter& meter = meters_[worker];
  meter.rays = report.home_rays();
  meter.rays_at_restart = min(meter.rays_at_restart, meter.rays);
}

void Patches::restart() {
  worth_ = measured_worth();
  for (auto& entry : meters_) entry.second.rays_at_restart = entry.second.rays;
  is_measuring_ = true;
}

void Patches::inherit(const Patches& earlier) {
  FERRY_ASSERT(earlier.costs_.size() == costs_.size());
  costs_ = earlier.costs_;
  worth_ = earlier.measured_worth();
  ends_ = earlier.ends_;
}

std::map<WorkerNumber, double> Patches::measured_worth() const {
  std::map<WorkerNumber, double> measured;
  double rays = 0;
  double believed = 0;
  for (const auto& [worker, meter] : meters_) {
    if (meter.rays == 0 || !worth_.contains(worker)) continue;
    rays += measured[worker] = static_cast<double>(meter.rays - meter.rays_at_restart);
    believed += worth_.at(worker);
  }
  if (!is_measuring_ || rays == 0) return worth_;
  const double weight = rays / (rays + kTellingRays * static_cast<double>(measured.size()));
  std::map<WorkerNumber, double> worth = worth_;
  for (const auto& [worker, own_rays] : measured)
    worth[worker] += weight * (own_rays / rays * believed - worth[worker]);
  return worth;
}

// A home that has not been measured is worth as much a thread as the others.
std::vector<double> Patches::worth_of(std::span<const Home> homes) const {
  double known = 0;
  double known_threads = 0;
  for (const Home& home : homes) {
    if (!worth_.contains(home.worker)) continue;
    known += worth_.at(home.worker);
    known_threads += home.threads;
  }
  std::vector<double> worth;
  for (const Home& home : homes) {
    worth.push_back(known == 0                     ? home.threads
                    : worth_.contains(home.worker) ? worth_.at(home.worker)
                                                   : home.threads * known / known_threads);
  }
  return worth;
}

// Of the first 0, 1, 2... tiles in order. One that is not known costs the average.
std::vector<double> Patches::cumulative_costs() const {
  const size_t known = costs_.size() - std::ranges::count(costs_, 0U);
  const double average =
      known == 0 ? 1
                 : std::accumulate(costs_.begin(), costs_.end(), 0.0) / static_cast<double>(known);
  std::vector<double> sums = {0};
  for (const uint32_t tile : order_) {
    const double cost = costs_[tile] == 0 ? average : costs_[tile];
    sums.push_back(sums.back() + cost * static_cast<double>(grid_.rect(tile).area()));
  }
  return sums;
}

std::vector<WorkerNumber> Patches::deal(std::span<const Home> homes) {
  const std::vector<double> sums = cumulative_costs();
  const std::vector<double> worth = worth_of(homes);
  const double scale = sums.back() / std::accumulate(worth.begin(), worth.end(), 0.0);
  const auto nearest_boundary = [&](double mark) {
    const size_t above = std::lower_bound(sums.begin() + 1, sums.end() - 1, mark) - sums.begin();
    return sums[above] - mark <= mark - sums[above - 1] ? above : above - 1;
  };

  const bool has_the_same_homes = std::ranges::equal(homes, ends_, {}, &Home::worker,
                                                     [](const auto& entry) { return entry.first; });
  const size_t furthest_move = divide_up(order_.size(), homes.size() * kMovesToCrossAPatch);

  std::vector<WorkerNumber> dealt;
  std::map<WorkerNumber, size_t> ends;
  double mark = 0;
  double due_to_the_rest = sums.back();
  for (size_t i = 0; i < homes.size(); ++i) {
    const WorkerNumber worker = homes[i].worker;
    const double due = worth[i] * scale;
    due_to_the_rest = max(0.0, due_to_the_rest - due);
    const double wish = ends_.contains(worker) ? sums[ends_.at(worker)] : mark + due;
    mark = clamp(wish, mark + due * (1 - kTolerance), mark + due * (1 + kTolerance));
    mark = clamp(mark, sums.back() - due_to_the_rest * (1 + kTolerance),
                 sums.back() - due_to_the_rest * (1 - kTolerance));
    size_t end = nearest_boundary(mark);
    if (has_the_same_homes) {
      const size_t was = ends_.at(worker);
      end = clamp(end, was - min(was, furthest_move), min(was + furthest_move, order_.size()));
    }
    dealt.resize(i + 1 == homes.size() ? order_.size() : max(dealt.size(), end), worker);
    ends[worker] = dealt.size();
    worth_[worker] = worth[i];
  }
  ends_ = std::move(ends);
  return dealt;
}

}  // namespace ferry
