#include "harbor/modelling/noise.h"
#include "harbor/production/cast/gigs.h"
#include "harbor/production/cast/mouse.h"
#include "harbor/production/stage.h"

namespace ferry::harbor {
namespace {

// Angles are in turns.
struct Gesture {
  float hop = 0;
  float bow = 0;
  float sway = 0;
  std::array<float, 2> spread;  // Of the left arm and the right, out from the sides,
  std::array<float, 2> reach;   // and forward.
};

Gesture gesture_of(Act act, float beat) {
  const float swing = sine(beat);
  switch (act) {
    case Act::kCheering:
      return {0.12f * square(swing),
              -0.01f,
              0.012f * swing,
              {0.33f + 0.04f * swing, 0.33f - 0.04f * swing},
              {-0.06f, -0.06f}};
    case Act::kWaving:
      return {
          0.015f * square(swing), 0, 0.01f * swing, {0.3f + 0.03f * swing, 0.11f}, {-0.08f, 0.07f}};
    case Act::kRowing:
      return {0, 0.04f * swing, 0, {0.05f, 0.05f}, {0.2f + 0.04f * swing, 0.2f + 0.04f * swing}};
    case Act::kToasting: break;
  }
  return {0, -0.008f, 0.016f * swing, {0.14f, 0.13f}, {0.3f + 0.03f * swing, 0.08f}};
}

}  // namespace

Skeleton pose_of(const Mouse& mouse, double time) {
  const float beat = mouse.gig ? stroke_of(*mouse.gig, time)
                               : cycle(time, 0.6 + 0.4 * roll(mouse.seed, 0), mouse.phase);
  const Gesture gesture = gesture_of(mouse.act, beat);
  Frame ground = mouse.stand;
  if (mouse.gig) {
    const Frame gig = gig_at(*mouse.gig, time);
    ground = {gig.axes * ground.axes, gig.point(ground.origin)};
  }
  const Frame hips = ground.moved({0, 0.24f + gesture.hop, 0});
  const Frame spine = hips.rolled(gesture.bow).leaned(gesture.sway);

  Skeleton bones;
  bones[kTrunk] = spine.moved({0, 0.16f, 0});
  bones[kHead] = spine.moved({0, 0.42f, 0.01f})
                     .turned(0.03f * sine(cycle(time, 0.23, mouse.phase)))
                     .leaned(0.018f * cosine(beat))
                     .rolled(-0.01f)
                     .moved({0, 0.14f, 0});
  for (const int which : {0, 1}) {
    const float side = which == 0 ? 1 : -1;
    bones[kLeftArm + which] = spine.moved({side * 0.135f, 0.29f, 0.03f})
                                  .rolled(-gesture.reach[which])
                                  .leaned(side * gesture.spread[which])
                                  .moved({0, -0.13f, 0});
    bones[kLeftLeg + which] = hips.moved({side * 0.1f, 0.02f, 0})
                                  .turned(side * 0.06f)
                                  .rolled(0.5f * gesture.hop)
                                  .moved({0, -0.11f, 0});
  }
  return bones;
}

}  // namespace ferry::harbor
