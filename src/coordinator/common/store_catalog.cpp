#include "coordinator/common/store_catalog.h"

#include "coordinator/common/refusals.h"
#include "coordinator/config/timing.h"

namespace ferry {

bool StoreCatalog::has(const BlobId& id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && !entry->second.is_an_image() &&
         !disowned.contains(entry->second.generation) &&
         runtime_.now() >= entry->second.doubted_until;
}

std::optional<StoredBlob> StoreCatalog::find(const BlobId& id) const {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.is_an_image()) return std::nullopt;
  return StoredBlob{id, entry->second.generation, entry->second.bytes};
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
  if (wait >= kLeastSilence) throw NotYetKnown("the store takes nothing: {}", trouble);
}

std::optional<StoredBlob> StoreCatalog::add(const StoredBlob& blob) {
  std::optional<StoredBlob> other = find(blob.id);
  if (other && other->generation > blob.generation) return blob;
  if (other == blob) {
    entries_.at(blob.id).listing = listing_;
    return std::nullopt;
  }
  erase(blob.id);
  entries_[blob.id] = {blob.generation, blob.bytes, listing_};
  ++blobs_;
  blob_bytes_ += blob.bytes;
  last_headway_ = runtime_.now();
  return other;
}

void StoreCatalog::doubt(const StoredBlob& blob) {
  if (find(blob.id) != blob) return;
  if (has(blob.id)) ++losses_;
  entries_.at(blob.id).doubted_until = runtime_.now() + kRecoveryTime;
}

void StoreCatalog::erase(const BlobId& id) {
  if (const std::optional<StoredBlob> blob = find(id)) {
    --blobs_;
    blob_bytes_ -= blob->bytes;
  }
  entries_.erase(id);
}

bool StoreCatalog::erase_if_unlisted(const BlobId& id) {
  const Entry& entry = entries_.at(id);
  if (entry.listing >= (entry.is_an_image() ? images_listed_ : blobs_listed_)) return false;
  ++losses_;
  erase(id);
  return true;
}

}  // namespace ferry
