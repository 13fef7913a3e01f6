#include "scene/scene_names.h"

namespace ferry {

// Each is its length in a byte, and then its text.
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
  for (const std::string& name : names_) text += static_cast<char>(name.size()) + name;
  writer.add_bytes(bytes_of(text));
}

void NameList::add(std::string_view name) {
  if (name.empty() || name.size() > kLongest || names_.contains(name)) return;
  names_.emplace(name);
  if (names_.size() > kMost) names_.erase(std::prev(names_.end()));
}

void NameList::join(const NameList& other) {
  for (const std::string& name : other.names_) add(name);
}

bool NameList::may_have(std::string_view name) const {
  return names_.contains(name) || name.empty() || name.size() > kLongest ||
         (names_.size() == kMost && name > *names_.rbegin());
}

}  // namespace ferry
