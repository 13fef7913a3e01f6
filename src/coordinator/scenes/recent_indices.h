#pragma once

#include <deque>
#include <memory>

#include "base/units.h"
#include "scene/scene_index.h"

namespace ferry {

// The few indices that the leader has read last. The newest stays whatever its size, since its push
// will ask for it again.
class RecentIndices {
 public:
  explicit RecentIndices(uint64_t most_bytes = 256 * kMegabyte) : most_bytes_(most_bytes) {}

  // Returns null if it is not here.
  std::shared_ptr<const SceneIndex> find(const BlobId& id) const;
  void add(std::shared_ptr<const SceneIndex> index);

 private:
  const uint64_t most_bytes_;
  std::deque<std::shared_ptr<const SceneIndex>> indices_;  // The newest is first.
};

}  // namespace ferry
