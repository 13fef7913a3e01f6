#include "bake/split.h"

#include <algorithm>
#include <array>

namespace ferry {
namespace {

// The share of the centres at each end that a plane may not pass, and that does not count toward a
// cell's width. The more room, the coarser the grid that a plane snaps to, and the bigger the edit
// that it takes to move it.
constexpr double kLeastShare = 0.1;
// A plane may cut this share of the boxes. Copies compound from level to level.
constexpr double kMostStraddling = 0.1;

// The point in [low, high] of the coarsest power-of-two grid that has one. The grids are shifted by
// a third of a step, because modellers put floors and walls at round numbers. They are shifted up
// and down in turn, so that each holds the coarser ones and halves their cells.
float snap(float low, float high) {
  if (low == high) return low;
  for (int exponent = std::ilogb(max(std::abs(low), std::abs(high))) + 2;; --exponent) {
    const double step = std::ldexp(1.0, exponent);
    const double shift = exponent % 2 != 0 ? 1.0 / 3 : -1.0 / 3;
    const double point = (std::ceil(low / step - shift) + shift) * step;
    if (point <= high) return static_cast<float>(point);
  }
}

struct Candidate {
  int axis;
  float plane;
  int width;  // Its exponent alone, so that a small edit seldom changes which axis is widest.
};

Candidate candidate_on(int axis, std::span<const ItemPiece> sample) {
  std::array<float, Split::kSampleSize> storage;
  const std::span<float> centers(storage.data(), sample.size());
  std::ranges::transform(sample, centers.begin(),
                         [&](const ItemPiece& piece) { return piece.box.center()[axis]; });
  const auto count = static_cast<ptrdiff_t>(kLeastShare * static_cast<double>(centers.size()));
  std::ranges::nth_element(centers, centers.begin() + count);
  const float low = centers[count];
  std::nth_element(centers.begin() + count, centers.end() - 1 - count, centers.end());
  const float high = *(centers.end() - 1 - count);
  return {axis, snap(low, high), std::ilogb(max(high - low, 0x1p-126f))};
}

}  // namespace

void RankedPieces::drop_copies() {
  std::ranges::sort(entries_, {}, &Entry::rank);
  const auto are_copies = [](const Entry& a, const Entry& b) {
    if (a.rank == b.rank && a.box != b.box)
      throw BadInput("the scene gives one id to two meshes, or to two instances");
    return a.rank == b.rank;
  };
  entries_.erase(std::unique(entries_.begin(), entries_.end(), are_copies), entries_.end());
}

void RankedPieces::make_room() {
  if (entries_.size() < entries_.capacity()) return;
  drop_copies();
  entries_.reserve(entries_.size() + entries_.size() / 4 + 1);
}

std::vector<ItemPiece> RankedPieces::sorted() && {
  drop_copies();
  const std::vector<Entry> entries = std::move(entries_);
  std::vector<ItemPiece> pieces;
  pieces.reserve(entries.size());
  for (const Entry& entry : entries) {
    pieces.push_back({entry.box, entry.item, static_cast<uint32_t>(entry.rank)});
  }
  return pieces;
}

Split Split::choose(const Cell& cell, std::span<const ItemPiece> pieces) {
  FERRY_ASSERT(pieces.size() >= 2);
  const std::span<const ItemPiece> sample = pieces.first(min(pieces.size(), kSampleSize));
  std::array candidates = {candidate_on(0, sample), candidate_on(1, sample),
                           candidate_on(2, sample)};
  std::ranges::sort(candidates, {}, [](const Candidate& c) { return std::pair(-c.width, c.axis); });
  const Split by_centers(candidates[0].axis, candidates[0].plane, false, cell.overlaps);
  if (by_centers.has_sides_that_just_touch(sample)) return by_centers;
  // A groom gains nothing from copies, since the trees of curves do not clip. See
  // journal/curves.md.
  const bool is_groom =
      4 * std::ranges::count_if(sample, &ItemPiece::is_of_curve) > 3 * std::ssize(sample);
  for (const Candidate& candidate : candidates) {
    const Split split(candidate.axis, candidate.plane, true, cell.overlaps);
    if (!is_groom && split.separates(sample)) return split;
  }
  return by_centers;
}

// As the bricks of a volume do, which a plane would copy for nothing.
bool Split::has_sides_that_just_touch(std::span<const ItemPiece> sample) const {
  float end_of_lower = -kInfinity;
  float start_of_upper = kInfinity;
  for (const ItemPiece& piece : sample) {
    const Box& box = piece.box;
    if (box.lower[axis_] != std::floor(box.lower[axis_])) return false;
    if (sends(piece, 0)) {
      end_of_lower = max(end_of_lower, box.upper[axis_]);
    } else {
      start_of_upper = min(start_of_upper, box.lower[axis_]);
    }
  }
  return end_of_lower == start_of_upper;
}

bool Split::separates(std::span<const ItemPiece> sample) const {
  std::array<size_t, 2> counts{};
  for (const ItemPiece& piece : sample) {
    for (const int side : {0, 1}) counts[side] += sends(piece, side) ? 1 : 0;
  }
  const auto straddling = static_cast<double>(counts[0] + counts[1] - sample.size());
  return max(counts[0], counts[1]) < sample.size() &&
         straddling <= kMostStraddling * static_cast<double>(sample.size());
}

std::vector<ItemPiece> Split::child(std::span<const ItemPiece> pieces, int side) const {
  const auto count = static_cast<size_t>(
      std::ranges::count_if(pieces, [&](const ItemPiece& piece) { return sends(piece, side); }));
  std::vector<ItemPiece> kept(count);
  // The order is random, so a branch here would be mispredicted half the time.
  for (size_t from = 0, to = 0; to < count; ++from) {
    kept[to] = pieces[from];
    to += sends(pieces[from], side) ? 1 : 0;
  }
  for (ItemPiece& piece : kept) piece.box = clip(piece.box, side);
  return kept;
}

}  // namespace ferry
