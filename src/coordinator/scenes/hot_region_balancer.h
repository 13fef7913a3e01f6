#pragma once

#include <map>

#include "protocol/control.pb.h"
#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// Spreads the rays that workers still forward. Left to themselves, workers all copy the same few
// hottest regions, and the next hottest, which are neighbours, swamp the few that serve them. So
// runs of those regions are dealt to deputies, which copy them and then take their rays. Burdens
// are weighed in time, because rays and machines differ severalfold.
//
// A worker never sends a region's rays to a deputy if it is one itself, and a deputy is named ready
// only after it has heard of its duty. So a ray that is passed from deputy to deputy meets a newer
// plan each time, and cannot go round in a circle.
class HotRegionBalancer {
 public:
  struct Farm {
    std::span<const WorkerNumber> servers;     // For each region.
    std::span<const WorkerNumber> candidates;  // Sorted.
    uint64_t region_bytes = 0;                 // On average.
    uint64_t replica_bytes = 0;                // For each worker.
  };

  // At first it only listens, and adopts the deputies that an earlier leader named. It has no plan
  // until `review` has returned true.
  HotRegionBalancer(size_t regions, Instant now)
      : fresh_(regions), forwarded_(regions), time_(regions), last_deal_(now) {}

  void hear(WorkerNumber worker, const pb::Traffic& traffic);
  void forget_worker(WorkerNumber worker);
  // Most of what it has heard of another view is forgotten, or a draft would be over before its own
  // hot regions stood out.
  void set_view(const std::string& view);
  // Whether the plan has changed. What it knows fades only as more is heard, so it outlasts a
  // frame.
  bool review(const Farm& farm, Instant now);

  const pb::ReliefPlan& plan() const { return plan_; }

 private:
  struct Deputy {
    WorkerNumber worker;
    bool ready = false;
  };
  // Recent figures, in microseconds and rays.
  struct Host {
    double busy = 0;
    double guest_time = 0;
    double guests = 0;
  };
  struct Burden {
    double time = 0;
    uint64_t duties = 0;
  };
  using Burdens = std::map<WorkerNumber, Burden>;

  void adopt(WorkerNumber worker, uint32_t region);
  void deal(const Farm& farm);
  void fade(double factor);
  std::vector<WorkerNumber> takers_of(uint32_t region, const Farm& farm) const;
  void price_regions(const Farm& farm);
  Burdens weigh(const Farm& farm) const;
  void hand_back(const Farm& farm, double fair, Burdens& burdens);
  void unburden(const Farm& farm, double fair, Burdens& burdens);
  void appoint(const Farm& farm, double fair, Burdens& burdens);
  template <typename Predicate>
  void dismiss_if(Predicate predicate);

  // For each region: rays since the last deal, recent rays, and the time that those took.
  std::vector<double> fresh_;
  std::vector<double> forwarded_;
  std::vector<double> time_;
  std::map<WorkerNumber, Host> hosts_;
  std::map<uint32_t, std::vector<Deputy>> deputies_;
  pb::ReliefPlan plan_;
  std::string view_;
  bool heard_rays_ = false;
  bool is_listening_ = true;
  bool changed_ = false;
  Instant last_deal_;
};

}  // namespace ferry
