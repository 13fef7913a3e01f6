#include "coordinator/board/disk_room.h"

namespace ferry {
namespace {

constexpr double kLargestDisk = 0x1p48;  // A cap, so that sums cannot overflow.

double free_for_jobs(const Membership& membership, WorkerNumber worker) {
  if (membership[worker].last_heard == Instant{}) return kLargestDisk;
  const double free = membership.unpromised_disk(worker) - static_cast<double>(kDiskReserveOfJobs);
  return clamp(free, 0.0, kLargestDisk);
}

}  // namespace

std::vector<uint64_t> room_for_jobs(const Membership& membership,
                                    std::span<const WorkerNumber> workers) {
  const bool has_domains = membership.spans_domains(workers);
  const auto group_of = [&](WorkerNumber worker) -> std::string_view {
    const pb::WorkerRecord& record = membership[worker].record;
    return has_domains ? record.domain() : record.name();
  };
  std::map<uint64_t, double> sharers;
  for (const WorkerNumber worker : workers) ++sharers[membership[worker].volume];
  const auto share_of = [&](WorkerNumber worker) {
    return free_for_jobs(membership, worker) / sharers[membership[worker].volume];
  };
  std::map<std::string_view, double> groups;
  double all = 0;
  for (const WorkerNumber worker : workers) {
    groups[group_of(worker)] += share_of(worker);
    all += share_of(worker);
  }
  std::vector<uint64_t> rooms;
  for (const WorkerNumber worker : workers) {
    const double own = groups[group_of(worker)];
    const double others = max(0.0, all - own);
    const double usable = groups.size() > 1 && own > others ? others / own : 1;
    rooms.push_back(static_cast<uint64_t>(share_of(worker) * usable));
  }
  return rooms;
}

}  // namespace ferry
