#pragma once

#include <span>
#include <vector>

#include "base/hash.h"
#include "base/math/math.h"

namespace ferry::harbor {

// Rises smoothly from 0 at `from` to 1 at `to`, which may be the smaller of the two.
inline float ramp(float from, float to, float x) {
  const float t = clamp((x - from) / (to - from), 0.0f, 1.0f);
  return t * t * (3 - 2 * t);
}

// In [0, 1), and a function of its arguments alone.
template <typename... Integers>
float roll(Integers... values) {
  return unit_float(hash_of(values...));
}

// Value noise in [0, 1], whose largest features are one unit across.
float fractal_noise(float x, float y, int octaves, uint64_t seed);

// Fractal value noise over a square image that tiles, a row at a time. It shares the lattice's
// hashes along the row, which is what makes billions of texels affordable.
class NoiseRows {
 public:
  struct Spectrum {
    uint32_t across;  // Lattice cells of the first octave,
    uint32_t up;      // each way.
    int octaves;
    float gain;  // Of each octave over the last.
  };

  NoiseRows(uint32_t side, const Spectrum& spectrum, uint64_t seed);

  // About 0.5 on average. Valid until the next call.
  std::span<const float> row(uint32_t y);

 private:
  void add_octave(int octave, float amplitude, uint32_t y);

  Spectrum spectrum_;
  uint64_t seed_;
  std::vector<float> row_;
  std::vector<float> lattice_;
};

}  // namespace ferry::harbor
