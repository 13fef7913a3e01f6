#include "scene/object_finder.h"

#include "base/error.h"

namespace ferry {

std::vector<NameKey> ObjectFinder::matches(std::string_view text, std::string_view key,
                                           std::span<const std::string_view> also) {
  const NamePattern pattern(text);
  std::vector<NameKey> found = in_scene(pattern, text, key);
  for (const std::string_view name : also) {
    if (pattern.matches(name)) found.push_back(name_key(name));
  }
  if (found.empty()) {
    throw BadInput(
        "\"{:.80}\" in \"{}\" matches no object of the scene; `ferry shot SCENE --objects` lists "
        "them",
        text, key);
  }
  return found;
}

void ObjectFinder::spend(uint64_t comparisons) {
  constexpr uint64_t kMostComparisons = 1 << 24;
  comparisons_ += comparisons;
  if (comparisons_ > kMostComparisons)
    throw BadInput(
        "the shot has too many patterns with wildcards for a scene with so many objects");
}

std::vector<NameKey> ObjectFinder::in_scene(const NamePattern& pattern, std::string_view text,
                                            std::string_view key) {
  const std::string& prefix = pattern.prefix();
  if (!pattern.has_wildcards()) {
    if (prefix.empty() || !objects_.may_have(prefix)) return {};
    return {name_key(prefix)};
  }
  if (objects_.may_omit(prefix)) {
    throw BadInput(
        "\"{:.80}\" in \"{}\" may match objects that the scene does not list by name, since it "
        "lists only the first {} names of up to {} bytes; give their whole names, which always "
        "work",
        text, key, NameList::kMost, NameList::kLongest);
  }
  std::vector<NameKey> found;
  const auto& names = objects_.all();
  for (auto name = names.lower_bound(prefix); name != names.end() && name->starts_with(prefix);
       ++name) {
    spend(1);
    if (pattern.matches(*name)) found.push_back(name_key(*name));
  }
  return found;
}

}  // namespace ferry
