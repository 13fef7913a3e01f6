#include "scene/object_finder.h"

#include "base/error.h"

namespace ferry {

std::vector<NameKey> ObjectFinder::matches(std::string_view text, std::string_view key,
                                           std::span<const std::string_view> also) {
  std::vector<NameKey> found;
  for (const std::string& name : names_for(text, key, also)) found.push_back(name_key(name));
  if (found.empty()) {
    throw BadInput(
        "\"{:.80}\" in \"{}\" matches no object of the scene; `ferry shot SCENE --objects` lists "
        "them",
        text, key);
  }
  return found;
}

std::vector<std::string> ObjectFinder::names_for(std::string_view text, std::string_view key,
                                                 std::span<const std::string_view> also) {
  const NamePattern pattern(text);
  std::vector<std::string> found = in_scene(pattern, text, key);
  for (const std::string_view name : also) {
    if (pattern.matches(name)) found.emplace_back(name);
  }
  if (found.empty() && !text.empty()) return in_scene(pattern.under(), text, key);
  return found;
}

void ObjectFinder::spend(uint64_t comparisons) {
  constexpr uint64_t kMostComparisons = 1 << 24;
  comparisons_ += comparisons;
  if (comparisons_ > kMostComparisons) {
    throw BadInput("the shot has too many patterns with wildcards for a scene with so many {}s",
                   kind_);
  }
}

std::vector<std::string> ObjectFinder::in_scene(const NamePattern& pattern, std::string_view text,
                                                std::string_view key) {
  const std::string& prefix = pattern.prefix();
  if (!pattern.has_wildcards()) {
    if (prefix.empty() || !names_.may_have(prefix)) return {};
    return {prefix};
  }
  if (names_.may_omit(prefix)) {
    throw BadInput(
        "\"{:.80}\" in \"{}\" is no whole name, and may match {}s that the scene does not list by "
        "name, since it lists only the first {} names of up to {} bytes; give their whole names, "
        "which always work",
        text, key, kind_, NameList::kMost, NameList::kLongest);
  }
  std::vector<std::string> found;
  const auto& names = names_.all();
  for (auto name = names.lower_bound(prefix); name != names.end() && name->starts_with(prefix);
       ++name) {
    spend(1);
    if (pattern.matches(*name)) found.push_back(*name);
  }
  return found;
}

}  // namespace ferry
