#pragma once

#include <map>

#include "protocol/terms.h"
#include "scene/scene_index.h"

namespace ferry {

// The small part of a scene's index that says how much memory the scene takes on each worker.
class Footprint {
 public:
  struct Share {
    uint64_t regions = 0;
    uint64_t companions = 0;  // Their prototypes and masks, each counted once.
  };

  explicit Footprint(const SceneIndex& scene);

  // What the scene takes on every worker before any region is read.
  uint64_t empty_bytes() const { return empty_bytes_; }
  // Returns the memory that each server needs to keep all its regions loaded.
  std::map<WorkerNumber, Share> shares(std::span<const WorkerNumber> servers) const;

 private:
  struct Region {
    uint64_t bytes;
    std::vector<uint32_t> companions;
  };

  uint64_t empty_bytes_;
  std::vector<Region> regions_;
  std::map<uint32_t, uint64_t> companion_bytes_;
};

}  // namespace ferry
