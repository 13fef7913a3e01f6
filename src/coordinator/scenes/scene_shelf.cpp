#include "coordinator/scenes/scene_shelf.h"

#include "coordinator/scenes/push_plan.h"
#include "coordinator/scenes/shares.h"

namespace ferry {

void SceneShelf::review() {
  if (!context_.store.exists()) return;
  const Instant now = context_.runtime.now();
  if (membership_revision_ != membership_.revision()) {
    membership_revision_ = membership_.revision();
    if (now - last_change_ >= kReportDelay) first_change_ = now;
    last_change_ = now;
  }
  // Workers that start together should get their shares together.
  const bool is_steady = now - last_change_ >= kReportDelay || now - first_change_ >= kLeastSilence;

  std::erase_if(dealings_, [&](const auto& entry) {
    const auto scene = library_.scenes().find(entry.first);
    return scene == library_.scenes().end() || scene->second.is_whole() ||
           !scene->second.is_in_demand();
  });
  for (auto& [id, scene] : library_.scenes()) {
    if (!scene.is_shelved() && !is_worth_keeping(scene)) shelve(scene);
    if (!scene.is_in_demand() || scene.is_whole() || !scene.record().is_stored() || !is_steady ||
        membership_.writable().empty() || now < dealings_[id].next_try)
      continue;
    // The workers that are left have no room to take its lost regions one by one.
    if (!scene.is_shelved() && scene.is_stored() && scene.time_since_whole() >= kRepairDelay &&
        scene.lacks_fetchers())
      shelve(scene);
    if (scene.is_shelved() || has_missed_many(scene)) begin_to_deal(scene);
  }
  if (now >= next_eviction_) make_room();
}

bool SceneShelf::is_worth_keeping(const HeldScene& scene) const {
  if (!scene.can_do_without_workers() || !scene.is_readable()) return true;
  return scene.time_since_whole() < kReportingTime &&
         (scene.is_fully_copied() || context_.runtime.now() - scene.last_use() < kBootingTime);
}

// Whether over an eighth of the workers have joined too late to be given a share of it.
bool SceneShelf::has_missed_many(const HeldScene& scene) {
  Dealing& dealing = dealings_.at(scene.record().index().id());
  dealing.next_try = context_.runtime.now() + kUpkeepPeriod;
  return !scene.awaits_reports() && dealing.sharers != hash_of_sharers(membership_) &&
         8 * scene.count_first_holders() <
             7 * min<size_t>(membership_.writable().size(), scene.record().regions());
}

// The scene that was used last stays, unless something is about to be refused.
void SceneShelf::make_room() {
  DiskLedger& disks = context_.disks;
  next_eviction_ = context_.runtime.now() + kUpkeepPeriod;
  std::vector<HeldScene*> scenes;
  if (!context_.store.is_failing &&
      (disks.pressure.is_short() || disks.is_any_crowded(membership_.up()))) {
    for (auto& [id, scene] : library_.scenes()) {
      if (!scene.is_shelved()) scenes.push_back(&scene);
    }
  }
  std::ranges::stable_sort(scenes, {},
                           [](const HeldScene* scene) { return scene->record().used_at(); });
  if (!scenes.empty() && !disks.pressure.is_short()) scenes.pop_back();
  std::erase_if(scenes, [](const HeldScene* scene) { return !scene->can_do_without_workers(); });
  if (scenes.empty()) {
    evictions_ = 1;
    return;
  }
  scenes.resize(min(scenes.size(), evictions_));
  for (HeldScene* scene : scenes) shelve(*scene);
  disks.pressure.note_eviction();
  evictions_ = 2 * scenes.size();
  next_eviction_ = context_.runtime.now() + kLeastSilence;
}

void SceneShelf::shelve(HeldScene& scene) {
  context_.runtime.info("scene {} is left to the store until a job needs it",
                        LogField("scene", scene.record().name()));
  scene.shelve();
  library_.note_shelving();
}

void SceneShelf::begin_to_deal(const HeldScene& scene) {
  const std::string id = scene.record().index().id();
  dealings_[id].next_try = Instant::max();
  const Reply on_failure(lifetime_.guard([this, id](const pb::ApiResponse& refusal) {
    dealings_[id].next_try = context_.runtime.now() + kCostlyPeriod;
    if (library_.scenes().contains(id)) library_.scenes().at(id).set_holdup(refusal.message());
  }));
  library_.load_index(scene.record().index(), on_failure,
                      [this, on_failure](const std::shared_ptr<const SceneIndex>& index) {
                        directory_.locate(blobs_of(*index),
                                          on_failure.catching([=, this](const auto& locations) {
                                            place(index, locations, on_failure);
                                          }));
                      });
}

void SceneShelf::place(const std::shared_ptr<const SceneIndex>& index,
                       const std::shared_ptr<const BlobLocations>& locations,
                       const Reply& on_failure) {
  const std::string id = index->id().hex();
  const Instant now = context_.runtime.now();
  const Duration cramped_for = now - dealings_[id].cramped_since.value_or(now);
  // Once others have had time to make way, the first job's scene takes the room of the later jobs.
  Need need = Need::kNew;
  if (id == context_.disks.awaited.scene && cramped_for >= kLeastSilence) {
    need = cramped_for < kRepairDelay ? Need::kSpare : Need::kRepair;
    if (cramped_for >= 2 * kRepairDelay && context_.disks.awaited.by_all) need = Need::kJob;
  }
  Placement fresh = place_regions(*index, membership_, need);
  // One copy is enough to trace it. Repairs add others as far as there is room.
  if (cramped_for >= kRepairDelay) {
    for (Holders& holders : fresh) holders.resize(1);
  }
  const auto choose = [this, id, need](const Result<PlacementChoice>& choice) {
    if (!choice.value) throw Failure("{}", choice.error);
    Dealing& dealing = dealings_[id];
    dealing.next_try = {};
    const auto scene = library_.scenes().find(id);
    if (scene == library_.scenes().end() || scene->second.is_whole() ||
        choice.value->is_stale(membership_))
      return;
    if (!choice.value->fits_the_disks(membership_, need)) {
      if (!dealing.cramped_since) dealing.cramped_since = context_.runtime.now();
      context_.disks.pressure.note_starving();
      throw RefusedForNow(
          "the workers' disks have no room for it yet; add workers, or wait for other jobs");
    }
    dealing = {context_.runtime.now() + kCostlyPeriod, std::nullopt, hash_of_sharers(membership_)};
    context_.runtime.info("scene {} is dealt to {} workers",
                          LogField("scene", scene->second.record().name()),
                          membership_.writable().size());
    scene->second.deal(choice.value->best_for_the_disks(membership_, need));
    library_.note_shelving();
  };
  context_.runtime.offload(
      Runtime::Pool::kDisk,
      [index, locations, fresh = std::move(fresh), workers = WorkerSnapshot(membership_)] {
        return PlacementChoice(*index, fresh, {}, workers, *locations);
      },
      lifetime_.guard(on_failure.catching(choose)));
}

}  // namespace ferry
