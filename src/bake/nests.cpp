#include "bake/nests.h"

#include <algorithm>

#include "bake/bake_budget.h"
#include "bake/placings.h"
#include "base/error.h"

namespace ferry {
namespace {

constexpr uint64_t kMostInRun = 256;
constexpr size_t kMostLanes = 16;

Box loosened(const Box& box) {
  const Vec3f slack = Vec3f{1, 1, 1} * (max_component(box.upper - box.lower) * 0x1p-8f);
  return {box.lower - slack, box.upper + slack};
}

}  // namespace

Instance as_member(Instance instance) {
  instance.bounds = loosened(instance.bounds);
  return instance;
}

MovingInstance as_member(MovingInstance instance) {
  MovingBox& bounds = instance.motion.bounds;
  bounds = {loosened(bounds.from), loosened(bounds.to)};
  instance.bounds = bounds.swept();
  return instance;
}

void Nests::add(const UnplacedInstance& member) {
  auto& [runs, shares] = nests_[member.nest];
  const uint64_t number = spool_.size() / sizeof(member);
  spool_.add(bytes_of(std::span(&member, 1)));
  if (runs.empty() || runs.back().first + runs.back().count != number ||
      runs.back().count == kMostInRun) {
    runs.push_back({number, 0});
  }
  ++runs.back().count;

  Share& share = shares[member.prototype];
  ++share.spans;
  if (member.change.span.number == 0) ++share.instances;
  member.for_each_transform(
      [&](const Transform& one) { share.least_scale = min(share.least_scale, scale_of(one)); });
}

std::vector<AssetKey> Nests::innermost_first() const {
  std::vector<AssetKey> order;
  std::map<AssetKey, uint32_t> levels;
  // It returns how many levels of instances the prototype holds.
  const std::function<uint32_t(AssetKey, uint32_t)> visit = [&](AssetKey key, uint32_t above) {
    if (!nests_.contains(key)) return 0U;
    const auto known = levels.find(key);
    if (above + (known != levels.end() ? known->second : 1) > kMaxInstanceDepth)
      throw BadInput("{}: instances are nested more than {} deep", place_of(key),
                     kMaxInstanceDepth);
    if (known != levels.end()) return known->second;
    uint32_t below = 0;
    for (const auto& [inner, share] : shares_of(key)) below = max(below, visit(inner, above + 1));
    order.push_back(key);
    return levels[key] = below + 1;
  };
  for (const auto& [key, nest] : nests_) visit(key, 1);
  return order;
}

std::vector<UnplacedInstance> Nests::read(Run run) const {
  return spool_.read<UnplacedInstance>(run.first * sizeof(UnplacedInstance), run.count);
}

std::string Nests::place_of(AssetKey nest) const {
  return read({nests_.at(nest).runs[0].first, 1})[0].place.data();
}

void Nests::for_each_run(AssetKey nest, const TakeRun& take) const {
  std::vector<Run> runs = nests_.at(nest).runs;
  std::ranges::sort(runs, {}, [](Run run) { return scramble(run.first); });
  for_each_index(runs.size(), min(runs.size(), kMostLanes),
                 [&](size_t index) { take(read(runs[index])); });
}

}  // namespace ferry
