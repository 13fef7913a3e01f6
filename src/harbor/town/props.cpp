#include "harbor/town/props.h"

#include "harbor/modelling/noise.h"

namespace ferry::harbor {
namespace {

constexpr float kLanternHeight = 4.1f;

struct Species {
  Vec3f crown;   // Its radii.
  float height;  // Of the crown's middle.
  int boughs;
  float bough_radius;
  Rgb green;
};

void add_tree(Model& model, const Species& species) {
  constexpr Look kBark = {Finish::kMatte, {0.17f, 0.12f, 0.08f}};
  Random random(species.boughs);
  const Vec3f fork = {0.1f, species.height - species.crown.y - 0.5f, 0};
  model.pole(kBark, {}, {0, -1.5f, 0}, fork, 0.3f, 0.19f);
  const int sprays = model.by_detail({8, 16, 28, 40, 48});
  const float spray_size = species.bough_radius * 5.2f / std::sqrt(static_cast<float>(sprays));
  for (int bough = 0; bough < species.boughs; ++bough) {
    Vec3f tip = random_in_ball(random);
    const float taper = species.crown.y > 2 * species.crown.x ? 0.6f - 0.5f * tip.y : 1;
    tip = tip * species.crown * Vec3f{taper, 1, taper} + Vec3f{0, species.height, 0};
    model.pole(kBark, {}, fork, tip, 0.12f, 0.03f);
    const Look leaves = {Finish::kLeaves, species.green * (0.75f + 0.25f * (bough % 3))};
    for (int spray = 0; spray < sprays; ++spray) {
      Frame frame = Frame::at(tip + random_in_ball(random) * species.bough_radius);
      frame = frame.turned(random.uniform());
      frame = frame.rolled(random.uniform(-0.2f, 0.2f)).scaled(spray_size);
      model.sheet(
          leaves, frame, 1, 1,
          [](float s, float t) {
            return SheetPoint{{s - 0.5f, t - 0.5f, 0}, {s, t}};
          },
          Shading::kFlat);
    }
  }
}

// The lantern has no glass, so that a shot's light inside it is not in shadow.
void add_lamp_post(Model& model) {
  model.lathe(
      kIron, {},
      {{0.17f, -0.6f}, {0.15f, 0.7f}, {0.07f, 0.9f}, {0.045f, 3.6f}, {0.11f, 3.8f}, {0.01f, 3.82f}},
      8);
  const Frame lantern = Frame::at({0, kLanternHeight, 0});
  model.lathe(kIron, lantern, {{0.36f, 0.28f}, {0.1f, 0.48f}, {0.01f, 0.72f}}, 4, Shading::kFlat);
  for (int side = 0; side < 4; ++side) {
    model.rope(kIron, lantern.turned(side / 4.0f), {0.08f, -0.3f, 0.08f}, {0.23f, 0.29f, 0.23f},
               0.014f);
  }
}

void add_gull(Model& model) {
  model.lathe(kWhitePaint, Frame{}.rolled(0.25f),
              {{0.01f, -0.3f}, {0.08f, 0}, {0.05f, 0.17f}, {0.005f, 0.3f}}, 5);
  model.sheet(kWhitePaint, {}, 8, 1, [](float s, float t) {
    const float out = std::abs(2 * s - 1);
    const float z = (0.5f - t) * 0.24f * (1.05f - out * out) - 0.12f * out * out;
    return SheetPoint{{1.4f * (s - 0.5f), 0.2f * sine(0.36f * out), z}, {}};
  });
}

void add_person(Model& model, uint32_t kind) {
  constexpr std::array<Rgb, kPersonCount> kCoats = {{{0.6f, 0.06f, 0.05f},
                                                     {0.05f, 0.12f, 0.35f},
                                                     {0.8f, 0.78f, 0.7f},
                                                     {0.75f, 0.5f, 0.08f},
                                                     {0.06f, 0.22f, 0.16f},
                                                     {0.3f, 0.45f, 0.6f}}};
  const Look coat = {Finish::kMatte, kCoats[kind]};
  const Look trousers = {Finish::kMatte, kCoats[(kind + 1) % kPersonCount] * 0.2f};
  const float stride = 0.05f * kind;
  for (const float side : {-1.0f, 1.0f}) {
    model.pole(trousers, {}, {side * 0.09f, 0, side * stride}, {side * 0.08f, 0.95f, 0}, 0.055f,
               0.095f);
    model.pole(coat, {}, {side * 0.26f, 0.82f, -side * stride * 0.6f}, {side * 0.19f, 1.42f, 0},
               0.035f, 0.06f);
  }
  const Frame torso = {{{1, 0, 0}, {0, 1, 0}, {0, 0, 0.65f}}, {}};
  model.lathe(coat, torso, {{0.2f, 0.8f}, {0.17f, 1.1f}, {0.22f, 1.42f}, {0.05f, 1.52f}}, 6);
  model.ball({Finish::kMatte, Rgb{0.62f, 0.38f, 0.26f} * (1 - 0.13f * kind)}, {}, {0, 1.62f, 0.01f},
             0.105f);
  model.ball(kRope, {}, {0, 1.66f, -0.02f}, 0.105f);
}

}  // namespace

Model model_prop(Prop prop, int detail) {
  Model model(static_cast<uint64_t>(prop), detail, 1);
  switch (prop) {
    case Prop::kPlaneTree:
      add_tree(model, {{2.9f, 2.4f, 2.9f}, 6.2f, 20, 1.25f, {0.33f, 0.44f, 0.1f}});
      break;
    case Prop::kPine:
      add_tree(model, {{3.8f, 1.1f, 3.8f}, 8.5f, 18, 1.3f, {0.2f, 0.32f, 0.11f}});
      break;
    case Prop::kCypress:
      add_tree(model, {{0.9f, 5, 0.9f}, 6.2f, 22, 0.8f, {0.11f, 0.21f, 0.09f}});
      break;
    case Prop::kLampPost: add_lamp_post(model); break;
    case Prop::kGull: add_gull(model); break;
    default:
      add_person(model, static_cast<uint32_t>(prop) - static_cast<uint32_t>(Prop::kFirstPerson));
  }
  return model;
}

TexelImage paint_leaf_mask() {
  constexpr uint32_t kSide = 96;
  TexelImage image = {kSide, kSide, TexelFormat::kLinear8, std::vector<uint32_t>(kSide * kSide)};
  for (int leaf = 0; leaf < 26; ++leaf) {
    // As a sunflower's seeds lie: evenly, and in no rows.
    const Frame stalk =
        Frame{}.turned(0.382f * leaf).moved({0.075f * std::sqrt(leaf + 0.5f), 0, 0});
    const Frame blade = stalk.turned(0.3f * (roll(leaf) - 0.5f));
    for (uint32_t i = 0; i < image.texels.size(); ++i) {
      const uint32_t row = i / kSide;
      const Vec3f point = {(i % kSide + 0.5f) / kSide - 0.5f, 0, (row + 0.5f) / kSide - 0.5f};
      const Vec3f local = blade.axes.transposed_times(point - blade.origin);
      if (std::abs(local.z) < 0.05f * (1 - square(local.x / 0.105f))) image.texels[i] = ~0U;
    }
  }
  return image;
}

void place_tree(Model& model, const Frame& frame, Random& random) {
  constexpr std::array kSpecies = {Prop::kPlaneTree, Prop::kPlaneTree, Prop::kPine, Prop::kCypress};
  const Frame turned = frame.turned(random.uniform());
  const Frame grown = turned.scaled(random.uniform(0.85f, 1.5f));
  model.place(pick(kSpecies, random), grown);
}

void place_person(Model& model, const Frame& frame, Random& random) {
  const uint32_t kind = static_cast<uint32_t>(Prop::kFirstPerson) + random.below(kPersonCount);
  const Frame turned = frame.turned(random.uniform());
  model.place(static_cast<Prop>(kind), turned.scaled(random.uniform(0.92f, 1.06f)));
}

void place_lamp(Model& model, const Frame& frame) {
  model.place(Prop::kLampPost, frame);
  model.add(Bulb{frame.point({0, kLanternHeight, 0}), 0.16f});
}

}  // namespace ferry::harbor
