#pragma once

#include "base/name_pattern.h"
#include "scene/scene_names.h"

namespace ferry {

// Finds the objects, or the materials, that the patterns of one shot name. A pattern that matches
// none stands for all that are under it. It limits their comparisons, so that no shot holds a
// worker up for more than about a second. All its functions throw BadInput.
class ObjectFinder {
 public:
  // `kind` is for messages, and is "object" or "material".
  explicit ObjectFinder(const NameList& names, std::string_view kind = "object")
      : names_(names), kind_(kind) {}

  // The pattern must match some object, and none that the scene does not list. `key` is where the
  // shot has it, and `also` are names that it may match beside the scene's.
  std::vector<NameKey> matches(std::string_view text, std::string_view key,
                               std::span<const std::string_view> also = {});
  // The same, by their names. There may be none.
  std::vector<std::string> names_for(std::string_view text, std::string_view key,
                                     std::span<const std::string_view> also = {});
  void spend(uint64_t comparisons);

 private:
  std::vector<std::string> in_scene(const NamePattern& pattern, std::string_view text,
                                    std::string_view key);

  const NameList& names_;
  std::string_view kind_;
  uint64_t comparisons_ = 0;
};

}  // namespace ferry
