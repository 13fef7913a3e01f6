#include "shading/lights/light_tree.h"

#include "base/bytes.h"
#include "shading/lights/trial.h"

namespace ferry {
namespace {

// Covers the error in a cosine that comes from a 16-bit axis.
constexpr float kCosineSlack = 0x1p-14f;

__m128i load(const auto& lanes) { return std::bit_cast<__m128i>(lanes); }

Float8 decode(const LightNode::Lanes<ShortFloat>& lanes) {
  return _mm256_castsi256_ps(_mm256_slli_epi32(_mm256_cvtepu16_epi32(load(lanes)), 15));
}

Float8 decode(const LightNode::Lanes<int16_t>& lanes) {
  return _mm256_cvtepi32_ps(_mm256_cvtepi16_epi32(load(lanes))) * (1 / LightNode::kUnit);
}

// Eight angles from zero to a half turn.
struct Angles {
  Float8 cos;
  Float8 sin;

  static Float8 other_leg(Float8 leg) { return _mm256_sqrt_ps(max8(1 - leg * leg, broadcast(0))); }
  static Angles of_cosine(Float8 cos) { return {cos, other_leg(cos)}; }

  // The difference, or zero where `other` is the larger.
  Angles reduced_by(const Angles& other) const {
    const auto is_larger = cos < other.cos;
    return {is_larger ? cos * other.cos + sin * other.sin : broadcast(1),
            is_larger ? sin * other.cos - cos * other.sin : broadcast(0)};
  }
};

// A guess at each child's irradiance. It is zero only where none of its light can arrive.
Float8 importance_of_children(const LightNode& node, const Receiver& receiver) {
  const auto offset = [&](int k) {
    return _mm256_load_ps(node.center[k].data()) - receiver.position[k];
  };
  const Float8 x = offset(0);
  const Float8 y = offset(1);
  const Float8 z = offset(2);
  const Float8 distance_squared = max8(x * x + y * y + z * z, broadcast(0x1p-100f));
  const Float8 inverse_distance = 1 / _mm256_sqrt_ps(distance_squared);

  // How far from its centre, as seen from the receiver, a child reaches.
  const Float8 ex = decode(node.half_extent[0]);
  const Float8 ey = decode(node.half_extent[1]);
  const Float8 ez = decode(node.half_extent[2]);
  const Float8 radius = _mm256_sqrt_ps(ex * ex + ey * ey + ez * ez);
  const Float8 sin_reach = radius * inverse_distance;
  const auto is_outside = sin_reach < 1;
  const Angles reach = {is_outside ? Angles::other_leg(sin_reach) : broadcast(-1),
                        is_outside ? sin_reach : broadcast(0)};

  const Float8 along_axis =
      decode(node.axis[0]) * x + decode(node.axis[1]) * y + decode(node.axis[2]) * z;
  const Angles off_axis = Angles::of_cosine(kCosineSlack - along_axis * inverse_distance);
  const Float8 cos_emitted =
      off_axis.reduced_by(Angles::of_cosine(decode(node.cos_spread))).reduced_by(reach).cos;

  const auto gap = [](Float8 v, Float8 e) {
    const Float8 g = max8(max8(v, -v) - e, broadcast(0));
    return g * g;
  };
  const Float8 nearest =
      max8(gap(x, ex) + gap(y, ey) + gap(z, ez), radius * radius * kTrialFloor + 0x1p-100f);
  const Float8 distance = distance_squared * inverse_distance;
  Float8 cos_received = broadcast(1);
  if (!receiver.is_lit_from_both_sides()) {
    const Vec3f n = receiver.normal;
    const Float8 height = n.x * x + n.y * y + n.z * z;
    const Float8 depth = std::abs(n.x) * ex + std::abs(n.y) * ey + std::abs(n.z) * ez;
    const Float8 top = max8(height + depth, broadcast(0));
    const Float8 mean = height < depth ? top * top / (4 * depth + 0x1p-100f) : height;
    const Float8 near = _mm256_sqrt_ps(nearest);
    const Float8 over = kTrialCosine == 0   ? distance
                        : kTrialCosine == 1 ? near
                        : kTrialCosine == 2 ? _mm256_sqrt_ps(near * distance)
                                            : (near + distance) / 2;
    cos_received = (mean * kTrialReceive + top * (1 - kTrialReceive)) / max8(over, top);
    cos_received = height + depth + Receiver::kHorizonSlack * (distance + radius) > 0
                       ? cos_received + kTrialSlack
                       : broadcast(0);
  }
  const Float8 falloff =
      kTrialFalloff == 0 ? max8(distance_squared, radius * radius * kTrialFar)
      : kTrialFalloff == 1
          ? _mm256_sqrt_ps(nearest) * (distance_squared * inverse_distance + radius * kTrialFar)
          : nearest;

  const Float8 intensity = decode(node.intensity);
  const Float8 importance =
      intensity / max8(falloff, broadcast(0x1p-100f)) * cos_received *
      (cos_emitted * (1 - kTrialEmit) +
       kTrialEmit *
           max8(broadcast(0), off_axis.reduced_by(Angles::of_cosine(decode(node.cos_spread))).cos));
  const auto can_light =
      (intensity > 0) & (cos_emitted >= decode(node.cos_fade)) & (cos_received > 0);
  return can_light ? max8(importance, broadcast(0x1p-100f)) : broadcast(0);
}

// Importances as whole numbers of tickets. They add up exactly, so a child is drawn with just the
// probability that is claimed for it, and no child that has some importance is rounded out.
class Lottery {
 public:
  explicit Lottery(Float8 importance) {
    Float8 most = max8(importance, _mm256_permute2f128_ps(importance, importance, 1));
    most = max8(most, _mm256_permute_ps(most, 0b01'00'11'10));
    most = max8(most, _mm256_permute_ps(most, 0b10'11'00'01));
    const Float8 share = importance / max8(most, broadcast(0x1p-100f));
    __m256i sums = _mm256_cvtps_epi32(_mm256_ceil_ps(share * 0x1p27f));
    sums = _mm256_max_epi32(sums, _mm256_srli_epi32(std::bit_cast<__m256i>(importance > 0), 31));
    sums = _mm256_add_epi32(sums, _mm256_slli_si256(sums, 4));
    sums = _mm256_add_epi32(sums, _mm256_slli_si256(sums, 8));
    const __m256i halves = _mm256_shuffle_epi32(sums, 0xff);
    sums_ = _mm256_add_epi32(sums, _mm256_permute2x128_si256(halves, halves, 0x08));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(&firsts_[1]), sums_);
  }

  bool empty() const { return total() == 0; }
  double probability(uint32_t lane) const { return empty() ? 0 : tickets(lane) / total(); }

  // Leaves in `u` a new uniform number, made of what the draw did not use.
  uint32_t draw(double& u) const {
    const double ticket = min(u * total(), total() - 0x1p-20);
    const __m256i beyond = _mm256_cmpgt_epi32(sums_, _mm256_set1_epi32(static_cast<int>(ticket)));
    const uint32_t lane =
        std::countr_zero<uint32_t>(_mm256_movemask_ps(_mm256_castsi256_ps(beyond)));
    u = (ticket - firsts_[lane]) / tickets(lane);
    return lane;
  }

 private:
  double tickets(uint32_t lane) const { return firsts_[lane + 1] - firsts_[lane]; }
  double total() const { return firsts_.back(); }

  __m256i sums_;
  std::array<int32_t, LightNode::kWidth + 1> firsts_{};
};

}  // namespace

LightTree::Survey LightTree::survey(const Receiver& receiver) const {
  if (nodes_.empty()) return {broadcast(0), 0};
  const Float8 i = importance_of_children(nodes_[0], receiver);
  return {i, intensity_ * (((i[0] + i[1]) + (i[2] + i[3])) + ((i[4] + i[5]) + (i[6] + i[7])))};
}

std::optional<LightTree::Choice> LightTree::choose(const Receiver& receiver, const Survey& survey,
                                                   double u) const {
  double probability = 1;
  Float8 importance = survey.importance;
  for (uint32_t node = 0;; importance = importance_of_children(nodes_[node], receiver)) {
    const Lottery lottery(importance);
    if (lottery.empty()) return std::nullopt;
    const uint32_t lane = lottery.draw(u);
    probability *= lottery.probability(lane);
    node = nodes_[node].child[lane];
    if (node & LightNode::kEmitter) return Choice{node & ~LightNode::kEmitter, probability};
  }
}

double LightTree::probability(const Receiver& receiver, const Survey& survey,
                              uint32_t emitter) const {
  uint32_t slot = slots_[emitter];
  if (slot == LightNode::kNoSlot) return 0;
  double probability = 1;
  while (slot >= LightNode::kWidth) {
    const LightNode& node = nodes_[slot / LightNode::kWidth];
    probability *=
        Lottery(importance_of_children(node, receiver)).probability(slot % LightNode::kWidth);
    slot = node.parent_slot;
  }
  return probability * Lottery(survey.importance).probability(slot);
}

size_t LightTree::resident_bytes() const { return allocated_bytes(nodes_, slots_); }

}  // namespace ferry
