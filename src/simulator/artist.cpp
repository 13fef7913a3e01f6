#include "simulator/artist.h"

#include <algorithm>

#include "render/proof.h"
#include "shading/shot/shot_json.h"

namespace ferry::simulator {
namespace {

constexpr auto kPhaseNames =
    std::to_array({"pushing", "submitting", "watching", "previewing", "cancelling", "fetching"});

std::string gist(const pb::ApiResponse& response) {
  if (response.has_job()) {
    const pb::JobInfo& job = response.job();
    return fmt::format("job {} is {} at {:.0f}% {}", job.job(),
                       pb::JobInfo::State_Name(job.state()), 100 * job.progress(), job.reason());
  }
  if (response.has_scene()) {
    return fmt::format("the scene is {} at {:.0f}%, and {} blobs are wanted",
                       response.scene().held() ? "held" : "not held",
                       100 * response.scene().progress(), response.wanted_size());
  }
  return pb::ApiResponse::Status_Name(response.status()) + " " + response.message();
}

}  // namespace

Artist::Artist(Timeline& timeline, Farm& farm, Order& order, bool fickle, Client::Listener witness)
    : timeline_(timeline),
      farm_(farm),
      order_(order),
      client_(timeline, farm, order.key, witness),
      onlooker_(timeline, farm, order.key, std::move(witness)),
      fickle_(fickle),
      cancels_(random_.chance(0.12f)),
      priority_(static_cast<int32_t>(random_.below(3)) - 1),
      patience_(random_.spread(3s, 40s)) {}

std::string Artist::describe() const {
  return fmt::format("{} is {}, and last heard: {}", order_.key,
                     kPhaseNames.at(static_cast<size_t>(phase_)), last_heard_);
}

void Artist::begin() {
  const Shot& shot = order_.shot;
  timeline_.log("artist", "{} orders {} pixels of {} samples and {} bounces{}", order_.key,
                shot.window().area(), shot.samples, shot.bounces,
                shot.materials.empty() ? "" : ", with subsurface walks");
  step();
  look_on();
}

// A colleague asks any coordinator about the job, without waiting for the last answer. So a deposed
// leader is asked after its successor has spoken.
void Artist::look_on() {
  if (is_satisfied()) return;
  timeline_.after(looks_.spread(100ms, 1s), [this] { look_on(); });
  if (order_.job == 0) return;
  pb::ApiRequest request;
  if (looks_.chance(0.5f)) {
    request.mutable_job()->set_job(order_.job);
  } else if (looks_.chance(0.4f)) {
    request.mutable_watch()->set_job(order_.job);
    request.mutable_watch()->set_etag(etag_);
  } else if (looks_.chance(0.5f)) {
    *request.mutable_pixels() = tiles_from(0);
  } else {
    *request.mutable_tiles() = tiles_from(0);
  }
  onlooker_.switch_coordinator();
  onlooker_.ask(&order_, request, [this](const Exchange& exchange) {
    if (exchange.response.has_job()) etag_ = exchange.response.job().etag();
  });
  if (looks_.chance(0.2f)) onlooker_.ask(&order_, web_page_request(), [](const Exchange&) {});
}

// Fetches all the tiles of the job's pilot picture, which must be exact like any others.
void Artist::look_at_pilot(uint32_t number) {
  pb::ApiRequest request;
  request.mutable_job()->set_job(number);
  onlooker_.ask(nullptr, request, [this](const Exchange& exchange) {
    // Once the artist wants nothing more, the janitor may remove the job.
    if (!exchange.is_ok() || is_satisfied()) return;
    const pb::JobInfo& pilot = exchange.response.job();
    const Shot shot = parse_recorded_shot(pilot.bare_shot(), "a pilot's shot");
    if (!pilot_) pilot_.emplace(order_, shot.width, shot.height);
    pb::ApiRequest fetch;
    fetch.mutable_tiles()->set_job(pilot.job());
    for (int tile = 0; tile < pilot.counts_size(); ++tile) fetch.mutable_tiles()->add_tiles(tile);
    onlooker_.ask(&*pilot_, fetch, [](const Exchange& fetched) {
      if (fetched.is_ok() && fetched.response.states_size() != fetched.request.tiles().tiles_size())
        throw Violation("a pilot picture of {} lacks some tiles", fetched.order->key);
    });
  });
}

pb::ApiRequest Artist::web_page_request() {
  pb::ApiRequest request;
  if (looks_.chance(0.2f)) {
    request.mutable_regions()->set_scene(order_.scene.name);
  } else if (looks_.chance(0.2f)) {
    request.mutable_band()->set_job(order_.job);
  } else {
    pb::ProofsRequest& proofs = *request.mutable_proofs();
    proofs.set_job(order_.job);
    *proofs.mutable_tiles() = tiles_from(0).tiles();
    const std::vector<std::string> layers = layers_of(order_.shot);
    proofs.set_layer(looks_.one_of(layers));
    proofs.set_step(1 << looks_.below(4));
  }
  return request;
}

void Artist::step() {
  if (is_satisfied()) return;
  const pb::ApiRequest request = next_request();
  if (fickle_ && random_.chance(request.has_submit() ? 0.4f : 0.02f)) {
    // It never reads the answer.
    client_.ask(&order_, request, [](const Exchange&) {});
    client_.switch_coordinator();
    phase_ = random_.chance(0.5f) ? Phase::kPush : std::min(phase_, Phase::kSubmit);
    wanted_.clear();
    bake_.restart();
    return timeline_.after(random_.spread(100us, 2s), [this] { step(); });
  }
  client_.ask(&order_, request, [this](const Exchange& exchange) { hear(exchange); });
}

pb::ApiRequest Artist::next_request() {
  pb::ApiRequest request;
  const uint32_t tiles = film_tiles(order_.shot.window()).count();
  if (!wanted_.empty()) {
    *request.mutable_upload() = upload(wanted_.back());
  } else if (phase_ == Phase::kPush && !bake_.is_done()) {
    request = bake_.next_request();
  } else if (phase_ == Phase::kPush) {
    const SceneIndex& index = *order_.scene.index;
    *request.mutable_push()->mutable_index() = blob_ref(index.id(), index.blob().size());
    request.mutable_push()->set_name(order_.scene.name);
  } else if (phase_ == Phase::kSubmit) {
    *request.mutable_submit() = submission();
  } else if (phase_ == Phase::kWatch || phase_ == Phase::kCancel) {
    (phase_ == Phase::kWatch ? request.mutable_job() : request.mutable_cancel())
        ->set_job(order_.job);
  } else {
    const uint32_t first = phase_ == Phase::kFetch ? fetched_ : random_.below(tiles);
    *request.mutable_tiles() = tiles_from(first);
  }
  return request;
}

pb::TilesRequest Artist::tiles_from(uint32_t first) const {
  pb::TilesRequest request;
  request.set_job(order_.job);
  const uint32_t end = min(film_tiles(order_.shot.window()).count(), first + kMaxTilesPerRequest);
  for (uint32_t tile = first; tile < end; ++tile) request.add_tiles(tile);
  return request;
}

pb::UploadRequest Artist::upload(const pb::WantedBlob& wanted) const {
  const BlobId id = blob_id(wanted.blob());
  const Bytes& blob =
      (order_.files.all().contains(id) ? order_.files : order_.scene.blobs).all().at(id);
  pb::UploadRequest request;
  pb::BlobChunk& chunk = *request.mutable_chunk();
  *chunk.mutable_blob() = wanted.blob();
  chunk.set_offset(uploaded_);
  chunk.set_data(blob.data() + uploaded_, min<uint64_t>(kBlobChunkBytes, blob.size() - uploaded_));
  if (wanted.has_worker()) request.set_worker(wanted.worker());
  return request;
}

pb::SubmitRequest Artist::submission() const {
  pb::SubmitRequest request;
  request.set_request_key(order_.key);
  request.set_scene(order_.scene.name);
  request.set_shot(order_.json);
  for (const BlobId& image : shot_blobs(order_.shot))
    *request.add_images() = blob_ref(image, order_.files.all().at(image).size());
  request.set_artist(order_.artist());
  request.set_priority(priority_);
  request.set_supersedes(order_.supersedes);
  return request;
}

void Artist::hear(const Exchange& exchange) {
  const bool was_upload = exchange.request.has_upload();
  if (std::string heard = gist(exchange.response); heard != last_heard_ && heard != "OK ") {
    last_heard_ = std::move(heard);
    timeline_.log("artist", "{}", describe());
  }
  if (exchange.request.has_find_baked() || exchange.request.has_bake()) {
    const Duration pause = bake_.hear(exchange.response) ? 100us : random_.spread(10ms, 300ms);
    return timeline_.after(pause, [this] { step(); });
  }
  if (exchange.is_ok()) {
    if (was_upload) {
      advance_upload();
    } else {
      advance(exchange.response);
    }
  } else {
    wanted_.clear();
    if (phase_ > Phase::kWatch) phase_ = Phase::kWatch;
    if (phase_ == Phase::kSubmit && exchange.response.status() == pb::ApiResponse::NOT_FOUND)
      phase_ = Phase::kPush;
  }
  order_.is_delivered = is_satisfied();
  const bool hurries = exchange.is_ok() && (was_upload || phase_ != Phase::kWatch) &&
                       !(phase_ == Phase::kPush && wanted_.empty());
  timeline_.after(hurries ? 100us : random_.spread(30ms, 600ms), [this] { step(); });
}

void Artist::advance_upload() {
  uploaded_ += kBlobChunkBytes;
  if (uploaded_ < wanted_.back().blob().bytes()) return;
  uploaded_ = 0;
  wanted_.pop_back();
}

void Artist::advance(const pb::ApiResponse& response) {
  uploaded_ = 0;
  wanted_.assign(response.wanted().begin(), response.wanted().end());
  const auto must_be_baked = [&](const pb::WantedBlob& wanted) {
    return blob_id(wanted.blob()) != order_.scene.index->id();
  };
  if (phase_ == Phase::kPush && !order_.scene.tasks.empty() &&
      std::ranges::any_of(wanted_, must_be_baked)) {
    wanted_.clear();
    bake_.restart();
  }
  if (response.has_job()) return consider(response.job());
  if (phase_ == Phase::kPush && response.scene().held()) phase_ = Phase::kSubmit;
  if (phase_ == Phase::kPreview) phase_ = Phase::kWatch;
  if (phase_ == Phase::kFetch) {
    fetched_ += kMaxTilesPerRequest;
    if (fetched_ >= film_tiles(order_.shot.window()).count()) phase_ = Phase::kSatisfied;
  }
}

void Artist::consider(const pb::JobInfo& job) {
  order_.job = job.job();
  if (job.pilot() != 0) look_at_pilot(job.pilot());
  phase_ = random_.chance(0.4f) ? Phase::kPreview : Phase::kWatch;
  if (cancels_ && random_.chance(0.2f)) phase_ = Phase::kCancel;
  order_.is_unwanted |= phase_ == Phase::kCancel;
  if (job.state() == pb::JobInfo::DONE) phase_ = Phase::kFetch;
  if (job.state() == pb::JobInfo::CANCELLED) phase_ = Phase::kSatisfied;

  if (job.state() != pb::JobInfo::PAUSED && job.lost_tiles().empty()) return paused_since_.reset();
  if (!paused_since_) paused_since_ = timeline_.now();
  if (timeline_.now() - *paused_since_ > patience_ && has_lost_blobs()) {
    paused_since_.reset();
    phase_ = Phase::kPush;
  }
}

bool Artist::has_lost_blobs() const {
  return !std::ranges::all_of(
      order_.blobs(), [&](const BlobId& id) { return farm_.is_recoverable(Ledger::blob(id)); });
}

}  // namespace ferry::simulator
