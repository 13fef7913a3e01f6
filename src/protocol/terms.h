#pragma once

#include <chrono>

#include "base/hash.h"
#include "base/units.h"
#include "protocol/records.pb.h"
#include "protocol/schedule.h"
#include "render/tile_grid.h"

// The names, sizes and conventions on which all nodes and clients agree.
namespace ferry {

using WorkerNumber = uint16_t;
inline constexpr WorkerNumber kNoWorker = 0xffff;
inline constexpr size_t kMaxWorkers = 8192;

// A job's number, then a hash of all that its pixels depend on. So a tile state left on a disk by
// another farm's job of the same number can never be taken for one of this job's.
using JobId = uint64_t;
JobId job_id(const pb::JobRecord& job);
constexpr uint32_t job_number(JobId id) { return static_cast<uint32_t>(id >> 32); }

// What each worker did for a job is remembered, by it and by the leader, until the job has finished
// and this many newer ones have been submitted. So the leader holds 65,536 accounts or so.
constexpr uint32_t jobs_with_accounts(size_t workers) {
  return static_cast<uint32_t>(65'536 / max<size_t>(workers, 1));
}

inline constexpr uint64_t kBlobChunkBytes = kMegabyte;
inline constexpr size_t kMaxIdsPerCall = 2048;
// Scenes and bakes leave this much of each disk free, for jobs and repairs.
inline constexpr uint64_t kDiskReserve = 64 * kMegabyte;
// Jobs leave this much, so that a worker does not come to count its disk as full.
inline constexpr uint64_t kDiskReserveOfJobs = 16 * kMegabyte;
inline constexpr uint64_t kMaxSubmittedShotBytes = 24 * kMegabyte;
inline constexpr int kMaxTilesPerRequest = 64;

inline constexpr uint32_t kTileSide = 32;
inline constexpr uint32_t kMaxTiles = 1 << 17;
inline TileGrid film_tiles(const Shot& shot) { return {shot.window(), kTileSide}; }

// A disk whose calls are all answered sooner than this is never taken for hung.
inline constexpr std::chrono::seconds kLeastDiskTimeout{8};

// The least time between a worker's heartbeats, unless it has finished something that an artist
// waits for. News travels at once on a small farm. On a big one the leader gets 2,000 a second.
constexpr std::chrono::milliseconds heartbeat_spacing(size_t workers) {
  return std::chrono::milliseconds(min<size_t>(400, 20 + workers / 2));
}

// The width of the relay grid (worker/flow/relay_grid.h).
inline constexpr uint32_t kRelayGridColumns = 24;

// Forwarding a ray costs about as much as copying this many bytes of a region.
inline constexpr uint64_t kRentBytes = 256;
// How often a worker says where it has been sending rays, and the leader acts on it.
constexpr std::chrono::milliseconds traffic_period(size_t workers) {
  return std::chrono::milliseconds(100 + 3 * workers);
}

// Throw BadInput if the text is not an id.
BlobId blob_id(const std::string& hex);
inline BlobId blob_id(const pb::BlobRef& blob) { return blob_id(blob.id()); }
// Its shot, and the images that it names.
std::vector<BlobId> job_blobs(const pb::JobRecord& job);
pb::BlobRef blob_ref(const BlobId& id, uint64_t bytes);

}  // namespace ferry
