#pragma once

#include "scene/name_pattern.h"
#include "scene/scene_names.h"

namespace ferry {

// Finds the objects that the patterns of one shot name. It limits their comparisons, so that no
// shot holds a worker up for more than about a second. Both functions throw BadInput.
class ObjectFinder {
 public:
  explicit ObjectFinder(const NameList& objects) : objects_(objects) {}

  // The pattern must match some object, and none that the scene does not list. `key` is where the
  // shot has it, and `also` are names that it may match beside the scene's.
  std::vector<NameKey> matches(std::string_view text, std::string_view key,
                               std::span<const std::string_view> also = {});
  void spend(uint64_t comparisons);

 private:
  std::vector<NameKey> in_scene(const NamePattern& pattern, std::string_view text,
                                std::string_view key);

  const NameList& objects_;
  uint64_t comparisons_ = 0;
};

}  // namespace ferry
