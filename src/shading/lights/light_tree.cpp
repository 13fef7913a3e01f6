#include "shading/lights/light_tree.h"

#include "base/bytes.h"
#include "geometry/triangle.h"

namespace ferry {
namespace {

// Covers the error in a cosine that comes from a 16-bit axis.
constexpr float kCosineSlack = 0x1p-14f;
// Keeps a divisor, or a chance, from being zero.
constexpr float kTiny = 0x1p-100f;
// A box counts as no nearer than this share of its radius.
constexpr float kLeastGap = 1.0f / 16;
// The cosine that light from just under the horizon counts as having.
constexpr float kLeastCosine = 1.0f / 64;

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

Float8 dot(const Point8& a, const Point8& b) {
  return a.axis[0] * b.axis[0] + a.axis[1] * b.axis[1] + a.axis[2] * b.axis[2];
}
Float8 dot(const Point8& a, Vec3f b) { return a.axis[0] * b.x + a.axis[1] * b.y + a.axis[2] * b.z; }

// The boxes of a node's children, with the receiver at zero.
struct ChildBoxes {
  ChildBoxes(const LightNode& node, Vec3f receiver) {
    Point8 gap;
#pragma GCC unroll 3
    for (int k = 0; k < 3; ++k) {
      center.axis[k] = _mm256_load_ps(node.center[k].data()) - receiver[k];
      half_extent.axis[k] = decode(node.half_extent[k]);
      gap.axis[k] = max8(max8(center.axis[k], -center.axis[k]) - half_extent.axis[k], broadcast(0));
    }
    distance = _mm256_sqrt_ps(max8(dot(center, center), broadcast(kTiny)));
    radius = _mm256_sqrt_ps(dot(half_extent, half_extent));
    nearest = max8(_mm256_sqrt_ps(max8(dot(gap, gap), broadcast(kTiny))), radius * kLeastGap);
    farthest = distance + radius;
  }

  Point8 center;
  Point8 half_extent;
  Float8 distance;  // Of the centre.
  Float8 radius;
  Float8 nearest;
  Float8 farthest;
};

// A guess at the cosine at which light leaves each child. It is zero only if none can.
Float8 cos_emitted(const LightNode& node, const ChildBoxes& boxes) {
  const Float8 inverse_distance = 1 / boxes.distance;
  const Float8 sin_reach = boxes.radius * inverse_distance;
  const auto is_outside = sin_reach < 1;
  const Angles reach = {is_outside ? Angles::other_leg(sin_reach) : broadcast(-1),
                        is_outside ? sin_reach : broadcast(0)};
  const Point8 axis{{decode(node.axis[0]), decode(node.axis[1]), decode(node.axis[2])}};
  const Angles from_center =
      Angles::of_cosine(kCosineSlack - dot(axis, boxes.center) * inverse_distance)
          .reduced_by(Angles::of_cosine(decode(node.cos_spread)));
  const Float8 at_best = from_center.reduced_by(reach).cos;
  const Float8 guess = max8(from_center.cos, broadcast(0)) * 0.75f + at_best * 0.25f;
  return at_best >= decode(node.cos_fade) ? max8(guess, broadcast(kTiny)) : broadcast(0);
}

// The same for the cosine at which it arrives, if the light is spread evenly through its box.
Float8 cos_received(const Receiver& receiver, const ChildBoxes& boxes) {
  if (receiver.is_lit_from_both_sides()) return broadcast(1);
  const Float8 height = dot(boxes.center, receiver.normal);
  const Float8 half_depth = dot(boxes.half_extent, abs(receiver.normal));
  const Float8 top = max8(height + half_depth, broadcast(0));
  const Float8 mean_height = height < half_depth ? top * top / (4 * half_depth + kTiny) : height;
  const auto is_above_horizon = height + half_depth + Receiver::kHorizonSlack * boxes.farthest > 0;
  return is_above_horizon ? mean_height / max8(boxes.nearest, top) + kLeastCosine : broadcast(0);
}

// A guess at each child's irradiance, which is zero only where none of its light can arrive. The
// mean of 1 / distance^2 along a line from near to far is 1 / (near * far).
Float8 importance_of_children(const LightNode& node, const Receiver& receiver) {
  const ChildBoxes boxes(node, receiver.position);
  const Float8 intensity = decode(node.intensity);
  const Float8 emitted = cos_emitted(node, boxes);
  const Float8 received = cos_received(receiver, boxes);
  const Float8 importance = intensity / (boxes.nearest * boxes.farthest) * (emitted * received);
  return min8(min8(intensity, emitted), received) > 0 ? max8(importance, broadcast(kTiny))
                                                      : broadcast(0);
}

// Importances as whole numbers of tickets. They add up exactly, so a child is drawn with just the
// probability that is claimed for it, and no child that has some importance is rounded out.
class Lottery {
 public:
  explicit Lottery(Float8 importance) {
    Float8 most = max8(importance, _mm256_permute2f128_ps(importance, importance, 1));
    most = max8(most, _mm256_permute_ps(most, 0b01'00'11'10));
    most = max8(most, _mm256_permute_ps(most, 0b10'11'00'01));
    const Float8 share = importance / max8(most, broadcast(kTiny));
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
