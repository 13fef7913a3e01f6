#pragma once

#include <algorithm>
#include <map>

#include "render/ray_caster.h"
#include "worker/postbag.h"

namespace ferry {

// Rays of any attempts that take their next step together.
template <typename Record>
struct Wave {
  std::vector<Record> records;
  std::vector<Postbag::Attempt> attempts;
  std::vector<Cast> casts;

  size_t size() const { return casts.size(); }
  void add(Postbag::Attempt attempt, const Record& record, const Cast& cast) {
    records.push_back(record);
    attempts.push_back(attempt);
    casts.push_back(cast);
  }
  void add(const Wave& other) {
    for (size_t i = 0; i < other.size(); ++i)
      add(other.attempts[i], other.records[i], other.casts[i]);
  }
  // By `site_of(cast)`, and otherwise as they were.
  void sort(auto site_of) {
    std::vector<uint64_t> keys(size());
    for (size_t i = 0; i < size(); ++i) keys[i] = uint64_t{site_of(casts[i])} << 32 | i;
    if (std::ranges::is_sorted(keys)) return;
    std::ranges::sort(keys);
    const auto arrange = [&]<typename T>(std::vector<T>& items) {
      const std::vector<T> unsorted = items;
      for (size_t i = 0; i < keys.size(); ++i) items[i] = unsorted[static_cast<uint32_t>(keys[i])];
    };
    arrange(records);
    arrange(attempts);
    arrange(casts);
  }
  void clear() {
    records.clear();
    attempts.clear();
    casts.clear();
  }
};

// Rays that are set aside until a region has been read from disk, so that one read serves them all.
// See journal/rays-by-region.md.
class WaitingRoom {
 public:
  struct Group {
    Wave<PathRay> paths;
    Wave<PathRay> landed;
    Wave<ShadowRay> shadows;

    size_t size() const { return paths.size() + landed.size() + shadows.size(); }
  };

  size_t size() const { return size_; }

  // The caller adds one ray to it.
  Group& seat(uint32_t region) {
    ++size_;
    return groups_[region];
  }

  // The region for which most rays wait, and those rays. It must not be empty.
  std::pair<uint32_t, Group> take_largest() {
    auto largest = groups_.extract(std::ranges::max_element(
        groups_, {}, [](const auto& entry) { return entry.second.size(); }));
    size_ -= largest.mapped().size();
    return {largest.key(), std::move(largest.mapped())};
  }

 private:
  std::map<uint32_t, Group> groups_;
  size_t size_ = 0;
};

}  // namespace ferry
