#include "worker/replicas/replica_cache.h"

#include "base/error.h"

namespace ferry {

ReplicaCache::ReplicaCache(const SceneIndex& scene)
    : scene_(scene), served_(scene.regions().size()), native_(scene.assets().size()) {}

void ReplicaCache::set_served(const std::vector<bool>& served) {
  served_ = served;
  native_.assign(native_.size(), false);
  served_bytes_ = 0;
  for (uint32_t region = 0; region < served_.size(); ++region) {
    if (!served_[region]) continue;
    served_bytes_ += scene_.regions()[region].bytes;
    for (const uint32_t asset : scene_.companions(region)) native_[asset] = true;
  }
  for (uint32_t asset = 0; asset < native_.size(); ++asset) {
    if (!native_[asset]) continue;
    const Asset& record = scene_.assets()[asset].asset;
    served_bytes_ += Companion::served_bytes(record);
    // A replica has a copy of its own, since this one may leave the disk.
    if (record.is_paged_mask()) native_[asset] = false;
  }
  size_ = {};
  for (const auto& entry : replicas_) size_ = size_ + bare_size_of(entry.first);
  for (const auto& entry : companions_) size_ = size_ + size_of_companion(entry.first);
}

std::vector<uint32_t> ReplicaCache::native_companions() const {
  std::vector<uint32_t> assets;
  for (const auto& [asset, shared] : companions_) {
    if (native_[asset]) assets.push_back(asset);
  }
  return assets;
}

std::vector<uint32_t> ReplicaCache::needless() const {
  std::vector<uint32_t> regions;
  for (const auto& [region, replica] : replicas_) {
    if (replica && served_[region]) regions.push_back(region);
  }
  return regions;
}

bool ReplicaCache::is_at_hand(uint32_t region) const {
  const auto found = replicas_.find(region);
  return served_[region] || (found != replicas_.end() && found->second);
}

void ReplicaCache::reserve(uint32_t region) {
  size_ = size_ + size_of(region);
  const bool is_new = replicas_.emplace(region, nullptr).second;
  FERRY_ASSERT(is_new);
  for (const uint32_t asset : scene_.companions(region)) ++companions_[asset].users;
}

void ReplicaCache::fill(uint32_t region, std::shared_ptr<const ResidentRegion> replica) {
  for (const uint32_t asset : scene_.companions(region)) {
    const Asset& record = scene_.assets()[asset].asset;
    companions_.at(asset).companion = replica->companion(record.key);
    blobs_[record.blob] = companions_.at(asset).companion->blob();
  }
  blobs_[scene_.regions()[region].blob] = replica->geometry().blob();
  replicas_.at(region) = std::move(replica);
}

void ReplicaCache::drop(uint32_t region) {
  const size_t dropped = replicas_.erase(region);
  FERRY_ASSERT(dropped == 1);
  for (const uint32_t asset : scene_.companions(region)) {
    if (--companions_.at(asset).users > 0) continue;
    companions_.erase(asset);
    blobs_.erase(scene_.assets()[asset].asset.blob);
  }
  blobs_.erase(scene_.regions()[region].blob);
  size_ = size_ - size_of(region);
}

ReplicaSize ReplicaCache::bare_size_of(uint32_t region) const {
  const uint64_t bytes = scene_.regions()[region].bytes;
  return {bytes, bytes};
}

ReplicaSize ReplicaCache::size_of(uint32_t region) const {
  ReplicaSize size = bare_size_of(region);
  for (const uint32_t asset : scene_.companions(region)) {
    if (!companions_.contains(asset)) size = size + size_of_companion(asset);
  }
  return size;
}

ReplicaSize ReplicaCache::size_of_companion(uint32_t asset) const {
  const uint64_t bytes = scene_.assets()[asset].asset.bytes;
  return {native_[asset] ? 0 : bytes, bytes};
}

std::shared_ptr<const Companion> ReplicaCache::companion(uint32_t asset) const {
  const auto found = companions_.find(asset);
  return found == companions_.end() ? nullptr : found->second.companion;
}

std::optional<ByteView> ReplicaCache::find_blob(const BlobId& id) const {
  const auto found = blobs_.find(id);
  if (found == blobs_.end() || found->second.empty()) return std::nullopt;
  return found->second;
}

}  // namespace ferry
