#pragma once

#include "protocol/terms.h"
#include "scene/scene_index.h"

namespace ferry {

// How a worker divides its memory cap. The leader uses the same figures to refuse what cannot fit.
// What is left over is slack, for the allocator and work in the threads' hands.
struct MemoryBudget {
  static constexpr uint64_t kLeastCap = 48 * kMegabyte;

  // `tls_bytes` is the heap that the links of a farm with secrets take. It comes out of `pages`,
  // on which none of the leader's decisions depends.
  MemoryBudget(uint64_t cap, uint32_t threads, uint64_t tls_bytes = 0);

  // The most that a shot takes, which is while it is parsed and its lights are made ready.
  static uint64_t frame_bytes(const Shot& shot, uint64_t json_bytes, uint64_t table_lights,
                              uint64_t image_bytes);

  // The parts of `rays`. One is for hits that wait for texture pages. The rest is shared by rays
  // that wait for a thread, up to their own limit, and those that wait for a congested worker.
  uint64_t parked_rays() const { return rays / 4; }
  uint64_t unparked_rays() const { return rays - parked_rays(); }
  uint64_t queued_rays() const { return rays / 2; }

  uint64_t scene;       // The index, the frames and the regions.
  uint64_t frames;      // The most of that which frames may take.
  uint64_t shot_cache;  // The most of it for the images of earlier jobs.
  uint64_t pages;    // The least that the texture cache has. It also has what the scene never uses.
  uint64_t rays;     // All that wait on this worker.
  uint64_t sending;  // Waiting to leave.
  uint64_t units;    // The sums of units, and tile states on their way to the disk.
  uint64_t sockets;  // The kernel's buffers, which are nearly always empty.
  uint64_t kept_tiles;  // A count. The states are on disk, and their records take up to half of
                        // `sockets`.
};

// What a loaded scene takes before any region is read: its index, and the tables that the caches,
// the routes and the counters of visits keep for each region.
inline uint64_t bytes_when_empty(const SceneIndex& index) {
  constexpr uint64_t kBytesPerRegion = 160;
  return index.resident_bytes() + index.regions().size() * kBytesPerRegion;
}

}  // namespace ferry
