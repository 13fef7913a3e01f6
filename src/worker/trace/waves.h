#pragma once

#include <algorithm>
#include <map>

#include "base/in_place.h"
#include "render/cast/ray_caster.h"
#include "render/wave_prefetch.h"
#include "worker/reuse/trail.h"
#include "worker/trace/trace_outbox.h"

namespace ferry {

// Rays of any attempts that take their next step together.
template <typename Record>
struct Wave {
  std::vector<Record> records;
  std::vector<TraceOutbox::Attempt> attempts;
  std::vector<Cast> casts;
  std::vector<Lineage> lineages;

  size_t size() const { return casts.size(); }
  size_t memory() const { return allocated_bytes(records, attempts, casts, lineages); }
  // `cast` is a Cast, or an InPlace that makes one.
  void add(TraceOutbox::Attempt attempt, const Record& record, const auto& cast,
           const Lineage& lineage = {}) {
    append_ahead(records, record);
    attempts.push_back(attempt);
    append_ahead(casts, cast);
    append_ahead(lineages, lineage);
  }
  void add(const Wave& other) {
    for (size_t i = 0; i < other.size(); ++i)
      add(other.attempts[i], other.records[i], other.casts[i]);
  }
  // The last takes its place.
  void remove(size_t i) {
    const auto remove_from = [&](auto&... lists) {
      ((lists[i] = lists.back(), lists.pop_back()), ...);
    };
    remove_from(records, attempts, casts, lineages);
  }
  void clear() {
    records.clear();
    attempts.clear();
    casts.clear();
    lineages.clear();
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
  Group& group_to_join(uint32_t region) {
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
