#include "shading/lights/light_fixtures.h"
#include "shading/lights/light_screen.h"

namespace ferry::testing {
namespace {

using std::numbers::pi;

constexpr Rgb kWhite = Rgb::gray(1);
constexpr Receiver kFloor{{0, 0, 0}, {0, 1, 0}};
constexpr Receiver kMote{{0, 0, 0}, {}};

MeshShape triangle(Vec3d a, Vec3d b, Vec3d c) { return {{a, b, c}, {{0, 1, 2}}}; }

struct Case {
  std::string name;
  AreaLight light;
};

class EachAreaLight : public ::testing::TestWithParam<Case> {};

INSTANTIATE_TEST_SUITE_P(
    , EachAreaLight,
    ::testing::Values(
        Case{"sphere", {SphereShape{{1, 2, 0.5}, 1.2}, kWhite}},
        Case{"sphere_from_inside", {SphereShape{{1, 2, 0.5}, 4}, kWhite, {}, true}},
        Case{"disk", {DiskShape{{0.3, 1.5, 0.2}, {0.2, -1, 0.4}, 1}, kWhite}},
        Case{"disk_from_behind", {DiskShape{{0.3, 1.5, 0.2}, {0, 1, 0.4}, 1}, kWhite, {}, true}},
        Case{"near_rectangle", {RectangleShape{{0.5, 0.4, 0}, {3, 0.2, 0}, {0.5, 0, 2}}, kWhite}},
        Case{"far_rectangle", {RectangleShape{{1, 4, 0.3}, {1, 0.2, 0}, {0, 0, 1}}, kWhite}},
        Case{"vast_triangle", {triangle({-90, 1, -70}, {90, 1, -60}, {0, 1, 99}), kWhite}},
        Case{"triangle_from_behind",
             {triangle({0, 1, 2}, {2, 1, -1}, {-1, 0, 0.4}), kWhite, {}, true}}),
    [](const auto& test) { return test.param.name; });

TEST_P(EachAreaLight, SamplesFollowThePdf) {
  const Lights lights = make_lights({GetParam().light});
  EXPECT_TRUE(samples_match_pdf(lights, kFloor));
  EXPECT_TRUE(samples_match_pdf(lights, kMote));
}

TEST_P(EachAreaLight, ARayAlongASampleFindsItsRadianceAndPdf) {
  const Lights lights = make_lights({GetParam().light, PointLight{{0, 9, 0}, kWhite}});
  EXPECT_LE(samples_that_rays_miss(lights, kFloor),
            2);  // Rounding can take a direction over an edge.
}

TEST(AreaLights, ShedTheirClosedFormIrradiance) {
  const auto under = [](const AreaLight& light) {
    return irradiance(make_lights({light}), kFloor);
  };
  EXPECT_NEAR(under({SphereShape{{0, 4, 3}, 2}, kWhite}), pi * (4.0 / 25) * 0.8, 1e-3);
  EXPECT_NEAR(under({SphereShape{{0, 1, 1}, 2}, kWhite, {}, true}), pi, 2e-3);
  EXPECT_NEAR(under({DiskShape{{0, 2, 0}, {0, -1, 0}, 1}, kWhite}), pi / 5, 1e-3);
  for (const double height : {0.01, 1.0, 30.0}) {
    const double x = 1 / std::hypot(1, height);
    const double square = under({RectangleShape{{0, height, 0}, {2, 0, 0}, {0, 0, 2}}, kWhite});
    EXPECT_NEAR(square / (4 * x * std::atan(x)), 1, 5e-3) << height;
  }
}

TEST(AreaLights, AreDarkFromBehindUnlessTwoSided) {
  for (const AreaLight& light :
       {AreaLight{SphereShape{{0, 1, 0}, 3}, kWhite},
        AreaLight{DiskShape{{0, 1, 0}, {0, 1, 0}, 3}, kWhite},
        AreaLight{RectangleShape{{0, 1, 0}, {0, 0, 3}, {3, 0, 0}}, kWhite}}) {
    const Lights lights = make_lights({light});
    EXPECT_EQ(irradiance(lights, kFloor, 1000), 0);
    EXPECT_TRUE(is_black(look(lights, kFloor, {0, 1, 0}).radiance));
    EXPECT_TRUE(lights.occludes({{}, {0, 1, 0}}, 5));
  }
}

// A light of some shape and size, somewhere, and a receiver at any distance and angle from it.
struct Encounter {
  Encounter(Uniform& uniform, int shape, double from_zero) {
    const auto between = [&](double low, double high) {
      return low * std::pow(high / low, uniform());
    };
    const Vec3d center = any_direction(uniform) * from_zero;
    const double size = between(0.01, 20'000);
    const Vec3d normal = uniform() < 0.3f ? Vec3d{0, 1, 0} : any_direction(uniform);
    const Vec3d u = normalize(cross(normal, any_direction(uniform)));
    const Vec3d v = cross(normal, u) * between(0.001, 1);
    light = {SphereShape{center, size}, kWhite, {}, true};
    if (shape == 1) light.shape = DiskShape{center, normal, size};
    if (shape == 2) light.shape = RectangleShape{center, u * size, v * size};
    const double range = size * between(0.01, 100'000);
    receiver.position = to_float(center + (u + normal * between(1e-7, 100)) * range / 100.0);
  }

  AreaLight light;
  Receiver receiver;
};

TEST(AreaLights, NeverBlockTheirOwnShadowRaysOrTheRaysThatLeaveThem) {
  Uniform uniform;
  for (const double from_zero : {0.0, 30.0, 500'000.0}) {
    int drawn = 0;
    for (int trial = 0; trial < 6000; ++trial) {
      const int shape = trial % 3;
      const auto [light, receiver] = Encounter(uniform, shape, from_zero);
      const Lights lights = make_lights({light});
      for (int i = 0; i < 20; ++i) {
        const auto sample = draw(lights, receiver, uniform);
        if (!sample) continue;
        ++drawn;
        const Ray ray{receiver.position, sample->direction};
        ASSERT_GT(sample->distance, 0);
        ASSERT_FALSE(lights.occludes(ray, sample->distance)) << from_zero << " " << trial;
        const auto hit = lights.intersect(ray);
        if (!hit || shape == 2) continue;  // A rectangle's rounded halves are not in one plane.
        const SurfacePoint point = lights.surface(receiver, ray.direction, *hit).point;
        const Vec3f away = to_float(any_direction(uniform));
        if (shape == 0 && dot(away, point.normal) < 0) continue;
        ASSERT_FALSE(lights.intersect(point.spawn(away))) << from_zero << " " << trial;
      }
    }
    EXPECT_GT(drawn, 30'000);
  }
}

TEST(AreaLights, ShadowRaysReachAlmostAllTheWay) {
  const Vec3d far_away{500'000, 0, 0};
  for (const AreaLight& light : {AreaLight{SphereShape{far_away + Vec3d{0, 3, 0}}, kWhite},
                                 AreaLight{DiskShape{far_away + Vec3d{0, 3, 0}}, kWhite},
                                 AreaLight{RectangleShape{far_away + Vec3d{0, 3, 0}}, kWhite}}) {
    const Lights lights = make_lights({light}, {}, {}, far_away);
    const LightSample sample = draw(lights, kFloor, {0.3f, 0.6f}, {0.2f}).value();
    EXPECT_TRUE(lights.occludes({{}, sample.direction}, sample.distance + 1e-4f));
  }
}

TEST(AreaLights, NoRayLeaksFromAClosedShape) {
  Uniform uniform;
  for (const Vec3d center : {Vec3d{}, Vec3d{3e5, -4e5, 1e5}}) {
    MeshShape tetrahedron{{{1, 1, 1}, {1, -1, -1}, {-1, 1, -1}, {-1, -1, 1}},
                          {{0, 1, 2}, {0, 3, 1}, {0, 2, 3}, {1, 3, 2}}};
    for (Vec3d& corner : tetrahedron.positions) corner = center + corner * 70.3;
    const Lights mesh = make_lights({AreaLight{tetrahedron}});
    const Lights sphere = make_lights({AreaLight{SphereShape{center, 2}}});
    Ray bouncing{to_float(center), {0, 0, 1}};
    for (int i = 0; i < 20'000; ++i) {
      const Vec3d on_edge =
          mix(tetrahedron.positions[i % 4], tetrahedron.positions[i / 4 % 4], double{uniform()});
      const Ray ray{to_float(center), to_float(normalize(on_edge - center))};
      const auto hit = mesh.intersect(ray);
      ASSERT_TRUE(hit);
      const SurfacePoint point = mesh.surface({ray.origin}, ray.direction, *hit).point;
      ASSERT_FALSE(mesh.intersect(point.spawn(point.normal)));

      const auto wall = sphere.intersect(bouncing);
      ASSERT_TRUE(wall);
      const SurfacePoint at = sphere.surface({bouncing.origin}, bouncing.direction, *wall).point;
      const Vec3f next = to_float(any_direction(uniform));
      bouncing = at.spawn(dot(next, at.normal) < 0 ? next : -next);
      ASSERT_LT(length(to_double(bouncing.origin) - center), 2);
    }
  }
}

TEST(AreaLights, TheHitIsTheNearestOfMany) {
  Uniform uniform;
  std::vector<LightSource> sources;
  std::vector<std::unique_ptr<const Lights>> alone;
  for (int i = 0; i < 300; ++i) {
    const Vec3d center = any_direction(uniform) * 5.0 + Vec3d{0, 0, i * 0.02};
    const Vec3d u = any_direction(uniform);
    AreaLight light{SphereShape{center, 0.3}, kWhite, Rgb::gray(i / 300.0f)};
    if (i % 3 == 1) light.shape = DiskShape{center, u, 0.5};
    if (i % 3 == 2) light.shape = RectangleShape{center, u, any_direction(uniform)};
    sources.emplace_back(light);
    alone.emplace_back(new Lights(make_lights({light})));
  }
  const Lights lights = make_lights(sources);
  for (int i = 0; i < 3000; ++i) {
    const Ray ray{{}, to_float(any_direction(uniform))};
    std::pair<float, int> nearest{kInfinity, 0};
    for (int k = 0; k < 300; ++k) {
      if (const auto hit = alone[k]->intersect(ray))
        nearest = std::min(nearest, {hit->distance, k});
    }
    const auto hit = lights.intersect(ray);
    ASSERT_EQ(hit ? hit->distance : kInfinity, nearest.first);
    ASSERT_EQ(lights.occludes(ray, 6), nearest.first < 6);
    const std::array<LightProbe, 3> probes = {
        {{&ray, 1, 0}, {&ray, kInfinity, 0}, {&ray, nearest.first, 0}}};
    const uint64_t screened = screen_for_lights(lights.areas(), probes);
    ASSERT_EQ(screened >> 1, hit ? 0b11 : 0);
    ASSERT_TRUE((screened & 1) != 0 ? nearest.first < 3 : !lights.intersect(ray, 1));
    // With no slack it is exact, as a shadow ray needs, which ends just short of its light.
    const std::array<LightProbe, 2> shadows = {
        {{&ray, std::nextafter(nearest.first, 0.0f), 0}, {&ray, nearest.first, 0}}};
    ASSERT_EQ(screen_for_lights(lights.areas(), shadows, 1), hit ? 0b10 : 0);
    if (!hit) continue;
    ASSERT_EQ(lights.surface(kMote, ray.direction, *hit).reflectance.r, nearest.second / 300.0f);
  }
}

TEST(AreaLights, TheScreenPassesEveryRayThroughThousandsInARow) {
  std::vector<LightSource> sources;
  for (int i = 0; i < 3000; ++i)
    sources.emplace_back(AreaLight{SphereShape{{0, 2.0 + i, 0}, 0.3}, kWhite});
  const Ray ray{{}, {0, 1, 0}};
  const std::vector<LightProbe> probes(LightProbe::kMostAtOnce, {&ray, kInfinity, 0});
  EXPECT_EQ(screen_for_lights(make_lights(sources).areas(), probes), UINT64_MAX);
}

TEST(AreaLights, TheFirstOfTwoCoincidentLightsIsHit) {
  const RectangleShape shape{{0, 1, 0}};
  const Lights lights = make_lights({AreaLight{shape, Rgb::gray(2)}, AreaLight{shape, kWhite}});
  EXPECT_EQ(look(lights, kFloor, normalize(Vec3f{0.1f, 1, 0.3f})).radiance.r, 2);
}

TEST(LightTable, RowsAreSampledWithTheirTextureAndFoundByTheirId) {
  std::vector<EmissiveTriangle> table(3);
  for (int i = 0; i < 3; ++i) {
    const auto y = static_cast<float>(1 + 4 * i);
    table[i] = {.id = 10u * (i + 1),
                .corners = {{{0, y, 0}, {1, y, 0}, {0, y, 1}}},
                .uvs = {{{0, 0}, {1, 0}, {0, 1}}},
                .emission = Rgb::gray(y),
                .texture = {.texture = i == 1 ? 0u : 7u}};
  }
  const Lights lights = make_lights({DistantLight{{0, -1, 0}, kWhite}}, table);
  const Receiver receiver{{0.2f, 0, -0.3f}, {0, 1, 0}};
  Uniform uniform;
  std::array<int, 3> drawn{};
  for (int i = 0; i < 10'000; ++i) {
    const DrawnLight sample = draw(lights, receiver, uniform).value();
    if (sample.is_delta) continue;
    const int index = static_cast<int>(sample.radiance.r) / 4;
    const EmissiveTriangle& row = table[index];
    ++drawn[index];
    const Ray ray{receiver.position, sample.direction};
    const float distance = row.corners[0].y / ray.direction.y;
    ASSERT_LT(sample.distance, distance);
    ASSERT_NEAR(lights.triangle_pdf(receiver, ray.direction, distance, row.id) / sample.pdf, 1,
                1e-5);
    ASSERT_EQ(sample.texture, index == 1 ? nullptr : &row.texture);
    if (!sample.texture) continue;
    ASSERT_NEAR(sample.uv.x, ray.origin.x + ray.direction.x * distance, 1e-5);
    ASSERT_NEAR(sample.uv.y, ray.origin.z + ray.direction.z * distance, 1e-5);
  }
  for (const int count : drawn) EXPECT_GT(count, 100);
  EXPECT_EQ(lights.triangle_pdf(receiver, {0, 1, 0}, 1, 15), 0);
  EXPECT_FALSE(lights.intersect({{0.1f, 0, 0.1f}, {0, 1, 0}}));
}

TEST(LightTable, DamagedRowsAreNeverChosen) {
  const EmissiveTriangle sound{.corners = {{{0, 1, 0}, {1, 1, 0}, {0, 1, 1}}}, .emission = kWhite};
  std::vector<EmissiveTriangle> table(50, sound);
  for (uint32_t i = 0; i < table.size(); ++i) {
    table[i].id = i;
    if (i % 5 == 1) table[i].corners[0].x = std::nanf("");
    if (i % 5 == 2) table[i].corners[1].x = i % 2 == 0 ? 3e38f : -3e38f;
    if (i % 5 == 3) table[i].corners[2] = table[i].corners[1];
    if (i % 5 == 4) table[i].emission.r = kInfinity;
  }
  const double one = irradiance(make_lights({}, {&sound, 1}), kFloor);
  EXPECT_NEAR(irradiance(make_lights({}, table), kFloor) / one, 10, 0.01);
}

}  // namespace
}  // namespace ferry::testing
