#pragma once

#include "protocol/control.pb.h"
#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// How often the whole farm's rays have lately visited each of a scene's regions, whichever worker
// traced them. A worker sees only as far as its rays get before they leave, so the farm knows what
// a view needs long before any one worker does. The workers are told when the farm has
// fallen idle.
class HeatMap {
 public:
  struct Farm {
    size_t workers = 1;
    bool is_idle = false;
    double price = 0;  // The visits that pay for a replica of an average region.
  };

  // `plan` is one that an earlier leader has recorded.
  HeatMap(size_t regions, pb::Heat plan) : regions_(regions), plan_(std::move(plan)) {}

  void hear(const pb::Traffic& traffic, Instant now);
  // The visits so far are scaled down until none would pay for a replica, so that they displace
  // nothing that the new view needs.
  void change_view() { has_new_view_ = true; }
  // Returns whether the plan has changed.
  bool review(const Farm& farm, Instant now);
  const pb::Heat& plan() const { return plan_; }

 private:
  void fade(float factor);
  void publish(size_t workers, double least);

  size_t regions_;
  std::vector<float> visits_;  // Empty until the scene has been traced.
  Duration work_{};            // Of all the workers, since the visits last faded.
  bool has_new_view_ = false;
  bool has_news_ = false;  // That has not been published.
  Instant last_heard_;
  pb::Heat plan_;
};

}  // namespace ferry
