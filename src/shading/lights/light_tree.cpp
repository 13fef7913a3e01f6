#include "shading/lights/light_tree.h"

#include <boost/container/static_vector.hpp>

#include "base/bytes.h"
#include "base/math/elementary.h"
#include "geometry/simd.h"

namespace ferry {
namespace {

// Covers the error in a cosine that comes from a 16-bit axis.
constexpr float kCosineSlack = 0x1p-14f;
// Keeps a divisor, or a chance, from being zero.
constexpr float kTiny = 0x1p-100f;
// The cosine that light from just under the horizon counts as having.
constexpr float kLeastCosine = 1.0f / 64;

__m128i load(const auto& lanes) { return std::bit_cast<__m128i>(lanes); }

Floats decode(const LightNode::Lanes<ShortFloat>& lanes) {
  return float_of_bits(Words(_mm256_cvtepu16_epi32(load(lanes))) << 15);
}

Floats decode(const LightNode::Lanes<int16_t>& lanes) {
  return Floats(_mm256_cvtepi32_ps(_mm256_cvtepi16_epi32(load(lanes)))) * (1 / LightNode::kUnit);
}

Floats decode(const LightNode::Lanes<float>& lanes) { return Floats(_mm256_load_ps(lanes.data())); }

template <typename T>
WideVec3 decode(const std::array<LightNode::Lanes<T>, 3>& axes) {
  return {decode(axes[0]), decode(axes[1]), decode(axes[2])};
}

void prefetch_node(const LightNode& node) {
  for (size_t offset = 0; offset < sizeof(node); offset += 64)
    prefetch(reinterpret_cast<const char*>(&node) + offset);
}

// Eight angles from zero to a half turn.
struct Angles {
  Floats cos;
  Floats sin;

  static Floats other_leg(Floats leg) { return safe_sqrt(1 - leg * leg); }
  static Angles of_cosine(Floats cos) { return {cos, other_leg(cos)}; }

  // The difference, or zero where `other` is the larger.
  Angles reduced_by(const Angles& other) const {
    const Mask is_larger = cos < other.cos;
    return {select(is_larger, cos * other.cos + sin * other.sin, 1),
            select(is_larger, sin * other.cos - cos * other.sin, 0)};
  }
};

// A lane weighs one child for one receiver. These two read a node's fields for the lanes: either
// each child in its own lane, or the same child in all.
struct EachChild {
  Floats read(const auto& lanes) const { return decode(lanes); }

  const LightNode& node;
};
struct OneChild {
  Floats read(const auto& lanes) const { return shuffled(decode(lanes), child); }

  const LightNode& node;
  uint32_t child;
};

template <typename T>
WideVec3 read_axes(const auto& children, const std::array<LightNode::Lanes<T>, 3>& axes) {
  return {children.read(axes[0]), children.read(axes[1]), children.read(axes[2])};
}

// The children's boxes, with the receivers at zero.
struct ChildBoxes {
  ChildBoxes(const auto& children, const WideVec3& receivers)
      : center(read_axes(children, children.node.center) - receivers),
        half_extent(read_axes(children, children.node.half_extent)),
        distance(sqrt(max(kTiny, length_squared(center)))),
        radius(length(half_extent)),
        farthest(distance + radius) {
    const WideVec3 gap = max(WideVec3{}, abs(center) - half_extent);
    nearest = max(radius * kLeastGapToBox, sqrt(max(kTiny, length_squared(gap))));
  }

  WideVec3 center;
  WideVec3 half_extent;
  Floats distance;  // Of the centre.
  Floats radius;
  Floats nearest;
  Floats farthest;
};

// How a receiver lies to each child's cone of normals.
struct Bearings {
  // `cos_off_axis` is toward the receiver, which sees a box's radius at an angle of sine
  // `sin_reach`.
  Bearings(const auto& children, Floats cos_off_axis, Floats sin_reach)
      : reach{select(sin_reach < 1, Angles::other_leg(sin_reach), -1),
              select(sin_reach < 1, sin_reach, 0)},
        off_axis(Angles::of_cosine(kCosineSlack + cos_off_axis)),
        spread(Angles::of_cosine(children.read(children.node.cos_spread))) {}

