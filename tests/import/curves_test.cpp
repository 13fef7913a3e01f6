#include "base/error.h"
#include "import/curves/sweep.h"
#include "import/pbrt_fixture.h"
#include "import/tessellation_fixture.h"

namespace ferry::testing {
namespace {

using Basis = Curves::Basis;
using Ends = Curves::Ends;
using Rate = Curves::Rate;

// It is a light, so that it has triangles to measure.
Curves curve(Basis basis, Ends ends, std::vector<Vec3f> points, float width) {
  const auto count = static_cast<uint32_t>(points.size());
  return {.basis = basis,
          .ends = ends,
          .counts = {count},
          .keys = {{std::move(points), {Rate::kConstant, {width}}}},
          .are_lights = true};
}

const std::vector<Vec3f> kAlongX = {{0, 0, 0}, {1, 0, 0}, {2, 0, 0}, {3, 0, 0}};
const std::vector<Vec3f> kSquare = {{1, 1, 0}, {-1, 1, 0}, {-1, -1, 0}, {1, -1, 0}};

TEST(Curves, AStraightHairIsAClosedTubeWithTheSurfaceOfACylinder) {
  const Tessellated hair(curve(Basis::kBezier, Ends::kOpen, kAlongX, 0.001f));
  EXPECT_EQ(hair.triangles(), 12);
  EXPECT_EQ(hair.open_edges(), 0);
  EXPECT_NEAR(hair.area(), 3 * 0.001 * kPi, 2e-6);
  const Tessellated pipe(curve(Basis::kBezier, Ends::kOpen, kAlongX, 1));
  EXPECT_NEAR(pipe.volume(), 3 * kPi / 4, 0.04);
  pipe.for_each_vertex([](Vec3d p, Vec3d normal, Vec2f uv) {
    EXPECT_GT(dot(p - Vec3d{1.5, 0, 0}, normal), 0.49);
    EXPECT_NEAR(uv.x, p.x / 3, 1e-6);
  });
}

TEST(Curves, ADisplacedTubeStaysClosedAndMustFitInMemory) {
  Curves pipe = curve(Basis::kBezier, Ends::kOpen, kAlongX, 0.01f);
  pipe.displacement = {.image = udim_gap(1, "flat", {}), .offset = 0.495f};
  const Tessellated thick(pipe);
  EXPECT_EQ(thick.open_edges(), 0);
  EXPECT_NEAR(thick.volume(), 3 * kPi / 4, 0.07);
  EXPECT_THROW(Tessellated(pipe, kKilobyte), BadInput);
}

TEST(Curves, EachBasisEndsWhereUsdSays) {
  const std::tuple<Basis, Ends, double, double> kCases[] = {
      {Basis::kLinear, Ends::kOpen, 0, 3},     {Basis::kBezier, Ends::kPinned, 0, 3},
      {Basis::kBspline, Ends::kOpen, 1, 2},    {Basis::kBspline, Ends::kPinned, 0, 3},
      {Basis::kCatmullRom, Ends::kOpen, 1, 2}, {Basis::kCatmullRom, Ends::kPinned, 0, 3}};
  for (const auto& [basis, ends, from, to] : kCases) {
    const Tessellated tube(curve(basis, ends, kAlongX, 0.1f));
    EXPECT_NEAR(-tube.reach({-1, 0, 0}), from, 1e-6);
    EXPECT_NEAR(tube.reach({1, 0, 0}), to, 1e-6);
  }
}

TEST(Curves, APeriodicCurveClosesWithoutACrack) {
  for (const auto& [basis, reach] :
       {std::pair{Basis::kBspline, 11.0 / 12}, {Basis::kCatmullRom, 1.25}, {Basis::kLinear, 1.0}}) {
    Curves loop = curve(basis, Ends::kPeriodic, kSquare, 0.002f);
    loop.keys[0].points[0].z = 0.5f;
    const Tessellated tube(loop);
    EXPECT_EQ(tube.open_edges(), 0);
    EXPECT_NEAR(tube.reach({0, -1, 0}), reach, 0.012);
  }
}

TEST(Curves, ATubeKeepsItsWidthAroundSharpCorners) {
  const Tessellated frame(curve(Basis::kLinear, Ends::kPeriodic, kSquare, 0.5f));
  EXPECT_EQ(frame.open_edges(), 0);
  EXPECT_NEAR(frame.volume(), 8 * kPi / 16, 0.03);
}

TEST(Curves, RibbonsFaceTheirNormalsAndTakeValuesAtEveryRate) {
  Curves ribbons = curve(Basis::kBezier, Ends::kOpen, kAlongX, 0);
  ribbons.keys[0].points.insert(ribbons.keys[0].points.begin(), 2, {});
  ribbons.counts = {2, 4};
  ribbons.keys[0].normals = {Rate::kUniform, {{0, 1, 0}, {1, 0, 2}}};
  const std::pair<Curves::Values<float>, double> kCases[] = {
      {{Rate::kUniform, {9, 2}}, 6},
      {{Rate::kVarying, {9, 2, 0}}, 3},
      {{Rate::kVertex, {9, 9, 0, 1, 2, 3}}, 4.5}};
  for (const auto& [widths, area] : kCases) {
    ribbons.keys[0].widths = widths;
    const Tessellated ribbon(ribbons);
    EXPECT_NEAR(ribbon.area(), area, 1e-5);
    ribbon.for_each_triangle(
        [](Vec3d a, Vec3d b, Vec3d c) { EXPECT_GE(cross(b - a, c - a).z, 0); });
    ribbon.for_each_vertex([](Vec3d, Vec3d normal, Vec2f) { EXPECT_THAT(normal, is_at(0, 0, 1)); });
  }
  ribbons.keys[0].widths.values.pop_back();
  EXPECT_THROW(Tessellated{ribbons}, BadInput);
}

Strands strands_of(Curves curves) {
  curves.are_lights = false;
  const Tessellated result(curves);
  EXPECT_EQ(result.triangles(), 0);
  return result.runs.at(0).strands;
}

TEST(Curves, AllKeysAreCutWhereTheMostBentOneNeeds) {
  Curves hair = curve(Basis::kBezier, Ends::kOpen, kAlongX, 0.01f);
  EXPECT_EQ(strands_of(hair).counts[0], 2);
  hair.keys.push_back({kSquare});
  const Strands moving = strands_of(hair);
  EXPECT_EQ(moving.counts[0], 13);
  EXPECT_THAT(to_double(moving.points.at(6).position), is_at(1.5, 0, 0));
  EXPECT_THAT(to_double(moving.points.at(13 + 6).position), is_at(-0.5, 0, 0));
  EXPECT_EQ(moving.points.back().radius, 0.005f);
}

TEST(Curves, AStraightCurveIsCutWhereItsWidthSwells) {
  Curves spindle = curve(Basis::kBezier, Ends::kOpen, kAlongX, 0);
  spindle.keys[0].widths = {Rate::kVertex, {0, 1, 1, 0}};
  spindle.keys[0].normals = {Rate::kConstant, {{0, 0, 1}}};
  EXPECT_NEAR(Tessellated(spindle).area(), 1.5, 0.04);
}

TEST(Curves, RepeatedPointsCountOnceAndOneThatIsNotFiniteIsRefused) {
  Curves wires = curve(Basis::kLinear, Ends::kOpen, {{}, {}, {}, {}, {1, 0, 0}, {1, 0, 0}}, 0.1f);
  wires.counts = {2, 4};
  EXPECT_EQ(strands_of(wires).counts, std::vector<uint32_t>{2});
  wires.keys[0].points[4].y = kInfinity;
  EXPECT_THROW(strands_of(wires), BadInput);
}

class PbrtTessellation : public PbrtTest {
 protected:
  void gather(const std::string& world) {
    load_world(world);
    EXPECT_THAT(warnings, ::testing::IsEmpty());
    all.runs.clear();
    for (const auto& placed : sink->meshes) {
      all.runs.push_back(placed.mesh);
      sweep(placed.mesh, false, 1, all.output());
    }
  }

