#pragma once

#include "protocol/terms.h"
#include "scene/scene_index.h"

namespace ferry {

class FilmLayout;
struct Shot;

// How a worker divides its memory cap. The leader uses the same figures to refuse what cannot fit.
// What is left over is slack, for the allocator and for the work that threads have in hand.
struct MemoryBudget {
  static constexpr uint64_t kLeastCap = 48 * kMegabyte;
  // Replicas may have one part in so many of `scene` even if the served regions need all of it. To
  // read some of those from disk costs far less than to send every ray for a hot region to one
  // worker.
  static constexpr uint64_t kLeastReplicaShare = 8;
  // The most that the sums of a piece take. That is a whole tile with up to 32 sums in a pixel, and
  // at least a row of any.
  static constexpr uint64_t kMostPieceBytes = 512 * 1024;

  // `tls_bytes` is the heap that the links of a farm with secrets take. It comes out of `pages`,
  // on which none of the leader's decisions depends.
  MemoryBudget(uint64_t cap, uint32_t threads, uint64_t tls_bytes = 0);

  // The peak memory of a job. That of its shot is reached while it is parsed and its lights are
  // built, and then comes its film.
  static uint64_t frame_bytes(const Shot& shot, uint64_t json_bytes, uint64_t table_lights,
                              uint64_t image_bytes);
  // What the lists of a parsed shot take.
  static uint64_t shot_bytes(const Shot& shot);
  // Zero unless it has a light cache. It is the most that the cache takes while it is being made.
  static uint64_t light_cache_bytes(const Shot& shot);
  // The sums of the shot's largest tile.
  static uint64_t tile_bytes(const Shot& shot, const FilmLayout& film);
  // What a keeper needs beyond `units` to work on one such tile at a time. It is zero unless a tile
  // is larger than a piece.
  static uint64_t film_bytes(const Shot& shot, const FilmLayout& film);

  // The parts of `rays`. A quarter is for parked hits. The rest is shared by the inbox, which has a
  // limit of its own, and the deferred rays.
  uint64_t parked_rays() const { return rays / 4; }
  uint64_t unparked_rays() const { return rays - parked_rays(); }
  uint64_t queued_rays() const { return rays / 2; }
  // A home starts no paths while its samples that wait to be clamped may take this much of it.
  uint64_t split_samples() const { return rays / 4; }
  // The limit for a holder's referral trees. They are seldom full, and come out of the slack.
  uint64_t referrals() const { return sending / 2; }

  uint64_t scene;       // The index, the frames and the regions.
  uint64_t frames;      // The most of `scene` that frames may take.
  uint64_t shot_cache;  // The most of `scene` for caching earlier jobs' images.
  uint64_t pages;       // The page cache's least size. It also borrows what scenes never use.
  uint64_t rays;        // All the rays that wait on this worker.
  uint64_t sending;     // Messages that are waiting to leave.
  uint64_t units;       // The sums of units, and tile states on their way to the disk.
  uint64_t tracers;     // The buffers of the turns under way, and those kept for later turns.
  uint64_t kept_hits;   // Their least room. They also borrow what scenes do not use.
  uint64_t sockets;     // The kernel's buffers, which are nearly always empty.
  // How many tiles it can keep. Their states are on disk, but their records use half of `sockets`.
  uint64_t kept_tiles;
};

// What a loaded scene takes before any region is read: its index, and the tables that the caches,
// the routes and the counters of visits keep for each region.
inline uint64_t bytes_when_empty(const SceneIndex& index) {
  constexpr uint64_t kBytesPerRegion = 160;
  return index.resident_bytes() + index.regions().size() * kBytesPerRegion;
}

}  // namespace ferry
