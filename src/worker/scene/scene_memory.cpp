#include "worker/scene/scene_memory.h"

#include <algorithm>

namespace ferry {
namespace {

// Replicas leave an eighth of the spare room to texture pages.
constexpr uint64_t kSpareShare = 8;
// A frame of scattered instances uses all the served regions. So the replicas' least share shrinks
// by a byte for every eight bytes read again, down to an eighth of itself.
constexpr uint64_t kRereadBytesPerReplicaByte = 8;

uint64_t page_bytes(uint64_t own_share, uint64_t spare) { return own_share + spare / 4 * 3; }

// About what all of a scene's pages take. Each level of a texture has at least a slot.
uint64_t bytes_of_all_pages(const SceneIndex& index) {
  uint64_t bytes = 2 * index.texture_bytes();
  for (const auto& record : index.assets()) {
    if (record.asset.kind == AssetKind::kTexture)
      bytes += uint64_t{record.asset.shape.level_count()} * kMaxPageBytes;
  }
  return bytes;
}

// The memory that a scene takes with none of its served regions loaded.
uint64_t fixed_bytes(const LoadedScene& scene) {
  return bytes_when_empty(*scene.index) + scene.replica_bytes;
}

}  // namespace

SceneMemory::SceneMemory(const BlobSource& blobs, const MemoryBudget& budget)
    : blobs_(blobs),
      budget_(budget),
      pages_(page_bytes(budget.pages, budget.scene)),
      regions_(std::make_shared<RegionPool>(
          0, [this](uint64_t spare) { pages_.shrink_to(page_bytes(page_share_, spare)); })) {
  pages_.shrink_to(0);
}

std::shared_ptr<LoadedScene> SceneMemory::load(std::shared_ptr<const SceneIndex> index) {
  return std::make_shared<LoadedScene>(std::move(index), blobs_, regions_, pages_);
}

void SceneMemory::add(std::shared_ptr<LoadedScene> scene) {
  const std::string id = scene->index->id().hex();
  const uint64_t all_pages = bytes_of_all_pages(*scene->index);
  scenes_[id] = {std::move(scene), all_pages, divisions_, pages_.arrivals()};
}

std::shared_ptr<LoadedScene> SceneMemory::find(const std::string& scene) const {
  const auto found = scenes_.find(scene);
  return found == scenes_.end() ? nullptr : found->second.scene;
}

void SceneMemory::divide(Demand demand) {
  ++divisions_;
  for (auto& [id, entry] : scenes_) {
    if (is_idle(id) && !demand.scenes.contains(id)) continue;
    entry.divisions = divisions_;
    entry.page_arrivals = pages_.arrivals();
  }
  demand_ = std::move(demand);
  // Tops come out of the slack, which has no room for those of idle scenes.
  for (auto& [id, entry] : scenes_) {
    if (is_idle(id) && !demand_.scenes.empty()) entry.scene->regions.drop_top();
  }
  budget_regions();
}

// A scene that is yet to be loaded may need the whole share, which must be free by then.
uint64_t SceneMemory::needed_by_pages() const {
  const auto is_loaded = [&](const std::string& id) { return scenes_.contains(id); };
  if (!std::ranges::all_of(demand_.scenes, is_loaded)) return budget_.pages;
  uint64_t bytes = 0;
  for (const auto& [id, entry] : scenes_) bytes += entry.all_pages;
  return min(bytes, budget_.pages);
}

void SceneMemory::budget_regions() {
  page_share_ = needed_by_pages();
  uint64_t taken = 0;
  for (const auto& [id, entry] : scenes_)
    taken += is_idle(id) ? fixed_bytes(*entry.scene) : entry.scene->replica_bytes;
  const uint64_t left = room() - min(room(), taken);
  const uint64_t spare = left - min(left, use_of(false).served + use_of(true).served);
  const uint64_t hits = views_.divide(budget_.kept_hits + spare / 2);
  regions_->set_budget(left - (hits - min(hits, budget_.kept_hits)));
}

SceneMemory::Use SceneMemory::use_of(bool idle) const {
  Use use;
  for (const auto& [id, entry] : scenes_) {
    if (is_idle(id) != idle) continue;
    ++use.scenes;
    use.served += entry.scene->served_bytes;
    use.replicas += entry.scene->replica_bytes;
  }
  return use;
}

// Busy scenes share what their served regions leave, and idle scenes share what is left after that.
// Within either group a scene gets an equal part, or more if the others do not use theirs.
ReplicaSize SceneMemory::room_for_replicas(const LoadedScene& scene) const {
  const bool idle = is_idle(scene.index->id().hex());
  const Use group = use_of(idle);
  uint64_t taken = group.served;
  if (idle) taken += use_of(false).served + use_of(false).replicas;
  const uint64_t others = group.replicas - min(group.replicas, scene.replica_bytes);
  const auto own_part = [&](uint64_t all) {
    return max(all - min(all, others), all / max<size_t>(group.scenes, 1));
  };
  const uint64_t spare = room() - min(room(), taken);
  const uint64_t most = spare - spare / kSpareShare;
  uint64_t least = room() / MemoryBudget::kLeastReplicaShare;
  least -= min(least - least / 8, scene.regions.reread_bytes() / kRereadBytesPerReplicaByte);
  if (most < least) return {own_part(least), own_part(room() / 2)};
  return {own_part(most), own_part(most) + scene.served_bytes};
}

uint64_t SceneMemory::room() const {
  const uint64_t all = budget_.scene + budget_.pages - needed_by_pages();
  return all - min(all, demand_.bytes);
}

bool SceneMemory::is_half_empty() const {
  uint64_t used = regions_->bytes() + pages_.resident_bytes() -
                  min(pages_.resident_bytes(), page_share_.load());
  for (const auto& [id, entry] : scenes_) used += fixed_bytes(*entry.scene);
  return used + demand_.bytes <= budget_.scene / 2;
}

uint64_t SceneMemory::room_to_read_ahead() const {
  uint64_t for_pages = 0;
  for (const auto& [id, entry] : scenes_) for_pages += entry.all_pages;
  for_pages = min(for_pages - min(for_pages, budget_.pages), room() / 2);
  return regions_->spare() - min(regions_->spare(), for_pages);
}

uint64_t SceneMemory::room_to_reserve() const {
  // An eighth is kept, so that some regions can still be traced.
  return budget_.scene - min(budget_.scene, demand_.bytes + budget_.scene / 8);
}

bool SceneMemory::drop(const std::string& scene) {
  if (!is_idle(scene) || scenes_.erase(scene) == 0) return false;
  budget_regions();
  return true;
}

bool SceneMemory::drop_least_useful() {
  std::vector<std::pair<uint64_t, std::string>> idle;
  for (const auto& [id, entry] : scenes_) {
    if (is_idle(id)) idle.emplace_back(entry.divisions, id);
  }
  std::ranges::sort(idle, std::greater());
  const Use busy = use_of(false);
  const uint64_t most = max(room() / 4, room() - min(room(), busy.served + busy.replicas));
  uint64_t bytes = 0;
  size_t kept = 0;
  for (const auto& [divisions, id] : idle) {
    const Entry& entry = scenes_.at(id);
    if (kept == kMaxIdleScenes || bytes + fixed_bytes(*entry.scene) > most ||
        entry.scene->regions.is_cold() || pages_.has_turned_over_since(entry.page_arrivals)) {
      drop(id);
    } else {
      bytes += fixed_bytes(*entry.scene);
      ++kept;
    }
  }
  return kept < idle.size();
}

bool SceneMemory::drop_all() {
  if (!demand_.scenes.empty()) return false;
  pages_.shrink_to(0);
  const bool had_any = !scenes_.empty();
  scenes_.clear();
  return had_any;
}

void SceneMemory::lend_to_pages() {
  if (scenes_.empty()) return pages_.shrink_to(0);
  pages_.grow_back();
  budget_regions();
}

}  // namespace ferry
