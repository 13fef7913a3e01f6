#pragma once

#include "coordinator/membership/membership.h"

namespace ferry {

// A worker measures its disk only now and then, so its figure may still count the source that a
// bake has just deleted. A push is therefore refused for want of disk only on figures that are
// newer than its first sight of the shortage.
class DiskShortages {
 public:
  DiskShortages(Runtime& runtime, const Membership& membership)
      : runtime_(runtime), membership_(membership) {}

  // Call it before such a refusal of this scene or bake. It throws NotYetKnown until the figures
  // are new.
  void confirm(const std::string& subject);

 private:
  Runtime& runtime_;
  const Membership& membership_;
  std::map<std::string, Instant> first_seen_;
};

}  // namespace ferry
