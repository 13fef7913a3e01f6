#pragma once

#include <span>
#include <vector>

#include "base/error.h"
#include "base/hash.h"
#include "base/math/box.h"

// The rule that grows the k-d tree. It looks only at a cell's lowest-ranked items, which can be
// found without holding the cell, so it gives the same tree in memory and on disk. See
// journal/partition.md.
namespace ferry {

// The part of an item's box that lies in one cell.
struct ItemPiece {
  bool is_of_curve() const { return lot % 2 == 1; }

  Box box;
  uint32_t item;  // The caller's.
  uint32_t lot;   // The low bits of the item's rank, which break ties.
};

struct Cell {
  // Only two items with the same centre and the same lot need this many.
  static constexpr uint32_t kMaxOverlaps = 200;

  Box bounds = Box::everything();
  // The splits above it that did not clip. The others are not counted, so that a cell is the same
  // whichever way its planes were come by.
  uint32_t overlaps = 0;
};

// Gathers a cell's pieces in any order, and hands them over by rank.
class RankedPieces {
 public:
  explicit RankedPieces(size_t expected) { entries_.reserve(expected); }

  void add(const Box& box, uint64_t rank) {
    entries_.push_back({rank, box, static_cast<uint32_t>(entries_.size())});
  }
  // If as many have come as were expected, it drops the copies before it takes more memory.
  void make_room();
  // Items are numbered in the order of adding, unless room was made. Of copies, only one is kept.
  // Throws BadInput if two that differ have one rank, and so one id.
  std::vector<ItemPiece> sorted() &&;

 private:
  struct Entry {
    uint64_t rank;
    Box box;
    uint32_t item;
  };

  void drop_copies();

  std::vector<Entry> entries_;
};

// Divides a cell into sides 0 and 1.
class Split {
 public:
  static constexpr size_t kSampleSize = 512;

  // `pieces` are by rank: all of the cell's, which are at least two, or the first kSampleSize or
  // more of them.
  static Split choose(const Cell& cell, std::span<const ItemPiece> pieces);

  // True for one side, or for both.
  bool sends(const ItemPiece& piece, int side) const {
    if (clips_) {
      const bool above = piece.box.upper[axis_] > plane_;
      return side == 1 ? above : !above || piece.box.lower[axis_] < plane_;
    }
    const float center = piece.box.center()[axis_];
    const bool above =
        center == plane_ ? (hash_of(piece.lot, overlaps_) & 1) != 0 : center > plane_;
    return above == (side == 1);
  }

  Box clip(Box box, int side) const {
    if (clips_ && side == 0) box.upper[axis_] = min(box.upper[axis_], plane_);
    if (clips_ && side == 1) box.lower[axis_] = max(box.lower[axis_], plane_);
    return box;
  }

  // False only if no piece that lies within the box is sent to that side.
  bool may_send(const Box& box, int side) const {
    return side == 1 ? box.upper[axis_] >= plane_ : box.lower[axis_] <= plane_;
  }
  uint64_t hash() const {
    return hash_of(axis_, std::bit_cast<uint32_t>(plane_), clips_, clips_ ? 0 : overlaps_);
  }

  Cell child(const Cell& cell, int side) const {
    return {clip(cell.bounds, side), cell.overlaps + (clips_ ? 0 : 1)};
  }
  // Keeps their order.
  std::vector<ItemPiece> child(std::span<const ItemPiece> pieces, int side) const;

 private:
  Split(int axis, float plane, bool clips, uint32_t overlaps)
      : axis_(axis), plane_(plane), clips_(clips), overlaps_(overlaps) {}

  bool separates(std::span<const ItemPiece> sample) const;
  bool has_sides_that_just_touch(std::span<const ItemPiece> sample) const;

  int axis_;
  float plane_;
  // Where any plane would cut too many boxes, items go whole to the side of their centre instead,
  // and the two sides overlap.
  bool clips_;
  uint32_t overlaps_;
};

}  // namespace ferry
