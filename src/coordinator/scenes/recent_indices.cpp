#include "coordinator/scenes/recent_indices.h"

namespace ferry {
namespace {

constexpr size_t kMostIndices = 4;

}  // namespace

std::shared_ptr<const SceneIndex> RecentIndices::find(const BlobId& id) const {
  const auto found = std::ranges::find(indices_, id, &SceneIndex::id);
  return found == indices_.end() ? nullptr : *found;
}

void RecentIndices::add(std::shared_ptr<const SceneIndex> index) {
  if (find(index->id())) return;
  indices_.push_front(std::move(index));
  uint64_t bytes = 0;
  for (const auto& kept : indices_) bytes += kept->blob().size();
  while (indices_.size() > kMostIndices || (indices_.size() > 1 && bytes > most_bytes_)) {
    bytes -= indices_.back()->blob().size();
    indices_.pop_back();
  }
}

}  // namespace ferry
