#pragma once

#include <set>

#include "base/name_pattern.h"
#include "shading/shot/field_rules.h"
#include "shading/shot/shot.h"

namespace ferry {

// The keys of a shot's `lights` that stand for several lights: those that are no light's name or
// id. One that matches no light stands for the lights under it. A light in a USD instance goes by
// the path that it has in that instance.
class LightPatterns {
 public:
  LightPatterns() = default;
  // Throws BadInput if they are too many for so many lights.
  LightPatterns(std::set<std::string> keys, const Shot& shot, const shot_fields::Place& place);

  // Those that match the light, from the least particular to the most.
  std::vector<std::string> keys_for(const std::string& name, const std::string& id) const;

 private:
  std::vector<std::pair<std::string, NamePattern>> patterns_;
};

}  // namespace ferry
