#include "scene/region_cache.h"

#include <algorithm>

#include "base/system/activity.h"
#include "base/system/record_pool.h"
#include "base/system/resources.h"

namespace ferry {

namespace {

// The sizes are part of it, since the budget relies on them.
BlobId content_of(const Asset& asset, bool is_paged) {
  const std::vector<uint64_t> facts = {
      asset.blob.low,    asset.blob.high, asset.bytes, asset.key, static_cast<uint64_t>(asset.kind),
      uint64_t{is_paged}};
  return BlobId::of(bytes_of(facts));
}

BlobId content_of(const SceneIndex& scene, uint32_t region, bool pages_masks) {
  const auto& record = scene.regions()[region];
  std::vector<BlobId> facts = {record.blob, {record.bytes, 0}};
  for (const uint32_t number : scene.companions(region)) {
    const Asset& asset = scene.assets()[number].asset;
    facts.push_back(content_of(asset, pages_masks && asset.is_paged_mask()));
  }
  return BlobId::of(bytes_of(facts));
}

}  // namespace

BlobId content_of(const SceneIndex& scene, uint32_t region) {
  return content_of(scene, region, false);
}

void RegionPool::set_budget(uint64_t budget) {
  const std::lock_guard lock(mutex_);
  budget_ = budget;
  largest_budget_ = max(largest_budget_.load(), budget);
  keep_to_budget();
}

uint64_t RegionPool::bytes() const {
  const std::lock_guard lock(mutex_);
  return bytes_;
}

uint64_t RegionPool::spare() const {
  const std::lock_guard lock(mutex_);
  return budget_ - min(budget_, bytes_);
}

void RegionPool::keep_to_budget(const ResidentRegion* newcomer) {
  if (on_spare_) on_spare_(budget_ - min(budget_, bytes_));
  if (bytes_ > budget_) evict(newcomer);
}

uint64_t RegionPool::count_lingering() {
  std::erase_if(lingering_, [](const Lingering& one) { return one.region.expired(); });
  uint64_t bytes = 0;
  for (const Lingering& one : lingering_) bytes += one.bytes;
  return bytes;
}

// Evicts many regions at a time, because every eviction makes each reader look its regions up
// again. That is also how the pool learns which are still in use.
void RegionPool::evict(const ResidentRegion* newcomer) {
  struct Resident {
    uint64_t last_use;
    RegionCache* cache;
    uint32_t region;
  };
  std::vector<Resident> residents;
  for (RegionCache* cache : caches_) {
    for (uint32_t region = 0; region < cache->entries_.size(); ++region) {
      if (const RegionCache::Entry& entry = cache->entries_[region]; entry.region)
        residents.push_back({entry.last_use, cache, region});
    }
  }
  std::ranges::sort(residents, {}, &Resident::last_use);
  // A region that is evicted needlessly must be read again, so a scene that is alone evicts little.
  // A scene that is displacing another evicts more at each step.
  const uint64_t slack = budget_ / (caches_.size() > 1 ? 8 : 64);
  uint64_t lingering = count_lingering();
  for (const Resident& resident : residents) {
    if (bytes_ <= budget_ - slack) break;
    RegionCache::Entry& entry = resident.cache->entries_[resident.region];
    const bool is_held = entry.region.use_count() > 1 && entry.region.get() != newcomer;
    if (is_held && newcomer != nullptr && lingering > budget_ / 16) continue;
    const uint64_t bytes_before = bytes_;
    resident.cache->account(resident.region, -1);
    if (is_held) {
      lingering_.push_back({entry.region, bytes_before - bytes_});
      lingering += lingering_.back().bytes;
    }
    entry.region.reset();
    entry.is_resident = false;
    evicted_through_ = max(evicted_through_, resident.last_use);
  }
  for (RegionCache* cache : caches_) ++cache->evictions_;
  // Another scene's regions may be of a size that cannot use the holes that these leave.
  if (caches_.size() > 1) give_back_free_memory();
}

bool RegionCache::Reader::hold(uint32_t region, std::shared_ptr<const ResidentRegion> resident) {
  if (!resident) return false;
  held_[region] = std::move(resident);
  held_regions_.push_back(region);
  return true;
}

void RegionCache::Reader::admit(uint32_t region) {
  if (evictions() > 0) let_go();
  get(region);
  admitted_ = region;
}

void RegionCache::Reader::let_go() {
  admitted_ = kNoSite;
  release_all_but_admitted();
}

void RegionCache::Reader::release_all_but_admitted() {
  evictions_ = cache_.evictions_;
  ++releases_;
  for (const uint32_t region : held_regions_) {
    if (region != admitted_) held_[region].reset();
  }
  held_regions_.assign(admitted_ != kNoSite ? 1 : 0, admitted_);
}

RegionCache::RegionCache(const SceneIndex& scene, const BlobSource& blobs,
                         std::shared_ptr<RegionPool> pool, PageCache* pages)
    : scene_(scene),
      blobs_(blobs),
      pool_(std::move(pool)),
      pages_(pages),
      entries_(scene.regions().size()),
      companion_users_(scene.assets().size()) {
  const std::lock_guard lock(pool_->mutex_);
  pool_->caches_.push_back(this);
  last_use_ = ++pool_->uses_;
}

RegionCache::~RegionCache() {
  const std::lock_guard lock(pool_->mutex_);
  std::erase(pool_->caches_, this);
  account_companions(charged_assets_, -1);
  for (uint32_t region = 0; region < entries_.size(); ++region) {
    if (!entries_[region].region) continue;
    entries_[region].region = nullptr;
    account(region, -1);
  }
}

bool RegionCache::is_cold() const {
  const std::lock_guard lock(pool_->mutex_);
  return last_use_ <= pool_->evicted_through_;
}

std::shared_ptr<const ResidentRegion> RegionCache::find(uint32_t region) {
  Entry& entry = entries_[region];
  if (!entry.is_resident) return nullptr;
  const std::lock_guard lock(pool_->mutex_);
  if (entry.region) entry.last_use = last_use_ = ++pool_->uses_;
  return entry.region;
}

std::shared_ptr<const ResidentRegion> RegionCache::get(uint32_t region) {
  Entry& entry = entries_[region];
  const std::lock_guard one_loader(entry.loading);
  if (auto resident = find(region)) return resident;

  // This cache has a count of owners to itself, so that another scene is not taken for a reader.
  const auto shared = std::make_shared<std::shared_ptr<const ResidentRegion>>(load(
      region, [&](const BlobId& id) { return blobs_.read(id); }, pages_));
  std::shared_ptr<const ResidentRegion> loaded(shared, shared->get());
  const std::lock_guard lock(pool_->mutex_);
  if (entry.last_use != 0) reread_bytes_ += scene_.regions()[region].bytes;
  entry.region = loaded;
  entry.is_resident = true;
  entry.last_use = last_use_ = ++pool_->uses_;
  account(region, 1);
  pool_->keep_to_budget(loaded.get());
  return loaded;
}

std::shared_ptr<const ResidentRegion> RegionCache::load(uint32_t region, const Read& read,
                                                        PageCache* pages) {
  const ScopedActivity doing(Activity::kLoading);
  return pool_->regions_.get(content_of(scene_, region, pages != nullptr), [&] {
    std::vector<std::shared_ptr<const Companion>> companions;
    for (const uint32_t asset : scene_.companions(region)) {
      companions.push_back(get_companion(asset, read, pages));
    }
    const BlobId& id = scene_.regions()[region].blob;
    return std::allocate_shared<const ResidentRegion>(
        PooledAllocator<ResidentRegion>(), read_sized(id, scene_.regions()[region].bytes, read),
        std::move(companions), blobs_.name_of(id), settling());
  });
}

void RegionCache::charge_for(std::vector<uint32_t> assets) {
  const std::lock_guard lock(pool_->mutex_);
  account_companions(assets, 1);
  account_companions(charged_assets_, -1);
  charged_assets_ = std::move(assets);
}

// The budget relies on the sizes in the index, which came from a client, so each is checked.
Bytes RegionCache::read_sized(const BlobId& id, uint64_t bytes, const Read& read) const {
  Bytes blob = read(id);
  if (blob.size() > bytes) throw BadInput("{}: is bigger than the index says", blobs_.name_of(id));
  return blob;
}

std::shared_ptr<const Companion> RegionCache::get_companion(uint32_t asset, const Read& read,
                                                            PageCache* pages) {
  const Asset& record = scene_.assets()[asset].asset;
  const bool is_paged = pages != nullptr && record.is_paged_mask();
  return pool_->companions_.get(content_of(record, is_paged), [&] {
    if (is_paged) return std::make_shared<const Companion>(record, blobs_, *pages);
    return std::make_shared<const Companion>(record, read_sized(record.blob, record.bytes, read),
                                             blobs_.name_of(record.blob), settling());
  });
}

// Fresh huge pages cost more than a region that will soon be evicted can repay. And from the first
// eviction on, the heap has holes that must be used again.
Region::Settle RegionCache::settling() const {
  return evictions_ == 0 ? SettledBytes::in_huge_pages : Region::leave_in_place;
}

void RegionCache::account(uint32_t region, int change) {
  pool_->bytes_ += change * scene_.regions()[region].bytes;
  account_companions(scene_.companions(region), change);
}

void RegionCache::account_companions(std::span<const uint32_t> assets, int change) {
  for (const uint32_t asset : assets) {
    const bool was_used = companion_users_[asset] > 0;
    companion_users_[asset] += change;
    if (was_used == (companion_users_[asset] > 0)) continue;
    const Asset& record = scene_.assets()[asset].asset;
    pool_->bytes_ += change * (pages_ != nullptr ? Companion::served_bytes(record) : record.bytes);
  }
}

}  // namespace ferry
