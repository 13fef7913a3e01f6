#pragma once

#include <chrono>

#include "base/hash.h"
#include "base/units.h"
#include "protocol/records.pb.h"
#include "protocol/schedule.h"
#include "protocol/versions.h"
#include "render/film/tile_grid.h"

// The names, sizes and conventions on which all nodes and clients agree.
namespace ferry {

using WorkerNumber = uint16_t;
inline constexpr WorkerNumber kNoWorker = 0xffff;
inline constexpr size_t kMaxWorkers = 8192;

// A job's number in the high half, and in the low half a hash of its farm and of all that its
// pixels depend on. So a tile state that another farm's job of the same number left on a disk is
// never mistaken for ours.
using JobId = uint64_t;
JobId new_job_id(const pb::JobRecord& job, uint64_t farm);
constexpr uint32_t job_number(JobId id) { return static_cast<uint32_t>(id >> 32); }
// Its place in the order in which the farm's jobs were submitted.
inline uint32_t place_of(const pb::JobRecord& job) {
  return job.place() != 0 ? job.place() : job.number();
}

// Workers and the leader keep each worker's statistics for a job until it has finished and this
// many newer jobs have come. That limits the leader to about 65,536 such accounts.
constexpr uint32_t jobs_with_accounts(size_t workers) {
  return static_cast<uint32_t>(65'536 / max<size_t>(workers, 1));
}

inline constexpr uint64_t kBlobChunkBytes = kMegabyte;
// A message that tests a link is padded with this much, which fills a jumbo frame even on a new
// link, whose first packets are small until its window has grown (net/link_sizes.h).
inline constexpr size_t kPaddingBytes = 32 * kKilobyte;
inline constexpr size_t kMaxIdsPerCall = 2048;
// Scenes and bakes leave this much of each disk free, for jobs and repairs.
inline constexpr uint64_t kDiskReserve = 64 * kMegabyte;
// Jobs leave this much free, so that a worker never reports its disk as full because of them.
inline constexpr uint64_t kDiskReserveOfJobs = 16 * kMegabyte;
inline constexpr uint64_t kMaxSubmittedShotBytes = 24 * kMegabyte;
inline constexpr int kMaxTilesPerRequest = 64;

inline constexpr uint32_t kTileSide = 32;
inline constexpr uint32_t kMaxTiles = 1 << 17;
inline TileGrid film_tiles(const PixelRect& window) { return {window, kTileSide}; }

// How often a worker samples the waits on its links and on its disk.
inline constexpr std::chrono::milliseconds kWaitSamplePeriod{250};
// A disk whose calls are all answered sooner than this is never taken for hung.
inline constexpr std::chrono::seconds kLeastDiskTimeout{8};

// The least time between a worker's heartbeats, unless it has finished something that an artist
// waits for. On a small farm news travels at once. On a big one the leader gets about 2,000 a
// second.
constexpr std::chrono::milliseconds heartbeat_spacing(size_t workers) {
  return std::chrono::milliseconds(min<size_t>(400, 20 + workers / 2));
}

// How often a worker says where it has been sending rays, and the leader acts on it.
constexpr std::chrono::milliseconds traffic_period(size_t workers) {
  return std::chrono::milliseconds(100 + 3 * workers);
}

// These two throw BadInput if the text is not an id.
BlobId blob_id(const std::string& hex);
inline BlobId blob_id(const pb::BlobRef& blob) { return blob_id(blob.id()); }
// Returns the ids of a job's shot, and of the images that the shot names.
std::vector<BlobId> job_blobs(const pb::JobRecord& job);
pb::BlobRef blob_ref(const BlobId& id, uint64_t bytes);

}  // namespace ferry
