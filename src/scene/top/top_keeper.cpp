#include "scene/top/top_keeper.h"

#include <algorithm>

#include "base/system/activity.h"

namespace ferry {
namespace {

// Prices are in detours; journal/one-tree.md derives them. To build a node costs this many.
constexpr double kPriceOfNode = 60;
// Any visit pays this much towards a top that suits the recent visits better.
constexpr double kCreditOfVisit = 0.01;
// One that the top did not foresee pays more, since the view has moved. That is any past this many
// times its region's share.
constexpr double kCreditOfSurprise = 0.3;
constexpr double kSurprising = 2;
// All counts of visits are halved whenever they add up to this, which also bounds the top's size.
constexpr uint64_t kMostRecentVisits = 8'000'000;
// So many rays are kept, of about the last so many that casters have told of.
constexpr uint64_t kKeptRays = 1024;
constexpr uint64_t kRecentRays = 4096;
// A region with fewer is left to the map.
constexpr uint32_t kLeastVisits = 16;
// The top has one branch for this many recent visits, and a few more for each region.
constexpr double kVisitsPerBranch = 200;
constexpr uint32_t kLeastBranches = 8;
// It has at most one for so many bytes of its regions, and for so many of memory.
constexpr double kRegionBytesPerBranch = 1024;
constexpr uint64_t kMemoryPerBranch = 8192;
// A region also brings with it the pieces of the map that lie beside its own.
constexpr uint64_t kMemoryPerRegion = 16 * kMemoryPerBranch;
constexpr uint64_t kMemoryPerLeaf = 100 * sizeof(TopLeaf);

std::vector<TreeTop::Choice> choose(const SceneIndex& scene, std::span<const RegionVisits> hottest,
                                    RegionFinder& regions, uint64_t memory) {
  std::vector<TreeTop::Choice> choices;
  double visits = 0;
  double bytes = 0;
  for (const auto [site, count] : hottest) {
    if (choices.size() > memory / kMemoryPerRegion) break;
    const ResidentRegion* resident = regions.find(site);
    if (resident == nullptr) continue;
    choices.push_back({site, resident, count});
    visits += count;
    bytes += static_cast<double>(scene.regions()[site].bytes);
  }
  const double branches = std::min({visits / kVisitsPerBranch, bytes / kRegionBytesPerBranch,
                                    static_cast<double>(memory) / kMemoryPerBranch});
  for (TreeTop::Choice& choice : choices)
    choice.branches = kLeastBranches + static_cast<uint32_t>(choice.branches * branches / visits);
  return choices;
}

}  // namespace

std::shared_ptr<const TreeTop> TopKeeper::top() const {
  const std::lock_guard lock(mutex_);
  return top_;
}

void TopKeeper::drop() {
  const std::lock_guard lock(mutex_);
  top_ = nullptr;
}

void TopKeeper::update(std::span<const RegionVisits> visits, const Traffic& traffic,
                       RegionFinder& regions, uint64_t memory) {
  std::unique_lock lock(mutex_);
  note(visits, traffic);
  if (is_building_ || credit_ < price()) return;
  const ScopedActivity activity(Activity::kLoading);
  is_building_ = true;
  std::vector<RegionVisits> candidates = hottest();
  const std::vector<RaySegment> rays = rays_;
  foresee_recent_visits();
  lock.unlock();

  std::ranges::stable_sort(candidates, std::greater(), &RegionVisits::count);
  auto top = std::make_shared<const TreeTop>(
      scene_.map(), choose(scene_, candidates, regions, memory), memory / kMemoryPerLeaf, rays);

  lock.lock();
  top_.swap(top);
  credit_ = 0;
  is_building_ = false;
}

void TopKeeper::note(std::span<const RegionVisits> visits, const Traffic& traffic) {
  for (const RaySegment& ray : traffic.rays) {
    ++rays_seen_;
    const uint64_t place = scramble(rays_seen_) % min(rays_seen_, kRecentRays);
    if (rays_.size() < kKeptRays) {
      rays_.push_back(ray);
    } else if (place < kKeptRays) {
      rays_[place] = ray;
    }
  }
  credit_ += static_cast<double>(traffic.detours);
  for (const RegionVisits& each : visits) visits_since_ += each.count;
  for (const auto [region, count] : visits) {
    Visits& own = visits_[region];
    own.recent += count;
    own.since += static_cast<float>(count);
    recent_visits_ += count;
    const bool surprises = own.since > kSurprising * own.foreseen * visits_since_;
    credit_ += count * (surprises ? kCreditOfSurprise : kCreditOfVisit);
  }
  if (recent_visits_ < kMostRecentVisits) return;
  for (Visits& each : visits_) each.recent /= 2;
  recent_visits_ /= 2;
}

void TopKeeper::foresee_recent_visits() {
  const auto all = static_cast<float>(max<uint64_t>(recent_visits_, 1));
  for (Visits& each : visits_) each = {each.recent, static_cast<float>(each.recent) / all};
  visits_since_ = 0;
}

// The next top is taken to be as large as the last. A build also goes through the whole map.
double TopKeeper::price() const {
  const size_t nodes = top_ ? top_->nodes().size() : 0;
  return static_cast<double>(nodes) * kPriceOfNode + static_cast<double>(visits_.size());
}

std::vector<RegionVisits> TopKeeper::hottest() const {
  std::vector<RegionVisits> found;
  for (uint32_t region = 0; region < visits_.size(); ++region) {
    if (const uint32_t count = visits_[region].recent; count >= kLeastVisits)
      found.push_back({region, count});
  }
  return found;
}

}  // namespace ferry
