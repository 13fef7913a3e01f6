#pragma once

#include "base/math/elementary.h"
#include "base/math/transform.h"
#include "base/sampling/random.h"

namespace ferry::harbor {

// Where a thing stands. In metres, with y up; a thing faces +z, and a vessel's bow points along +x.
struct Frame {
  Matrix3f axes;
  Vec3f origin;

  static Frame at(Vec3f origin) { return {{}, origin}; }
  // Upright, with x toward `target`.
  static Frame toward(Vec3f origin, Vec3f target) {
    const Vec3f x = normalize(Vec3f{target.x - origin.x, 0, target.z - origin.z});
    return {{x, {0, 1, 0}, {-x.z, 0, x.x}}, origin};
  }

  Vec3f point(Vec3f local) const { return axes * local + origin; }

  Frame moved(Vec3f offset) const { return {axes, point(offset)}; }
  Frame scaled(float s) const { return {{axes.x * s, axes.y * s, axes.z * s}, origin}; }
  // About y, counter-clockwise from above.
  Frame turned(float turns) const {
    const auto [s, c] = elementary::sin_cos_turns(turns);
    return {axes * Matrix3f{{c, 0, -s}, {0, 1, 0}, {s, 0, c}}, origin};
  }
  // About x, from y toward z.
  Frame rolled(float turns) const {
    const auto [s, c] = elementary::sin_cos_turns(turns);
    return {axes * Matrix3f{{1, 0, 0}, {0, c, s}, {0, -s, c}}, origin};
  }
  // About z, from x toward y.
  Frame leaned(float turns) const {
    const auto [s, c] = elementary::sin_cos_turns(turns);
    return {axes * Matrix3f{{c, s, 0}, {-s, c, 0}, {0, 0, 1}}, origin};
  }
  // From the left end of one wall of a rectangle to that of the next, going counter-clockwise.
  Frame around_corner(float wall_length) const { return moved({wall_length, 0, 0}).turned(0.25f); }
};

inline float sine(float turns) { return elementary::sin_cos_turns(turns).sin; }
inline float cosine(float turns) { return elementary::sin_cos_turns(turns).cos; }

// In the outer half of the unit ball.
inline Vec3f random_in_ball(Random& random) {
  const Frame frame = Frame{}.turned(random.uniform());
  const float y = random.uniform(-1, 1);
  return frame.point({safe_sqrt(1 - y * y), y, 0}) * std::sqrt(random.uniform(0.3f, 1));
}

}  // namespace ferry::harbor
