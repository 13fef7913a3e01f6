#include "simulator/load/department.h"

#include <algorithm>
#include <array>

namespace ferry::simulator {
namespace {

constexpr uint32_t kShots = 20;
constexpr uint32_t kPeriodMilliseconds = 300'000;
constexpr std::array kViews = {"regatta", "tavern", "cloud", "grove", "fur"};

// By Zipf's law, so the first three have half of the artists.
uint32_t draw_shot_number(Random& random) {
  for (;;) {
    const uint32_t shot = random.below(kShots);
    if (random.below(shot + 1) == 0) return shot;
  }
}

}  // namespace

std::vector<Department::Request> Department::requests(uint64_t seed) const {
  Random random(seed);
  std::vector<Request> all;
  for (uint32_t artist = 0; artist < artists; ++artist) {
    const std::string view = kViews[(draw_shot_number(random) + seed) % kViews.size()];
    for (Duration due = 1ms * random.below(kPeriodMilliseconds); due < 1s * seconds;
         due += 1ms * (kPeriodMilliseconds * 3 / 4 + random.below(kPeriodMilliseconds / 2)))
      all.push_back({due, fmt::format("lighter{}", artist), view});
  }
  std::ranges::stable_sort(all, {}, &Request::due);
  return all;
}

}  // namespace ferry::simulator
