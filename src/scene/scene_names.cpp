#include "scene/scene_names.h"

#include "base/utf8.h"

namespace ferry {

// Each name is stored as its length in a byte, and then its text.
NameList::NameList(SectionReader& reader) {
  for (std::string_view rest = text_of(reader.next_bytes()); !rest.empty();) {
    const size_t length = static_cast<uint8_t>(rest[0]);
    reader.require(length < rest.size(), "a name is cut short");
    add(rest.substr(1, length));
    rest.remove_prefix(1 + length);
  }
}

void NameList::write(SectionWriter& writer) const {
  std::string text;
  for (const std::string_view name : entries()) (text += static_cast<char>(name.size())) += name;
  writer.add_bytes(bytes_of(text));
}

void NameList::add(std::string_view name) {
  if (name.starts_with(kUnlistedName)) return;
  if (name.size() > kLongest) {
    long_ends_.emplace(name.substr(0, start_of_character(name, kLongest + 1)));
    if (long_ends_.size() > 2) long_ends_.erase(std::next(long_ends_.begin()));
    return;
  }
  if (name.empty() || names_.contains(name)) return;
  names_.emplace(name);
  if (names_.size() > kMost) names_.erase(std::prev(names_.end()));
}

void NameList::join(const NameList& other) {
  for (const std::string_view name : other.entries()) add(name);
}

bool NameList::may_have(std::string_view name) const {
  return names_.contains(name) || name.empty() || name.size() > kLongest ||
         (names_.size() == kMost && name > *names_.rbegin());
}

bool NameList::may_omit(std::string_view prefix) const {
  const auto start_of = [&](std::string_view name) { return name.substr(0, prefix.size()); };
  if (prefix.size() > kLongest) return !long_ends_.empty();
  if (names_.size() == kMost && start_of(*names_.rbegin()) <= prefix) return true;
  return !long_ends_.empty() && start_of(*long_ends_.begin()) <= prefix &&
         prefix <= start_of(*long_ends_.rbegin());
}

std::vector<std::string_view> NameList::entries() const {
  std::vector<std::string_view> all(names_.begin(), names_.end());
  all.insert(all.end(), long_ends_.begin(), long_ends_.end());
  return all;
}

}  // namespace ferry
