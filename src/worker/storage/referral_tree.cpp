#include "worker/storage/referral_tree.h"

namespace ferry {
namespace {

constexpr Duration kCrowdLifetime = 2s;
// These count the allocator's overhead and the vectors' spare room.
constexpr uint64_t kBytesPerCrowd = 112;
constexpr uint64_t kBytesPerMember = 2 * sizeof(WorkerNumber);

}  // namespace

std::vector<WorkerNumber> ReferralTree::refer(uint64_t key, WorkerNumber asker, Instant now) {
  if (now - last_swept_ > kCrowdLifetime / 2) forget_old(now);
  const bool has_room = crowds_.size() * kBytesPerCrowd + members_ * kBytesPerMember < memory_;
  if (!has_room && !crowds_.contains(key)) return {};
  Crowd& crowd = crowds_[key];
  // A worker that asks again keeps its old place. In a new place it might wait for its own child.
  const auto index =
      static_cast<size_t>(std::ranges::find(crowd.askers, asker) - crowd.askers.begin());
  if (index == crowd.askers.size() && has_room) {
    crowd.askers.push_back(asker);
    crowd.last_joined = now;
    ++members_;
  }
  // As in a binary heap: the holder is node 1, and the first asker is node 2.
  std::vector<WorkerNumber> ancestors;
  for (size_t node = (index + 2) / 2; node > 1; node /= 2)
    ancestors.push_back(crowd.askers[node - 2]);
  return ancestors;
}

void ReferralTree::forget_old(Instant now) {
  last_swept_ = now;
  std::erase_if(crowds_,
                [&](const auto& entry) { return now - entry.second.last_joined > kCrowdLifetime; });
  members_ = 0;
  for (const auto& [key, crowd] : crowds_) members_ += crowd.askers.size();
}

}  // namespace ferry
