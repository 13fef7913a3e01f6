#include "bake/cell_tree.h"

#include "bake/partition.h"

namespace ferry {
namespace {

// Bounds a sample's count from its mean, or the mean from the count. It is eight standard
// deviations above, and fails less than once in 10^13 times.
double surely_above(double count, double share) {
  return count + 8 * std::sqrt(count * (1 - share)) + 40 * (1 - share);
}

}  // namespace

RankSample::RankSample(const Cell& cell, uint64_t items, uint64_t count, uint64_t out_of)
    : cell_(cell),
      share_(min(1.0, static_cast<double>(count) / static_cast<double>(out_of))),
      last_rank_(count < out_of ? ~uint64_t{0} / out_of * count : ~uint64_t{0}),
      pieces_(static_cast<size_t>(surely_above(static_cast<double>(items) * share_, share_))) {}

CellTree::CellTree(RankSample& sample, uint64_t ample_items, uint64_t region_size,
                   uint32_t most_levels)
    : root_(sample.cell_), share_(sample.share_) {
  const double of_a_region = static_cast<double>(most_region_items(region_size)) * share_;
  least_sample_ =
      max(surely_above(of_a_region, share_) + 1, static_cast<double>(ample_items) * share_);
  if (share_ < 1) least_sample_ = max<double>(least_sample_, Split::kSampleSize);
  grow(root_, std::move(sample.pieces_).sorted(), most_levels);
}

CellTree::Branch CellTree::branch_over(const Box& box) const {
  Branch branch;
  add_to_branch(box, 0, branch);
  return branch;
}

// A split that has the whole box on one side changes nothing, and is left out of the hash.
void CellTree::add_to_branch(const Box& box, size_t node, Branch& branch) const {
  const auto& [split, next] = nodes_[node];
  if (!split) {
    branch.leaves.push_back(next[0]);
    branch.hash = hash_of(branch.hash);
    return;
  }
  if (split->may_send(box, 0) && split->may_send(box, 1))
    branch.hash = hash_of(branch.hash, split->hash());
  for (const int side : {0, 1}) {
    if (split->may_send(box, side)) add_to_branch(box, next[side], branch);
  }
}

size_t CellTree::grow(const Cell& cell, std::span<const ItemPiece> sample, uint32_t levels) {
  const size_t node = nodes_.size();
  const auto count = static_cast<double>(sample.size());
  if (count < least_sample_ || levels == 0 || cell.overlaps >= Cell::kMaxOverlaps) {
    nodes_.push_back({std::nullopt, {leaves_.size()}});
    leaves_.push_back({cell, static_cast<uint64_t>(surely_above(count, share_) / share_)});
    return node;
  }
  const Split split = Split::choose(cell, sample);
  nodes_.push_back({split, {}});
  for (const int side : {0, 1}) {
    const size_t below = grow(split.child(cell, side), split.child(sample, side), levels - 1);
    nodes_[node].next[side] = below;
  }
  return node;
}

}  // namespace ferry
