#include "shading/network/noise.h"

#include "base/math/elementary.h"

namespace ferry {
namespace {

// Bob Jenkins' lookup3, over a few words.
class LatticeHash {
 public:
  explicit LatticeHash(size_t count)
      : a_(0xdeadbeef + 4 * static_cast<uint32_t>(count) + 13), b_(a_), c_(a_) {}

  // Of the first three words, if more follow.
  void add(Words x, Words y, Words z) {
    take(x, y, z);
    stir(a_, c_, b_, 4);
    stir(b_, a_, c_, 6);
    stir(c_, b_, a_, 8);
    stir(a_, c_, b_, 16);
    stir(b_, a_, c_, 19);
    stir(c_, b_, a_, 4);
  }

  Words ending_with(Words x, Words y = 0, Words z = 0) const {
    LatticeHash last = *this;
    last.take(x, y, z);
    auto& [a, b, c] = last;
    fold(c, b, 14);
    fold(a, c, 11);
    fold(b, a, 25);
    fold(c, b, 16);
    fold(a, c, 4);
    fold(b, a, 14);
    fold(c, b, 24);
    return c;
  }

 private:
  static Words rotated(Words x, int count) { return x << count | x >> (32 - count); }
  static void fold(Words& into, Words from, int count) {
    into = (into ^ from) - rotated(from, count);
  }
  static void stir(Words& into, Words& from, Words third, int count) {
    into = (into - from) ^ rotated(from, count);
    from = from + third;
  }
  void take(Words x, Words y, Words z) {
    a_ = a_ + x;
    b_ = b_ + y;
    c_ = c_ + z;
  }