  Angles reach;
  Angles off_axis;
  Angles spread;
};

// A guess at the cosine at which light leaves each child. It is zero only if none can.
Floats cos_emitted(const auto& children, const Bearings& bearings) {
  const Angles from_center = bearings.off_axis.reduced_by(bearings.spread);
  const Floats at_best = from_center.reduced_by(bearings.reach).cos;
  const Floats guess = max(0, from_center.cos) * 0.75f + at_best * 0.25f;
  return select(at_best >= children.read(children.node.cos_fade), max(kTiny, guess), 0);
}

// The same for the cosine at which it arrives, if the light is spread evenly through its box.
Floats cos_received(const Receivers& receivers, const ChildBoxes& boxes) {
  const WideVec3& normal = receivers.normal;
  const Floats height = dot(boxes.center, normal);
  const Floats half_depth = dot(boxes.half_extent, abs(normal));
  const Floats top = max(0, height + half_depth);
  const Floats mean_height =
      select(height < half_depth, top * top / (4 * half_depth + kTiny), height);
  const Mask is_above_horizon = height + half_depth + Receiver::kHorizonSlack * boxes.farthest > 0;
  return select(receivers.is_lit_from_both_sides(), 1,
                select(is_above_horizon, mean_height / max(top, boxes.nearest) + kLeastCosine, 0));
}

// A guess at each child's irradiance, which is zero only where none of its light can arrive. The
// mean of 1 / distance^2 along a line from near to far is 1 / (near * far).
struct Importances {
  Importances(const auto& children, const Receivers& receivers, const ChildBoxes& boxes)
      : intensity(children.read(children.node.intensity)),
        received(cos_received(receivers, boxes)),
        unaimed(intensity / (boxes.nearest * boxes.farthest)),
        bearings(
            children,
            -(dot(read_axes(children, children.node.axis), boxes.center) * (1 / boxes.distance)),
            boxes.radius * (1 / boxes.distance)) {}

  Floats value(const auto& children) const {
    const Floats emitted = cos_emitted(children, bearings);
    return select(min(min(intensity, emitted), received) > 0,
                  max(kTiny, unaimed * (emitted * received)), 0);
  }

  Floats intensity;
  Floats received;
  Floats unaimed;
  Bearings bearings;
};

// For each `row` of `rows`, the importances of `children(row)` to `receivers(row)`. One row's roots
// and divisions make a chain too long for the processor to overlap with the next row's. So it is
// cut in three.
PerLane<Floats> weigh(Mask rows, auto children, auto receivers) {
  boost::container::static_vector<ChildBoxes, kLaneCount> boxes;
  for (const int row : rows) boxes.emplace_back(children(row), receivers(row).position);
  boost::container::static_vector<Importances, kLaneCount> begun;
  for (const int row : rows) begun.emplace_back(children(row), receivers(row), boxes[begun.size()]);
  PerLane<Floats> weighed;
  for (size_t i = 0; const int row : rows) weighed[row] = begun[i++].value(children(row));
  return weighed;
}

// The same for a segment: the integral of 1 / distance^2 along it, times the cosine where that is
// best, and less for what the fog hides. Places are measured along the segment's line from where
// it passes each child's centre.
Floats importance_of_children(const LightNode& node, const LightSegment& segment) {
  const WideVec3 direction = widen(segment.direction);
  const WideVec3 center = decode(node.center) - widen(segment.origin);
  const Floats radius = length(decode(node.half_extent));
  const Floats first = -dot(center, direction);
  const Floats last = first + segment.length;
  const WideVec3 to_line = -(center + direction * first);
  const Floats squared_gap =
      max(length_squared(to_line), 0x1p-46f * length_squared(center) + 0x1p-60f);
  const auto distance_to = [&](Floats place) { return sqrt(squared_gap + square(place)); };

  const Floats across = dot(decode(node.axis), to_line);
  const Floats along = dot(decode(node.axis), direction);
  const auto cosine_at = [&](Floats place) {
    return (across + along * place) / distance_to(place);
  };
  const Floats peak =
      min(max(select(across > 0, along * squared_gap / across, first), first), last);
  const Floats nearest = min(max(0, first), last);
  const Floats emitted =
      cos_emitted(EachChild{node},
                  {EachChild{node}, max(cosine_at(peak), max(cosine_at(first), cosine_at(last))),
                   radius / distance_to(nearest)});

  const Floats gap = sqrt(squared_gap + square(radius / 2));
  const Floats angle = elementary::atan2(gap * segment.length, square(gap) + first * last);
  const Floats depth =
      min(segment.density * max(0, nearest - first + distance_to(nearest) - 2 * radius), 1e6f);
  const Floats intensity = decode(node.intensity);
  const Floats importance = intensity * emitted * angle / (gap * (1 + depth + square(depth) / 2));
  return select(min(intensity, emitted) > 0, max(kTiny, importance), 0);
}

// Rounds importances to whole numbers of tickets. They add up exactly, so a child is drawn with
// exactly the probability that is reported for it, and no child that has some importance is rounded
// to zero. Each lane is a lottery of its own.
class Lottery {
 public:
  struct Winners {
    Words child;
    Doubles probability;
  };

