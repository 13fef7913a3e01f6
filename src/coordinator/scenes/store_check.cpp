#include "coordinator/scenes/store_check.h"

#include <numeric>

namespace ferry {

size_t StoreCheck::advance(std::span<const BlobId> ids, LeaderContext& context,
                           const BlobDirectory& directory) {
  StoreCatalog& store = context.store;
  if (!store.is_listed() || has_passed(store) || context.runtime.now() < next_pass_) return 0;
  if (unchecked_.empty()) {
    unchecked_ = std::exchange(found_lacking_, {});
    found_lost_ = 0;
    if (began_at_ != store.losses()) {
      began_at_ = store.losses();
      unchecked_.resize(ids.size());
      std::iota(unchecked_.begin(), unchecked_.end(), 0);
    }
  }
  size_t count = 0;
  for (; count < kMaxIdsPerCall && !unchecked_.empty(); ++count, unchecked_.pop_back()) {
    const BlobId& id = ids[unchecked_.back()];
    if (store.has(id)) continue;
    found_lacking_.push_back(unchecked_.back());
    if (directory.holders(id).empty()) {
      ++found_lost_;
    } else {
      store.want(id);
    }
  }
  if (!unchecked_.empty()) return count;
  unchecked_.shrink_to_fit();
  lacking_ = found_lacking_.size();
  lost_ = found_lost_;
  few_lacking_.clear();
  for (size_t i = 0; found_lacking_.size() <= kMaxIdsPerCall && i < found_lacking_.size(); ++i)
    few_lacking_.push_back(ids[found_lacking_[i]]);
  std::ranges::sort(few_lacking_);
  if (found_lacking_.empty()) passed_at_ = began_at_;
  next_pass_ = context.runtime.now() + (store.is_failing ? kCostlyPeriod : 2 * kLeaderTick);
  return count;
}

}  // namespace ferry
