#include "scene/scene_names.h"

#include <algorithm>

#include "base/byte_reader.h"
#include "base/utf8.h"

namespace ferry {
namespace {

constexpr size_t kPrintsInAnEntry = 254 / sizeof(uint64_t);

// The depth of a path, above most of its key.
uint64_t print_of(std::string_view name) {
  const uint64_t depth = std::min<uint64_t>(std::ranges::count(name, '/'), 255);
  return depth << 56 | name_key(name) >> 8;
}

}  // namespace

// Each entry is stored as its length in a byte, and then its text. Those that start with
// kUnlistedName, which every release passes over, go on with prints.
NameList::NameList(SectionReader& reader) {
  for (std::string_view rest = text_of(reader.next_bytes()); !rest.empty();) {
    const size_t length = static_cast<uint8_t>(rest[0]);
    reader.require(length < rest.size(), "a name is cut short");
    const std::string_view entry = rest.substr(1, length);
    rest.remove_prefix(1 + length);
    if (!entry.starts_with(kUnlistedName)) {
      list(entry);
      continue;
    }
    reader.require(length % sizeof(uint64_t) == 1, "the print of a name is cut short");
    for (ByteReader prints(bytes_of(entry.substr(1))); !prints.empty();) {
      const auto print = prints.get<uint64_t>();
      reader.require(prints_.empty() || (print > prints_.back() && prints_.size() < kMostPrints),
                     "the prints of its names are out of order");
      prints_.push_back(print);
    }
  }
  lacks_prints_ = prints_.empty() && leaves_any_out();
}

void NameList::write(SectionWriter& writer) const {
  std::string text;
  for (const std::string_view name : entries()) (text += static_cast<char>(name.size())) += name;
  for (std::span rest(prints_); !rest.empty() && !lacks_prints_;) {
    const std::span some = rest.first(std::min(rest.size(), kPrintsInAnEntry));
    ((text += static_cast<char>(1 + some.size_bytes())) += kUnlistedName) +=
        text_of(bytes_of(some));
    rest = rest.subspan(some.size());
  }
  writer.add_bytes(bytes_of(text));
}

void NameList::add(std::string_view name) {
  if (name.starts_with(kUnlistedName)) return;
  list(name);
  if (may_be_left_out(name)) add_print(name);
  if (names_.size() == kMost) add_print(*names_.rbegin());
}

void NameList::add_entry(std::string_view entry) {
  list(entry);
  lacks_prints_ = true;
}

void NameList::list(std::string_view name) {
  if (name.size() > kLongest) {
    long_ends_.emplace(name.substr(0, start_of_character(name, kLongest + 1)));
    if (long_ends_.size() > 2) long_ends_.erase(std::next(long_ends_.begin()));
    return;
  }
  if (name.empty() || names_.contains(name)) return;
  names_.emplace(name);
  if (names_.size() > kMost) names_.erase(std::prev(names_.end()));
}

void NameList::add_print(std::string_view name) {
  const uint64_t print = print_of(name);
  const auto place = std::ranges::lower_bound(prints_, print);
  if (place != prints_.end() && *place == print) return;
  prints_.insert(place, print);
  if (prints_.size() > kMostPrints) prints_.pop_back();
}

void NameList::join(const NameList& other) {
  for (const std::string& name : other.names_) add(name);
  for (const std::string& start : other.long_ends_) list(start);
  lacks_prints_ |= other.lacks_prints_;
  if (other.prints_.empty()) return;
  std::vector<uint64_t> both;
  std::ranges::set_union(prints_, other.prints_, std::back_inserter(both));
  both.resize(std::min(both.size(), kMostPrints));
  prints_ = std::move(both);
}

bool NameList::may_be_left_out(std::string_view name) const {
  return name.size() > kLongest || (names_.size() == kMost && name > *names_.rbegin());
}

bool NameList::may_have(std::string_view name) const {
  if (names_.contains(name) || name.empty()) return true;
  if (!may_be_left_out(name)) return false;
  const uint64_t print = print_of(name);
  return lacks_prints_ || std::ranges::binary_search(prints_, print) ||
         (prints_.size() == kMostPrints && print > prints_.back());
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
