#include "coordinator/common/store_catalog.h"

#include "coordinator/common/refusals.h"
#include "coordinator/config/timing.h"

namespace ferry {

bool StoreCatalog::has(const BlobId& id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && !entry->second.is_an_image() && !entry->second.is_doubted &&
         !disowned.contains(entry->second.generation) && !is_unlisted(entry->second);
}

std::optional<StoredBlob> StoreCatalog::find(const BlobId& id) const {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.is_an_image()) return std::nullopt;
  return StoredBlob{id, entry->second.generation, entry->second.bytes};
}

std::optional<bool> StoreCatalog::has_image(JobId job, uint32_t tiles) const {
  const auto entry = entries_.find(image_id(job));
  if (entry != entries_.end())
    return !is_unlisted(entry->second) && entry->second.tiles >= max(tiles, 1U);
  return are_images_listed() ? std::optional(false) : std::nullopt;
}

bool StoreCatalog::has_seen_image_since(JobId job, Look look) const {
  const auto entry = entries_.find(image_id(job));
  return entry != entries_.end() && entry->second.seen >= look;
}

void StoreCatalog::want(const BlobId& id) {
  if (!is_listed()) return;
  if (runtime_.now() - last_want_ >= kRepairDelay) last_headway_ = runtime_.now();
  last_want_ = runtime_.now();
  if (!arriving.contains(id)) wanted.insert(id);
}

void StoreCatalog::require_headway() const {
  if (trouble.empty() || (is_listed() && runtime_.now() - last_want_ >= kRepairDelay)) return;
  const Duration wait = runtime_.now() - last_headway_;
  if (wait >= kMostSilence)
    throw RefusedForNow("the store takes nothing: {}; the same command will resume", trouble);
  if (wait >= kLeastSilence && fails_for_all)
    throw NotYetKnown("the store takes nothing: {}", trouble);
}

std::optional<StoredBlob> StoreCatalog::add(const StoredBlob& blob, Look look) {
  std::optional<StoredBlob> other = find(blob.id);
  if (other && other->generation > blob.generation) return blob;
  if (other == blob) {
    Look& seen = entries_.at(blob.id).seen;
    if (seen < listing_ && look >= listing_) --unseen_;
    seen = max(seen, look);
    return std::nullopt;
  }
  erase(blob.id);
  entries_[blob.id] = {.generation = blob.generation,
                       .bytes = blob.bytes,
                       .seen = look,
                       .is_doubted = !doubts_.empty() && doubts_.contains(keys_.of(blob))};
  ++blobs_;
  if (look < listing_) ++unseen_;
  blob_bytes_ += blob.bytes;
  last_headway_ = runtime_.now();
  return other;
}

void StoreCatalog::set_image(JobId job, uint32_t tiles, Look look) {
  Entry& entry = entries_[image_id(job)];
  if (look >= entry.seen) entry = {.seen = look, .tiles = tiles};
}

void StoreCatalog::erase(const BlobId& id) {
  if (const std::optional<StoredBlob> blob = find(id)) {
    --blobs_;
    if (entries_.at(id).seen < listing_) --unseen_;
    blob_bytes_ -= blob->bytes;
  }
  entries_.erase(id);
}

bool StoreCatalog::erase_if_unlisted(const BlobId& id) {
  if (!is_unlisted(entries_.at(id))) return false;
  erase(id);
  return true;
}

StoreCatalog::Look StoreCatalog::begin_listing() {
  unseen_ = blobs_;
  return listing_ = begin_look();
}

void StoreCatalog::end_listing_of_blobs(Look look) {
  blobs_listed_ = look;
  if (unseen_ > 0) ++losses_;
}

void StoreCatalog::doubt(const std::string& key) {
  if (const std::optional<StoreKeys::Part> part = StoreKeys::part_at(key)) {
    if (find(part->blob.id) != part->blob) return;
    if (has(part->blob.id)) ++losses_;
    entries_.at(part->blob.id).is_doubted = true;
  }
  doubts_.try_emplace(key, Doubt{runtime_.now(), runtime_.now() + kCostlyPeriod});
}

void StoreCatalog::lift_doubt(const std::string& key) {
  const std::optional<StoreKeys::Part> part = StoreKeys::part_at(key);
  if (part && find(part->blob.id) == part->blob) entries_.at(part->blob.id).is_doubted = false;
  doubts_.erase(key);
}

bool StoreCatalog::has_hope_for(JobId job) const {
  if (doubts_.empty()) return false;
  const std::string folder = keys_.image(job);
  for (auto next = doubts_.lower_bound(folder);
       next != doubts_.end() && next->first.starts_with(folder); ++next) {
    if (next->second.last_confirmed - next->second.since < kRecoveryTime) return true;
  }
  return false;
}

}  // namespace ferry
