#pragma once

#include <map>

#include "protocol/control.pb.h"
#include "protocol/replica_price.h"
#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// Spreads the rays that workers still forward. Left to themselves, workers all copy the same few
// hottest regions, and the next hottest, which are neighbours, overload the few that serve them. So
// the leader assigns replicas of those regions to other workers. Once such an assignee has its
// replica, the others override their routes and send it the region's rays. Loads are measured in
// time, because the cost of a ray and the speed of a machine both vary severalfold.
//
// A ray cannot go round in a circle of assignees. A worker is called ready only after it has heard
// of its assignment, and while it has that assignment it sends the region's rays to no other
// assignee. So a worker that does pass such a ray to another has lost its assignment in a plan that
// is newer than the sender's, and the ray meets a newer plan at each such hop.
class HotRegionBalancer {
 public:
  struct Farm {
    std::span<const WorkerNumber> servers;     // For each region.
    std::span<const WorkerNumber> candidates;  // Sorted.
    uint64_t region_bytes = 0;                 // On average.
    uint64_t replica_bytes = 0;                // For each worker.
    double rent_bytes = kRentBytes;
  };

  // At first the balancer only listens, and adopts the assignments that an earlier leader made. It
  // has no plan until `review` has returned true.
  HotRegionBalancer(size_t regions, Instant now)
      : fresh_(regions), forwarded_(regions), time_(regions), last_deal_(now) {}

  void hear(WorkerNumber worker, const pb::Traffic& traffic);
  void forget_worker(WorkerNumber worker);
  // When the view changes, most of the earlier load figures are forgotten. Otherwise a draft would
  // be over before its own hot regions stood out.
  void set_view(const std::string& view);
  // Returns whether the plan has changed. Load figures decay only as new ones come in, so they
  // outlast a frame.
  bool review(const Farm& farm, Instant now);

  const pb::ReplicaAssignments& plan() const { return plan_; }

 private:
  struct Assignee {
    WorkerNumber worker;
    bool ready = false;
  };
  // Recent figures, in microseconds and rays.
  struct Host {
    double busy = 0;
    double guest_time = 0;
    double guests = 0;
  };
  struct Load {
    double time = 0;
    uint64_t assigned = 0;
  };
  using Loads = std::map<WorkerNumber, Load>;

  void adopt(WorkerNumber worker, uint32_t region);
  void deal(const Farm& farm);
  void fade(double factor);
  std::vector<WorkerNumber> takers_of(uint32_t region, const Farm& farm) const;
  void price_regions(const Farm& farm);
  Loads weigh(const Farm& farm) const;
  void hand_back(const Farm& farm, double fair, Loads& loads);
  void take_from_overloaded(const Farm& farm, double fair, Loads& loads);
  void assign(const Farm& farm, double fair, Loads& loads);
  template <typename Predicate>
  void unassign_if(Predicate predicate);

  // For each region: rays since the last deal, recent rays, and the time that those took.
  std::vector<double> fresh_;
  std::vector<double> forwarded_;
  std::vector<double> time_;
  std::map<WorkerNumber, Host> hosts_;
  std::map<uint32_t, std::vector<Assignee>> assignees_;
  pb::ReplicaAssignments plan_;
  std::string view_;
  bool heard_rays_ = false;
  bool is_listening_ = true;
  bool changed_ = false;
  Instant last_deal_;
};

}  // namespace ferry
