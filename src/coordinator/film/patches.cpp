#include "coordinator/film/patches.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/math/hilbert.h"

namespace ferry {
namespace {

// A patch may have this much more or less than its home's share of the pixels.
constexpr double kTolerance = 0.08;

}  // namespace

Patches::Patches(const TileGrid& grid)
    : grid_(grid), order_(hilbert_order(grid.columns(), grid.rows())) {}

void Patches::inherit(const Patches& earlier) {
  FERRY_ASSERT(earlier.order_.size() == order_.size());
  seats_ = earlier.seats_;
  ends_ = earlier.ends_;
}

std::vector<Patches::Home> Patches::seat(std::span<const Home> homes) {
  if (homes.size() > seats_.size()) {
    seats_.resize(homes.size());
    std::ranges::transform(homes, seats_.begin(), &Home::worker);
  }
  const std::set seated(seats_.begin(), seats_.end());
  std::map<WorkerNumber, Home> present;
  std::vector<Home> newcomers;
  for (const Home& home : homes) {
    present[home.worker] = home;
    if (!seated.contains(home.worker)) newcomers.push_back(home);
  }
  std::vector<Home> in_order;
  for (auto newcomer = newcomers.begin(); WorkerNumber & worker : seats_) {
    if (!present.contains(worker) && newcomer != newcomers.end()) {
      if (ends_.contains(worker)) ends_[newcomer->worker] = ends_.at(worker);
      worker = newcomer++->worker;
    }
    if (present.contains(worker)) in_order.push_back(present.at(worker));
  }
  return in_order;
}

std::vector<WorkerNumber> Patches::deal(std::span<const Home> homes) {
  std::vector<double> pixels = {0};  // The prefix sums of the tiles' areas.
  for (const uint32_t tile : order_)
    pixels.push_back(pixels.back() + static_cast<double>(grid_.rect(tile).area()));
  const auto nearest_boundary = [&](double mark) {
    const size_t above =
        std::lower_bound(pixels.begin() + 1, pixels.end() - 1, mark) - pixels.begin();
    return pixels[above] - mark <= mark - pixels[above - 1] ? above : above - 1;
  };
  double threads = 0;
  for (const Home& home : homes) threads += home.threads;

  std::vector<WorkerNumber> dealt;
  std::map<WorkerNumber, double> ends;
  double mark = 0;
  double due_to_the_rest = pixels.back();
  const std::vector<Home> seated = seat(homes);
  for (const Home& home : seated) {
    const double due = pixels.back() * home.threads / threads;
    due_to_the_rest = max(0.0, due_to_the_rest - due);
    const auto earlier = ends_.find(home.worker);
    const double wish = earlier != ends_.end() ? earlier->second : mark + due;
    mark = clamp(wish, mark + due * (1 - kTolerance), mark + due * (1 + kTolerance));
    mark = clamp(mark, pixels.back() - due_to_the_rest * (1 + kTolerance),
                 pixels.back() - due_to_the_rest * (1 - kTolerance));
    size_t end = max(dealt.size(), nearest_boundary(mark));
    if (&home == &seated.back()) end = order_.size();
    dealt.resize(end, home.worker);
    ends[home.worker] = mark;
  }
  ends_ = std::move(ends);
  return dealt;
}

}  // namespace ferry
