#pragma once

#include "render/frame.h"
#include "render/shade/landing.h"
#include "worker/reuse/cast_table.h"

namespace ferry {

// Keeps one tracer's random walks whole. A walk meets no light and gives none until it comes out,
// so its first ray decides its last. A later frame goes straight from one to the other, and neither
// casts nor shades the steps between. A walk is kept if it ends on the tracer that began it.
class WalkMemo {
 public:
  // With no table, every step is taken.
  WalkMemo(CastTable* table, uint32_t job, const Frame& frame)
      : table_(table), job_(job), grid_(std::bit_cast<uint64_t>(double{frame.grid.spacing})) {}

  static bool begins_a_walk(const PathRay& path) {
    return path.role == PathRay::Role::kWalk && path.walk.step == 1 &&
           path.walk.leg != WalkState::Leg::kReturn;
  }
  // For a landing that has been shaded.
  static bool ends_a_walk(const Landing& landing) {
    const std::optional<PathRay>& next = landing.scatter.next;
    return landing.path->role == PathRay::Role::kWalk &&
           !(next && next->role == PathRay::Role::kWalk);
  }

  // Returns the walk's last ray if that is known, or else `first`.
  PathRay begin(const PathRay& first);
  void end(const PathRay& last);

  size_t memory() const { return allocated_bytes(begun_, record_); }

 private:
  struct Begun {
    RayKey key;
    uint16_t bounce = 0;
    Caught caught = Caught::kNo;
    uint64_t fingerprint = 0;
  };

  Begun& entry_for(const PathRay& path);

  CastTable* const table_;
  const uint32_t job_;
  const uint64_t grid_;       // Lights that are far away can change it, and clearances with it.
  std::vector<Begun> begun_;  // A walk that loses its entry to another is not kept.
  Bytes record_;
};

}  // namespace ferry
