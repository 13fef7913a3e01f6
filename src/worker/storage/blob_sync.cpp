#include "worker/storage/blob_sync.h"

#include <algorithm>
#include <set>

#include "protocol/wire/blob_transfer.h"

namespace ferry {
namespace {

constexpr size_t kBlobsPerRound = 512;
constexpr Duration kPauseAfterFailure = 1s;
// A scene is never split, so this may be passed by one scene.
constexpr uint64_t kStepsAtOnce = 16'384;
// So many workers take from the store what all need. The rest wait for them, but not for ever.
constexpr int kSeeds = 8;

// Visits the scenes that come after `cursor`, and then the others, until the budget is spent.
void visit_in_turn(auto& scenes, std::string& cursor, const uint64_t& steps, const auto& visit) {
  const uint64_t end = steps + kStepsAtOnce;
  auto next = scenes.upper_bound(std::exchange(cursor, {}));
  for (size_t left = scenes.size(); left > 0; --left, ++next) {
    if (next == scenes.end()) next = scenes.begin();
    visit(next->first, next->second);
    if (steps < end) continue;
    cursor = next->first;
    return;
  }
}

}  // namespace

BlobSync::BlobSync(const WorkerContext& context, BlobFetcher& fetcher, FindIndex find_index,
                   std::function<void(const std::string&)> on_change)
    : context_(context),
      fetcher_(fetcher),
      find_index_(std::move(find_index)),
      on_change_(std::move(on_change)) {
  lifetime_.every(context.runtime, 100ms, [this] { review(); });
}

void BlobSync::apply(const pb::ScenePlan& plan) {
  std::vector<Blob> common{{blob_id(plan.index()), plan.index().bytes()}};
  for (const pb::BlobRef& image : plan.images()) common.push_back({blob_id(image), image.bytes()});
  Scene& scene = scenes_[plan.index().id()];
  if (scene.common.empty()) scene.came_at = context_.runtime.now();
  scene.common = std::move(common);
  scene.repair = plan.repair();
  std::vector<BlobId> whole_textures = unpack_ids(plan.whole_textures());
  if (scene.pages_on_demand != plan.pages_on_demand() || scene.whole_textures != whole_textures) {
    scene.pages_on_demand = plan.pages_on_demand();
    scene.whole_textures = std::move(whole_textures);
    scene.is_in_doubt = true;
    round_.clear();
  }
  if (!std::ranges::includes(scene.urgent, plan.urgent())) {
    round_.clear();
    if (!had_failure_) next_round_ = {};
  }
  scene.urgent.assign(plan.urgent().begin(), plan.urgent().end());
  if (!std::ranges::equal(scene.planned, plan.regions())) {
    // A repair is called off when the worker that it stood in for is back.
    if (!std::ranges::includes(plan.regions(), scene.planned)) round_.clear();
    scene.planned.assign(plan.regions().begin(), plan.regions().end());
    scene.listed = false;
  }
  scene.is_stale = true;
}

pb::SceneReport BlobSync::report(const std::string& scene) const {
  return scenes_.at(scene).report;
}

std::optional<std::vector<BlobId>> BlobSync::wanted() const {
  std::vector<BlobId> ids;
  const auto add = [&](const std::vector<Blob>& blobs) {
    for (const Blob& blob : blobs) ids.push_back(blob.id);
  };
  for (const auto& [id, scene] : scenes_) {
    if (!scene.listed && context_.blobs.has(scene.common[0].id)) return std::nullopt;
    add(scene.common);
    for (const RegionBlobs& region : scene.regions) add(region.blobs);
  }
  std::sort(ids.begin(), ids.end());
  return ids;
}

void BlobSync::review() {
  notice_changes();
  update_reports();
  list_next_scene();
  start_round();
}

// What is discarded was on offer, and so is in no region that is whole.
void BlobSync::notice_changes() {
  const uint64_t changes = context_.blobs.changes();
  const uint64_t losses = context_.blobs.losses();
  if (changes == changes_seen_ && losses == losses_seen_) return;
  for (auto& [id, scene] : scenes_) {
    scene.is_in_doubt |= losses != losses_seen_;
    scene.is_stale |= scene.is_in_doubt || !scene.report.has_common_blobs() ||
                      scene.report.whole_regions_size() < std::ssize(scene.regions);
  }
  changes_seen_ = changes;
  losses_seen_ = losses;
  satisfied_ = false;
}

void BlobSync::list_next_scene() {
  const auto next = std::ranges::find_if(scenes_, [&](const auto& entry) {
    return !entry.second.listed && context_.runtime.now() >= entry.second.next_listing &&
           context_.blobs.has(entry.second.common[0].id);
  });
  if (listing_ || next == scenes_.end()) return;
  if (next->second.planned.empty()) {
    next->second.regions.clear();
    next->second.is_whole.clear();
    next->second.listed = next->second.is_stale = true;
    return list_next_scene();
  }
  listing_ = true;
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [&blobs = context_.blobs, id = next->second.common[0].id, loaded = find_index_(next->first),
       planned = next->second.planned] {
        return loaded ? list_blobs(*loaded, planned) : list_blobs(blobs, id, planned);
      },
      [this, id = next->first,
       planned = next->second.planned](Result<std::vector<RegionBlobs>> result) {
        listing_ = false;
        const auto scene = scenes_.find(id);
        if (scene == scenes_.end()) return;
        scene->second.was_read = true;
        if (result.value) {
          scene->second.regions = std::move(*result.value);
          scene->second.is_whole.assign(scene->second.regions.size(), false);
          scene->second.listed = scene->second.planned == planned;
        } else {
          // If another version made the index, the leader finds that too, and plans no regions.
          context_.runtime.warn("cannot read scene {}: {}", LogField("scene", id), result.error);
          scene->second.next_listing = context_.runtime.now() + kPauseAfterFailure;
        }
        update_report(id, scene->second);
        review();
      });
}

