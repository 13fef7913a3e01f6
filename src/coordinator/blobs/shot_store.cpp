#include "coordinator/blobs/shot_store.h"

namespace ferry {
namespace {

constexpr size_t kBlobsPerTick = 256;
constexpr size_t kMaxCopiesAtOnce = 16;
constexpr Duration kRestBetweenRounds = 200ms;
constexpr Duration kCopyTimeout = 30s;
// After a copy, the leader must hear that the worker has the blob, or that its disk has failed.
constexpr Duration kTimeToReport = 1s;

// Returns the sizes of a job's shot and images, except the images that belong to its scene.
std::map<BlobId, uint64_t> own_blobs(const pb::JobRecord& job) {
  const auto id_of = [&](const pb::BlobRef& blob) {
    return blob_id(as_stored(blob, job.format()));
  };
  std::map<BlobId, uint64_t> sizes = {{id_of(job.shot()), job.shot().bytes()}};
  for (int i = static_cast<int>(job.scene_images()); i < job.images_size(); ++i)
    sizes[id_of(job.images(i))] = job.images(i).bytes();
  return sizes;
}
// A shot cannot be made again, so one of the usual size is copied even into the room of jobs.
constexpr uint64_t kMostBytesWithoutRoom = 64 * kKilobyte;

}  // namespace

void ShotStore::add(const pb::JobRecord& job) {
  for (const auto& [id, bytes] : own_blobs(job)) {
    const auto [entry, is_new] = blobs_.try_emplace(id, Blob{bytes});
    if (is_new) bytes_ += bytes;
    entry->second.jobs.emplace(place_of(job), job.number());
  }
}

void ShotStore::remove(const pb::JobRecord& job) {
  for (const auto& entry : own_blobs(job)) {
    Blob& blob = blobs_.at(entry.first);
    blob.jobs.erase({place_of(job), job.number()});
    if (!blob.jobs.empty()) continue;
    bytes_ -= blob.bytes;
    blobs_.erase(entry.first);
  }
}

uint64_t ShotStore::bytes_wanted_by(const pb::JobRecord& job) const {
  uint64_t wanted = 0;
  for (const auto& [id, bytes] : own_blobs(job)) wanted += blobs_.contains(id) ? 0 : bytes;
  return wanted;
}

uint64_t ShotStore::bytes_charged_to(const pb::JobRecord& job) const {
  uint64_t charged = 0;
  for (const auto& entry : own_blobs(job)) {
    const Blob& blob = blobs_.at(entry.first);
    if (blob.jobs.rbegin()->second == job.number()) charged += blob.bytes;
  }
  return charged;
}

void ShotStore::review(const std::function<bool(uint32_t job)>& is_unfinished) {
  if (context_.runtime.now() < next_round_ || !directory_.is_complete()) return;
  auto next = blobs_.upper_bound(reviewed_to_);
  for (size_t i = 0; i < kBlobsPerTick && being_copied_.size() < kMaxCopiesAtOnce; ++i, ++next) {
    if (next == blobs_.end()) {
      reviewed_to_ = {};
      next_round_ = context_.runtime.now() + kRestBetweenRounds;
      return;
    }
    reviewed_to_ = next->first;
    ++context_.blob_steps;
    if (directory_.has_enough_copies(next->first)) continue;
    repair(blob_ref(next->first, next->second.bytes),
           std::ranges::any_of(next->second.jobs, is_unfinished,
                               &std::pair<uint32_t, uint32_t>::second));
  }
}

bool ShotStore::is_copying_to(WorkerNumber worker) const {
  return std::ranges::any_of(being_copied_,
                             [&](const auto& copy) { return copy.second.to == worker; });
}

// Asks for old images to make way if the blob lacks room. The copies that are on their way to the
// worker count too, since its free space does not show them yet.
bool ShotStore::may_copy(const pb::BlobRef& blob, WorkerNumber worker, bool is_needed) const {
  if (blob.bytes() <= kMostBytesWithoutRoom) return true;
  if (!directory_.fits_on(worker, blob_id(blob), blob.bytes()))
    membership_.want_room(blob.bytes() * membership_.writable().size());
  uint64_t bytes = blob.bytes();
  for (const auto& [id, copy] : being_copied_) bytes += copy.to == worker ? copy.bytes : 0;
  return is_needed ? directory_.fits_in_reserve(worker, bytes)
                   : directory_.fits_on(worker, blob_id(blob), bytes);
}

// Repair does not wait for a holder that is down. If it returns, its copy is collected as surplus.
void ShotStore::repair(const pb::BlobRef& blob, bool is_needed) {
  const BlobId id = blob_id(blob);
  if (being_copied_.contains(id)) return;
  const std::vector<Address> sources = directory_.sources(id);
  if (sources.empty()) return;
  const BlobDirectory::Workers chosen = directory_.choose_holders(blob, directory_.witnesses(id));
  if (chosen.empty() || !may_copy(blob, chosen[0], is_needed)) return;
  pb::Request request;
  *request.mutable_copy_blob()->mutable_blob() = blob;
  request.mutable_copy_blob()->mutable_sources()->Add(sources.begin(), sources.end());
  being_copied_[id] = {chosen[0], blob.bytes()};
  const auto end = lifetime_.guard([this, id] { being_copied_.erase(id); });
  context_.endpoint.call(membership_[chosen[0]].record.address(), std::move(request), kCopyTimeout,
                         [&runtime = context_.runtime, end](const pb::Response&) {
                           runtime.after(kTimeToReport, end);
                         });
}

}  // namespace ferry
