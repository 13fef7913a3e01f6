#include <gtest/gtest.h>

#include <list>

#include "base/units.h"
#include "brute_force.h"
#include "render/local_tracer.h"
#include "support/casting_machine.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

class Traced {
 public:
  Traced(const SourceScene& source, const Cut& cut)
      : scene_(source, cut),
        frame_(scene_.index(), {}, {}),
        regions_(*scene_.index(), scene_, kGigabyte),
        tracer_(frame_, scene_, regions_, pages_) {}

  size_t region_count() const { return scene_.index()->regions().size(); }
  Hit closest(const Ray& ray) { return tracer_.closest_hit(ray); }
  bool is_occluded(const Ray& ray, float distance) { return tracer_.is_occluded(ray, distance); }
  SurfacePoint point(const Ray& ray, const Hit& hit) {
    PerLane<HitPrimitive> triangles;
    triangles.fill(HitPrimitive(tracer_.geometry_of(hit), hit));
    const SurfacePoints all = Surfaces(triangles, {widen(ray.origin), widen(ray.direction)}).point;
    return {in_lane(all.position, 0), in_lane(all.normal, 0), all.clearance[0]};
  }

  // Without the map: every site, from the last to the first. No prototype may be cut.
  Hit closest_of_all_sites(const Ray& ray) {
    Cast cast = Cast::of_path(ray, {});
    for (Site next = region_count(); next-- > 0;) {
      cast.cursor = {next};
      machine_.caster.cast({&cast, 1});
    }
    return cast.hit;
  }
  bool has_parts() const { return scene_.index()->map().is_part(region_count() - 1); }

 private:
  BakedScene scene_;
  Frame frame_;
  RegionCache regions_;
  CastingMachine machine_{scene_};
  PageCache pages_{0};
  LocalTracer tracer_;
};

std::string describe(const Ray& ray) {
  return fmt::format("the ray from ({:a}, {:a}, {:a}) along ({:a}, {:a}, {:a})", ray.origin.x,
                     ray.origin.y, ray.origin.z, ray.direction.x, ray.direction.y, ray.direction.z);
}

struct Setting {
  const char* name;
  Vec3d position;
  double scale;
  double degrees;

  Transform transform() const {
    return Transform::translate(position) * Transform::rotate(degrees, {3, 1, 2}) *
           Transform::scale({scale, scale, scale});
  }
  friend void PrintTo(const Setting& setting, std::ostream* out) { *out << setting.name; }
  // The gap between floats there, or a little more.
  double grain() const { return max(max_component(abs(position)), scale) * 0x1p-23; }
};

class Hits : public ::testing::TestWithParam<Setting> {
 protected:
  const Setting& setting_ = GetParam();
  const SourceScene scene_ = hostile_scene(setting_.transform());
  const std::vector<std::array<Vec3d, 3>> triangles_ = world_triangles(scene_);
  Random random_{2};

  Ray next_ray(int number) {
    return aimed_ray(static_cast<Aim>(number % kAimCount),
                     triangles_[random_.below(triangles_.size())], 3 * setting_.scale, random_);
  }

  // One ball or cube, in the world or as an instance, for each transform that floats can show.
  template <typename Check>
  void for_each_closed_mesh(Check check) {
    for (const Transform& awkward : awkward_transforms()) {
      const Transform transform = setting_.transform() * awkward;
      const Matrix3d inverse = transform.linear.inverse();
      if (setting_.grain() * (length(inverse.x) + length(inverse.y) + length(inverse.z)) > 0.3) {
        continue;
      }
      for (const Mesh& mesh : {lumpy_ball(1, 9), cube(1)}) {
        const SourceScene instanced = {{}, {{1, {mesh}}}, {{1, 1, transform}}};
        check(SourceScene{{transformed(mesh, transform)}}, Cut{kKilobyte}, transform);
        check(instanced, Cut{}, transform);
        check(instanced, Cut{kKilobyte, true}, transform);
      }
    }
  }
};

