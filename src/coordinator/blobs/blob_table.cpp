#include "coordinator/blobs/blob_table.h"

#include <algorithm>

namespace ferry {

void BlobTable::set(const BlobId& id, WorkerNumber worker, State state) {
  auto& shard = shards_[shard_of(id)];
  std::vector<Copy>& copies = shard[id];
  std::erase_if(copies, [&](const Copy& copy) { return copy.worker == worker; });
  if (state != State::kGone) copies.push_back({worker, state, generations_[worker]});
  if (copies.empty()) shard.erase(id);
}

std::vector<WorkerNumber> BlobTable::holders(const BlobId& id) const {
  const auto& shard = shards_[shard_of(id)];
  const auto found = shard.find(id);
  if (found == shard.end()) return {};
  std::vector<WorkerNumber> workers;
  workers.reserve(found->second.size());
  for (const Copy& copy : found->second) {
    if (copy.state == State::kSound && !is_forgotten(copy)) workers.push_back(copy.worker);
  }
  return workers;
}

bool BlobTable::has_copy(const BlobId& id, WorkerNumber worker) const {
  const auto& shard = shards_[shard_of(id)];
  const auto found = shard.find(id);
  return found != shard.end() && std::ranges::any_of(found->second, [&](const Copy& copy) {
           return copy.worker == worker && !is_forgotten(copy);
         });
}

size_t BlobTable::scan(size_t shard, const Visit& visit) {
  const size_t blobs = shards_[shard].size();
  for (auto entry = shards_[shard].begin(); entry != shards_[shard].end();) {
    std::erase_if(entry->second, [&](const Copy& copy) { return is_forgotten(copy); });
    if (entry->second.empty()) {
      entry = shards_[shard].erase(entry);
    } else {
      visit(entry->first, entry->second);
      ++entry;
    }
  }
  return blobs;
}

BlobLocations::BlobLocations(std::vector<Entry> entries) : entries_(std::move(entries)) {
  std::ranges::stable_sort(entries_, {}, &Entry::first);
  for (const auto& [id, holder] : entries_) {
    if (holder == kTheStore) stored_.push_back(id);
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.second == kTheStore; });
}

std::vector<WorkerNumber> BlobLocations::holders(const BlobId& id) const {
  std::vector<WorkerNumber> workers;
  for (auto entry = std::ranges::lower_bound(entries_, id, {}, &Entry::first);
       entry != entries_.end() && entry->first == id; ++entry)
    workers.push_back(entry->second);
  return workers;
}

}  // namespace ferry
