#include "coordinator/backup/store_needs.h"

#include "coordinator/scenes/push_plan.h"

namespace ferry {
namespace {

std::shared_ptr<const BlobHolds::SceneBlobs> shared(std::vector<BlobId> ids) {
  return std::make_shared<const BlobHolds::SceneBlobs>(BlobHolds::SceneBlobs{std::move(ids)});
}

}  // namespace

StoreNeeds::StoreNeeds(LeaderContext& context, const BlobDirectory& directory,
                       SceneLibrary& library, JobBoard& board)
    : context_(context), directory_(directory), library_(library) {
  for (const auto& entry : library.scenes()) add(entry.second, board);
  for (const auto& entry : board.jobs()) add(entry.second, board);
  for (const auto& entry : board.held_for_later())
    add_shot(entry.second.first, Worth::kVital, board);
}

void StoreNeeds::add(const HeldScene& scene, JobBoard& board) {
  const pb::SceneRecord& record = scene.record();
  if (record.removed() && !scene.is_pinned()) return;
  const auto is_unfinished = [&](uint32_t job) {
    return !board.jobs().contains(job) || !board.jobs().at(job).has_ended();
  };
  std::vector<BlobId> named = {blob_id(record.index())};
  for (const pb::BlobRef& image : record.images()) named.push_back(blob_id(image));
  Need& need = needs_.emplace_back(Need{.scene = record.name(), .blobs = shared(std::move(named))});
  if (!scene.is_readable() ||
      (record.removed() && std::ranges::none_of(scene.pins(), is_unfinished)))
    need.worth = Worth::kSpare;
  if (!record.was_held()) need.worth = Worth::kOptional;
  if (scene.is_readable()) need.unread_index = record.index();
}

StoreNeeds::Need& StoreNeeds::add_shot(const pb::JobRecord& record, Worth worth, JobBoard& board) {
  std::vector<BlobId> ids = job_blobs(record);
  if (record.transient() || board.shots().is_recorded(ids.front())) {
    needs_.push_back({.blobs = shared({ids.front()}), .worth = Worth::kOptional});
    ids.erase(ids.begin());
  }
  return needs_.emplace_back(Need{.scene = library_.scenes().at(record.scene()).record().name(),
                                  .job = record.number(),
                                  .blobs = shared(std::move(ids)),
                                  .worth = worth});
}

// A restored farm goes on from an unfinished job's packs, so those are pinned too.
void StoreNeeds::add(const Job& job, JobBoard& board) {
  const pb::JobRecord& record = job.record();
  Need& need = add_shot(record, job.has_ended() ? Worth::kSpare : Worth::kVital, board);
  if (!job.image().is_for_the_store()) return;
  need.image = job.id();
  const bool was_lost_before_any_store =
      !record.is_stored() && job.is_readable() && !job.why_unfetchable().empty();
  if (job.has_ended() && !was_lost_before_any_store) need.tiles = max(record.tiles(), 1U);
}

bool StoreNeeds::advance() {
  const StoreCatalog& store = context_.store;
  if (!store.is_listed() || !store.are_images_listed()) return false;
  if (losses_ != store.losses()) needs_met_ = blobs_met_ = 0;
  losses_ = store.losses();
  lack_.clear();
  for (size_t left = kMaxIdsPerCall; left > 0 && needs_met_ < needs_.size(); --left) {
    Need& need = needs_[needs_met_];
    ++context_.blob_steps;
    if (blobs_met_ < need.blobs->ids.size()) {
      if (lacks(need, need.blobs->ids[blobs_met_])) {
        lack_ = describe_lack_of_blobs(need);
        break;
      }
      ++blobs_met_;
    } else if (need.unread_index) {
      read_index(need);
      if (need.unread_index) break;
    } else if (need.tiles > 0 && store.has_image(*need.image, need.tiles) != true) {
      lack_ = fmt::format(
          "the store has yet to take the image of job {}; if no worker has it or can trace it, "
          "wait "
          "until it expires, or remove scene {} with its images",
          need.job, need.scene);
      break;
    } else {
      ++needs_met_;
      blobs_met_ = 0;
    }
    last_headway_ = context_.runtime.now();
  }
  return needs_met_ == needs_.size();
}

bool StoreNeeds::lacks(const Need& need, const BlobId& id) const {
  if (context_.store.has(id) || need.worth == Worth::kOptional) return false;
  if (directory_.holders(id).empty())
    return need.worth == Worth::kVital || !directory_.is_complete();
  context_.store.want(id);
  return true;
}

std::string StoreNeeds::describe_lack_of_blobs(const Need& need) {
  if (need.job == 0) {
    return fmt::format(
        "the store has yet to take scene {}; if no worker has it, push it again or remove it",
        need.scene);
  }
  return fmt::format(
      "the store has yet to take the shot of job {}, or an image that it names; if no worker has "
      "that, submit the same shot again or cancel the job",
      need.job);
}

// The scene may have left the farm since its need was noted.
void StoreNeeds::read_index(Need& need) {
  if (context_.runtime.now() < next_reading_) return;
  const auto take = [this, &need](Blobs blobs) {
    need.blobs = std::move(blobs);
    need.unread_index.reset();
    blobs_met_ = 0;
    next_reading_ = {};
  };
  const pb::BlobRef index = *need.unread_index;
  const auto scene = library_.scenes().find(index.id());
  if (scene != library_.scenes().end() && scene->second.known_blobs())
    return take(scene->second.known_blobs());
  if (!context_.store.has(blob_id(index))) return take(need.blobs);
  next_reading_ = Instant::max();
  const Reply on_failure(lifetime_.guard([this, &need, take](const pb::ApiResponse& refusal) {
    // Of a scene that this version cannot read, the farm keeps only what its record names.
    if (refusal.status() == pb::ApiResponse::BAD_INPUT) return take(need.blobs);
    next_reading_ = context_.runtime.now() + kCostlyPeriod;
  }));
  library_.load_index(index, on_failure,
                      lifetime_.guard([take](const std::shared_ptr<const SceneIndex>& read) {
                        take(shared(blobs_of(*read)));
                      }));
}

void StoreNeeds::make_pin(const std::function<void(Bytes)>& done) const {
  const auto pack = [needs = needs_] {
    std::vector<BlobId> ids;
    size_t distinct = 0;
    for (const Need& need : needs) {
      ids.insert(ids.end(), need.blobs->ids.begin(), need.blobs->ids.end());
      if (need.image) ids.push_back(image_id(*need.image));
      // The versions of a scene share most of their blobs.
      if (ids.size() < 2 * distinct && &need != &needs.back()) continue;
      std::ranges::sort(ids);
      ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
      distinct = ids.size();
    }
    const ByteView bytes = bytes_of(std::span<const BlobId>(ids));
    return Bytes(bytes.begin(), bytes.end());
  };
  context_.runtime.offload(
      Runtime::Pool::kCompute, pack,
      lifetime_.guard([done](Result<Bytes> pin) { done(std::move(pin.value).value()); }));
}

}  // namespace ferry
