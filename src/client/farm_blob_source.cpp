#include "client/farm_blob_source.h"

#include <thread>

#include "base/error.h"
#include "client/side_by_side.h"
#include "protocol/terms.h"
#include "scene/texture.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr size_t kChunksInFlight = 8;
constexpr uint64_t kChunksForEachLane = 4;
constexpr uint32_t kCopiesTried = 3;
// Many threads may reject one copy at once.
constexpr uint32_t kMostRejections = 32 * kCopiesTried;
// All the tries together last long enough for the leader to notice a dead worker.
constexpr int kTries = 40;
constexpr auto kBlobRetryPause = 250ms;

}  // namespace

Bytes FarmBlobSource::read_one(FarmClient& farm, const pb::BlobRef& blob) {
  FarmBlobSource source(farm);
  source.add(blob);
  return source.read(blob_id(blob));
}

FarmBlobSource::FarmBlobSource(FarmClient& farm, const pb::JobInfo& job)
    : FarmBlobSource(farm, job.index()) {
  add(job.shot());
  for (const pb::BlobRef& image : job.images()) add(image);
}

FarmBlobSource::FarmBlobSource(FarmClient& farm, const pb::BlobRef& index)
    : farm_(farm), scene_(index.id()) {
  add(index);
  index_ = std::make_shared<SceneIndex>(read(blob_id(index)), "the scene's index");
  uint32_t number = 0;
  for (const SceneIndex::RegionRecord& region : index_->regions())
    locations_.try_emplace(region.blob, Location{region.bytes, number++});
  for (const SceneIndex::AssetRecord& record : index_->assets()) {
    const Asset& asset = record.asset;
    Location location{asset.bytes, record.home};
    if (asset.kind == AssetKind::kTexture) location.fingerprint = asset.fingerprint;
    locations_.try_emplace(asset.blob, location);
  }
}

// Such a blob is sought wherever it is, even if the scene also has it.
void FarmBlobSource::add(const pb::BlobRef& blob) {
  locations_.insert_or_assign(blob_id(blob), Location{blob.bytes()});
}

Bytes FarmBlobSource::read(const BlobId& id) const {
  Bytes blob(location_of(id).bytes);
  const uint64_t chunks = divide_up(blob.size(), kBlobChunkBytes);
  const size_t lanes = min(divide_up(chunks, kChunksForEachLane), kChunksInFlight);
  for (uint32_t copy = 0; copy < kCopiesTried; ++copy) {
    side_by_side(chunks, lanes, [&](size_t chunk) {
      const uint64_t offset = chunk * kBlobChunkBytes;
      const std::span<uint8_t> rest = std::span(blob).subspan(offset);
      download(id, copy, offset, rest.first(min(rest.size(), kBlobChunkBytes)));
    });
    if (BlobId::of(blob) == id) return blob;
  }
  throw RefusedForNow("{}: the farm's copies fail their checksum", name_of(id));
}

void FarmBlobSource::read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const {
  const std::optional<uint64_t>& fingerprint = location_of(id).fingerprint;
  if (!fingerprint) {
    std::unique_lock lock(mutex_);
    const uint32_t copy = rejections_[id] % kCopiesTried;
    lock.unlock();
    return download(id, copy, offset, into);
  }
  for (uint32_t copy = 0; copy < kCopiesTried; ++copy) {
    download(id, copy, offset, into);
    if (is_intact_page(into, *fingerprint, static_cast<uint32_t>(offset))) return;
  }
  throw RefusedForNow("{}: the farm's copies of a page fail their checksum", name_of(id));
}

void FarmBlobSource::reject_copy(const BlobId& id) const {
  const std::lock_guard lock(mutex_);
  if (++rejections_[id] >= kMostRejections)
    throw RefusedForNow("{}: the farm's copies fail their checksum", name_of(id));
}

const FarmBlobSource::Location& FarmBlobSource::location_of(const BlobId& id) const {
  const auto location = locations_.find(id);
  if (location == locations_.end())
    throw BadInput("{}: is not one of the scene's or the job's", name_of(id));
  return location->second;
}

// Threads queue up for one blob, so each would otherwise wait in its turn for as long as the first.
pb::ApiResponse FarmBlobSource::insist(const pb::ApiRequest& request, const BlobId& id) const {
  if (const std::lock_guard lock(mutex_); given_up_) std::rethrow_exception(given_up_);
  try {
    for (int tries = 1;; ++tries) {
      pb::ApiResponse response = farm_.ask(request);
      if (response.status() != pb::ApiResponse::REFUSED_FOR_NOW) return response;
      if (tries == kTries) throw RefusedForNow("{}: {}", name_of(id), response.message());
      std::this_thread::sleep_for(kBlobRetryPause);
    }
  } catch (const RefusedForNow&) {
    const std::lock_guard lock(mutex_);
    given_up_ = std::current_exception();
    throw;
  }
}

void FarmBlobSource::download(const BlobId& id, uint32_t copy, uint64_t offset,
                              std::span<uint8_t> into) const {
  pb::ApiRequest request;
  pb::DownloadRequest& part = *request.mutable_download();
  part.set_id(id.hex());
  part.set_offset(offset);
  part.set_bytes(static_cast<uint32_t>(into.size()));
  part.set_copy(copy);
  if (const std::optional<uint32_t> region = location_of(id).region) {
    part.set_scene(scene_);
    part.set_region(*region);
  }
  const pb::ApiResponse response = FarmClient::accepted(insist(request, id));
  if (response.data().size() != into.size())
    throw Failure("{}: a part of it came with the wrong size", name_of(id));
  std::ranges::copy(bytes_of(response.data()), into.begin());
  bytes_read_ += into.size();
}

}  // namespace ferry
