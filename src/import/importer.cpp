#include "import/importer.h"

#include <algorithm>

namespace ferry {

void Warnings::warn(const std::string& place, const std::string& text) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::find(texts_, text) != texts_.end()) return;
  if (messages_.size() == kMaxWarnings) {
    overflowed_ = true;
    return;
  }
  texts_.push_back(text);
  messages_.push_back(place + ": " + text);
}

std::vector<std::string> Warnings::messages() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> messages = messages_;
  if (overflowed_) messages.emplace_back("there are more warnings, which are not shown");
  return messages;
}

}  // namespace ferry
