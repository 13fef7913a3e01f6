#include "harbor/modelling/noise.h"

#include <algorithm>

namespace ferry::harbor {
namespace {

float lattice_value(uint64_t seed, int64_t x, int64_t y) {
  return unit_float(scramble(seed + static_cast<uint64_t>(x + y * 0x10000001b3)));
}

float value_noise(float x, float y, uint64_t seed) {
  const float left = std::floor(x);
  const float bottom = std::floor(y);
  const auto along = [&](int row) {
    const auto i = static_cast<int64_t>(left);
    const int64_t j = static_cast<int64_t>(bottom) + row;
    return mix(lattice_value(seed, i, j), lattice_value(seed, i + 1, j), ramp(0, 1, x - left));
  };
  return mix(along(0), along(1), ramp(0, 1, y - bottom));
}

}  // namespace

float fractal_noise(float x, float y, int octaves, uint64_t seed) {
  float sum = 0;
  float total = 0;
  float amplitude = 1;
  for (int octave = 0; octave < octaves; ++octave) {
    sum += amplitude * value_noise(x, y, hash_of(seed, octave));
    total += amplitude;
    amplitude /= 2;
    // Turning as well as scaling hides the lattice's axes.
    const float turned_x = 1.6f * x - 1.2f * y;
    y = 1.2f * x + 1.6f * y;
    x = turned_x;
  }
  return sum / total;
}

NoiseRows::NoiseRows(uint32_t side, const Spectrum& spectrum, uint64_t seed)
    : spectrum_(spectrum), seed_(seed), row_(side) {}

std::span<const float> NoiseRows::row(uint32_t y) {
  std::ranges::fill(row_, 0.5f);
  float amplitude = 0.5f;
  for (int octave = 0; octave < spectrum_.octaves; ++octave) {
    if (max(spectrum_.across, spectrum_.up) << octave > row_.size()) break;
    add_octave(octave, amplitude, y);
    amplitude *= spectrum_.gain;
  }
  return row_;
}

void NoiseRows::add_octave(int octave, float amplitude, uint32_t y) {
  const uint64_t seed = hash_of(seed_, octave);
  const uint32_t across = spectrum_.across << octave;
  const uint32_t up = spectrum_.up << octave;
  const auto side = static_cast<int>(row_.size());

  const float height = (y + 0.5f) * up / side;
  const auto below = static_cast<uint32_t>(height);
  const float blend = ramp(0, 1, height - below);
  const uint32_t above = (below + 1) % up;
  lattice_.resize(across + 1);
  for (uint32_t i = 0; i < across; ++i) {
    const float value = mix(lattice_value(seed, i, below), lattice_value(seed, i, above), blend);
    lattice_[i] = (value - 0.5f) * amplitude;
  }
  lattice_[across] = lattice_[0];

  const float step = static_cast<float>(across) / side;
  for (int x = 0; x < side; ++x) {
    const float position = (x + 0.5f) * step;
    const auto left = static_cast<int>(position);
    const float t = position - left;
    row_[x] += mix(lattice_[left], lattice_[left + 1], t * t * (3 - 2 * t));
  }
}

}  // namespace ferry::harbor