TEST_P(Hits, EqualBruteForceHoweverTheSceneIsCut) {
  const BruteForce brute_force(scene_);
  std::list<Traced> cuts;
  for (const Cut& cut : {Cut{}, Cut{16 * kKilobyte}, Cut{kKilobyte}, Cut{kGigabyte, true},
                         Cut{4 * kKilobyte, true}, Cut{600, true}}) {
    cuts.emplace_back(scene_, cut);
  }
  ASSERT_EQ(cuts.front().region_count(), 1);
  ASSERT_GT(cuts.back().region_count(), 200);

  constexpr int kRays = 20'000;
  int tied = 0;
  for (int number = 0; number < kRays; ++number) {
    const Ray ray = next_ray(number);
    const BruteForce::Closest expected = brute_force.closest(ray);
    tied += expected.ties > 0 ? 1 : 0;
    for (Traced& cut : cuts) {
      const bool without_map = number % 50 == 0 && !cut.has_parts();
      const Hit hit = without_map ? cut.closest_of_all_sites(ray) : cut.closest(ray);
      ASSERT_EQ(std::pair(hit.distance, hit.id), std::pair(expected.distance, expected.id))
          << describe(ray) << " in " << cut.region_count() << " regions";
    }
  }
  EXPECT_GT(tied, kRays / 10) << "too few rays test the choice by id";
}

// Every fourth ray lies exactly in a wire's plane, where its distance to that is 0/0. The wires are
// few among the specks, so that regions are cut through them.
TEST_P(Hits, OnLongWiresEqualBruteForceHoweverTheSceneIsCut) {
  constexpr uint32_t kWires = 30;
  const auto on_grid = [&] {
    const Vec3f far = to_float(random_direction(random_)) * 8.0f;
    return Vec3f{std::round(far.x), std::round(far.y), std::round(far.z)};
  };
  Mesh mesh{.id = 1, .material = std::make_shared<Material>()};
  std::vector<Vec3f> asides;
  for (uint32_t index = 0; index < 25 * kWires; ++index) {
    const bool is_wire = index < kWires;
    const Vec3f start = on_grid() * (is_wire ? 1.0f : random_.uniform(0.1f, 1));
    const Vec3f end = start + on_grid() * (is_wire ? 1.0f : 0x1p-5f);
    const Vec3f aside = asides.emplace_back(on_grid());
    mesh.positions.insert(mesh.positions.end(),
                          {start, end, end + aside / to_float(64U << index % 12)});
    mesh.triangles.push_back({3 * index, 3 * index + 1, 3 * index + 2});
  }
  const Transform transform = setting_.transform();
  const auto in_plane_of = [&](size_t wire) {
    const Vec3f start = mesh.positions[3 * wire], along = mesh.positions[3 * wire + 1] - start;
    const Vec3f direction = along * (to_float(random_.below(15)) / 8 - 1) + asides[wire];
    const Vec3f origin = start + along * (to_float(random_.below(17)) / 16) - direction * 2.0f;
    return Ray{to_float(transform.point(to_double(origin))),
               to_float(transform.vector(to_double(direction)))};
  };
  const SourceScene scene{{transformed(mesh, transform)}};
  const auto triangles = world_triangles(scene);
  const BruteForce brute_force(scene);
  std::list<Traced> cuts;
  for (const Cut& cut : {Cut{}, Cut{8 * kKilobyte}, Cut{kKilobyte}}) cuts.emplace_back(scene, cut);

  int on_wires = 0;
  for (int number = 0; number < 28'000; ++number) {
    const uint32_t wire = random_.below(kWires);
    const Ray ray = number % 4 == 0 ? in_plane_of(wire)
                                    : aimed_ray(static_cast<Aim>(number % kAimCount),
                                                triangles[wire], 3 * setting_.scale, random_);
    const BruteForce::Closest expected = brute_force.closest(ray);
    on_wires += expected.id == triangle_id(0, mesh.id, wire) ? 1 : 0;
    for (Traced& cut : cuts) {
      const Hit hit = cut.closest(ray);
      ASSERT_EQ(std::pair(hit.distance, hit.id), std::pair(expected.distance, expected.id))
          << describe(ray) << " in " << cut.region_count() << " regions";
    }
  }
  EXPECT_GT(on_wires, 200);
}

TEST_P(Hits, ShadowRaysAreBlockedExactlyBeyondTheClosestHit) {
  for (const Cut& cut : {Cut{}, Cut{kKilobyte}, Cut{kKilobyte, true}}) {
    Traced traced(scene_, cut);
    for (int number = 0; number < 20'000; ++number) {
      const Ray ray = next_ray(number);
      const Hit hit = traced.closest(ray);
      ASSERT_FALSE(traced.is_occluded(ray, hit.distance)) << describe(ray);
      ASSERT_EQ(traced.is_occluded(ray, std::nextafter(hit.distance, kInfinity)),
                hit.is_primitive())
          << describe(ray);
    }
  }
}

