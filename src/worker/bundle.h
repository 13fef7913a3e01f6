#pragma once

#include <set>
#include <unordered_map>

#include "protocol/ray_batch.h"

namespace ferry {

// What a waiting ray takes, with its share of the bookkeeping.
inline constexpr uint64_t kTypicalRayBytes = 64;

// Some of a unit's paths, not yet started. They are numbered through each pixel's samples in turn.
struct PathRange {
  PixelRect tile;
  uint32_t first_sample = 0;
  uint32_t samples = 0;
  uint32_t first_path = 0;
  uint32_t paths = 0;
};

// Work on one attempt: rays to carry on, or paths to start.
struct Bundle {
  Ticket ticket;
  Bytes rays;  // TravellingRays.
  PathRange starts;

  size_t ray_count() const { return rays.size() / 48 + starts.paths; }
  size_t memory() const { return rays.capacity() + 160; }
};

struct PageName {
  uint32_t asset = 0;
  uint32_t offset = 0;
  uint32_t bytes = 0;

  uint64_t key() const { return uint64_t{asset} << 32 | offset; }
  friend auto operator<=>(const PageName&, const PageName&) = default;
};

// Pages that cannot be evicted, because the hits that waited for them hold them.
struct PinnedPages {
  std::vector<std::unique_ptr<std::string>> replies;
  std::unordered_map<uint64_t, ByteView> pages;  // By key.
};

// Hits of one job that cannot be shaded until these pages are at hand.
struct ParkedHits {
  static constexpr size_t kMaxPages = 96;

  std::vector<Bundle> bundles;
  std::set<PageName> pages;
  // Some were parked before, and lost a page from the cache meanwhile. So all the pages are pinned,
  // even those that the cache has now.
  bool insistent = false;
};

}  // namespace ferry
