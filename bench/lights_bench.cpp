// The speed, size and noise of light sampling, on rigs that stand for common shots.
//
// `noise` is the deviation of a 16-sample estimate of a matte surface's direct light over its mean,
// averaged over receivers. As in a render, each sample weighs one light sample against one bounce.

#include <benchmark/benchmark.h>

#include "base/math/basis.h"
#include "base/sampling/random.h"
#include "base/sampling/sampler.h"
#include "base/sampling/warp.h"
#include "shading/lights/lights.h"

namespace ferry {
namespace {

constexpr uint32_t kReceivers = 2048;

struct Rig {
  std::vector<Light> shot_lights;
  std::vector<Receiver> receivers;
  bool roofed = false;  // No light from infinitely far away arrives.

  void add(const auto& source) { shot_lights.push_back({"", source}); }
  Lights build() const { return {shot_lights, {}, {}, {}}; }
};

Vec3f any_direction(Random& random) { return sample_cone({random.uniform(), random.uniform()}, 2); }

Vec3d within(const Box& box, Random& random) {
  const Vec3f u{random.uniform(), random.uniform(), random.uniform()};
  return to_double(box.lower + box.extent() * u);
}

// Half face up, and half any way.
void scatter_receivers(Rig& rig, const Box& box) {
  Random random(1);
  for (uint32_t i = 0; i < kReceivers; ++i) {
    rig.receivers.push_back(
        {to_float(within(box, random)), i % 2 == 0 ? Vec3f{0, 1, 0} : any_direction(random)});
  }
}

// A window and three strips under a cupboard.
Rig room() {
  Rig rig;
  rig.add(AreaLight{RectangleShape{{0, 2, -3}, {1.6, 0, 0}, {0, 2.2, 0}}, Rgb::gray(16)});
  for (const double z : {-1.0, -1.55, -2.1}) {
    rig.add(AreaLight{RectangleShape{{-2.4, 1.6, z}, {0.06, 0, 0}, {0, 0, 0.5}}, Rgb::gray(11)});
  }
  scatter_receivers(rig, {{-2.6f, 0, -3}, {2.6f, 1.5f, 2}});
  return rig;
}

// Street lamps, bulbs and lit windows, over a town that grows with their number.
Rig town(int lamps, float sky, float sun) {
  Rig rig;
  Random random(2);
  const float side = 8 * std::sqrt(static_cast<float>(lamps));
  for (int i = 0; i < lamps; ++i) {
    const Vec3d place = within({{0, 3, 0}, {side, 9, side}}, random);
    const Rgb color = Rgb::gray(elementary::exp2(random.uniform(0, 4)));
    const Vec3d facing = random.chance(0.5f) ? Vec3d{1, 0, 0} : Vec3d{0, 0, 1};
    const Vec3d edge = facing * (random.chance(0.5f) ? 1.0 : -1.0);
    if (i % 3 == 0) rig.add(SpotLight{place, {0, -1, 0}, color * 2, 40, 65});
    if (i % 3 == 1) rig.add(AreaLight{SphereShape{place, 0.2}, color * 4});
    if (i % 3 == 2) rig.add(AreaLight{RectangleShape{place, edge, {0, 1.5, 0}}, color * 0.5f});
  }
  rig.add(EnvironmentLight{Rgb::gray(sky)});
  if (sun > 0) rig.add(DistantLight{{1, -2, 1}, Rgb::gray(sun), 0.53});
  scatter_receivers(rig, {{0, 0, 0}, {side, 2, side}});
  return rig;
}

Rig night(int lamps) { return town(lamps, 0.002f, 0); }
Rig day() { return town(3000, 3, 50); }

Rig indoors() {
  Rig rig = day();
  rig.roofed = true;
  return rig;
}

float direct_light(const Lights& lights, const Receiver& at, bool roofed, const Sampler& sampler) {
  const auto weight = [](float pdf, float other) { return 1 / (1 + square(other / pdf)); };
  float sum = 0;
  const std::array<float, 4> u = sampler.draw(0);
  PerLane<LightOrigin> texels;
  const LightSamples light =
      lights.sample(Mask::first(1), widen(at), {u[0], u[1]}, {u[2], u[3]}, texels);
  const Ray shadow{at.position, in_lane(light.direction, 0)};
  if (light.pdf[0] > 0 && !(roofed && light.distance[0] == kInfinity) &&
      !lights.occludes(shadow, light.distance[0])) {
    const float pdf = max(0.0f, dot(shadow.direction, at.normal)) * kInversePi;
    sum += light.radiance.r[0] * pdf / light.pdf[0] *
           (light.is_delta[0] ? 1 : weight(light.pdf[0], pdf));
  }

  const std::array<float, 4> v = sampler.draw(1);
  const Vec3f local = sample_cosine_hemisphere({v[0], v[1]});
  const Vec3f direction = Basis::around(at.normal).to_world(local);
  const auto add = [&](Emission emission) {
    if (local.z > 0) sum += emission.radiance.r * weight(local.z * kInversePi, emission.pdf);
  };
  if (const auto hit = lights.intersect({at.position, direction})) {
    add(lights.surface(at, direction, *hit).emission);
  } else if (!roofed) {
    lights.look_at_sky(false, Mask::first(1), widen(at), widen(direction),
                       [&](const Emissions& seen, const LightTraits&) {
                         add({in_lane(seen.radiance, 0), seen.pdf[0]});
                       });
  }
  return sum;
}

double noise(const Lights& lights, const Rig& rig) {
  constexpr int kSamples = 16;
  constexpr int kRepeats = 16;
  double deviations = 0;
  int lit = 0;
  for (uint32_t i = 0; i < kReceivers; ++i) {
    double sum = 0;
    double squares = 0;
    for (int repeat = 0; repeat < kRepeats; ++repeat) {
      double estimate = 0;
      for (int sample = 0; sample < kSamples; ++sample) {
        estimate +=
            direct_light(lights, rig.receivers[i], rig.roofed,
                         {0, i, static_cast<uint32_t>(repeat), static_cast<uint32_t>(sample)});
      }
      sum += estimate;
      squares += square(estimate);
    }
    if (sum == 0) continue;
    deviations += std::sqrt(max(0.0, kRepeats * squares / square(sum) - 1));
    ++lit;
  }
  return deviations / lit;
}

void sample(benchmark::State& state, const Rig& rig) {
  const Lights lights = rig.build();
  Random random(3);
  PerLane<LightOrigin> texels;
  const auto numbers = [&] { return gather([&](int) { return random.uniform(); }); };
  for (uint32_t i = 0; state.KeepRunningBatch(kLaneCount); i += kLaneCount) {
    const auto at = [&](int lane) { return rig.receivers[(i + lane) % kReceivers]; };
    const Receivers receivers{gather([&](int lane) { return at(lane).position; }),
                              gather([&](int lane) { return at(lane).normal; })};
    benchmark::DoNotOptimize(
        lights.sample(true, receivers, {numbers(), numbers()}, {numbers()}, texels));
  }
  state.counters["noise"] = noise(lights, rig);
  state.counters["bytes"] = static_cast<double>(lights.resident_bytes());
}

void intersect(benchmark::State& state, const Rig& rig) {
  const Lights lights = rig.build();
  for (uint32_t i = 0; [[maybe_unused]] auto iteration : state) {
    const Receiver& from = rig.receivers[i++ % kReceivers];
    benchmark::DoNotOptimize(lights.intersect({from.position, from.normal}));
  }
}

void build(benchmark::State& state, const Rig& rig) {
  for ([[maybe_unused]] auto iteration : state) benchmark::DoNotOptimize(rig.build());
}

BENCHMARK_CAPTURE(sample, room, room());
BENCHMARK_CAPTURE(sample, night_3000, night(3000));
BENCHMARK_CAPTURE(sample, night_100000, night(100'000));
BENCHMARK_CAPTURE(sample, day, day());
BENCHMARK_CAPTURE(sample, indoors, indoors());
BENCHMARK_CAPTURE(intersect, room, room());
BENCHMARK_CAPTURE(intersect, night_100000, night(100'000));
BENCHMARK_CAPTURE(build, night_100000, night(100'000))->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace ferry