  explicit Lottery(const PerLane<Floats>& importance) {
    Floats most = kTiny;
    for (const Floats one : importance) most = max(most, one);
    for (uint32_t child = 0; child < LightNode::kWidth; ++child) {
      const Words tickets = whole_part(-floor(importance[child] / most * -0x1p27f));
      firsts_[child + 1] =
          firsts_[child] + max(tickets, select(importance[child] > 0, Words(1), Words(0)));
    }
  }

  Mask empty() const { return firsts_.back() == 0; }
  Doubles probability(uint32_t child) const {
    return select(empty(), 0, to_double(firsts_[child + 1] - firsts_[child]) / total());
  }

  // Leaves in `u` a new uniform number, made of what the draw did not use.
  Winners draw(Doubles& u) const {
    const Doubles ticket = min(u * total(), total() - 0x1p-20);
    const Words whole = whole_part(ticket);
    Words child = 0;
    Words first = 0;
    Words end = firsts_[1];
    for (uint32_t next = 1; next < LightNode::kWidth; ++next) {
      const Mask before = whole < firsts_[next];
      child = select(before, child, next);
      first = select(before, first, firsts_[next]);
      end = select(before, end, firsts_[next + 1]);
    }
    const Doubles tickets = to_double(end - first);
    u = (ticket - to_double(first)) / tickets;
    return {child, tickets / total()};
  }

 private:
  Doubles total() const { return to_double(firsts_.back()); }

