#pragma once

#include "base/math/rgb.h"
#include "harbor/modelling/frame.h"
#include "harbor/plan/city_plan.h"

// Where and when the regatta is held. The set, the cast, the smoke and the shots all go by this.
namespace ferry::harbor {

// Times are in seconds.
inline constexpr double kFrameTime = 1.0 / 24;
inline constexpr double kShutterTime = kFrameTime / 2;

// From 0 to 1, so many times a second.
inline float cycle(double time, double rate, float phase = 0) {
  const double turns = time * rate + phase;
  return static_cast<float>(turns - std::floor(turns));
}

inline constexpr std::array<Rgb, 5> kTeamColors = {{{0.8f, 0.04f, 0.03f},
                                                    {0.95f, 0.6f, 0.03f},
                                                    {0.03f, 0.25f, 0.8f},
                                                    {0.02f, 0.55f, 0.4f},
                                                    {0.9f, 0.88f, 0.82f}}};

// No boats lie here.
inline constexpr District kStageWaters = {{-2, 3}, {2, 5}};

// On the water under the terrace. The course runs along -z, toward the old town.
inline Frame stage() { return Frame::at({-8, 0, 166}).turned(-0.055f); }

// These are in the stage's frame.
inline constexpr float kTerraceLevel = 2.8f;
inline constexpr float kTerraceEdge = -5.5f;
inline constexpr Vec3f kPodium = {-0.62f, kTerraceLevel + 0.68f, -3};
inline constexpr Vec3f kFunnel = {-0.6f, 4.6f, -42};
inline constexpr std::array<Vec3f, 2> kFlares = {{{-19, 5.2f, -41}, {16, 4.2f, -41}}};

// A place on one of the two stands, whose rows rise away from the course.
struct Seat {
  static constexpr int kRows = 20;
  static constexpr int kInARow = 26;
  static constexpr float kPitch = 0.95f;

  Vec3f foot() const {
    return {side * (4.2f + row * kPitch) + 1.2f, 0.9f + (side < 0 ? 0.5f : 0.3f) * row,
            -15 - along * kPitch};
  }

  int side;  // -1 or 1.
  int row;
  int along;
};

// The room reaches from the frame's origin along +x and +z. Its windows face +x, and the sun.
inline Frame tavern() { return stage().moved({-17, kTerraceLevel + 0.05f, 1}); }
inline constexpr Vec3f kTavernSize = {9, 3.3f, 12};
inline constexpr Vec3f kHearth = {4.2f, 0.12f, 0.5f};
inline constexpr auto kTables = std::to_array<Vec3f>({{5.9f, 0, 6.4f},
                                                      {7.2f, 0, 3.4f},
                                                      {2.7f, 0, 4.2f},
                                                      {7.3f, 0, 9.2f},
                                                      {2.6f, 0, 7.4f},
                                                      {2.2f, 0, 10.4f}});

}  // namespace ferry::harbor
