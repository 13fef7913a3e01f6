#include "import/unsupported.h"

#include <algorithm>

namespace ferry {

std::optional<Unsupported> find_unsupported(std::string_view name) {
  const auto found = std::ranges::find(kUnsupportedNames, name);
  if (found == kUnsupportedNames.end()) return std::nullopt;
  return static_cast<Unsupported>(found - kUnsupportedNames.begin());
}

}  // namespace ferry
