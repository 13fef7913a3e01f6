#pragma once

#include "bake/source.h"

namespace ferry {

// Numbers the items that a mesh's triangles become: one for a triangle that stands still, and one
// for each span of any other. A drift has one span.
class MeshSpans {
 public:
  struct Item {
    size_t triangle;
    TimeSpan span;
  };

  MeshSpans() = default;
  // The mesh must have been checked.
  explicit MeshSpans(const Mesh& mesh);

  size_t size() const { return still_ + (order_.empty() ? 0 : (order_.size() - still_) * count_); }
  Item operator[](size_t item) const {
    if (item < still_) return {order_.empty() ? item : order_[item]};
    item -= still_;
    const size_t moving = order_.size() - still_;
    return {order_[still_ + item % moving], {count_, static_cast<uint16_t>(item / moving)}};
  }
  // Of all the later keys of a vertex.
  uint64_t hash_of_course(uint32_t vertex) const { return hashes_[vertex]; }

 private:
  size_t still_ = 0;
  uint16_t count_ = 0;
  std::vector<uint32_t>
      order_;  // The still triangles come first. It is empty if the mesh has no keys.
  std::vector<uint64_t> hashes_;
};

}  // namespace ferry
