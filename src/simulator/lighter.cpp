#include "simulator/lighter.h"

#include "protocol/wire/tile_pixels.h"
#include "shading/shot/shot_json.h"

namespace ferry::simulator {
namespace {

constexpr int kShotsInARequest = 400;

}  // namespace

Lighter::Lighter(Timeline& timeline, Farm& farm, Plan plan)
    : timeline_(timeline),
      farm_(farm),
      plan_(std::move(plan)),
      client_(timeline, farm, plan_.key, [](const Exchange&) {}) {
  order_.set_frames(fmt::format("0-{}", plan_.frames - 1));
  order_.set_write(plan_.pattern);
  for (uint32_t frame = 0; frame < plan_.frames; ++frame)
    frames_by_path_[output_path(order_, static_cast<int>(frame))] = frame;
}

std::string Lighter::describe() const {
  return fmt::format("{} has sent {} of {} frames, of which {} are written; it is {} ({}) ({})",
                     plan_.key, next_, plan_.frames, seen_.sequence().written(),
                     pb::JobInfo::State_Name(seen_.state()), seen_.reason(), last_refusal_);
}

void Lighter::check(const std::string& path, const OutputFolder::File& file) const {
  const auto frame = frames_by_path_.find(path);
  if (frame == frames_by_path_.end()) return;
  const ToyScene scene = bake_pose(plan_.pose(frame->second));
  BlobShelf images;
  const Shot shot = plan_.shot(frame->second, images);
  ReferenceFilm reference(scene.index, scene.blobs, shot, images);
  TilePixelsEncoder encoder(shot);
  uint64_t pixels = 0;
  for (uint32_t tile = 0; tile < film_tiles(shot.window()).count(); ++tile) {
    pixels += OutputFolder::hash_of_tile(
        encoder.encode({.tile = tile, .samples = shot.samples}, reference.at(tile, shot.samples)));
  }
  if (pixels != file.pixels) throw Violation("{} is not the reference's image", path);
}

void Lighter::step_after(Duration pause) {
  timeline_.after(pause, [this] { step(); });
}

void Lighter::step() {
  if (is_satisfied()) return;
  const pb::ApiRequest request = next_request();
  if (plan_.is_fickle && request.has_submit() && random_.chance(0.2f)) {
    client_.ask(nullptr, request, [](const Exchange&) {});  // It never reads the answer.
    client_.switch_coordinator();
    next_ = 0;
    pose_.reset();
    return step_after(random_.spread(100us, 2s));
  }
  client_.ask(nullptr, request, [this](const Exchange& exchange) { hear(exchange); });
}

void Lighter::hold_pose_of(uint32_t frame) {
  if (pose_ == plan_.pose(frame)) return;
  pose_ = plan_.pose(frame);
  scene_ = bake_pose(*pose_);
  must_push_ = true;
}

pb::ApiRequest Lighter::next_request() {
  pb::ApiRequest request;
  if (!wanted_.empty()) {
    const pb::WantedBlob& wanted = wanted_.back();
    const BlobId id = blob_id(wanted.blob());
    pb::UploadRequest& upload = *request.mutable_upload();
    *upload.mutable_chunk()->mutable_blob() = wanted.blob();
    upload.mutable_chunk()->set_data(
        std::string(text_of((images_.all().contains(id) ? images_ : scene_.blobs).read(id))));
    if (wanted.has_worker()) upload.set_worker(wanted.worker());
    return request;
  }
  if (next_ < plan_.frames) hold_pose_of(next_);
  if (must_push_) {
    pb::PushRequest& push = *request.mutable_push();
    *push.mutable_index() = blob_ref(scene_.index->id(), scene_.index->blob().size());
    push.set_name(scene_.name);
    push.set_is_for_a_job(true);
  } else if (next_ < plan_.frames) {
    *request.mutable_submit() = submission();
  } else {
    request.mutable_watch()->set_job(seen_.job());
    request.mutable_watch()->set_etag(seen_.etag());
  }
  return request;
}

pb::SubmitRequest Lighter::submission() {
  pb::SubmitRequest request;
  request.set_request_key(plan_.key);
  request.set_artist(plan_.key.substr(0, plan_.key.find('/')));
  request.set_scene(scene_.index->id().hex());
  request.set_source(1);
  pb::SequenceOrder& order = *request.mutable_sequence() = order_;
  order.set_first(next_);
  images_ = {};
  for (uint32_t frame = next_;
       frame < plan_.frames && plan_.pose(frame) == pose_ && order.shots_size() < kShotsInARequest;
       ++frame)
    order.add_shots(shot_to_json(plan_.shot(frame, images_)));
  for (const auto& [id, image] : images_.all()) *request.add_images() = blob_ref(id, image.size());
  return request;
}

void Lighter::hear(const Exchange& exchange) {
  const pb::ApiResponse& response = exchange.response;
  if (!exchange.is_ok()) {
    last_refusal_ = response.message();
    wanted_.clear();
    const bool is_not_found = response.status() == pb::ApiResponse::NOT_FOUND;
    if (response.status() == pb::ApiResponse::BAD_INPUT ||
        (is_not_found && exchange.request.has_watch()))
      throw Violation("{} was told: {}", plan_.key, response.message());
    if (exchange.request.has_submit() && (is_not_found || has_lost_any_of(scene_.blobs)))
      must_push_ = true;
    return step_after(random_.spread(30ms, 1s));
  }
  if (exchange.request.has_upload()) {
    wanted_.pop_back();
  } else {
    wanted_.assign(response.wanted().begin(), response.wanted().end());
  }
  if (response.scene().held()) must_push_ = false;
  if (response.has_job()) consider(response.job());
  step_after(exchange.request.has_push() && must_push_ && wanted_.empty() ? 50ms : 100us);
}

void Lighter::consider(const pb::JobInfo& job) {
  const pb::SequenceInfo& now = job.sequence();
  if (seen_.job() != 0 && (job.job() != seen_.job() || now.written() < seen_.sequence().written()))
    throw Violation("{}, and has gone back to {}", describe(), job.ShortDebugString());
  if (job.state() > pb::JobInfo::DONE || now.failed() > 0)
    throw Violation("{} has not ended well: {}", plan_.key, job.reason());
  if (job.state() != seen_.state() || job.reason() != seen_.reason())
    timeline_.log("lighter", "{} is {} {}", plan_.key, pb::JobInfo::State_Name(job.state()),
                  job.reason());
  seen_ = job;
  next_ = now.sent();
  const OutputFolder& folder = *farm_.outputs;
  if (now.written() > folder.files.size())
    throw Violation("{}, and some are not there", describe());
  for (auto file = frames_by_path_.begin(); is_satisfied() && file != frames_by_path_.end();
       ++file) {
    if (!folder.files.contains(file->first))
      throw Violation("{} is done without {}", plan_.key, file->first);
  }
  // The farm says what it waits for, and its user repeats the command.
  if (job.state() != pb::JobInfo::PAUSED) return;
  if (const std::optional<uint32_t> frame = frame_with_lost_blobs()) {
    next_ = *frame;
    pose_.reset();
  }
}

// It sends again only what the farm cannot repair by itself.
std::optional<uint32_t> Lighter::frame_with_lost_blobs() const {
  for (const pb::FrameRun& run : seen_.sequence().strip()) {
    if (run.job() == 0) continue;
    BlobShelf images;
    plan_.shot(run.first(), images);
    if (has_lost_any_of(bake_pose(plan_.pose(run.first())).blobs) || has_lost_any_of(images))
      return run.first();
  }
  return std::nullopt;
}

bool Lighter::has_lost_any_of(const BlobShelf& blobs) const {
  return std::ranges::any_of(blobs.all(), [&](const auto& entry) {
    return !farm_.is_recoverable(Ledger::blob(entry.first));
  });
}

}  // namespace ferry::simulator
