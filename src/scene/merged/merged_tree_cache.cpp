#include "scene/merged/merged_tree_cache.h"

#include <algorithm>
#include <utility>

#include "base/system/activity.h"
#include "base/units.h"

namespace ferry {
namespace {

// Prices are measured in visits to a region; journal/merged-tree.md derives them. One visit pays
// for expanding a number of a blob's bytes that lies between these two bounds. A ray gains only if
// every region on its way is merged, so the more are merged, the more it is worth to merge another.
constexpr float kLeastBytesPerVisit = 40;
constexpr float kMostBytesPerVisit = 500;
// Building the tree's top costs this much for each of its branches. A failed build is charged many
// times that.
constexpr double kPriceOfBranch = 10;
constexpr double kPenaltyForFailure = 16;
// The top has one branch for this many recent visits, and at least a few for each region.
constexpr float kVisitsPerBranch = 400;
constexpr uint32_t kLeastBranches = 8;
// The top has at most one branch for this many bytes of regions, so that two tops fit in the
// arena's reserve.
constexpr double kLeastBytesPerBranch = 1536;
// A visit to a merged region pays this share towards a top that suits the recent visits better.
constexpr double kShareForBetterTop = 0.01;
// All counts of visits are halved whenever they add up to this, which also bounds the top's size.
constexpr double kMostRecentVisits = 32e6;
// A region displaces only those that are this many times colder.
constexpr float kLoyalty = 4;
// One step expands about this much, so that its thread is soon back to its rays.
constexpr uint64_t kBytesPerStep = 4 * kMegabyte;

}  // namespace

MergedTreeCache::MergedTreeCache(const SceneIndex& scene, uint64_t most_bytes,
                                 TreeArena::MayTake may_take)
    : scene_(scene),
      arena_(std::make_shared<TreeArena>(most_bytes, std::move(may_take))),
      entries_(scene.regions().size()) {}

std::shared_ptr<const MergedTree> MergedTreeCache::tree() const {
  const std::lock_guard lock(mutex_);
  return tree_;
}

void MergedTreeCache::update(std::span<const RegionVisits> visits, RegionFinder& regions) {
  const ScopedActivity activity(Activity::kLoading);
  std::unique_lock lock(mutex_);
  note(visits);
  const std::vector<uint32_t> due = claim_due(visits, regions);
  lock.unlock();
  for (const uint32_t region : due) expand(region, *regions.find(region));
  lock.lock();
  Members members = claim_rebuild();
  lock.unlock();
  if (!members.empty()) rebuild(std::move(members));
}

void MergedTreeCache::note(std::span<const RegionVisits> visits) {
  for (const auto [region, count] : visits) {
    Entry& entry = entries_[region];
    entry.visits += static_cast<float>(count);
    recent_visits_ += count;
    if (!entry.expansion) continue;
    rebuild_credit_ += count * (tree_ && tree_->has(region) ? kShareForBetterTop : 1);
  }
  if (recent_visits_ < kMostRecentVisits) return;
  for (Entry& entry : entries_) entry.visits /= 2;
  recent_visits_ /= 2;
  least_worth_ = 0;
}

// Claims the hottest of the regions just visited whose visits have paid for their expansion.
std::vector<uint32_t> MergedTreeCache::claim_due(std::span<const RegionVisits> visits,
                                                 RegionFinder& regions) {
  std::vector<uint32_t> due;
  const float bytes_per_visit =
      mix(kLeastBytesPerVisit, kMostBytesPerVisit, square(square(merged_share(visits))));
  const float least_worth = max(least_worth_, 1 / bytes_per_visit);
  for (const auto [region, count] : visits) {
    const Entry& entry = entries_[region];
    if (!entry.is_claimed && worth(region) >= least_worth && regions.find(region) != nullptr &&
        entry.visits * bytes_per_visit >= static_cast<float>(bytes_to_expand(region))) {
      due.push_back(region);
    }
  }
  std::ranges::stable_sort(due, std::greater(), [&](uint32_t region) { return worth(region); });
  size_t claimed = 0;
  for (uint64_t bytes = 0; claimed < due.size() && bytes < kBytesPerStep; ++claimed) {
    entries_[due[claimed]].is_claimed = true;
    bytes += bytes_to_expand(due[claimed]);
  }
  due.resize(claimed);
  return due;
}

float MergedTreeCache::merged_share(std::span<const RegionVisits> visits) const {
  uint64_t all = 1;
  uint64_t merged = 0;
  for (const auto [region, count] : visits) {
    all += count;
    if (entries_[region].is_claimed) merged += count;
  }
  return static_cast<float>(merged) / static_cast<float>(all);
}

// Counts the region's own bytes, and those of its prototypes that are not yet expanded.
uint64_t MergedTreeCache::bytes_to_expand(uint32_t region) const {
  uint64_t bytes = scene_.regions()[region].bytes;
  for (const uint32_t number : scene_.companions(region)) {
    const Asset& asset = scene_.assets()[number].asset;
    if (asset.kind != AssetKind::kPrototype) continue;
    const auto found = prototypes_.find(asset.key);
    if (found == prototypes_.end() || found->second.expired()) bytes += asset.bytes;
  }
  return bytes;
}

float MergedTreeCache::worth(uint32_t region) const {
  return entries_[region].visits / static_cast<float>(scene_.regions()[region].bytes + 1);
}

void MergedTreeCache::expand(uint32_t region, const ResidentRegion& resident) {
  Expansion::Prototypes prototypes;
  const bool has_prototypes =
      std::ranges::all_of(resident.geometry().instances, [&](const StoredInstance& instance) {
        std::shared_ptr<const Expansion>& expanded = prototypes[instance.prototype];
        if (!expanded) expanded = prototype(instance.prototype, resident);
        return expanded != nullptr;
      });
  std::shared_ptr<const Expansion> expansion;
  if (has_prototypes)
    expansion = Expansion::of_region(*arena_, scene_.map(), region, resident.geometry(),
                                     std::move(prototypes));

  const std::lock_guard lock(mutex_);
  if (expansion) {
    entries_[region].expansion = std::move(expansion);
    expanded_.push_back(region);
    expanded_bytes_ += scene_.regions()[region].bytes;
  } else {
    entries_[region].is_claimed = false;
    make_room_for(region);
  }
}

// Returns null if the arena has no room. Two threads may expand one prototype at once, and then the
// second throws its copy away.
std::shared_ptr<const Expansion> MergedTreeCache::prototype(AssetKey key,
                                                            const ResidentRegion& user) {
  std::unique_lock lock(mutex_);
  if (auto known = prototypes_[key].lock()) return known;
  lock.unlock();
  std::shared_ptr<const Expansion> made = Expansion::of_prototype(*arena_, user.prototype(key));
  lock.lock();
  if (auto known = prototypes_[key].lock()) return known;
  prototypes_[key] = made;
  return made;
}

// Evicts up to a quarter of the regions, if they are much colder than this one. Their memory is
// free only once the tree has been rebuilt, so until then nothing else is expanded.
void MergedTreeCache::make_room_for(uint32_t region) {
  if (least_worth_ == kInfinity) return;
  std::ranges::stable_sort(expanded_, std::greater(), [&](uint32_t held) { return worth(held); });
  const size_t before = expanded_.size();
  const size_t least_kept = max<size_t>(before - divide_up<size_t>(before, 4), 1);
  while (expanded_.size() > least_kept && worth(expanded_.back()) * kLoyalty < worth(region)) {
    entries_[expanded_.back()] = {};
    expanded_bytes_ -= scene_.regions()[expanded_.back()].bytes;
    expanded_.pop_back();
  }
  if (expanded_.size() < before) {
    least_worth_ = kInfinity;
    rebuild_credit_ += entries_[region].visits;
  } else {
    least_worth_ = max(least_worth_, 2 * worth(region));
  }
}

// Counts the branches beyond the minimum that each region has.
double MergedTreeCache::branches_to_share() const {
  return min(recent_visits_ / kVisitsPerBranch,
             static_cast<double>(expanded_bytes_) / kLeastBytesPerBranch);
}

// Every rebuild also goes through the whole map, at about a visit for each region.
double MergedTreeCache::price_of_rebuild() const {
  const auto least_branches = static_cast<double>(expanded_.size() * kLeastBranches);
  return (branches_to_share() + least_branches) * kPriceOfBranch +
         static_cast<double>(entries_.size());
}

// Returns no members unless the visits have paid for a new tree.
MergedTreeCache::Members MergedTreeCache::claim_rebuild() {
  if (is_rebuilding_ || expanded_.empty() || rebuild_credit_ < price_of_rebuild()) return {};
  is_rebuilding_ = true;
  double visits = 1;
  for (const uint32_t region : expanded_) visits += entries_[region].visits;
  const double branches_per_visit = branches_to_share() / visits;
  Members members;
  for (const uint32_t region : expanded_) {
    const Entry& entry = entries_[region];
    members.push_back({region, entry.expansion,
                       kLeastBranches + static_cast<uint32_t>(entry.visits * branches_per_visit)});
  }
  return members;
}

// If there is no room for the new top, the old tree goes too, which makes room for the next try.
// That try must be paid for many times over, so that an arena that is too small costs little time.
void MergedTreeCache::rebuild(Members members) {
  std::shared_ptr<const MergedTree> tree =
      MergedTree::build(scene_.map(), arena_, std::move(members));
  const std::lock_guard lock(mutex_);
  tree_.swap(tree);
  is_rebuilding_ = false;
  rebuild_credit_ = tree_ ? 0 : -kPenaltyForFailure * price_of_rebuild();
  least_worth_ = 0;
}

}  // namespace ferry
