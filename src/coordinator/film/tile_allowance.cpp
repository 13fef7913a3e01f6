#include "coordinator/film/tile_allowance.h"

namespace ferry {

TileAllowance::TileAllowance(const Membership& membership, uint64_t bytes, uint32_t tiles,
                             double share) {
  const std::vector<WorkerNumber>& workers = membership.writable();
  const std::vector<double> rooms =
      membership.disks().rooms_for_jobs(workers, DiskLedger::Measure::kSpare);
  const auto film_bytes = static_cast<double>(bytes);
  if (std::ranges::all_of(rooms, [&](double room) { return share * room >= 2 * film_bytes; }))
    return;
  allowed_.resize(membership.size());
  taken_.resize(membership.size());
  for (size_t i = 0; i < workers.size(); ++i)
    allowed_[workers[i]] = share * rooms[i] / film_bytes * tiles;
}

}  // namespace ferry