TEST_P(Hits, NoRayLeaksFromAClosedMesh) {
  int meshes = 0;
  for_each_closed_mesh([&](const SourceScene& scene, const Cut& cut, const Transform& transform) {
    ++meshes;
    Traced traced(scene, cut);
    const auto triangles = world_triangles(scene);
    int leaks = 0;
    for (int number = 0; number < 10'000; ++number) {
      const auto& p = triangles[random_.below(triangles.size())];
      const double along = number % 2 == 0 ? 0 : random_.uniform();
      const Vec3d inside = random_direction(random_) * (number % 5 * 0.1);
      Ray ray =
          ray_through(transform.point(inside), mix(p[number % 3], p[(number + 1) % 3], along));
      if (number % 35 == 0) ray.direction = aimed_ray(Aim::kAlongAxis, p, 1, random_).direction;
      leaks += traced.closest(ray).is_primitive() && traced.is_occluded(ray, kInfinity) ? 0 : 1;
    }
    EXPECT_EQ(leaks, 0) << "from mesh " << meshes;
  });
  EXPECT_GE(meshes, 30);
}

TEST_P(Hits, ASpawnedRayNeverMeetsItsOwnTriangle) {
  Traced traced(scene_, {});
  int spawned = 0;
  int self_hits = 0;
  for (int number = 0; number < 200'000; ++number) {
    const Ray ray = next_ray(number);
    const Hit hit = traced.closest(ray);
    if (!hit.is_primitive()) continue;
    const SurfacePoint point = traced.point(ray, hit);
    const Vec3d normal = to_double(point.normal);
    Vec3d direction = random_direction(random_);
    if (number % 2 == 0)
      direction = normalize(direction - normal * (dot(direction, normal) * 0.999));
    // Floats cannot say which side such a ray leaves by.
    if (std::abs(dot(direction, normal)) < 0x1p-22) continue;
    const Hit next = traced.closest(point.spawn(to_float(direction)));
    ++spawned;
    self_hits += next.is_primitive() && next.id == hit.id ? 1 : 0;
  }
  EXPECT_GT(spawned, 100'000);
  EXPECT_EQ(self_hits, 0) << "of " << spawned;
}

INSTANTIATE_TEST_SUITE_P(, Hits,
                         ::testing::Values(Setting{"AtZero", {}, 1, 0},
                                           Setting{"Tilted", {3, -2, 1}, 1, 25},
                                           Setting{"At500km", {3e5, 100, -4e5}, 1, 0},
                                           Setting{"TiltedAt500km", {-3e5, 3e5, 3e5}, 30, 25},
                                           Setting{"Tiny", {}, 1e-5, 25},
                                           Setting{"Huge", {1e6, 0, 0}, 1e6, 25}),
                         ::testing::PrintToStringParamName());

TEST(Hits1cmTo20km, ACubeOnAVastSlopeIsLitRightDownToItsFoot) {
  const Transform tilt = Transform::rotate(25, {3, 1, 2});
  const Mesh ground = transformed(
      cube(1), tilt * Transform::scale({1e4, 1, 1e4}) * Transform::translate({0.1, -1, 0.2}));
  Traced traced({{ground}}, {});
  Random random(3);
  for (int number = 0; number < 10'000; ++number) {
    const Ray ray = ray_through(tilt.point({0, 0.1, 0}), random_direction(random) * 0.05);
    const Hit hit = traced.closest(ray);
    const SurfacePoint point = traced.point(ray, hit);
    ASSERT_LT(point.clearance, 1e-5);
    ASSERT_NEAR(length(point.position - to_double(ray.origin)), hit.distance, 1e-6);
    Vec3f up = to_float(random_direction(random));
    if (dot(up, point.normal) < 0) up = -up;
    ASSERT_FALSE(traced.is_occluded(point.spawn(up), kInfinity)) << describe(point.spawn(up));
  }
}

TEST(TriangleIds, DifferWhenInstanceAndMeshSwap) {
  EXPECT_NE(triangle_id(1, 2, 0), triangle_id(2, 1, 0));
}

}  // namespace
}  // namespace ferry::testing
