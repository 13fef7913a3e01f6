#pragma once

#include "shading/shot/item_matching.h"

namespace ferry {

// Gives each light of a session a number that it keeps wherever it moves in the list. The page
// names lights by these, since the file may be saved while a change is on its way.
class LightIds {
 public:
  // The list now has `count` lights, and `places` says where those of the last one are.
  void follow(const ItemMatches& places, size_t count);
  uint64_t of(size_t index) const { return ids_.at(index); }
  bool has(uint64_t id) const;
  // Throws BadInput if the light has gone.
  size_t index_of(uint64_t id) const;
  uint64_t newest() const { return last_; }
  // Turns a patch's `lights_by_id` into the `lights` of WorkingCopy::change. Throws BadInput if one
  // of them has gone.
  nlohmann::json by_index(nlohmann::json patch) const;

 private:
  std::vector<uint64_t> ids_;
  uint64_t last_ = 0;
};

}  // namespace ferry
