#include "worker/storage/referral_tree.h"

#include "base/knob.h"

namespace ferry {
namespace {

constexpr Duration kCrowdLifetime = 2s;
constexpr size_t kMaxCrowds = 4096;

}  // namespace

std::vector<WorkerNumber> ReferralTree::refer(const BlobId& blob, WorkerNumber asker, Instant now) {
  if (crowds_.size() >= kMaxCrowds && !crowds_.contains(blob)) return {};
  Crowd& crowd = crowds_[blob];
  // A worker that asks again takes its old place. In a new one it might wait for its own child.
  const auto index =
      static_cast<size_t>(std::ranges::find(crowd.askers, asker) - crowd.askers.begin());
  if (index == crowd.askers.size()) {
    crowd.askers.push_back(asker);
    crowd.last_joined = now;
  }
  // As in a binary heap: the holder is node 1, and the first asker is node 2.
  std::vector<WorkerNumber> ancestors;
  for (size_t node = (index + 2) / 2; node > 1; node /= 2)
    ancestors.push_back(crowd.askers[node - 2]);
  return ancestors;
}

void ReferralTree::forget_old(Instant now) {
  std::erase_if(crowds_,
                [&](const auto& entry) { return now - entry.second.last_joined > kCrowdLifetime * FERRY_KNOB(CROWD, 1); });
}

}  // namespace ferry
