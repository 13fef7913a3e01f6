#pragma once

#include <immintrin.h>

#include <array>
#include <bit>

#include "base/math/bits.h"
#include "base/math/math.h"

// Eight numbers at once, written as one. Every lane gets just the bits that the same expression
// would give a lone number, so what a lane holds never depends on its neighbours. A branch becomes
// a `select`, which works out both sides. See journal/eight-hits-at-once.md.
namespace ferry {

inline constexpr int kLaneCount = 8;

// A truth for each lane.
class Mask {
 public:
  Mask(bool truth = false) : lanes_(_mm256_castsi256_ps(_mm256_set1_epi32(truth ? -1 : 0))) {}
  // Each lane must be all ones or all zeros.
  explicit Mask(__m256 lanes) : lanes_(lanes) {}
  static Mask of_bits(uint32_t bits) {
    const __m256i own = _mm256_setr_epi32(1, 2, 4, 8, 16, 32, 64, 128);
    const __m256i found = _mm256_and_si256(_mm256_set1_epi32(static_cast<int>(bits)), own);
    return Mask(_mm256_castsi256_ps(_mm256_cmpeq_epi32(found, own)));
  }
  static Mask first(size_t count) { return of_bits((1U << count) - 1); }

  __m256 native() const { return lanes_; }
  uint32_t bits() const { return _mm256_movemask_ps(lanes_); }
  bool operator[](int lane) const { return (bits() >> lane & 1) != 0; }
  // The lanes in which it is true, as a range.
  Bits begin() const { return Bits(bits()); }
  std::default_sentinel_t end() const { return {}; }

  friend bool any(Mask a) { return a.bits() != 0; }
  friend Mask operator&&(Mask a, Mask b) { return Mask(_mm256_and_ps(a.lanes_, b.lanes_)); }
  friend Mask operator||(Mask a, Mask b) { return Mask(_mm256_or_ps(a.lanes_, b.lanes_)); }
  friend Mask operator!(Mask a) { return Mask(_mm256_xor_ps(a.lanes_, Mask(true).lanes_)); }

 private:
  __m256 lanes_;
};

class Words {
 public:
  using Native = uint32_t __attribute__((vector_size(32)));

  Words(uint32_t value = 0) : lanes_(Native{} + value) {}
  explicit Words(Native lanes) : lanes_(lanes) {}
  explicit Words(__m256i lanes) : lanes_(Native(lanes)) {}

  __m256i native() const { return __m256i(lanes_); }
  uint32_t operator[](int lane) const { return lanes_[lane]; }

  friend Words operator+(Words a, Words b) { return Words(a.lanes_ + b.lanes_); }
  friend Words operator-(Words a, Words b) { return Words(a.lanes_ - b.lanes_); }
  friend Words operator*(Words a, Words b) { return Words(a.lanes_ * b.lanes_); }
  friend Words operator&(Words a, Words b) { return Words(a.lanes_ & b.lanes_); }
  friend Words operator|(Words a, Words b) { return Words(a.lanes_ | b.lanes_); }
  friend Words operator^(Words a, Words b) { return Words(a.lanes_ ^ b.lanes_); }
  friend Words operator<<(Words a, int count) { return Words(a.lanes_ << count); }
  friend Words operator>>(Words a, int count) { return Words(a.lanes_ >> count); }
  friend Mask operator==(Words a, Words b) { return Mask(__m256(a.lanes_ == b.lanes_)); }
  friend Mask operator<(Words a, Words b) { return Mask(__m256(a.lanes_ < b.lanes_)); }
  friend Words min(Words a, Words b) { return Words(_mm256_min_epu32(a.native(), b.native())); }
  friend Words max(Words a, Words b) { return Words(_mm256_max_epu32(a.native(), b.native())); }
  friend Words select(Mask mask, Words a, Words b) {
    return Words(_mm256_blendv_epi8(b.native(), a.native(), _mm256_castps_si256(mask.native())));
  }

