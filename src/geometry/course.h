#pragma once

#include <functional>
#include <vector>

#include "base/math/elementary.h"
#include "base/math/transform.h"
#include "geometry/motion.h"

namespace ferry {

// How a transform changes over one span. It turns evenly about a pivot that travels evenly, and
// stretches evenly. So a wheel, a fan's blade and a thrown plate are each followed exactly.
struct PoseChange {
  static constexpr Matrix3f kNoGrowth{{}, {}, {}};

  // It turns the shorter way, about the transform's own zero.
  static PoseChange between(const Transform& from, const Transform& to, TimeSpan span);
  // Moves the pivot so that the zero has gone this far at that weight, as nearly as it can.
  void pass_through(Vec3d shift, double weight);

  // The same change for a transform whose zero is at this point of the object. It is exact at the
  // ends, and in between unless it both turns and stretches.
  PoseChange about(Vec3d point, const Matrix3d& from) const;

  // What the turn up to that weight adds to a vector.
  template <typename T>
  Matrix3<T> swing(T weight) const {
    const elementary::SinCos<T> half = elementary::sin_cos_turns(T(turns) * weight / 2);
    const Vec3<T> a = Vec3<T>{axis.x, axis.y, axis.z} * half.sin;
    const auto of = [&](Vec3<T> crossed) {
      return (crossed * half.cos + cross(a, crossed)) * T(2);
    };
    return {of({0, a.z, -a.y}), of({-a.z, 0, a.x}), of({a.y, -a.x, 0})};
  }
  Transform applied_to(const Transform& from, double weight) const;
  // A bound on how far the zero goes, with the pivot and around it.
  double most_shift() const { return length(travel) + length(arm) * turns * 2 * kPi; }
  // A bound on the length that the stretch adds to a unit vector.
  double most_growth() const;
  bool is_sound() const;

  Matrix3f growth = kNoGrowth;  // What the stretch adds to a vector, in the object's space.
  Vec3f axis;                   // Of unit length, unless it does not turn.
  float turns = 0;              // From zero to a half.
  Vec3f travel;                 // Of the pivot.
  Vec3f arm;                    // From the pivot to the transform's zero, as the span begins.
  TimeSpan span;
};
static_assert(sizeof(PoseChange) == 80);

// The identity, and that share of a matrix.
template <typename T>
Matrix3<T> one_plus(const Matrix3<T>& more, T share = 1) {
  const Matrix3<T> one;
  return {one.x + more.x * share, one.y + more.y * share, one.z + more.z * share};
}

// The rate of a transform that stands still.
inline constexpr Transform kNoRate{{{}, {}, {}}, {}};

// A transform for as long as the shutter is open.
class Course {
 public:
  // One between each two keys that are kept shows where the pivot is.
  static constexpr size_t kMostKeys = 2 * kMaxMotionKeys - 1;

  static bool may_have(size_t keys) {
    return keys > 0 && (keys <= kMaxMotionKeys || (keys <= kMostKeys && keys % 2 == 1));
  }

  struct Leg {
    // A bound on the angle by which any direction or normal turns.
    double most_tilt() const;

    Transform from;
    PoseChange change;
  };

  Course() = default;
  Course(const Transform& still) : start_(still) {}  // NOLINT(google-explicit-constructor)
  // It keeps as few of the keys as stay close to them all. `may_have` must allow their number.
  explicit Course(std::span<const Transform> keys);

  // For motion vectors alone. It goes straight on from its start, at the pace of `rate_at_start`.
  static Course drifting(const Transform& start, const Transform& rate);

  bool moves() const { return !legs_.empty(); }
  bool drifts() const { return drifts_; }
  const Transform& start() const { return start_; }
  // One for each span. There are none if it stands still.
  std::span<const Leg> legs() const { return legs_; }
  Transform at(double time) const;
  // What the whole shutter would add to the transform, at the pace that it starts with.
  Transform rate_at_start() const;

  bool is_animated = false;  // Whether it, or what it places, may differ in another frame.

 private:
  Transform start_;
  std::vector<Leg> legs_;
  bool drifts_ = false;
};

// Holds a box of the object's space all along a leg.
struct SweptBox {
  // The lower and upper corners of some shape under a transform.
  using Extent = std::function<std::pair<Vec3d, Vec3d>(const Transform&)>;

  // Given the extent of a shape within the box, it holds only that.
  SweptBox(const Course::Leg& leg, const Box& box, const Extent& extent = {});

  // At the two ends. Their blend holds it in between.
  std::array<Vec3d, 2> lower;
  std::array<Vec3d, 2> upper;
  double reach = 0;  // No point of it is ever farther from the transform's zero.
};

}  // namespace ferry
