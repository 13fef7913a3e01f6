#include "import/place_tally.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/hash.h"

namespace ferry {
namespace {

void drop_repeats(std::vector<uint64_t>& hashes) {
  std::ranges::sort(hashes);
  hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
}

// A run of places of the form "FILE: PART" or "FILE:LINE" names its file once.
std::string join_places(const auto& places) {
  std::vector<std::string_view> parts;
  std::string_view file;
  for (const std::string_view place : places) {
    if (!file.empty() && place.starts_with(file)) {
      parts.push_back(place.substr(file.size()));
      continue;
    }
    const size_t end = place.find_first_not_of(": ", place.find(':'));
    file = place.substr(0, end == std::string_view::npos ? 0 : end);
    parts.push_back(place);
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

void keep_first(auto& ordered, size_t most) {
  if (ordered.size() > most) ordered.erase(std::prev(ordered.end()));
}

}  // namespace

bool PlaceTally::NaturalOrder::operator()(const std::string& a, const std::string& b) const {
  return strverscmp(a.c_str(), b.c_str()) < 0;
}

void PlaceTally::add(const std::string& place, const std::string& text) {
  if (!is_saturated_ && hashes_.size() == hashes_.capacity()) {
    drop_repeats(hashes_);
    is_saturated_ = hashes_.size() >= kMostCounted;
    if (!is_saturated_) hashes_.reserve(2 * hashes_.size());
  }
  if (!is_saturated_) hashes_.push_back(hash_text(place));

  Places& places = places_of_text_[text];
  places.insert(place);
  keep_first(places, kMostPlaces);
  keep_first(places_of_text_, kMostTexts);
}

size_t PlaceTally::count() const {
  std::vector<uint64_t> distinct = hashes_;
  drop_repeats(distinct);
  return std::min(distinct.size(), kMostCounted);
}

std::vector<std::string> PlaceTally::lines() const {
  std::vector<std::string> lines;
  Places listed;
  for (const auto& [text, places] : places_of_text_) {
    lines.push_back(fmt::format("{}: {}", join_places(places), text));
    listed.insert(places.begin(), places.end());
  }
  if (const size_t all = count(); all > listed.size()) {
    lines.push_back(
        fmt::format("and {}{} more", all == kMostCounted ? "at least " : "", all - listed.size()));
  }
  return lines;
}

}  // namespace ferry