 private:
  Native lanes_;
};

class Floats {
 public:
  Floats(float value = 0) : lanes_(_mm256_set1_ps(value)) {}
  explicit Floats(__m256 lanes) : lanes_(lanes) {}

  __m256 native() const { return lanes_; }
  float operator[](int lane) const { return lanes_[lane]; }

  Floats operator-() const { return Floats(-lanes_); }
  friend Floats operator+(Floats a, Floats b) { return Floats(a.lanes_ + b.lanes_); }
  friend Floats operator-(Floats a, Floats b) { return Floats(a.lanes_ - b.lanes_); }
  friend Floats operator*(Floats a, Floats b) { return Floats(a.lanes_ * b.lanes_); }
  friend Floats operator/(Floats a, Floats b) { return Floats(a.lanes_ / b.lanes_); }
  friend Mask operator==(Floats a, Floats b) { return Mask(__m256(a.lanes_ == b.lanes_)); }
  friend Mask operator<(Floats a, Floats b) { return Mask(__m256(a.lanes_ < b.lanes_)); }
  friend Mask operator<=(Floats a, Floats b) { return Mask(__m256(a.lanes_ <= b.lanes_)); }
  friend Mask operator>(Floats a, Floats b) { return b < a; }
  friend Mask operator>=(Floats a, Floats b) { return b <= a; }

  friend Floats select(Mask mask, Floats a, Floats b) {
    return Floats(_mm256_blendv_ps(b.lanes_, a.lanes_, mask.native()));
  }
  friend Floats min(Floats a, Floats b) { return Floats(_mm256_min_ps(b.lanes_, a.lanes_)); }
  friend Floats max(Floats a, Floats b) { return Floats(_mm256_max_ps(b.lanes_, a.lanes_)); }
  friend Floats clamp(Floats a, Floats low, Floats high) { return min(max(low, a), high); }
  friend Floats saturate(Floats a) { return clamp(a, 0, 1); }
  friend Floats sqrt(Floats a) { return Floats(_mm256_sqrt_ps(a.lanes_)); }
  friend Floats floor(Floats a) { return Floats(_mm256_floor_ps(a.lanes_)); }
  friend Floats abs(Floats a) { return Floats(_mm256_andnot_ps(_mm256_set1_ps(-0.0f), a.lanes_)); }
  friend Floats copysign(Floats size, Floats sign) {
    return Floats(
        _mm256_or_ps(abs(size).lanes_, _mm256_and_ps(_mm256_set1_ps(-0.0f), sign.lanes_)));
  }
  friend Mask isfinite(Floats a) { return abs(a) < kInfinity; }
  friend Mask isnormal(Floats a) {
    return isfinite(a) && abs(a) >= std::numeric_limits<float>::min();
  }

 private:
  __m256 lanes_;
};

class Doubles {
 public:
  Doubles(double value = 0) : low_(_mm256_set1_pd(value)), high_(low_) {}
  Doubles(__m256d low, __m256d high) : low_(low), high_(high) {}

  double operator[](int lane) const {
    return std::bit_cast<std::array<double, kLaneCount>>(*this)[lane];
  }

  Doubles operator-() const { return {-low_, -high_}; }
  friend Doubles operator+(Doubles a, Doubles b) { return {a.low_ + b.low_, a.high_ + b.high_}; }
  friend Doubles operator-(Doubles a, Doubles b) { return {a.low_ - b.low_, a.high_ - b.high_}; }
  friend Doubles operator*(Doubles a, Doubles b) { return {a.low_ * b.low_, a.high_ * b.high_}; }
  friend Doubles operator/(Doubles a, Doubles b) { return {a.low_ / b.low_, a.high_ / b.high_}; }
  friend Mask operator==(Doubles a, Doubles b) { return compare<_CMP_EQ_OQ>(a, b); }
  friend Mask operator<(Doubles a, Doubles b) { return compare<_CMP_LT_OQ>(a, b); }
  friend Mask operator<=(Doubles a, Doubles b) { return compare<_CMP_LE_OQ>(a, b); }
  friend Mask operator>(Doubles a, Doubles b) { return b < a; }
  friend Mask operator>=(Doubles a, Doubles b) { return b <= a; }

