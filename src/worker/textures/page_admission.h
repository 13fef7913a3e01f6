#pragma once

#include <map>
#include <vector>

#include "base/knob.h"
#include "protocol/wire/page_name.h"
#include "scene/page_cache.h"

namespace ferry {

// Decides which missed pages are worth a place in the cache. All are, until the cache has turned
// over in the course of one job. Most would then be evicted before their second use, and would
// evict a page that is in use. So a page is admitted only if it has been missed lately, as by the
// doorkeeper of TinyLFU.
class PageAdmission {
 public:
  // It remembers about as many misses as `bytes` has room for pages.
  PageAdmission(const PageCache& cache, uint64_t bytes)
      : cache_(cache), memory_(bytes / kMaxPageBytes * KNOB(DOOR, 1) + 1) {}

  // Call it once for each miss.
  bool admits(uint32_t job, const PageName& page) {
    if (!first_arrivals_.contains(job) && first_arrivals_.size() == kMostJobs)
      first_arrivals_.clear();
    const uint64_t first = first_arrivals_.try_emplace(job, cache_.arrivals()).first->second;
    if (!cache_.has_turned_over_since(first) || !KNOB(QUAD, 1)) return true;
    missed_.resize(memory_);
    const uint64_t hash = hash_of(page.texture.low, page.offset);
    uint32_t& mark = missed_[hash % memory_];
    if (mark == hash >> 32) return true;
    mark = static_cast<uint32_t>(hash >> 32);
    return false;
  }

 private:
  static constexpr size_t kMostJobs = 64;

  const PageCache& cache_;
  const size_t memory_;
  std::map<uint32_t, uint64_t> first_arrivals_;  // The cache's count, at each job's first miss.
  std::vector<uint32_t> missed_;                 // A hash table that forgets on a collision.
};

}  // namespace ferry
