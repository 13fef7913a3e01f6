#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/terms.h"

namespace ferry {

// Remembers the keepers from which this worker last stole work, for each of a few recent views.
class FamiliarVictims {
 public:
  static constexpr size_t kMaxViews = 16;
  static constexpr size_t kMaxVictims = 8;

  void note(const std::string& view, WorkerNumber victim) {
    View latest{view, of(view)};
    std::erase(latest.victims, victim);
    latest.victims.insert(latest.victims.begin(), victim);
    if (latest.victims.size() > kMaxVictims) latest.victims.pop_back();
    std::erase_if(views_, [&](const View& other) { return other.name == view; });
    views_.insert(views_.begin(), std::move(latest));
    if (views_.size() > kMaxViews) views_.pop_back();
  }

  // Returns the view's victims, the most recent first.
  std::vector<WorkerNumber> of(const std::string& view) const {
    const auto found = std::ranges::find(views_, view, &View::name);
    if (found == views_.end()) return {};
    return found->victims;
  }

  bool contains(const std::string& view, WorkerNumber victim) const {
    return std::ranges::count(of(view), victim) > 0;
  }

 private:
  struct View {
    std::string name;
    std::vector<WorkerNumber> victims;
  };

  std::vector<View> views_;  // The most recent first.
};

}  // namespace ferry
