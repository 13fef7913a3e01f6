#include "client/uploads.h"

#include <random>
#include <thread>

#include "client/side_by_side.h"
#include "protocol/terms.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;
using Clock = FarmClient::Clock;

constexpr size_t kUploadLanes = 8;
constexpr auto kIdlePause = 50ms;
// A farm may answer but make no progress, as while it gives up on a worker. The client waits this
// many times as long for it as for a silent farm.
constexpr double kStallPatience = 4;
// The farm reports progress only once a round, so this share of the progress is measured by the
// bytes sent. The rest is the farm's own copying.
constexpr double kSendingShare = 0.9;

class BlobsInMemory final : public BlobSource {
 public:
  explicit BlobsInMemory(std::span<const Bytes> blobs) {
    for (const Bytes& blob : blobs) blobs_.emplace(BlobId::of(blob), blob);
  }

  const std::map<BlobId, ByteView>& all() const { return blobs_; }

  Bytes read(const BlobId& id) const override { return {find(id).begin(), find(id).end()}; }
  void read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const override {
    const ByteView blob = find(id);
    if (offset + into.size() > blob.size()) throw Failure("{}: is too short", name_of(id));
    std::ranges::copy(blob.subspan(offset, into.size()), into.begin());
  }
  std::string name_of(const BlobId& id) const override { return "blob " + id.hex(); }

 private:
  ByteView find(const BlobId& id) const {
    if (!blobs_.contains(id)) throw Failure("the farm wants {}, which is not here", name_of(id));
    return blobs_.at(id);
  }

  std::map<BlobId, ByteView> blobs_;
};

class Uploader {
 public:
  Uploader(FarmClient& farm, const BlobSource& blobs, OnUploadProgress on_progress,
           uint64_t scene_bytes = 0)
      : farm_(farm),
        blobs_(blobs),
        on_progress_(std::move(on_progress)),
        progress_a_byte_(scene_bytes > 0 ? kSendingShare / static_cast<double>(scene_bytes) : 0) {}

  // Repeats the request, and uploads the blobs that each answer wants, until it wants none. Returns
  // early if it wants a blob for which `lacks` is true.
  pb::ApiResponse repeat_until_content(
      const pb::ApiRequest& request, const std::function<bool(const pb::WantedBlob&)>& lacks = {}) {
    for (Clock::time_point last_headway = Clock::now();;) {
      pb::ApiResponse response = farm_.call(request);
      progress_.copied_bytes = max(progress_.copied_bytes, response.bytes_to_copy());
      if (response.has_job() || response.scene().held()) return response;
      if (lacks && std::ranges::any_of(response.wanted(), lacks)) return response;

      const UploadProgress before = progress_;
      progress_.fraction = response.scene().progress();
      on_progress_(progress_);
      trouble_.clear();
      side_by_side(response.wanted_size(), kUploadLanes,
                   [&](size_t index) { send(response.wanted(static_cast<int>(index))); });

      const bool sent = progress_.sent_blobs > before.sent_blobs;
      if (sent || progress_.fraction != before.fraction) last_headway = Clock::now();
      if (!sent) pause(Clock::now() - last_headway);
    }
  }

 private:
  void pause(FarmClient::Seconds stalled) const {
    const auto& patience = farm_.options().patience;
    if (patience && stalled > *patience * kStallPatience) {
      throw RefusedForNow("the farm has made no headway for {}{}; the same command will resume",
                          format_duration(stalled.count()),
                          trouble_.empty() ? "" : " (" + trouble_ + ")");
    }
    std::this_thread::sleep_for(kIdlePause + std::min<FarmClient::Seconds>(stalled / 20, 1s));
  }

