#include "render/cast/beams.h"

#include <algorithm>

namespace ferry {
namespace {

constexpr size_t kLeastRays = 32;
// How far a direction may be from the first, on any axis. It is six pixels of a 4K frame.
constexpr float kSpread = 0.002f;
// A beam does not know where its rays will end, so it opens no more nodes once it has so many.
constexpr size_t kMostListed = 14;
constexpr size_t kMostPending = 48;
// These two are for all the beams of one search.
constexpr size_t kMostNodes = 96;
constexpr size_t kMostLeaves = 64;
// The last lane of a node leads to the next.
constexpr size_t kListedPerNode = TopNode::kWidth - 1;

// Widens the first ray's test of a box until it passes whatever those of the next rays do, and
// returns how many it covers. SlabRay::cross is monotone in both scales.
size_t widen(SlabRay& beam, std::span<const Cast> casts) {
  const Ray& first = casts[0].ray;
  const Float4 along = to_lanes(first.direction);
  Float4 shortest = abs4(along), longest = shortest;
  size_t count = 1;
  for (; count < casts.size() && casts[count].ray.origin == first.origin; ++count) {
    const Float4 own = to_lanes(casts[count].ray.direction);
    const Float4 is_apart = _mm_cmpnle_ps(abs4(own - along), _mm_set1_ps(kSpread));
    if (_mm_movemask_ps(_mm_or_ps(is_apart, _mm_xor_ps(own, along))) != 0) break;
    shortest = _mm_min_ps(shortest, abs4(own));
    longest = _mm_max_ps(longest, abs4(own));
  }
  const auto ray_of = [&](Float4 size) {
    const Float4 direction = _mm_or_ps(size, _mm_xor_ps(along, abs4(along)));
    return SlabRay({first.origin, {direction[0], direction[1], direction[2]}});
  };
  beam = ray_of(longest);
  beam.far_scale = ray_of(shortest).far_scale;
  // A longer direction could round a distance that is just behind the origin to zero.
  return greatest(longest)[0] <= 1.5f ? count : 1;
}

}  // namespace

void Beams::clear(OpenTrees& trees) {
  nodes_.clear();
  leaves_.clear();
  nodes_.reserve(kMostNodes);
  leaves_.reserve(kMostLeaves);
  trees[TreeLink::kBeams].open(nodes_.data(), leaves_.data());
}

Beams::Start Beams::start_of(std::span<const Cast> casts, OpenTrees& trees) {
  const TreeLink root = trees.root(SceneMap::kWorld);
  if (casts.size() < kLeastRays || root.tree != TreeLink::kTop) return {root, casts.size()};
  if (casts[kLeastRays - 1].ray.origin != casts[0].ray.origin) return {root, kLeastRays / 2};
  const size_t count = widen(beam_, casts);
  if (count < kLeastRays) return {root, count};
  walk(root, trees);
  if (listed_.size() >= (kMostNodes - nodes_.size()) * kListedPerNode) return {root, casts.size()};
  return {chain(), count};
}

void Beams::walk(TreeLink root, OpenTrees& trees) {
  pending_.clear();
  listed_.clear();
  open(root, trees);
  while (!pending_.empty() && pending_.size() < kMostPending && listed_.size() < kMostListed) {
    Met nearest = pending_.back();
    pending_.pop_back();
    if (open(nearest.branch.to, trees)) continue;
    if (listed_.size() < kListedPerNode) nearest.branch.to = unpacked(nearest.branch.to, trees);
    listed_.push_back(nearest);
  }
  listed_.insert(listed_.end(), pending_.rbegin(), pending_.rend());
}

// False if it is no node, or one that each ray must open for itself.
bool Beams::open(TreeLink to, OpenTrees& trees) {
  if (to.tree >= TreeLink::kFirstMember) trees.open_member(to.tree);
  const OpenTree::Records& records = trees[to.tree].records_of(to.link);
  if (records.step == Step::kTopNode) {
    const auto& node = records.at<TopNode>(to.link);
    const auto [near, far] = cross_boxes(beam_, 0, kInfinity, [&](int axis, size_t side) {
      return _mm256_load_ps(node.planes[axis][side].data());
    });
    for (const int lane : Bits(less_equal(near, far))) meet({node.child(lane), near[lane]});
    return true;
  }
  if (records.step != Step::kNode) return false;
  const auto& node = records.at<BvhNode>(to.link);
  const CrossedChildren crossed = cross_children(node, beam_, kInfinity);
  for (const int lane : Bits(crossed.mask()))
    meet({{node.box(lane), {crossed.link(lane), to.tree}}, crossed.entries[lane]});
  return true;
}

void Beams::meet(const Met& met) {
  pending_.push_back(met);
  size_t place = pending_.size() - 1;
  for (; place > 0 && pending_[place - 1].entry < met.entry; --place)
    pending_[place] = pending_[place - 1];
  pending_[place] = met;
}

TreeLink Beams::unpacked(TreeLink to, OpenTrees& trees) {
  const OpenTree::Records& records = trees[to.tree].records_of(to.link);
  if (records.step != Step::kTriangleWords || leaves_.size() == kMostLeaves) return to;
  leaves_.push_back(TopLeaf::of(to, &records.at<uint32_t>(to.link)));
  return {BvhLink::to(static_cast<uint32_t>(leaves_.size() - 1), to.link.count()),
          TreeLink::kBeams};
}

TreeLink Beams::chain() {
  const auto next_node = [&] {
    return TreeLink{BvhLink::to(static_cast<uint32_t>(nodes_.size()), 0), TreeLink::kBeams};
  };
  const TreeLink first = next_node();
  for (std::span<const Met> rest = listed_;;) {
    TopNode& node = nodes_.emplace_back();
    const size_t count = min(rest.size(), kListedPerNode);
    for (size_t lane = 0; lane < count; ++lane)
      node.set_child(static_cast<int>(lane), rest[lane].branch);
    node.keep_order(beam_);
    rest = rest.subspan(count);
    if (rest.empty()) return first;
    const float entry = std::ranges::min(rest, {}, &Met::entry).entry;
    node.set_child(kListedPerNode, {all_beyond(entry), next_node()});
  }
}

// Half of space, which every ray of the beam enters at this distance or a little before.
Box Beams::all_beyond(float distance) const {
  const Float4 scales = abs4(beam_.far_scale);
  const int axis = std::countr_zero(_mm_movemask_ps(_mm_cmpeq_ps(scales, least(scales))) | 4U);
  const float origin = beam_.origin[axis], scale = beam_.far_scale[axis];
  const float plane = origin + 0.999f * distance / scale;
  Box box = Box::everything();
  if ((plane - origin) * scale <= distance) (scale > 0 ? box.lower : box.upper)[axis] = plane;
  return box;
}

}  // namespace ferry
