#pragma once

#include <optional>

#include "harbor/modelling/model.h"

// The production's characters are mice, a metre tall.
namespace ferry::harbor {

enum class Act : uint8_t { kCheering, kWaving, kRowing, kToasting };

struct Mouse {
  std::string name;
  Frame stand;             // In the world, or in its gig.
  std::optional<int> gig;  // The one that it rows.
  Act act;
  uint64_t seed;
  float phase;  // Of its act, at time zero.
  Rgb coat;
  Rgb colors;  // Of its scarf and its pennant.
  bool has_cap;
  uint64_t hairs = 0;
};

// A piece of the body that has fur. Its points are named by their directions from its middle.
enum Limb : uint8_t { kHead, kTrunk, kLeftArm, kRightArm, kLeftLeg, kRightLeg, kLimbCount };

// The frame at the middle of each limb. Arms and legs reach along -y.
using Skeleton = std::array<Frame, kLimbCount>;
Skeleton pose_of(const Mouse& mouse, double time);

// In the limb's frame.
Vec3f skin_at(Limb limb, Vec3f direction);
// From 1 in the full coat to 0 at the eyes, the nose and the mouth.
float furriness_of_face(Vec3f direction);

// All but its fur. Its triangles are the same at every time.
void add_body(Model& model, const Mouse& mouse, double time);

}  // namespace ferry::harbor
