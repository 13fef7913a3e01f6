#include "geometry/curves/segment.h"

#include <vector>

#include "support/chi_square.h"

namespace ferry::testing {
namespace {

struct Chain {
  std::optional<CurveHit> meet(const Ray& ray, bool leaves_fibre = false) const {
    std::optional<CurveHit> nearest;
    for (size_t i = 0; i + 1 < points.size(); ++i) {
      CurveSegment segment{form, i > 0, i + 2 < points.size(), {}, {}, across};
      for (size_t which = 0; which < 4; ++which) {
        const CurvePoint& point = points[clamp<size_t>(i + which, 1, points.size()) - 1];
        segment.points[which] = to_double(point.position);
        segment.radii[which] = point.radius;
      }
      const std::optional<CurveHit> hit = ferry::meet(segment, ray, leaves_fibre);
      if (hit && (!nearest || hit->distance < nearest->distance)) nearest = hit;
    }
    return nearest;
  }

  // Of its shadow on z = 0, within two units of zero.
  double area_seen_from(float height) const {
    constexpr int kRays = 200'000;
    int hits = 0;
    for (int i = 0; i < kRays; ++i) {
      const Vec3d start{4 * (i + 0.5) / kRays - 2, 4 * std::fmod(i * std::numbers::phi, 1) - 2,
                        height};
      hits += meet({to_float(start), {0, 0, -3}}) ? 1 : 0;
    }
    return 16.0 * hits / kRays;
  }

  CurveForm form;
  std::vector<CurvePoint> points;
  std::array<Vec3d, 2> across{};
};

Vec3f any_direction(Uniform& uniform) {
  return normalize(Vec3f{uniform() - 0.5f, uniform() - 0.5f, uniform() - 0.5f});
}

Ray beyond(const Ray& ray, const CurveHit& hit, Vec3f direction) {
  return ray_from(ray.start() + to_double(ray.direction) * (hit.distance + 1e-10), direction, true);
}

// It tapers both ways, runs straight on at one joint, and turns sharply at another.
const std::vector<CurvePoint> kCrooked = {{{-1, 0, 0}, 0.05f},         {{-0.5f, 0, 0}, 0.2f},
                                          {{0, 0, 0}, 0.2f},           {{0.4f, 0.05f, 0}, 0.1f},
                                          {{0.5f, 0.8f, 0.3f}, 0.15f}, {{0, 0.9f, 0.6f}, 0}};

TEST(CurveSegment, EachFormCoversTheAreaThatItShouldFromNearAndFar) {
  const std::vector<CurvePoint> sloping = {{{-1, 0, -1}, 0.3f}, {{1, 0, 1}, 0.3f}};
  const std::vector<CurvePoint> elbow = {{{-1, 0, 0}, 0.3f}, {{1, 0, 0}, 0.3f}, {{1, 1, 0}, 0.3f}};
  const Vec3d leaning{0, 0.6, 0.8};
  const std::pair<Chain, double> kCases[] = {
      {{CurveForm::kRound, sloping}, 1.2 + kPi * 0.09 * std::sqrt(0.5)},
      {{CurveForm::kFlat, sloping}, 1.2},
      {{CurveForm::kRound, {{{-1, -1, 0}, 0.5f}, {{1, 0.5f, 0}, 0}}}, 1.25},
      {{CurveForm::kRound, elbow}, 1.8 - 0.09 + kPi * 0.09 / 4},
      {{CurveForm::kFlat, elbow}, 1.8 - 0.09 + kPi * 0.09 / 4},
      {{CurveForm::kRibbon, sloping, {leaning, leaning}}, 0.72},
      {{CurveForm::kRibbon, sloping, {Vec3d{0, 1, 0}, Vec3d{0, 0, 1}}}, 0.6}};
  for (const auto& [chain, area] : kCases) {
    for (const float height : {5.0f, 1e9f}) EXPECT_NEAR(chain.area_seen_from(height), area, 3e-3);
  }
}

TEST(CurveSegment, ARayEntersAndLeavesATubeByTurnsAndEndsOutside) {
  const Chain tube{CurveForm::kRound, kCrooked};
  Uniform uniform;
  int entries = 0;
  for (int i = 0; i < 200'000; ++i) {
    const Vec3f direction = any_direction(uniform);
    const CurvePoint& joint = kCrooked[i % kCrooked.size()];
    Ray ray{joint.position + any_direction(uniform) * (joint.radius + 0.01f) - direction * 5,
            direction};
    bool is_inside = false;
    while (const std::optional<CurveHit> hit = tube.meet(ray)) {
      ASSERT_EQ(dot(hit->normal, to_double(direction)) > 0, is_inside) << i;
      is_inside = !is_inside;
      entries += is_inside ? 1 : 0;
      ray = beyond(ray, *hit, direction);
    }
    ASSERT_FALSE(is_inside) << i;
  }
  EXPECT_GT(entries, 100'000);
}

TEST(CurveSegment, ARayThatLeavesAStraightFibreNeverMeetsItAgain) {
  Uniform uniform;
  for (const CurveForm form : {CurveForm::kRound, CurveForm::kFlat}) {
    Chain fibre{form};
    for (uint32_t i = 0; i < 20; ++i) fibre.points.push_back({{to_float(i) / 16, 0, 0}, 0.1f});
    for (int i = 0; i < 20'000; ++i) {
      const Ray ray{{uniform(), (uniform() - 0.5f) * 0.19f, 3}, {0, 0, -1}};
      const std::optional<CurveHit> hit = fibre.meet(ray);
      ASSERT_TRUE(hit);
      ASSERT_FALSE(fibre.meet(beyond(ray, *hit, any_direction(uniform)), true));
    }
  }
}

TEST(CurveSegment, ARayThatLeavesAFibreMeetsWhereItCurlsBack) {
  for (const CurveForm form : {CurveForm::kRound, CurveForm::kFlat}) {
    const Chain hook{form, {{{0, 0, 0}, 0.01f}, {{1, 0, 0}, 0.01f}, {{0, 1, 0}, 0.01f}}};
    const std::optional<CurveHit> hit = hook.meet({{0.5f, 0, 0}, {0, 1, 0}}, true);
    ASSERT_TRUE(hit);
    EXPECT_NEAR(hit->distance, 0.5, 0.015);
  }
}

}  // namespace
}  // namespace ferry::testing