  Words a_, b_, c_;
};

// In two's complement. All that are beyond 32 bits are one cell.
Words cell_of(Floats x) { return whole_part(floor(x)); }

Floats unit_of(Words hash) {
  return to_float(hash >> 16) * 0x1p-16f + to_float(hash & 0xffff) * 0x1p-32f;
}

Floats negated_by(Floats x, Words hash, int bit) {
  return float_of_bits(bits_of(x) ^ (hash >> bit << 31));
}

Floats gradient(Words hash, const NoisePoint<2>& offset) {
  const auto [x, y] = offset;
  const Mask is_low = (hash & 4) == 0;
  return negated_by(select(is_low, x, y), hash, 0) + negated_by(2 * select(is_low, y, x), hash, 1);
}

Floats gradient(Words hash, const NoisePoint<3>& offset) {
  const auto [x, y, z] = offset;
  const Words edge = hash & 15;
  const Floats second = select(edge < 4, y, select((edge & 13) == 12, x, z));
  return negated_by(select(edge < 8, x, y), hash, 0) + negated_by(second, hash, 1);
}

// Calls `visit` with the step to each cell that touches one, and to itself. The last axis is the
// fastest.
template <size_t kSize>
void for_each_neighbour(auto visit) {
  for (int number = 0; number < (kSize == 2 ? 9 : 27); ++number) {
    std::array<int, kSize> step;
    for (int axis = kSize - 1, rest = number; axis >= 0; --axis, rest /= 3)
      step[axis] = rest % 3 - 1;
    visit(step);
  }
}

// Arvo's uniform rotation, from three numbers between 0 and 1.
WideVec3 turned_at_random(const WideVec3& p, const NoisePoint<3>& numbers) {
  const auto [sin_theta, cos_theta] = elementary::sin_cos_turns(numbers[0]);
  const auto [sin_phi, cos_phi] = elementary::sin_cos_turns(numbers[1]);
  const Floats z = 2 * numbers[2];
  const WideVec3 pole{sin_phi * sqrt(z), cos_phi * sqrt(z), sqrt(2 - z)};
  const WideVec3 flipped = pole * dot(pole, p) - p;
  return {flipped.x * cos_theta - flipped.y * sin_theta,
          flipped.x * sin_theta + flipped.y * cos_theta, flipped.z};
}

}  // namespace

Floats cell_noise(std::span<const Floats> point) {
  std::array<Words, 5> cell;
  for (size_t axis = 0; axis < point.size(); ++axis) cell[axis] = cell_of(point[axis]);
  LatticeHash hash(point.size());
  if (point.size() <= 3) return unit_of(hash.ending_with(cell[0], cell[1], cell[2]));
  hash.add(cell[0], cell[1], cell[2]);
  return unit_of(hash.ending_with(cell[3], cell[4]));
}

template <size_t kSize>
[[gnu::flatten]] void perlin_noise(const NoisePoint<kSize>& point, std::span<Floats> channels) {
  constexpr uint32_t kCorners = 1 << kSize;
  constexpr float kScale = kSize == 2 ? 0.6616f : 0.9820f;
  std::array<Words, kCorners> hashes;
  std::array<NoisePoint<kSize>, kCorners> offsets;
  for (uint32_t corner = 0; corner < kCorners; ++corner) {
    std::array<Words, 3> cell;
    for (size_t axis = 0; axis < kSize; ++axis) {
      const uint32_t side = corner >> axis & 1;
      cell[axis] = cell_of(point[axis]) + side;
      offsets[corner][axis] = point[axis] - floor(point[axis]) - static_cast<float>(side);
    }
    hashes[corner] = LatticeHash(kSize).ending_with(cell[0], cell[1], cell[2]);
  }
  for (int shift = 0; Floats & channel : channels) {
    std::array<Floats, kCorners> values;
    for (uint32_t corner = 0; corner < kCorners; ++corner)
      values[corner] = gradient(hashes[corner] >> shift, offsets[corner]);
    for (size_t axis = 0; axis < kSize; ++axis) {
      const Floats t = offsets[0][axis];
      const Floats fade = t * t * t * (t * (t * 6 - 15) + 10);
      for (size_t i = 0; i < kCorners >> (axis + 1); ++i)
        values[i] = values[2 * i] * (1 - fade) + values[2 * i + 1] * fade;
    }
    channel = values[0] * kScale;
    shift += 8;
  }
}

template <size_t kSize>
[[gnu::flatten]] WorleyFeatures worley_noise(const NoisePoint<kSize>& point, Floats jitter) {
  WorleyFeatures found{{1e6f, 1e6f, 1e6f}, {}};
  for_each_neighbour<kSize>([&](const std::array<int, kSize>& step) {
    std::array<Words, 3> cell;
    for (size_t axis = 0; axis < kSize; ++axis)
      cell[axis] = cell_of(point[axis]) + static_cast<uint32_t>(step[axis]);
    LatticeHash hash(kSize + 1);
    if (kSize == 3) hash.add(cell[0], cell[1], cell[2]);
    NoisePoint<kSize> to_feature;
    Floats squared = 0;
    for (uint32_t axis = 0; axis < kSize; ++axis) {
      const Floats unit =
          unit_of(kSize == 3 ? hash.ending_with(axis) : hash.ending_with(cell[0], cell[1], axis));
      to_feature[axis] = static_cast<float>(step[axis]) + ((unit - 0.5f) * jitter + 0.5f) -
                         (point[axis] - floor(point[axis]));
      squared = squared + square(to_feature[axis]);
    }
    const Mask is_nearest = squared < found.distances[0];
    for (size_t axis = 0; axis < kSize; ++axis)
      found.to_nearest[axis] = select(is_nearest, to_feature[axis], found.to_nearest[axis]);
    for (Floats& kept : found.distances) {
      const Floats farther = max(kept, squared);
      kept = min(kept, squared);
      squared = farther;
    }
  });
  for (Floats& distance : found.distances) distance = sqrt(distance);
  return found;
}

TopFlake flake_noise(const NoisePoint<3>& point, Floats probability) {
  constexpr float kHalfSide = 0.8660254f;
  TopFlake top{};
  for_each_neighbour<3>([&](const std::array<int, 3>& step) {
    NoisePoint<3> cell;
    for (size_t axis = 0; axis < 3; ++axis)
      cell[axis] = floor(point[axis]) + static_cast<float>(step[axis]);
    const auto number = [&](float salt) {
      return cell_noise(NoisePoint<4>{cell[0], cell[1], cell[2], salt});
    };
    const WideVec3 offset{point[0] - cell[0] - 0.5f, point[1] - cell[1] - 0.5f,
                          point[2] - cell[2] - 0.5f};
    const Floats priority = number(3);
    Mask covers = length_squared(offset) < 3 * kHalfSide * kHalfSide &&
                  cell_noise(cell) <= probability && priority >= top.priority;
    if (!any(covers)) return;
    const WideVec3 within = turned_at_random(offset, {number(0), number(1), number(2)});
    covers = covers && max_component(abs(within)) <= kHalfSide;
    top.priority = select(covers, priority, top.priority);
    for (size_t axis = 0; axis < 3; ++axis)
      top.cell[axis] = select(covers, cell[axis], top.cell[axis]);
  });
  return top;
}

template void perlin_noise(const NoisePoint<2>&, std::span<Floats>);
template void perlin_noise(const NoisePoint<3>&, std::span<Floats>);
template WorleyFeatures worley_noise(const NoisePoint<2>&, Floats);
template WorleyFeatures worley_noise(const NoisePoint<3>&, Floats);

}  // namespace ferry