  Tessellated all;
};

TEST_F(PbrtTessellation, CurvesOfBothDegreesAndBases) {
  const std::string arch =
      R"(Shape "curve" "float width" 0.001 "integer degree" 2 "point3 P" [0 0 0  1 2 0  2 0 0])";
  gather(arch);
  EXPECT_NEAR(all.reach({0, 1, 0}), 1, 0.02);
  gather(arch + R"("string basis" "bspline")");
  EXPECT_NEAR(all.reach({0, 1, 0}), 1.5, 0.02);
  EXPECT_NEAR(all.reach({1, 0, 0}), 1.5, 0.002);
  gather(
      R"(Shape "curve" "string type" "ribbon" "normal N" [0 0 1 0 0 1] "float width0" 2 "float width1" 0
            "point3 P" [0 0 0  1 0 0  2 0 0  3 0 0])");
  EXPECT_NEAR(all.area(), 3, 1e-5);
}

TEST_F(PbrtTessellation, APlyMeshIsDisplacedInItsOwnSpaceAndDicedInTheWorlds) {
  write(
      "square.ply",
      "ply\nformat ascii 1.0\nelement vertex 4\nproperty float x\nproperty float y\nproperty float "
      "z\n"
      "property float u\nproperty float v\nelement face 1\nproperty list uchar int vertex_indices\n"
      "end_header\n0 0 0 0 0\n1 0 0 1 0\n1 1 0 1 1\n0 1 0 0 1\n4 0 1 2 3\n");
  write_image("ramp.pfm", {{1}, {0}});
  gather(
      R"(Texture "ramp" "float" "imagemap" "string filename" "ramp.pfm" "float scale" 3 "string wrap" "clamp"
            Scale 10 10 10
            Shape "plymesh" "string filename" "square.ply" "texture displacement" "ramp" "float edgelength" 0.5)");
  all.for_each_vertex(
      [](Vec3d p, Vec3d, Vec2f) { ASSERT_NEAR(p.z, 3 * clamp(2 * p.y - 0.5, 0.0, 1.0), 1e-5); });
  EXPECT_GT(all.triangles(), 2 * 20 * 20);
  EXPECT_LT(all.triangles(), 2 * 30 * 30);
}

}  // namespace
}  // namespace ferry::testing
