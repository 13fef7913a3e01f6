#include "coordinator/membership/ring.h"

#include <algorithm>

namespace ferry {

Ring::Ring(std::vector<WorkerNumber> writable, std::span<const WorkerNumber> up,
           const std::function<double(WorkerNumber)>& size_of,
           const std::function<bool(WorkerNumber, WorkerNumber)>& are_apart)
    : order_(std::move(writable)), partners_(up.empty() ? 0 : up.back() + 1) {
  std::ranges::sort(order_, {}, lot_of);
  for (const WorkerNumber worker : up) {
    const size_t own = place_of(lot_of(worker));
    size_t unseen = size();
    for (const bool ahead : {true, false}) {
      double found = 0;
      for (size_t step = 0; unseen > 0 && 2 * found < kPartners - 0.5; ++step, --unseen) {
        const WorkerNumber other = (*this)[ahead ? own + step : own + size() - 1 - step];
        if (!are_apart(worker, other)) continue;
        partners_[worker].push_back({other, size_of(other)});
        found += min(1.0, size_of(other) / size_of(worker));
      }
    }
  }
}

size_t Ring::place_of(uint64_t lot) const {
  return std::ranges::lower_bound(order_, lot, {}, lot_of) - order_.begin();
}

std::span<const Ring::Partner> Ring::partners_of(WorkerNumber worker) const {
  if (worker >= partners_.size()) return {};
  return partners_[worker];
}

bool Ring::are_neighbours(WorkerNumber a, WorkerNumber b) const {
  return std::ranges::count(partners_of(a), b, &Partner::worker) > 0 ||
         std::ranges::count(partners_of(b), a, &Partner::worker) > 0;
}

}  // namespace ferry
