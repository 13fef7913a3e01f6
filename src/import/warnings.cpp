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

void Warnings::unsupported(Unsupported kind, const std::string& place, const std::string& text,
                           const std::string& name) {
  const std::string plain_place = as_plain_text(place);
  const std::string plain_text = as_plain_text(text);
  const std::lock_guard lock(mutex_);
  OfKind& of_kind = unsupported_[static_cast<size_t>(kind)];
  of_kind.met.add(plain_place, plain_text);
  if (!allowed_.covers(kind, name)) of_kind.refused.add(plain_place, plain_text);
  if (of_kind.needs_whole_kind) return;
  of_kind.names.insert(as_plain_text(name));
  of_kind.needs_whole_kind = name.empty() || of_kind.names.size() > kMaxNamesOffered;
}

void Warnings::allow(Allowance allowed) {
  const std::lock_guard lock(mutex_);
  allowed_ = std::move(allowed);
}

bool Warnings::allows(Unsupported kind, const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return allowed_.covers(kind, name);
}

void Warnings::require_allowed(const std::string& file) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string_view> kinds;
  std::vector<std::string_view> narrowest;
  std::string list;
  for (size_t kind = 0; kind < unsupported_.size(); ++kind) {
    const OfKind& of_kind = unsupported_[kind];
    if (of_kind.met.empty()) continue;
    kinds.push_back(kUnsupportedNames[kind]);
    if (of_kind.needs_whole_kind) {
      narrowest.push_back(kUnsupportedNames[kind]);
    } else {
      for (const std::string& name : of_kind.names) {
        if (std::ranges::count(narrowest, name) == 0) narrowest.push_back(name);
      }
    }
    if (of_kind.refused.empty()) continue;
    list += fmt::format("  {} ({})\n    {}\n", kUnsupportedNames[kind], of_kind.refused.count(),
                        fmt::join(of_kind.refused.lines(), "\n    "));
  }
  if (list.empty()) return;
  if (narrowest != kinds)
    list +=
        fmt::format("To go on without only these, give --allow {}\n", fmt::join(narrowest, ","));
  throw BadInput(
      "{}: the picture would differ from what the file asks for:\n{}"
      "To go on all the same, give --allow {}",
      file, list, fmt::join(kinds, ","));
}

std::string Warnings::unsupported_counts() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> counts;
  for (size_t kind = 0; kind < unsupported_.size(); ++kind) {
    const PlaceTally& met = unsupported_[kind].met;
    if (!met.empty()) counts.push_back(fmt::format("{}={}", kUnsupportedNames[kind], met.count()));
  }
  return fmt::to_string(fmt::join(counts, ","));
}

std::vector<std::string> Warnings::messages() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> messages = messages_;
  if (overflowed_) messages.emplace_back("there are more warnings, which are not shown");
  for (size_t kind = 0; kind < unsupported_.size(); ++kind) {
    for (const std::string& line : unsupported_[kind].met.lines())
      messages.push_back(fmt::format("{} (allowed: {})", line, kUnsupportedNames[kind]));
  }
  return messages;
}

}  // namespace ferry