  // A failure ends the round, as the leader may have changed, or the blob's place.
  void send(const pb::WantedBlob& wanted) {
    const BlobId id = blob_id(wanted.blob());
    const uint64_t size = wanted.blob().bytes();
    pb::ApiRequest request;
    if (wanted.has_worker()) request.mutable_upload()->set_worker(wanted.worker());
    pb::BlobChunk& chunk = *request.mutable_upload()->mutable_chunk();
    *chunk.mutable_blob() = wanted.blob();
    BlobHasher hasher;
    for (bool last = false; !last && !troubled();) {
      std::string& data = *chunk.mutable_data();
      chunk.set_offset(chunk.offset() + data.size());
      data.resize(min(kBlobChunkBytes, size - chunk.offset()));
      last = chunk.offset() + data.size() == size;
      blobs_.read_part(id, chunk.offset(), {reinterpret_cast<uint8_t*>(data.data()), data.size()});
      hasher.add(bytes_of(data));
      if (last && hasher.id() != id) {
        throw BadInput("{}: is corrupt: its {} bytes fail their checksum", blobs_.name_of(id),
                       size);
      }
      note(farm_.ask_once(request), data.size(), last);
    }
  }

  bool troubled() {
    const std::lock_guard lock(mutex_);
    return !trouble_.empty();
  }

  void note(const pb::ApiResponse& response, uint64_t bytes, bool last) {
    const std::lock_guard lock(mutex_);
    if (response.status() != pb::ApiResponse::OK) {
      trouble_ = "an upload failed: " + response.message();
      return;
    }
    progress_.fraction += progress_a_byte_ * static_cast<double>(bytes);
    progress_.sent_bytes += bytes;
    progress_.sent_blobs += last ? 1 : 0;
    on_progress_(progress_);
  }

  FarmClient& farm_;
  const BlobSource& blobs_;
  const OnUploadProgress on_progress_;
  const double progress_a_byte_;

  std::mutex mutex_;  // For the lanes.
  UploadProgress progress_;
  std::string trouble_;
};

pb::ApiRequest push_request(const pb::BlobRef& index, const Naming& naming) {
  pb::ApiRequest request;
  pb::PushRequest& push = *request.mutable_push();
  *push.mutable_index() = index;
  push.set_name(naming.name);
  push.set_source(naming.source);
  push.set_is_for_a_job(naming.is_for_a_job);
  push.set_change_key(draw_change_key());
  return request;
}

}  // namespace

pb::SceneInfo push_scene(FarmClient& farm, const SceneFolder& folder, const Naming& naming,
                         const OnUploadProgress& on_progress) {
  const SceneIndex& index = *folder.index();
  const pb::ApiRequest request = push_request(blob_ref(index.id(), index.blob().size()), naming);
  const uint64_t bytes = index.blob().size() + index.geometry_bytes() + index.texture_bytes();
  return Uploader(farm, folder, on_progress, bytes).repeat_until_content(request).scene();
}

pb::ApiResponse push_index(FarmClient& farm, std::span<const Bytes> blobs, const Naming& naming,
                           const OnUploadProgress& on_progress) {
  const pb::ApiRequest request =
      push_request(blob_ref(BlobId::of(blobs.back()), blobs.back().size()), naming);
  const BlobsInMemory own(blobs);
  return Uploader(farm, own, on_progress)
      .repeat_until_content(request, [&](const pb::WantedBlob& wanted) {
        return !own.all().contains(blob_id(wanted.blob()));
      });
}

pb::JobInfo submit_job(FarmClient& farm, pb::SubmitRequest submit, std::span<const Bytes> images) {
  if (submit.shot().size() > kMaxSubmittedShotBytes) {
    throw BadInput("the shot takes {} and a farm accepts {}; bake its mesh lights into the scene",
                   format_size(submit.shot().size()), format_size(kMaxSubmittedShotBytes));
  }
  const BlobsInMemory blobs(images);
  for (const auto& [id, blob] : blobs.all()) *submit.add_images() = blob_ref(id, blob.size());
  pb::ApiRequest request;
  *request.mutable_submit() = std::move(submit);
  return Uploader(farm, blobs, [](const UploadProgress&) {}).repeat_until_content(request).job();
}

std::string draw_request_key() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

}  // namespace ferry
