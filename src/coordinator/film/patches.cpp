#include "coordinator/film/patches.h"

#include <algorithm>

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

std::map<WorkerNumber, Patches::Home> Patches::seat(std::span<const Home> homes) {
  std::vector<WorkerNumber> absent;
  for (const auto& entry : seats_) {
    if (!std::ranges::binary_search(homes, entry.first, {}, &Home::worker))
      absent.push_back(entry.first);
  }
  std::map<WorkerNumber, Home> seated;
  std::vector<Home> unseated;
  for (const Home& home : homes) {
    if (!seats_.contains(home.worker) && !absent.empty()) {
      seats_[home.worker] = seats_.extract(absent.back()).mapped();
      absent.pop_back();
    }
    if (seats_.contains(home.worker)) {
      seated[seats_[home.worker]] = home;
    } else {
      unseated.push_back(home);
    }
  }
  for (const Home& home : unseated) {
    WorkerNumber& free = seats_[home.worker] = home.worker;
    while (seated.contains(free)) ++free;
    seated[free] = home;
  }
  return seated;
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
  const std::map<WorkerNumber, Home> seated = seat(homes);
  for (const auto& [place, home] : seated) {
    const double due = pixels.back() * home.threads / threads;
    due_to_the_rest = max(0.0, due_to_the_rest - due);
    const auto earlier = ends_.find(place);
    const double wish = earlier != ends_.end() ? earlier->second : mark + due;
    mark = clamp(wish, mark + due * (1 - kTolerance), mark + due * (1 + kTolerance));
    mark = clamp(mark, pixels.back() - due_to_the_rest * (1 + kTolerance),
                 pixels.back() - due_to_the_rest * (1 - kTolerance));
    size_t end = max(dealt.size(), nearest_boundary(mark));
    if (place == seated.rbegin()->first) end = order_.size();
    dealt.resize(end, home.worker);
    ends[place] = mark;
  }
  ends_ = std::move(ends);
  return dealt;
}

}  // namespace ferry
