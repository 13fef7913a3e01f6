#include "worker/storage/referral_tree.h"

#include "base/hash.h"

namespace ferry {
namespace {

// These count the allocator's overhead and the vectors' spare room.
constexpr uint64_t kBytesPerCrowd = 112;
constexpr uint64_t kBytesPerMember = 8;

// As in a binary heap whose nodes from `first_node` on are `earlier`, and then the asker.
void add_ancestors(std::span<const WorkerNumber> earlier, size_t first_node,
                   std::vector<WorkerNumber>& ancestors) {
  for (size_t node = (first_node + earlier.size()) / 2; node >= first_node; node /= 2)
    ancestors.push_back(earlier[node - first_node]);
}

}  // namespace

std::vector<WorkerNumber> ReferralTree::refer(uint64_t key, WorkerNumber asker, Instant now,
                                              std::string_view domain) {
  if (now - last_swept_ > lifetime_ / 2) forget_old(now);
  const bool has_room = crowds_.size() * kBytesPerCrowd + members_ * kBytesPerMember < memory_;
  if (!has_room && !crowds_.contains(key)) return {};
  Crowd& crowd = crowds_[key];
  const auto own_domain = static_cast<uint16_t>(hash_bytes(bytes_of(domain)) % (1 << 15));
  std::vector<WorkerNumber> firsts;  // Those that asked before any of this domain.
  std::vector<WorkerNumber> mates;
  // A worker that asks again keeps its old place. In a new place it might wait for its own child.
  const auto place = std::ranges::find(crowd.askers, asker, &Member::worker);
  for (const Member& member : std::span(crowd.askers.begin(), place)) {
    if (!domain.empty() && member.domain == own_domain) mates.push_back(member.worker);
    if (mates.empty() && member.is_first_of_domain != 0) firsts.push_back(member.worker);
  }
  if (place == crowd.askers.end() && has_room) {
    crowd.askers.push_back({asker, own_domain, mates.empty()});
    crowd.last_joined = now;
    ++members_;
  }
  std::vector<WorkerNumber> ancestors;
  add_ancestors(mates, 1, ancestors);
  add_ancestors(firsts, 2, ancestors);  // The holder is the first node.
  return ancestors;
}

void ReferralTree::forget_old(Instant now) {
  last_swept_ = now;
  std::erase_if(crowds_,
                [&](const auto& entry) { return now - entry.second.last_joined > lifetime_; });
  members_ = 0;
  for (const auto& [key, crowd] : crowds_) members_ += crowd.askers.size();
}

}  // namespace ferry
