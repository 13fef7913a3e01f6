#include "import/warnings.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "base/utf8.h"

namespace ferry {

void Warnings::warn(const std::string& place, const std::string& text) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::find(texts_, text) != texts_.end()) return;
  if (messages_.size() == kMaxWarnings) {
    overflowed_ = true;
    return;
  }
  texts_.push_back(text);
  messages_.push_back(as_plain_text(place + ": " + text));
}

void Warnings::unsupported(Unsupported kind, const std::string& place, const std::string& text) {
  const std::lock_guard lock(mutex_);
  unsupported_[static_cast<size_t>(kind)].add(as_plain_text(place), as_plain_text(text));
}

void Warnings::require_allowed(const UnsupportedKinds& allowed, const std::string& file) const {
  const std::lock_guard lock(mutex_);
  UnsupportedKinds met;
  std::string list;
  for (size_t kind = 0; kind < unsupported_.size(); ++kind) {
    const PlaceTally& tally = unsupported_[kind];
    met[kind] = !tally.empty();
    if (!met[kind] || allowed[kind]) continue;
    list += fmt::format("  {} ({})\n    {}\n", kUnsupportedNames[kind], tally.count(),
                        fmt::join(tally.lines(), "\n    "));
  }
  if (list.empty()) return;
  throw BadInput(
      "{}: the picture would differ from what the file asks for:\n{}"
      "To go on all the same, give --allow {}",
      file, list, format_kinds(met));
}

std::string Warnings::unsupported_counts() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> counts;
  for (size_t kind = 0; kind < unsupported_.size(); ++kind) {
    if (unsupported_[kind].empty()) continue;
    counts.push_back(fmt::format("{}={}", kUnsupportedNames[kind], unsupported_[kind].count()));
  }
  return fmt::to_string(fmt::join(counts, ","));
}

std::vector<std::string> Warnings::messages() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> messages = messages_;
  if (overflowed_) messages.emplace_back("there are more warnings, which are not shown");
  for (size_t kind = 0; kind < unsupported_.size(); ++kind) {
    for (const std::string& line : unsupported_[kind].lines())
      messages.push_back(fmt::format("{} (allowed: {})", line, kUnsupportedNames[kind]));
  }
  return messages;
}

}  // namespace ferry