  friend Doubles select(Mask mask, Doubles a, Doubles b) {
    const auto widen = [](__m128 half) { return __m256d(_mm256_cvtepi32_epi64(__m128i(half))); };
    return {_mm256_blendv_pd(b.low_, a.low_, widen(_mm256_castps256_ps128(mask.native()))),
            _mm256_blendv_pd(b.high_, a.high_, widen(_mm256_extractf128_ps(mask.native(), 1)))};
  }
  friend Doubles min(Doubles a, Doubles b) {
    return {_mm256_min_pd(b.low_, a.low_), _mm256_min_pd(b.high_, a.high_)};
  }
  friend Doubles max(Doubles a, Doubles b) {
    return {_mm256_max_pd(b.low_, a.low_), _mm256_max_pd(b.high_, a.high_)};
  }
  friend Doubles sqrt(Doubles a) { return {_mm256_sqrt_pd(a.low_), _mm256_sqrt_pd(a.high_)}; }
  friend Doubles floor(Doubles a) { return {_mm256_floor_pd(a.low_), _mm256_floor_pd(a.high_)}; }
  friend Doubles abs(Doubles a) {
    const __m256d sign = _mm256_set1_pd(-0.0);
    return {_mm256_andnot_pd(sign, a.low_), _mm256_andnot_pd(sign, a.high_)};
  }
  friend Mask isnormal(Doubles a) {
    return abs(a) < kInfinity && abs(a) >= std::numeric_limits<double>::min();
  }

  friend Floats to_float(Doubles a) {
    return Floats(_mm256_setr_m128(_mm256_cvtpd_ps(a.low_), _mm256_cvtpd_ps(a.high_)));
  }
  friend Words whole_part(Doubles a) {
    return Words(_mm256_setr_m128i(_mm256_cvttpd_epi32(a.low_), _mm256_cvttpd_epi32(a.high_)));
  }

 private:
  template <int kRelation>
  static Mask compare(Doubles a, Doubles b) {
    const __m256 halves =
        _mm256_shuffle_ps(__m256(_mm256_cmp_pd(a.low_, b.low_, kRelation)),
                          __m256(_mm256_cmp_pd(a.high_, b.high_, kRelation)), 0x88);
    return Mask(__m256(_mm256_permute4x64_pd(__m256d(halves), 0xd8)));
  }

  __m256d low_;
  __m256d high_;
};

inline Doubles to_double(Floats a) {
  return {_mm256_cvtps_pd(_mm256_castps256_ps128(a.native())),
          _mm256_cvtps_pd(_mm256_extractf128_ps(a.native(), 1))};
}
// These three are for numbers from zero to below 2^31.
inline Words whole_part(Floats a) { return Words(_mm256_cvttps_epi32(a.native())); }
inline Floats to_float(Words a) { return Floats(_mm256_cvtepi32_ps(a.native())); }
inline Doubles to_double(Words a) {
  return {_mm256_cvtepi32_pd(_mm256_castsi256_si128(a.native())),
          _mm256_cvtepi32_pd(_mm256_extracti128_si256(a.native(), 1))};
}
inline Words bits_of(Floats a) { return Words(_mm256_castps_si256(a.native())); }
inline Floats float_of_bits(Words a) { return Floats(_mm256_castsi256_ps(a.native())); }

template <>
struct NumberTraits<Floats> {
  using Lane = float;
  using Double = Doubles;
};
template <>
struct NumberTraits<Doubles> {
  using Lane = double;
};

}  // namespace ferry
