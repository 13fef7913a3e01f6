#pragma once

#include <concepts>

#include "base/math/rgb.h"
#include "base/math/transform.h"
#include "base/math/wide.h"

// Vectors and colours of wide numbers, and the ways into and out of their lanes.
namespace ferry {

using WideVec2 = Vec2<Floats>;
using WideVec3 = Vec3<Floats>;
using WideRgb = RgbOf<Floats>;

template <typename T>
using PerLane = std::array<T, kLaneCount>;

// The same in every lane.
inline WideVec2 widen(Vec2f v) { return {v.x, v.y}; }
inline WideVec3 widen(Vec3f v) { return {v.x, v.y, v.z}; }
inline Vec3<Doubles> widen(Vec3d v) { return {v.x, v.y, v.z}; }
inline Matrix3<Floats> widen(const Matrix3f& m) { return {widen(m.x), widen(m.y), widen(m.z)}; }
inline WideRgb widen(Rgb c) { return {c.r, c.g, c.b}; }

inline Vec2f in_lane(const WideVec2& v, int lane) { return {v.x[lane], v.y[lane]}; }
inline Vec3f in_lane(const WideVec3& v, int lane) { return {v.x[lane], v.y[lane], v.z[lane]}; }
inline Vec3d in_lane(const Vec3<Doubles>& v, int lane) { return {v.x[lane], v.y[lane], v.z[lane]}; }
inline Rgb in_lane(const WideRgb& c, int lane) { return {c.r[lane], c.g[lane], c.b[lane]}; }

inline WideVec2 select(Mask mask, const WideVec2& a, const WideVec2& b) {
  return {select(mask, a.x, b.x), select(mask, a.y, b.y)};
}
template <typename T>
Vec3<T> select(Mask mask, const Vec3<T>& a, const Vec3<T>& b) {
  return {select(mask, a.x, b.x), select(mask, a.y, b.y), select(mask, a.z, b.z)};
}
inline WideRgb select(Mask mask, const WideRgb& a, const WideRgb& b) {
  return {select(mask, a.r, b.r), select(mask, a.g, b.g), select(mask, a.b, b.b)};
}

// Eight values, one in each lane.
Mask side_by_side(std::same_as<bool> auto... v) {
  return Mask(_mm256_castsi256_ps(_mm256_setr_epi32(-int{v}...)));
}
Words side_by_side(std::same_as<uint32_t> auto... v) { return Words(Words::Native{v...}); }
Words side_by_side(std::same_as<uint16_t> auto... v) { return Words(Words::Native{v...}); }
Floats side_by_side(std::same_as<float> auto... v) { return Floats(__m256{v...}); }
inline Doubles side_by_side(double a, double b, double c, double d, double e, double f, double g,
                            double h) {
  return {__m256d{a, b, c, d}, __m256d{e, f, g, h}};
}
template <typename... T>
auto side_by_side(Vec2<T>... v) {
  return WideVec2{side_by_side(v.x...), side_by_side(v.y...)};
}
template <typename... T>
auto side_by_side(Vec3<T>... v) {
  const auto x = side_by_side(v.x...);
  return Vec3<std::remove_const_t<decltype(x)>>{x, side_by_side(v.y...), side_by_side(v.z...)};
}
template <typename... T>
WideRgb side_by_side(RgbOf<T>... c) {
  return {side_by_side(c.r...), side_by_side(c.g...), side_by_side(c.b...)};
}

// `at(lane)` in each lane.
template <std::invocable<int> At>
[[gnu::always_inline]] inline auto gather(At at) {
  const std::array v = {at(0), at(1), at(2), at(3), at(4), at(5), at(6), at(7)};
  return side_by_side(v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]);
}

// A member of each of eight records.
template <typename Record, typename Member>
[[gnu::always_inline]] inline auto gather(const PerLane<Record>& records, Member Record::*member) {
  return gather([&](int lane) { return records[lane].*member; });
}

template <typename Record, typename Member>
[[gnu::always_inline]] inline auto gather(const PerLane<const Record*>& records,
                                          Member Record::*member) {
  return gather([&](int lane) { return records[lane]->*member; });
}

// Each lane takes the value of the lane that `from` names.
inline Floats shuffled(Floats values, Words from) {
  return Floats(_mm256_permutevar8x32_ps(values.native(), from.native()));
}
inline Mask shuffled(Mask mask, Words from) {
  return Mask(shuffled(Floats(mask.native()), from).native());
}
inline WideVec2 shuffled(const WideVec2& v, Words from) {
  return {shuffled(v.x, from), shuffled(v.y, from)};
}

// Rows become columns.
inline PerLane<Floats> transposed(const PerLane<Floats>& rows) {
  PerLane<Floats> quarters;
  for (int i = 0; i < kLaneCount; i += 4) {
    const __m256 ab_low = _mm256_unpacklo_ps(rows[i].native(), rows[i + 1].native());
    const __m256 ab_high = _mm256_unpackhi_ps(rows[i].native(), rows[i + 1].native());
    const __m256 cd_low = _mm256_unpacklo_ps(rows[i + 2].native(), rows[i + 3].native());
    const __m256 cd_high = _mm256_unpackhi_ps(rows[i + 2].native(), rows[i + 3].native());
    quarters[i] = Floats(_mm256_shuffle_ps(ab_low, cd_low, 0x44));
    quarters[i + 1] = Floats(_mm256_shuffle_ps(ab_low, cd_low, 0xee));
    quarters[i + 2] = Floats(_mm256_shuffle_ps(ab_high, cd_high, 0x44));
    quarters[i + 3] = Floats(_mm256_shuffle_ps(ab_high, cd_high, 0xee));
  }
  PerLane<Floats> columns;
  for (int i = 0; i < 4; ++i) {
    const __m256 top = quarters[i].native();
    const __m256 bottom = quarters[i + 4].native();
    columns[i] = Floats(_mm256_permute2f128_ps(top, bottom, 0x20));
    columns[i + 4] = Floats(_mm256_permute2f128_ps(top, bottom, 0x31));
  }
  return columns;
}

// Gathers eight words at once, from where `row_at(lane)` points.
[[gnu::always_inline, gnu::flatten]] inline PerLane<Floats> columns_of(auto row_at) {
  const auto row = [&](int lane) {
    return Floats(_mm256_loadu_ps(reinterpret_cast<const float*>(row_at(lane))));
  };
  return transposed({row(0), row(1), row(2), row(3), row(4), row(5), row(6), row(7)});
}

}  // namespace ferry
