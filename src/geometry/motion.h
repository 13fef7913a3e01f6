#pragma once

#include <span>

#include "base/math/box.h"

// Whatever moves has *keys*: its values at evenly spaced times, from the opening of the shutter
// that the scene was baked with, at time 0, to its closing, at 1. One key stands still. A ray's
// time is a pure function of its RayKey (Frame::time_of), so it never travels, and all the rays of
// a sample share it. It is always below 1. See journal/motion-blur.md.
namespace ferry {

inline constexpr uint32_t kMaxMotionKeys = 65;

// The one formula for a value between two keys, of floats, vectors or SIMD lanes. Equal keys give
// that value. For a weight below 1 the rounded result is monotone in the weight and lies between
// the keys, so any box that holds both holds every blend, with no slack.
template <typename T, typename Weight>
constexpr T blend(T from, T to, Weight weight) {
  return from + (to - from) * weight;
}

// Where a time falls among some keys.
struct KeyPair {
  static KeyPair at(float time, uint32_t key_count) {
    const float place = clamp(time, 0.0f, kOneMinusEpsilon) * static_cast<float>(key_count - 1);
    const uint32_t from = whole_part(place);
    return {from, min(from + 1, key_count - 1), place - to_float(from)};
  }

  uint32_t from;
  uint32_t to;
  float weight;  // Of `to`. It is below 1.
};

constexpr double time_of_key(size_t key, size_t key_count) {
  return key_count > 1 ? static_cast<double>(key) / static_cast<double>(key_count - 1) : 0;
}

// The time between two neighbouring keys. A triangle or an instance that moves is baked as one item
// for each of its spans, so every item has two keys and one size.
struct TimeSpan {
  bool moves() const { return count != 0; }
  bool is_sound() const { return count < kMaxMotionKeys && number < max<uint16_t>(count, 1); }
  bool holds(float time) const { return KeyPair::at(time, count + 1U).from == number; }
  float weight(float time) const { return KeyPair::at(time, count + 1U).weight; }
  bool touches(TimeSpan other) const {
    return number * other.count <= (other.number + 1) * count &&
           other.number * count <= (number + 1) * other.count;
  }
  friend auto operator<=>(const TimeSpan&, const TimeSpan&) = default;

  uint16_t count = 0;  // Into how many the shutter is cut. With none, this is all of it.
  uint16_t number = 0;
};

// The bounds of something at the two ends of its span. Their blend holds it in between.
struct MovingBox {
  Box at(float weight) const {
    return {blend(from.lower, to.lower, weight), blend(from.upper, to.upper, weight)};
  }
  Box swept() const { return {min(from.lower, to.lower), max(from.upper, to.upper)}; }

  Box from;
  Box to;
};

}  // namespace ferry
