#include "shading/lights/light_fixtures.h"

namespace ferry::testing {
namespace {

constexpr Receiver kFloor{{0, 0, 0}, {0, 1, 0}};

Vec3d within_cube(Uniform& uniform, double half_side) {
  return Vec3d{uniform() - 0.5, uniform() - 0.5, uniform() - 0.5} * (2 * half_side);
}

std::vector<SpotLight> scattered_spots(int count, Uniform& uniform) {
  std::vector<SpotLight> spots;
  for (int i = 0; i < count; ++i) {
    const double outer = i % 4 == 0 ? 180 : 180 * square(uniform());
    spots.push_back({within_cube(uniform, 20), any_direction(uniform),
                     Rgb::gray(std::exp(6 * uniform())), outer * uniform(), outer});
  }
  return spots;
}

double exact_irradiance(const SpotLight& spot, const Receiver& receiver) {
  const Vec3d offset = spot.position - to_double(receiver.position);
  const double outer = std::cos(radians(spot.outer_angle));
  const double t = clamp((-dot(normalize(offset), normalize(spot.direction)) - outer) /
                             (std::cos(radians(spot.inner_angle)) - outer),
                         0.0, 1.0);
  return spot.intensity.r * t * t * (3 - 2 * t) / length_squared(offset) *
         max(0.0, dot(normalize(offset), to_double(receiver.normal)));
}

TEST(Lamps, ShedTheirClosedFormIrradiance) {
  EXPECT_NEAR(irradiance(make_lights({PointLight{{3, 4, 0}, Rgb::gray(50)}}), kFloor, 1), 1.6,
              1e-6);
  for (const double x : {0.0, 0.5, 1.0, 1.5, 3.0}) {
    const SpotLight spot{{x, 2, 0}, {0, -3, 0}, Rgb::gray(4), 10, 40};
    EXPECT_NEAR(irradiance(make_lights({spot}), kFloor, 1), exact_irradiance(spot, kFloor), 1e-6);
  }
}

const Mask kOne = Mask::first(1);

std::optional<ShapeSample> sample_alone(const EmitterTriangle& triangle, const Receiver& receiver,
                                        Vec2f u) {
  PerLane<const Corners*> corners;
  corners.fill(&triangle.corners);
  const auto all = EmitterTriangle::sample(kOne, corners, widen(receiver), widen(u), false);
  if (all.pdf[0] == 0) return std::nullopt;
  return ShapeSample{in_lane(all.direction, 0), all.distance[0], all.pdf[0]};
}

TEST(LightTree, NoLightsGiveNoSample) {
  EXPECT_FALSE(draw(make_lights({}), kFloor, {}, {0.5f}));
  EXPECT_FALSE(draw(make_lights({PointLight{{0, 1, 0}}, EnvironmentLight{Rgb{}}}), kFloor, {}, {}));
}

// A forged region can put a hit anywhere.
TEST(LightTree, AChoiceEndsWhereverTheReceiverIs) {
  const Lights lights =
      make_lights({PointLight{{0, 1, 0}, Rgb::gray(1)}, PointLight{{1, 1, 0}, Rgb::gray(1)}});
  for (const float wild : {std::nanf(""), kInfinity, 3e38f}) {
    for (const Receiver& receiver :
         {Receiver{{wild, 0, 0}, {0, 1, 0}}, Receiver{{}, {0, wild, 0}}}) {
      for (const float u : {0.1f, 0.9f, wild}) {
        const std::optional<DrawnLight> drawn = draw(lights, receiver, {}, {u, 0});
        EXPECT_TRUE(!drawn || drawn->pdf > 0);
      }
    }
  }
}

TEST(LightTree, ManyLampsAddUp) {
  Uniform uniform;
  const std::vector<SpotLight> spots = scattered_spots(100'000, uniform);
  const Lights lights = make_lights({spots.begin(), spots.end()});
  EXPECT_LT(lights.resident_bytes(), 150 * spots.size());
  for (const Receiver& receiver :
       {Receiver{{0, -22, 0}, {0, 1, 0}}, {{90, 0, 0}, {-0.6f, 0.8f, 0}}}) {
    double exact = 0;
    for (const SpotLight& spot : spots) exact += exact_irradiance(spot, receiver);
    EXPECT_NEAR(irradiance(lights, receiver, 500'000) / exact, 1, 0.02);
  }
}

TEST(LightTree, ChoicesFollowTheirProbabilities) {
  Uniform uniform;
  std::vector<EmitterBounds> emitters;
  for (const SpotLight& spot : scattered_spots(5000, uniform)) {
    emitters.push_back(Lamp(spot, {}).bounds());
  }
  const LightTree tree(emitters);
  for (const Receiver& receiver : {kFloor, Receiver{{25, 3, 0}, {}}}) {
    constexpr int kDraws = 500'000;
    const LightTree::Survey survey = tree.survey(kOne, widen(receiver));
    std::vector<double> expected;
    double nothing = kDraws;
    for (uint32_t i = 0; i < emitters.size(); ++i) {
      nothing -=
          expected.emplace_back(kDraws * tree.probability(kOne, widen(receiver), survey, i)[0]);
    }
    expected.push_back(max(0.0, nothing));
    std::vector<double> observed(expected.size());
    for (int i = 0; i < kDraws; ++i) {
      const double high_bits = uniform();
      const auto choice =
          tree.choose(kOne, widen(receiver), survey, high_bits + uniform() * 0x1p-24);
      ++observed[choice.found[0] ? choice.emitter[0] : emitters.size()];
      if (!choice.found[0]) continue;
      ASSERT_NEAR(kDraws * choice.probability[0] / expected[choice.emitter[0]], 1, 1e-12);
    }
    EXPECT_TRUE(counts_match(observed, expected));
  }
}

TEST(LightTree, EveryEmitterThatCanLightAReceiverHasAChance) {
  Uniform uniform;
  std::vector<Lamp> lamps;
  std::vector<EmitterTriangle> triangles;
  std::vector<EmitterBounds> emitters;
  for (SpotLight spot : scattered_spots(1000, uniform)) {
    spot.intensity = Rgb::gray(std::exp(100 * uniform() - 50));
    emitters.push_back(lamps.emplace_back(spot, Vec3d{}).bounds());
    const auto corner = [&] { return to_float(spot.position + any_direction(uniform) * 0.1); };
    triangles.push_back({{corner(), corner(), corner()}});
    emitters.push_back(triangles.back().bounds(false));
  }
  const LightTree tree(emitters);
  for (int trial = 0; trial < 500; ++trial) {
    const Receiver receiver{to_float(within_cube(uniform, trial % 2 == 0 ? 20 : 20'000)),
                            to_float(any_direction(uniform))};
    const LightTree::Survey survey = tree.survey(kOne, widen(receiver));
    const auto can_light = [&](const auto& sample) {
      return sample && dot(sample->direction, receiver.normal) > -Receiver::kNormalError;
    };
    for (uint32_t i = 0; i < emitters.size(); ++i) {
      if (i % 2 == 0 ? can_light(lamps[i / 2].sample(receiver, {}))
                     : can_light(sample_alone(triangles[i / 2], receiver, uniform.pair()))) {
        ASSERT_GT(tree.probability(kOne, widen(receiver), survey, i)[0], 0) << trial << " " << i;
      }
    }
  }
}

TEST(LightTree, ChoicesFinerThanAFloatAreStillEven) {
  // All the dim lamps together get a few steps of u_choice, and must share them.
  std::vector<LightSource> lamps = {PointLight{{0, 1, 0}, Rgb::gray(1e9)}};
  constexpr int kDim = 7;
  for (int i = 0; i < kDim; ++i) lamps.emplace_back(PointLight{{i - 3.0, 1, 1}, Rgb::gray(1)});
  const Lights lights = make_lights(lamps);
  Uniform uniform;
  std::array<int, kDim> drawn{};
  for (int i = 0; i < 200'000; ++i) {
    const float u_choice = i % 2 == 0 ? 0 : kOneMinusEpsilon;
    const Vec3f direction = draw(lights, kFloor, {}, {u_choice, uniform()}).value().direction;
    if (direction.z > 0) ++drawn[std::lround(direction.x / direction.y) + 3];
  }
  for (const int count : drawn) EXPECT_GT(count, 0);
}

// The other tests give each receiver the first lane, alone.
TEST(Lights, NoLaneDependsOnItsNeighbours) {
  Uniform uniform;
  std::vector<LightSource> sources = {DistantLight{{3, -4, 0}, Rgb::gray(0.1f), 2},
                                      EnvironmentLight{Rgb::gray(0.01f)}};
  std::vector<EmissiveTriangle> table;
  for (const SpotLight& spot : scattered_spots(40, uniform)) {
    const auto near = [&] { return spot.position + any_direction(uniform) * 3; };
    sources.insert(sources.end(), {spot, AreaLight{SphereShape{near(), 1}},
                                   AreaLight{DiskShape{near(), {0, 1, 0}, 1}},
                                   AreaLight{RectangleShape{near(), {9, 0, 0}, {0, 0, 9}}}});
    table.push_back({.id = table.size(),
                     .corners = {to_float(near()), to_float(near()), to_float(near())},
                     .emission = Rgb::gray(1),
                     .texture = {.texture = table.size() % 2}});
  }
  const Lights lights = make_lights(sources, table);
  for (int trial = 0; trial < 2000; ++trial) {
    PerLane<Receiver> receivers;
    for (Receiver& receiver : receivers) {
      receiver = {to_float(within_cube(uniform, 20)),
                  to_float(any_direction(uniform) * (uniform() < 0.9f))};
    }
    const auto any_pairs = [&] { return gather([&](int) { return uniform.pair(); }); };
    const WideVec2 u_point = any_pairs();
    const WideVec2 u_choice = any_pairs();
    const Mask lanes = Mask::of_bits(~(1U << trial % 16));
    PerLane<LightOrigin> texels;
    const LightSamples all = lights.sample(
        lanes, {gather(receivers, &Receiver::position), gather(receivers, &Receiver::normal)},
        u_point, u_choice, texels);
    for (int lane = 0; lane < kLaneCount; ++lane) {
      const auto together = in_lane(all, texels, lane);
      const auto alone =
          draw(lights, receivers[lane], in_lane(u_point, lane), in_lane(u_choice, lane));
      ASSERT_EQ(together.has_value(), lanes[lane] && alone.has_value());
      const auto fields = [](const DrawnLight& s) {
        return std::tie(s.direction, s.distance, s.radiance, s.pdf, s.is_delta, s.texture, s.uv);
      };
      ASSERT_TRUE(!together || fields(*together) == fields(*alone));
    }
  }
}

TEST(LightTree, CopesWithLampsInOnePlaceOrAtEveryScale) {
  const std::vector<LightSource> together(5000, PointLight{{0, 2, 0}, Rgb::gray(1)});
  EXPECT_NEAR(irradiance(make_lights(together), kFloor, 10'000), 1250, 1);
  std::vector<LightSource> spread;
  double exact = 0;
  for (int i = 0; i < 4000; ++i) {
    const double height = std::exp2(i * 0.015 - 25);
    spread.emplace_back(PointLight{{0, height, 0}, Rgb::gray(1)});
    exact += 1 / square(height);
  }
  EXPECT_NEAR(irradiance(make_lights(spread), kFloor) / exact, 1, 0.02);
}

}  // namespace
}  // namespace ferry::testing
