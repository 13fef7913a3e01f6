#include "client/farm_blob_source.h"

#include <thread>

#include "base/error.h"
#include "client/side_by_side.h"
#include "protocol/terms.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr size_t kChunksInFlight = 8;
constexpr uint64_t kChunksForEachLane = 4;
// Together, long enough for the leader to notice a dead worker, or a worker a damaged copy.
constexpr int kTries = 40;
constexpr auto kRetryPause = 250ms;

}  // namespace

FarmBlobSource::FarmBlobSource(FarmClient& farm, const pb::JobInfo& job)
    : farm_(farm), scene_(job.scene()) {
  for (const pb::BlobRef& blob : {job.index(), job.shot()})
    locations_.try_emplace(blob_id(blob), Location{blob.bytes()});
  for (const pb::BlobRef& image : job.images())
    locations_.try_emplace(blob_id(image), Location{image.bytes()});

  index_ = std::make_shared<SceneIndex>(read(blob_id(job.index())), "the scene's index");
  uint32_t number = 0;
  for (const SceneIndex::RegionRecord& region : index_->regions())
    locations_.try_emplace(region.blob, Location{region.bytes, number++});
  for (const SceneIndex::AssetRecord& record : index_->assets())
    locations_.try_emplace(record.asset.blob, Location{record.asset.bytes, record.home});
}

Bytes FarmBlobSource::read(const BlobId& id) const {
  const pb::DownloadRequest whole = request_for(id);
  Bytes blob(whole.blob().bytes());
  const uint64_t chunks = divide_up(blob.size(), kBlobChunkBytes);
  const size_t lanes = min(divide_up(chunks, kChunksForEachLane), kChunksInFlight);
  for (int tries = 1; tries <= kTries; ++tries) {
    side_by_side(chunks, lanes, [&](size_t chunk) {
      pb::DownloadRequest part = whole;
      part.set_offset(chunk * kBlobChunkBytes);
      const std::span<uint8_t> rest = std::span(blob).subspan(part.offset());
      download(part, rest.first(min(rest.size(), kBlobChunkBytes)));
    });
    if (BlobId::of(blob) == id) return blob;
    std::this_thread::sleep_for(kRetryPause);
  }
  throw RefusedForNow("{}: the farm's copies fail their checksum", name_of(id));
}

void FarmBlobSource::read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const {
  pb::DownloadRequest page = request_for(id);
  page.set_offset(offset);
  page.set_page_bytes(static_cast<uint32_t>(into.size()));
  download(page, into);
}

pb::DownloadRequest FarmBlobSource::request_for(const BlobId& id) const {
  const auto location = locations_.find(id);
  if (location == locations_.end()) throw BadInput("{}: is not one of the job's", name_of(id));
  pb::DownloadRequest request;
  *request.mutable_blob() = blob_ref(id, location->second.bytes);
  if (const std::optional<uint32_t> region = location->second.region) {
    request.set_scene(scene_);
    request.set_region(*region);
  }
  return request;
}

void FarmBlobSource::download(const pb::DownloadRequest& part, std::span<uint8_t> into) const {
  pb::ApiRequest request;
  *request.mutable_download() = part;
  pb::ApiResponse response = farm_.ask(request);
  for (int tries = 1; response.status() == pb::ApiResponse::REFUSED_FOR_NOW; ++tries) {
    if (tries == kTries) throw RefusedForNow("blob {}: {}", part.blob().id(), response.message());
    std::this_thread::sleep_for(kRetryPause);
    response = farm_.ask(request);
  }
  response = FarmClient::accepted(std::move(response));
  if (response.data().size() != into.size())
    throw Failure("blob {}: a part of it came with the wrong size", part.blob().id());
  std::ranges::copy(bytes_of(response.data()), into.begin());
  bytes_read_ += into.size();
}

}  // namespace ferry