void BlobSync::update_reports() {
  visit_in_turn(scenes_, reported_to_, steps_, [this](const std::string& id, Scene& scene) {
    if (scene.is_stale) update_report(id, scene);
  });
}

void BlobSync::update_report(const std::string& id, Scene& scene) {
  const auto has_all = [&](const std::vector<Blob>& blobs) {
    steps_ += blobs.size();
    // Memory is budgeted by the sizes in the index, so a scene that misstates one is never whole.
    const auto vouch = [&](const Blob& blob) {
      if (!context_.blobs.vouch_for(blob.id) || context_.blobs.find_size(blob.id) != blob.bytes)
        return scene.can_do_without(blob) && !context_.blobs.has(blob.id);
      context_.blobs.charges().release(blob.id);  // The leader charges for a scene's blobs.
      return true;
    };
    return std::ranges::count_if(blobs, vouch) == std::ssize(blobs);
  };
  pb::SceneReport report;
  report.set_scene(id);
  report.set_has_common_blobs(has_all(scene.common));
  report.set_is_listing(!scene.was_read && context_.blobs.has(scene.common[0].id));
  for (size_t i = 0; i < scene.regions.size(); ++i) {
    if (scene.is_in_doubt || !scene.is_whole[i])
      scene.is_whole[i] = has_all(scene.regions[i].blobs);
    if (scene.is_whole[i]) report.add_whole_regions(scene.regions[i].region);
  }
  scene.is_stale = scene.is_in_doubt = satisfied_ = false;
  if (report.SerializeAsString() == scene.report.SerializeAsString()) return;
  scene.report = std::move(report);
  on_change_(id);
}

bool BlobSync::is_a_seed() const {
  const auto& workers = context_.cluster.live_workers;
  return std::ssize(workers) <= kSeeds ||
         context_.cluster.number < std::next(workers.begin(), kSeeds)->first;
}

