#pragma once

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "base/math/packing.h"
#include "shading/lights/emitter_bounds.h"
#include "shading/lights/light_sample.h"
#include "shading/lights/light_segment.h"

namespace ferry {

// The EmitterBounds of up to eight children, rounded outward.
struct alignas(32) LightNode {
  static constexpr uint32_t kWidth = kLaneCount;
  static constexpr float kUnit = 32767;           // One, in a 16-bit field.
  static constexpr uint32_t kEmitter = 1u << 31;  // Marks a child that is not a node.
  // A slot is one lane of one node: node * kWidth + lane.
  static constexpr uint32_t kNoSlot = UINT32_MAX;

  template <typename T>
  using Lanes = std::array<T, kWidth>;

  std::array<Lanes<float>, 3> center;
  std::array<Lanes<ShortFloat>, 3> half_extent;
  Lanes<ShortFloat> intensity;  // As a share of the whole tree's. Zero in an empty lane.
  std::array<Lanes<int16_t>, 3> axis;
  Lanes<int16_t> cos_spread;
  Lanes<int16_t> cos_fade;
  Lanes<uint32_t> child;
  uint32_t parent_slot;
  uint32_t shaped_lanes;  // A bit for each child that is a shaped emitter.
};
static_assert(sizeof(LightNode) == 288);

// Chooses one of many emitters, roughly in proportion to the light that it sheds on a receiver
// (Conty Estevez and Kulla 2018). Any emitter that could shed some has a chance. The tree is eight
// wide, because weighing eight children takes no longer than weighing two.
class LightTree {
 public:
  struct Choices {
    Mask found;
    Words emitter;
    Doubles probability;
  };

  // What receivers make of the root's children. Every query starts from it.
  struct Survey {
    PerLane<Floats> importance;  // Of each child in turn.
    Doubles irradiance;          // A guess at that from all emitters, with nothing in the way.
  };

  // How many times its mean intensity a shaped emitter sheds toward a point, which must be above
  // zero. A node weighs such a child by that, since no cone describes a gobo or an IES profile.
  using Shaping = std::function<float(uint32_t emitter, Vec3f point)>;

  LightTree() = default;
  // The tree depends on the emitters and their order alone.
  explicit LightTree(std::span<const EmitterBounds> emitters, Shaping shaping = {});

  // Lanes that are left out find nothing.
  Survey survey(Mask lanes, const Receivers& receivers) const;
  // Each level uses up some of the bits of `u`, so it needs more than a float has.
  Choices choose(Mask lanes, const Receivers& receivers, const Survey& survey, Doubles u) const;
  Doubles probability(Mask lanes, const Receivers& receivers, const Survey& survey,
                      uint32_t emitter) const;

  // The same for fog, by the light that each emitter sheds on the whole of a segment. The survey's
  // `irradiance` is then the integral of that along the segment.
  Survey survey(Mask lanes, const PerLane<LightSegment>& segments) const;
  Choices choose(Mask lanes, const PerLane<LightSegment>& segments, const Survey& survey,
                 Doubles u) const;
  // Of an emitter that has been chosen.
  EmitterOutline outline_of(uint32_t emitter) const;

  // Calls `visit` with at least each emitter that is not dark, and whose box comes within `reach`
  // of the point, or within `per_size` times the box's own size.
  void visit_near(Vec3f point, float reach, float per_size, auto visit) const {
    if (!nodes_.empty()) visit_near(nodes_[0], point, reach, per_size, visit);
  }

  size_t resident_bytes() const;

 private:
  static Mask children_near(const LightNode& node, Vec3f point, float reach, float per_size);
  void visit_near(const LightNode& node, Vec3f point, float reach, float per_size,
                  auto& visit) const {
    for (const int lane : children_near(node, point, reach, per_size)) {
      if (node.child[lane] < LightNode::kEmitter) {
        visit_near(nodes_[node.child[lane]], point, reach, per_size, visit);
      } else {
        visit(node.child[lane] & ~LightNode::kEmitter);
      }
    }
  }

  // Of the children of one node for each lane.
  PerLane<Floats> importances(Mask lanes, Words nodes, const Receivers& receivers) const;
  PerLane<Floats> importances(Mask lanes, Words nodes, const PerLane<LightSegment>& segments) const;
  // `lit` is receivers or segments.
  template <typename Lit>
  Survey survey_for(Mask lanes, const Lit& lit) const;
  template <typename Lit>
  Choices choose_for(Mask lanes, const Lit& lit, const Survey& survey, Doubles u) const;
  Floats shaping_of_children(const LightNode& node, Vec3f point) const;

  Shaping shaping_;
  std::vector<LightNode> nodes_;  // The root is first.
  std::vector<uint32_t> slots_;   // Of each emitter. A dark one has none.
  double intensity_ = 0;
};

}  // namespace ferry
