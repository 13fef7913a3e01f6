#include "import/unsupported.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>
#include <vector>

#include "base/error.h"

namespace ferry {

std::optional<Unsupported> find_unsupported(std::string_view name) {
  const auto found = std::ranges::find(kUnsupportedNames, name);
  if (found == kUnsupportedNames.end()) return std::nullopt;
  return static_cast<Unsupported>(found - kUnsupportedNames.begin());
}

UnsupportedKinds parse_kinds(std::string_view list) {
  std::string words(list);
  std::ranges::replace(words, ',', ' ');
  std::istringstream stream(words);
  UnsupportedKinds kinds;
  for (std::string name; stream >> name;) {
    if (const std::optional<Unsupported> kind = find_unsupported(name)) {
      kinds.set(static_cast<size_t>(*kind));
    } else if (name == "all") {
      kinds.set();
    } else {
      throw BadInput("'{:.80}' is not `all`, nor one of these kinds: {}", name,
                     fmt::join(kUnsupportedNames, ", "));
    }
  }
  return kinds;
}

std::string format_kinds(const UnsupportedKinds& kinds, std::string_view separator) {
  std::vector<std::string_view> names;
  for (size_t kind = 0; kind < kinds.size(); ++kind) {
    if (kinds[kind]) names.push_back(kUnsupportedNames[kind]);
  }
  return fmt::to_string(fmt::join(names, separator));
}

}  // namespace ferry