// Starts at a random place in the list, so that unavailable blobs cannot starve the others.
std::vector<BlobSync::Fetch> BlobSync::lacking(bool only_urgent) {
  std::vector<Blob> blobs;
  std::set<BlobId> firsts;
  const auto consider = [&](const Scene& scene, const std::vector<Blob>& wanted,
                            bool may_be_first) {
    steps_ += wanted.size();
    for (const Blob& blob : wanted) {
      if (context_.blobs.has(blob.id) || scene.can_do_without(blob)) continue;
      blobs.push_back(blob);
      if (may_be_first) firsts.insert(blob.id);
    }
  };
  std::string start_afresh;
  visit_in_turn(scenes_, only_urgent ? start_afresh : searched_to_, steps_,
                [&](const std::string&, const Scene& scene) {
                  if (!scene.repair || (only_urgent && scene.urgent.empty())) return;
                  consider(scene, scene.common,
                           is_a_seed() || context_.runtime.now() - scene.came_at >= kCallTimeout);
                  for (size_t i = 0; i < scene.regions.size(); ++i) {
                    if (scene.is_whole[i]) continue;
                    const bool is_urgent =
                        std::ranges::binary_search(scene.urgent, scene.regions[i].region);
                    if (is_urgent || !only_urgent)
                      consider(scene, scene.regions[i].blobs, is_urgent);
                  }
                });

  std::vector<Fetch> chosen;
  std::set<BlobId> seen;
  const size_t start = blobs.empty() ? 0 : context_.runtime.random() % blobs.size();
  for (size_t i = 0; i < blobs.size() && chosen.size() < kBlobsPerRound; ++i) {
    const Blob& blob = blobs[(start + i) % blobs.size()];
    if (seen.insert(blob.id).second)
      chosen.push_back({blob_ref(blob.id, blob.bytes), firsts.contains(blob.id)});
  }
  return chosen;
}

// A drained worker fetches nothing, so that the farm does not come to rely on it again.
void BlobSync::start_round() {
  if (context_.cluster.is_drained()) return;
  if (satisfied_ || fetching_ > 0 || context_.runtime.now() < next_round_) return;
  // After a failure the others have a turn, in case the urgent ones cannot be had.
  std::vector<Fetch> blobs = lacking(!had_failure_);
  if (blobs.empty() && !had_failure_) blobs = lacking(false);
  satisfied_ = blobs.empty() && searched_to_.empty();
  if (blobs.empty()) return;
  ++fetching_;
  had_failure_ = false;
  std::vector<pb::BlobRef> names(blobs.size());
  std::ranges::transform(blobs, names.begin(), &Fetch::blob);
  fetcher_.locate(names, [this, blobs](std::vector<BlobFetcher::Sources> sources) {
    for (size_t i = 0; i < blobs.size(); ++i) {
      if (blobs[i].may_be_first || sources[i].empty() || !is_in_the_store(sources[i][0]))
        round_.emplace_back(blobs[i]).sources = std::move(sources[i]);
    }
    // Other workers are taking them all from the store.
    if (round_.empty())
      next_round_ = context_.runtime.now() + context_.cluster.stretched(kPauseAfterFailure / 5);
    fetching_ = fetcher_.copies_at_once();
    for (int left = fetching_; left > 0; --left) fetch_next();
  });
}

void BlobSync::fetch_next() {
  if (fetching_ > fetcher_.copies_at_once()) {
    --fetching_;
    return;
  }
  while (!round_.empty() && round_.front().sources.empty()) {
    had_failure_ = true;
    round_.pop_front();
  }
  if (round_.empty()) {
    if (--fetching_ == 0 && had_failure_) next_round_ = context_.runtime.now() + kPauseAfterFailure;
    return;
  }
  const Fetch fetch = std::move(round_.front());
  round_.pop_front();
  fetcher_.store(fetch.blob, fetch.sources, [this, fetch](const std::string& error) {
    if (!error.empty()) {
      context_.runtime.warn("cannot fetch a blob: {}", error);
      had_failure_ = true;
      // Damage in the store says nothing of other blobs. Any other cause is likely to last: a
      // source is down, or this disk is full. Ask again later.
      if (!is_in_the_store(fetch.sources.back()) ||
          error != damaged_on_arrival(blob_id(fetch.blob)))
        round_.clear();
    }
    fetch_next();
  });
}

}  // namespace ferry
