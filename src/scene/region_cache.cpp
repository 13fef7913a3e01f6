#include "scene/region_cache.h"

#include <algorithm>

#include "base/activity.h"

namespace ferry {

void RegionCache::Reader::hold(uint32_t region) {
  held_[region] = cache_.get(region);
  held_regions_.push_back(region);
}

void RegionCache::Reader::let_go() {
  evictions_ = cache_.evictions_;
  for (const uint32_t region : held_regions_) held_[region].reset();
  held_regions_.clear();
}

RegionCache::RegionCache(const SceneIndex& scene, const BlobSource& blobs, uint64_t budget,
                         OnSpare on_spare)
    : scene_(scene),
      blobs_(blobs),
      on_spare_(std::move(on_spare)),
      entries_(scene.regions().size()),
      companion_users_(scene.assets().size()),
      budget_(budget) {}

void RegionCache::set_budget(uint64_t budget) {
  const std::lock_guard lock(mutex_);
  budget_ = budget;
  keep_to_budget();
}

std::shared_ptr<const ResidentRegion> RegionCache::get(uint32_t region) {
  Entry& entry = entries_[region];
  const std::lock_guard one_loader(entry.loading);
  if (const std::lock_guard lock(mutex_); entry.region) {
    entry.last_use = ++uses_;
    return entry.region;
  }

  auto loaded = load(region, [&](const BlobId& id) { return blobs_.read(id); });
  const std::lock_guard lock(mutex_);
  entry.region = loaded;
  entry.last_use = ++uses_;
  account(region, 1);
  keep_to_budget();
  return loaded;
}

std::shared_ptr<const ResidentRegion> RegionCache::load(uint32_t region, const Read& read) {
  const Doing doing(Activity::kLoading);
  std::vector<std::shared_ptr<const Companion>> companions;
  for (const uint32_t asset : scene_.companions(region)) {
    companions.push_back(get_companion(asset, read));
  }
  const BlobId& id = scene_.regions()[region].blob;
  return std::make_shared<const ResidentRegion>(read(id), std::move(companions),
                                                blobs_.name_of(id));
}

std::shared_ptr<const Companion> RegionCache::get_companion(uint32_t asset, const Read& read) {
  const std::lock_guard lock(companions_mutex_);
  std::shared_ptr<const Companion> companion = companions_[asset].lock();
  if (!companion) {
    const Asset& record = scene_.assets()[asset].asset;
    companion = std::make_shared<Companion>(record, read(record.blob), blobs_.name_of(record.blob));
    companions_[asset] = companion;
  }
  return companion;
}

void RegionCache::account(uint32_t region, int change) {
  bytes_ += change * scene_.regions()[region].bytes;
  for (const uint32_t asset : scene_.companions(region)) {
    const bool was_used = companion_users_[asset] > 0;
    companion_users_[asset] += change;
    if (was_used != (companion_users_[asset] > 0))
      bytes_ += change * scene_.assets()[asset].asset.bytes;
  }
}

void RegionCache::keep_to_budget() {
  if (on_spare_) on_spare_(budget_ - min(budget_, bytes_));
  if (bytes_ > budget_) evict();
}

// Many at a time, because every eviction makes each reader look its regions up again. That is also
// how the cache learns which are still in use.
void RegionCache::evict() {
  std::vector<uint32_t> resident;
  for (uint32_t region = 0; region < entries_.size(); ++region) {
    if (entries_[region].region) resident.push_back(region);
  }
  std::ranges::sort(resident, {}, [&](uint32_t region) { return entries_[region].last_use; });
  for (const uint32_t region : resident) {
    if (bytes_ <= budget_ - budget_ / 8) break;
    entries_[region].region.reset();
    account(region, -1);
  }
  ++evictions_;
}

}  // namespace ferry
