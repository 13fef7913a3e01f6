#include "harbor/modelling/noise.h"
#include "harbor/production/cast/mouse.h"
#include "harbor/production/set/furniture.h"
#include "harbor/production/stage.h"

namespace ferry::harbor {
namespace {

constexpr Look kSkin = {Finish::kSkin, {0.8f, 0.33f, 0.3f}};
constexpr Look kDarkSkin = {Finish::kSkin, {0.62f, 0.11f, 0.13f}};
constexpr Look kEnamel = {Finish::kEye, {0.88f, 0.87f, 0.84f}};

Vec3f toward_nose() { return normalize(Vec3f{0, -0.16f, 1}); }
Vec3f toward_eye(float side) { return normalize(Vec3f{side * 0.41f, 0.33f, 0.87f}); }

// The mouth is a smile. These are in the x and y of directions, and `across` is from -1 to 1.
constexpr float kMouthReach = 0.4f;
float upper_lip(float across) { return -0.43f + 0.15f * square(across); }
float lower_lip(float across) { return upper_lip(across) - 0.25f * (1 - square(across)); }

// Its poles are on the z axis, and t = 1 is the one in front.
Vec3f on_sphere(float s, float t) {
  const auto [ring, z] = elementary::sin_cos_turns((1 - t) / 2);
  const auto [x, y] = elementary::sin_cos_turns(s);
  return {ring * x, -ring * y, z};
}

// A closed shape, with the point for each direction. `size` is from 1 for a finger to 4 for a head.
void add_shape(Model& model, const Look& look, const Frame& frame, int size,
               const std::function<Vec3f(Vec3f)>& shape) {
  const int rows = 2 + size * model.by_detail({1, 2, 3, 5, 8});
  model.sheet(look, frame, 2 * rows, rows, [&](float s, float t) {
    return SheetPoint{shape(on_sphere(s, t)), {}};
  });
}

void add_ovoid(Model& model, const Look& look, const Frame& frame, int size, Vec3f radii) {
  add_shape(model, look, frame, size, [&](Vec3f direction) { return direction * radii; });
}

void add_eye(Model& model, const Frame& head, float side, Rgb iris) {
  const Frame socket =
      head.moved(skin_at(kHead, toward_eye(side)) * 0.92f).turned(side * 0.04f).rolled(-0.03f);
  const std::array<Look, 4> rings = {kEnamel, Look{Finish::kEye, iris * 0.15f},
                                     Look{Finish::kEye, iris},
                                     Look{Finish::kEye, Rgb::gray(0.003f)}};
  constexpr std::array kEdges = {0.0f, 0.72f, 0.745f, 0.81f, 1.0f};
  for (size_t ring = 0; ring < rings.size(); ++ring) {
    model.sheet(rings[ring], socket, model.by_detail({8, 10, 16, 32, 48}), 1 + 2 * model.detail(),
                [&](float s, float t) {
                  const Vec3f direction = on_sphere(s, mix(kEdges[ring], kEdges[ring + 1], t));
                  return SheetPoint{direction * Vec3f{0.05f, 0.057f, 0.036f}, {}};
                });
  }
}

void add_ear(Model& model, const Frame& head, float side) {
  const Frame ear =
      head.moved({side * 0.215f, 0.2f, -0.045f}).turned(side * 0.05f).leaned(-side * 0.1f);
  add_shape(model, kSkin, ear, 4, [](Vec3f d) {
    const float out = square(d.x) + square(d.y);
    const float thickness = 0.005f + 0.03f * square(square(out));
    return Vec3f{0.128f * d.x * (1 + 0.14f * d.y), 0.148f * d.y,
                 thickness * d.z + 0.06f * square(out)};
  });
}

void add_muzzle(Model& model, const Frame& head) {
  const auto on_face = [](float x, float y) {
    return skin_at(kHead, {x, y, safe_sqrt(1 - x * x - y * y)}) * 1.015f;
  };
  const int steps = model.by_detail({3, 4, 6, 10, 14});
  model.sheet(
      {Finish::kMatte, {0.07f, 0.006f, 0.01f}}, head, 2 * steps, steps, [&](float s, float t) {
        const float across = 2 * s - 1;
        return SheetPoint{
            on_face(kMouthReach * across, mix(lower_lip(across), upper_lip(across), t)), {}};
      });
  add_ovoid(model, kDarkSkin, head.moved(on_face(0, -0.6f)).rolled(0.15f), 2,
            {0.026f, 0.012f, 0.008f});
  const Vec3f nose = skin_at(kHead, toward_nose());
  add_shape(model, kDarkSkin, head.moved(nose + Vec3f{0, 0.008f, 0}), 2, [](Vec3f d) {
    return d * Vec3f{0.031f * (1 + 0.35f * d.y), 0.023f, 0.022f};
  });
  for (const float side : {-1.0f, 1.0f}) {
    add_shape(model, kEnamel, head.moved(on_face(side * 0.058f, -0.45f)), 1, [](Vec3f d) {
      return d / std::sqrt(max_component(abs(d))) * Vec3f{0.011f, 0.015f, 0.004f};
    });
    if (model.detail() < 2) continue;
    for (const float rise : {-1.0f, 0.0f, 1.0f}) {
      const Vec3f root = on_face(side * 0.2f, -0.22f + 0.04f * rise);
      model.rope(kWhitePaint, head, root, root + Vec3f{side * 0.25f, 0.05f * rise - 0.01f, 0.01f},
                 0.0009f, -0.018f);
    }
  }
}

// Its digits spread from -y.
void add_paw(Model& model, const Frame& frame, Vec3f radii, float spread) {
  add_ovoid(model, kSkin, frame, 2, radii);
  for (const float digit : {-1.5f, -0.5f, 0.5f, 1.5f}) {
    add_ovoid(model, kSkin, frame.leaned(digit * spread).moved({0, -radii.y - 0.006f, 0}), 1,
              {0.013f, 0.032f, 0.014f});
  }
}

void add_tail(Model& model, const Frame& trunk, float wag) {
  const int sides = model.by_detail({4, 5, 6, 10, 14});
  model.sheet(kSkin, trunk.moved({0, -0.17f, -0.15f}).turned(0.5f + 0.1f * wag), sides, 3 * sides,
              [](float s, float t) {
                const Frame along = Frame::at({0, 0.3f, 0}).rolled(-0.3f * t * t - 0.02f);
                const float radius = 0.024f * (1 - 0.6f * t) * safe_sqrt(min(1.0f, 30 * (1 - t)));
                const Vec3f around = on_sphere(s, 0.5f) * radius;
                return SheetPoint{
                    along.point(around - Vec3f{0, 0.3f, 0}) + Vec3f{0, 0, 0.2f * t - 0.05f}, {}};
              });
}

void add_scarf(Model& model, const Frame& trunk, Rgb color) {
  const Look cloth = {Finish::kMatte, color};
  const Frame neck = trunk.moved({0, 0.215f, 0.012f}).rolled(0.03f);
  const int steps = model.by_detail({3, 4, 6, 10, 16});
  model.sheet(cloth, neck, 4 * steps, steps, [](float s, float t) {
    const float fold = 0.032f + 0.004f * sine(3 * t + 3 * s);
    return SheetPoint{
        Frame{}.turned(s + 0.5f).point({0, -fold * sine(t), 0.14f - fold * cosine(t)}), {}};
  });
  const Frame knot = neck.moved({0, -0.012f, 0.18f});
  add_ovoid(model, cloth, knot, 1, {0.028f, 0.026f, 0.024f});
  for (const float side : {-1.0f, 1.0f}) {
    add_shape(model, cloth, knot.rolled(-0.1f).leaned(side * 0.08f).moved({0, -0.07f, 0}), 2,
              [](Vec3f d) {
                return d * Vec3f{0.036f * (1 - 0.6f * square(d.y)), 0.075f, 0.008f};
              });
  }
}

void add_cap(Model& model, const Frame& head) {
  const Frame cap = head.leaned(-0.015f).rolled(0.015f).moved({0, 0.17f, 0.01f});
  const int sides = model.by_detail({6, 10, 16, 28, 40});
  model.lathe({Finish::kMatte, {0.02f, 0.05f, 0.2f}}, cap, {{0.094f, -0.03f}, {0.097f, 0.055f}},
              sides);
  model.lathe(kWhitePaint, cap,
              {{0.095f, 0.05f},
               {0.122f, 0.066f},
               {0.13f, 0.08f},
               {0.12f, 0.094f},
               {0.07f, 0.106f},
               {0, 0.11f}},
              sides);
  add_ovoid(model, {Finish::kMatte, {0.7f, 0.03f, 0.03f}}, cap.moved({0, 0.125f, 0}), 1,
            {0.028f, 0.024f, 0.028f});
}

void add_pennant(Model& model, const Frame& hand, Rgb color, float flutter) {
  model.pole({Finish::kGloss, {0.3f, 0.16f, 0.07f}}, hand, {0, -0.08f, 0}, {0, 0.62f, 0}, 0.008f,
             0.007f);
  const int steps = model.by_detail({3, 6, 10, 20, 32});
  model.sheet({Finish::kLeaf, color}, hand.moved({0, 0.49f, 0}), steps, 2, [&](float s, float t) {
    const float wave = s * sine(1.6f * s - flutter);
    return SheetPoint{{0.46f * s, 0.24f * (t - 0.5f) * (1.02f - s) + 0.015f * wave, 0.045f * wave},
                      {}};
  });
}

}  // namespace

Vec3f skin_at(Limb limb, Vec3f d) {
  if (limb == kTrunk) return d * Vec3f{0.19f - 0.045f * d.y, 0.27f, 0.175f - 0.04f * d.y};
  if (limb >= kLeftLeg) return d * Vec3f{0.06f + 0.025f * d.y, 0.125f, 0.068f + 0.03f * d.y};
  if (limb >= kLeftArm) return d * Vec3f{0.04f + 0.008f * d.y, 0.16f, 0.04f + 0.008f * d.y};
  const float snout = square(ramp(0.76f, 1.06f, dot(d, toward_nose())));
  const float cheeks = ramp(0.75f, 0, std::abs(d.y + 0.3f));
  return d * Vec3f{0.18f + 0.025f * cheeks, 0.178f, 0.175f} + Vec3f{0, -0.008f, 0.085f} * snout;
}

float furriness_of_face(Vec3f d) {
  const float to_eye = length((d - toward_eye(d.x < 0 ? -1 : 1)) * Vec3f{1, 0.85f, 1}) - 0.22f;
  const float to_nose = length(d - toward_nose()) - 0.06f;
  const float across = clamp(d.x / kMouthReach, -1.0f, 1.0f);
  const Vec3f from_mouth = {d.x - across * kMouthReach,
                            d.y - clamp(d.y, lower_lip(across), upper_lip(across)), min(d.z, 0.0f)};
  const float clearance = min(min(to_eye, to_nose), length(from_mouth));
  return 0.28f * ramp(0, 0.07f, clearance) + 0.72f * ramp(0.05f, 0.6f, clearance);
}

void add_body(Model& model, const Mouse& mouse, double time) {
  constexpr std::array<Rgb, 3> kIrises = {
      {{0.04f, 0.25f, 0.45f}, {0.25f, 0.09f, 0.02f}, {0.12f, 0.25f, 0.05f}}};
  const Model::Object object(model, mouse.name);
  const Skeleton bones = pose_of(mouse, time);
  const Look hide = {Finish::kSkin, mouse.coat * Rgb{0.85f, 0.7f, 0.7f}};
  for (uint8_t limb = 0; limb < kLimbCount; ++limb) {
    add_shape(model, hide, bones[limb], limb == kHead ? 5 : 2,
              [&](Vec3f direction) { return skin_at(static_cast<Limb>(limb), direction); });
  }
  for (const int which : {0, 1}) {
    const float side = which == 0 ? 1 : -1;
    add_eye(model, bones[kHead], side, kIrises[mouse.seed % kIrises.size()]);
    add_ear(model, bones[kHead], side);
    add_paw(model, bones[kLeftArm + which].moved({0, -0.185f, 0}), {0.038f, 0.042f, 0.022f},
            0.085f);
    add_paw(model, bones[kLeftLeg + which].moved({0, -0.124f, 0.05f}).rolled(-0.25f),
            {0.048f, 0.09f, 0.027f}, 0.04f);
  }
  add_muzzle(model, bones[kHead]);
  add_tail(model, bones[kTrunk], cosine(cycle(time, 0.5, mouse.phase)));
  add_scarf(model, bones[kTrunk], mouse.colors);
  if (mouse.has_cap) add_cap(model, bones[kHead]);

  const Frame hand = {bones[kTrunk].axes, bones[kLeftArm].point({0, -0.2f, 0})};
  if (mouse.act == Act::kToasting) add_tankard(model, hand.moved({-0.02f, -0.03f, 0.07f}));
  if (mouse.act == Act::kWaving)
    add_pennant(model, hand.moved({0, 0, 0.03f}).leaned(-0.03f), mouse.colors,
                cycle(time, 2.2, mouse.phase));
}

}  // namespace ferry::harbor