  std::array<Words, LightNode::kWidth + 1> firsts_;
};

}  // namespace

[[gnu::noinline]] Floats LightTree::shaping_of_children(const LightNode& node, Vec3f point) const {
  return gather([&](int lane) {
    if ((node.shaped_lanes >> lane & 1) == 0) return 1.0f;
    return shaping_(node.child[lane] & ~LightNode::kEmitter, point);
  });
}

[[gnu::flatten]] PerLane<Floats> LightTree::importances(Mask lanes, Words nodes,
                                                        const Receivers& receivers) const {
  if (!any(lanes)) return {};
  // A shot with a few lights has one node, which has fewer children than there are receivers.
  const uint32_t first = nodes[*lanes.begin()];
  if (const LightNode& node = nodes_[first];
      node.shaped_lanes == 0 && !any(lanes && !(nodes == first))) {
    const Mask children = decode(node.intensity) > 0;
    if (std::popcount(children.bits()) < std::popcount(lanes.bits())) {
      PerLane<Floats> of_child = weigh(
          children,
          [&](uint32_t child) {
            return OneChild{node, child};
          },
          [&](int) -> const Receivers& { return receivers; });
      for (const int child : children) of_child[child] = select(lanes, of_child[child], 0);
      return of_child;
    }
  }
  PerLane<Floats> of_lane = weigh(
      lanes, [&](int lane) { return EachChild{nodes_[nodes[lane]]}; },
      [&](int lane) { return widen(in_lane(receivers, lane)); });
  for (const int lane : lanes) {
    const LightNode& node = nodes_[nodes[lane]];
    if (node.shaped_lanes != 0) [[unlikely]]
      of_lane[lane] =
          min(of_lane[lane] * shaping_of_children(node, in_lane(receivers.position, lane)),
              std::numeric_limits<float>::max());
  }
  return transposed(of_lane);
}

PerLane<Floats> LightTree::importances(Mask lanes, Words nodes,
                                       const PerLane<LightSegment>& segments) const {
  PerLane<Floats> of_lane;
  for (const int lane : lanes)
    of_lane[lane] = importance_of_children(nodes_[nodes[lane]], segments[lane]);
  return transposed(of_lane);
}

template <typename Lit>
LightTree::Survey LightTree::survey_for(Mask lanes, const Lit& lit) const {
  if (nodes_.empty()) return {};
  const PerLane<Floats> i = importances(lanes, 0, lit);
  return {
      i, intensity_ * to_double(((i[0] + i[1]) + (i[2] + i[3])) + ((i[4] + i[5]) + (i[6] + i[7])))};
}

template <typename Lit>
LightTree::Choices LightTree::choose_for(Mask lanes, const Lit& lit, const Survey& survey,
                                         Doubles u) const {
  Doubles probability = 1;
  Words reached = 0;
  Mask descending = lanes;
  for (Lottery lottery(survey.importance);;
       lottery = Lottery(importances(descending, reached, lit))) {
    descending = descending && !lottery.empty();
    if (!any(descending)) break;
    const Lottery::Winners winners = lottery.draw(u);
    const Words nodes = select(descending, reached, 0);
    const Words children =
        gather([&](int lane) { return nodes_[nodes[lane]].child[winners.child[lane]]; });
    probability = select(descending, probability * winners.probability, probability);
    reached = select(descending, children, reached);
    // A receiver that is not a number can draw an empty lane, which leads back to the root.
    descending = descending && 0 < reached && reached < LightNode::kEmitter;
    if (!any(descending)) break;
    for (const int lane : descending) prefetch_node(nodes_[reached[lane]]);
  }
  return {!(reached < LightNode::kEmitter), reached & ~LightNode::kEmitter, probability};
}

LightTree::Survey LightTree::survey(Mask lanes, const Receivers& receivers) const {
  return survey_for(lanes, receivers);
}

LightTree::Survey LightTree::survey(Mask lanes, const PerLane<LightSegment>& segments) const {
  return survey_for(lanes, segments);
}

LightTree::Choices LightTree::choose(Mask lanes, const Receivers& receivers, const Survey& survey,
                                     Doubles u) const {
  return choose_for(lanes, receivers, survey, u);
}

LightTree::Choices LightTree::choose(Mask lanes, const PerLane<LightSegment>& segments,
                                     const Survey& survey, Doubles u) const {
  return choose_for(lanes, segments, survey, u);
}

EmitterOutline LightTree::outline_of(uint32_t emitter) const {
  const LightNode& node = nodes_[slots_[emitter] / LightNode::kWidth];
  const int lane = static_cast<int>(slots_[emitter] % LightNode::kWidth);
  return {in_lane(decode(node.center), lane), length(decode(node.half_extent))[lane],
          in_lane(decode(node.axis), lane),
          elementary::acos(decode(node.cos_spread)[lane] - kCosineSlack) +
              elementary::acos(decode(node.cos_fade)[lane])};
}

Doubles LightTree::probability(Mask lanes, const Receivers& receivers, const Survey& survey,
                               uint32_t emitter) const {
  uint32_t slot = slots_[emitter];
  if (slot == LightNode::kNoSlot) return 0;
  Doubles probability = 1;
  while (slot >= LightNode::kWidth) {
    const uint32_t node = slot / LightNode::kWidth;
    probability =
        probability *
        Lottery(importances(lanes, node, receivers)).probability(slot % LightNode::kWidth);
    slot = nodes_[node].parent_slot;
  }
  return probability * Lottery(survey.importance).probability(slot);
}

Mask LightTree::children_near(const LightNode& node, Vec3f point, float reach, float per_size) {
  const WideVec3 half = decode(node.half_extent);
  const Floats gap = max_component(abs(decode(node.center) - widen(point)) - half);
  return gap <= reach + (half.x + half.y + half.z) * per_size && decode(node.intensity) > 0;
}

size_t LightTree::resident_bytes() const { return allocated_bytes(nodes_, slots_); }

}  // namespace ferry
