#include "harbor/production/cast/gigs.h"

#include "harbor/port/vessels.h"
#include "harbor/production/stage.h"

namespace ferry::harbor {

Frame gig_at(int gig, double time) {
  constexpr std::array kStarts = {-22.0f, -19.5f, -25.0f};
  // The race starts again while the shutter is closed.
  const float gone = 12 * cycle(time + 0.4 * kFrameTime, 0.1);
  const float stroke = stroke_of(gig, time);
  return stage()
      .moved({2.4f * gig - 1, 0.02f * sine(stroke), kStarts[gig] - gone + 0.1f * cosine(stroke)})
      .turned(0.25f);
}

float stroke_of(int gig, double time) { return cycle(time, 0.7, 0.37f * gig); }

Frame thwart(int rower) { return Frame::at({1.2f * rower - 1.3f, 0.1f, 0}).turned(-0.25f); }

void add_gig(Model& model, int gig, double time) {
  constexpr Look kVarnish = {Finish::kGloss, {0.45f, 0.23f, 0.08f}};
  const Look paint = {Finish::kGloss, kTeamColors[gig]};
  const Model::Object object(model, fmt::format("gig {}", gig));
  const Frame frame = gig_at(gig, time);
  add_hull(model, frame, {5.4f, 1.1f, 0.38f, 0.25f, 0.25f, 0, paint, kWhitePaint, kVarnish, paint});
  const float stroke = stroke_of(gig, time);
  for (int rower = 0; rower < kRowersInAGig; ++rower) {
    for (const float side : {-1.0f, 1.0f}) {
      const Frame oar = frame.moved(thwart(rower).origin + Vec3f{-0.3f, 0.34f, side * 0.5f})
                            .turned(0.25f - side * (0.25f - 0.07f * sine(stroke)))
                            .rolled(0.06f - 0.02f * cosine(stroke));
      model.pole(kVarnish, oar, {0, 0, -0.4f}, {0, 0, 0.6f}, 0.02f, 0.016f);
      model.box(paint, oar, {-0.01f, -0.07f, 0.55f}, {0.01f, 0.07f, 0.9f});
    }
  }
}

}  // namespace ferry::harbor
