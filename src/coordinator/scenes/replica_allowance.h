#pragma once

#include <cstdint>
#include <string>

namespace ferry {

// How much each worker may hold in replicas. By default it is 2% of the geometry, which is all that
// a scene too big for any one machine leaves room for, or a sixteenth of the worker's memory if
// that is more, so that a small scene is not forwarded for no reason.
struct ReplicaAllowance {
  // "on", "off", or a share of the geometry alone, such as "5%". Throws BadInput.
  static ReplicaAllowance parse(const std::string& text);

  uint64_t bytes(uint64_t geometry_bytes, uint64_t worker_memory) const;

  double of_geometry = 0.02;
  double of_memory = 1.0 / 16;
};

}  // namespace ferry
