#include <set>

#include "base/hash.h"
#include "import/pbrt_fixture.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using PlacedMesh = RecordingSink::PlacedMesh;
using std::numbers::pi;

using PbrtGeometry = PbrtTest;

Vec3d area_vector(const PlacedMesh& placed, size_t t) {
  const Vec3d a = placed.corner(t, 0);
  return cross(placed.corner(t, 1) - a, placed.corner(t, 2) - a) / 2.0;
}

double area(const PlacedMesh& placed) {
  double sum = 0;
  for (size_t t = 0; t < placed.mesh.triangles.size(); ++t) sum += length(area_vector(placed, t));
  return sum;
}

// Positive if the triangles face outward.
double volume(const PlacedMesh& placed) {
  double sum = 0;
  for (size_t t = 0; t < placed.mesh.triangles.size(); ++t) {
    sum += dot(placed.corner(t, 0), area_vector(placed, t)) / 3;
  }
  return sum;
}

// Whether every edge is run exactly once each way.
bool is_closed(const PlacedMesh& placed) {
  std::multiset<std::array<double, 6>> forward;
  std::multiset<std::array<double, 6>> backward;
  for (size_t t = 0; t < placed.mesh.triangles.size(); ++t) {
    for (int i = 0; i < 3; ++i) {
      const Vec3d a = placed.corner(t, i);
      const Vec3d b = placed.corner(t, (i + 1) % 3);
      forward.insert({a.x, a.y, a.z, b.x, b.y, b.z});
      backward.insert({b.x, b.y, b.z, a.x, a.y, a.z});
    }
  }
  return forward == backward;
}

TEST_F(PbrtGeometry, AppliesTheLastTransformFirst) {
  load_world("Translate 10 0 0 Rotate 90 0 0 1 Scale 2 2 2 " + kTriangle);
  EXPECT_THAT(only_mesh().corner(0, 1), is_at(10, 2, 0));
}

TEST_F(PbrtGeometry, ReadsMatricesByColumn) {
  const std::string matrix = " [0 1 0 0  -1 0 0 0  0 0 1 0  5 6 7 1] ";
  load_world("Scale 2 2 2 Transform" + matrix + kTriangle);
  EXPECT_THAT(only_mesh().corner(0, 1), is_at(5, 7, 7));
  load_world("Scale 2 2 2 ConcatTransform" + matrix + kTriangle);
  EXPECT_THAT(only_mesh().corner(0, 1), is_at(10, 14, 14));
}

TEST_F(PbrtGeometry, RestoresAndNamesTransforms) {
  load(R"(Translate 0 0 -3 Camera "perspective" WorldBegin
          AttributeBegin Translate 7 0 0 CoordinateSystem "seven" AttributeEnd
          LightSource "point"
          CoordSysTransform "seven" LightSource "point"
          CoordSysTransform "camera" LightSource "point"
          Identity ActiveTransform EndTime Translate 1 1 1 ActiveTransform All LightSource "point")");
  EXPECT_THAT(light<PointLight>(0).position, is_at(0, 0, 0));
  EXPECT_THAT(light<PointLight>(1).position, is_at(7, 0, 0));
  EXPECT_THAT(light<PointLight>(2).position, is_at(0, 0, 3));
  EXPECT_THAT(light<PointLight>(3).position, is_at(0, 0, 0));
  EXPECT_TRUE(warnings.empty());
}

TEST_F(PbrtGeometry, IncludeLeaksItsStateAndImportDoesNot) {
  write("parts/a.pbrt", R"(Include "parts/b.pbrt")");
  write("parts/b.pbrt", "# no newline after this\nTranslate 1 0 0 # or this");
  load_world(R"(Include "parts/a.pbrt" Import "parts/a.pbrt" Include "parts/a.pbrt" )" + kTriangle);
  EXPECT_THAT(only_mesh().corner(0, 0), is_at(2, 0, 0));
}

TEST_F(PbrtGeometry, AttributeGivesDefaults) {
  load_world(R"(Attribute "shape" "float radius" 3 "float unheard" 1 Shape "sphere")");
  EXPECT_NEAR(area(only_mesh()) / (4 * pi * 9), 1, 1e-3);
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(PbrtGeometry, OutsideFollowsNormalsAndReverseOrientation) {
  const std::string down = R"("normal N" [0 0 -1 0 0 -1 0 0 -1])";
  const auto facing = [&](const std::string& text) {
    load_world(text);
    return area_vector(only_mesh(), 0).z * 2;
  };
  EXPECT_EQ(facing(kTriangle), 1);
  EXPECT_EQ(facing("ReverseOrientation " + kTriangle), -1);
  EXPECT_EQ(facing(kTriangle + down), -1);
  EXPECT_EQ(facing("ReverseOrientation " + kTriangle + down), 1);
  EXPECT_EQ(only_mesh().mesh.normals[0].z, 1);
}

TEST_F(PbrtGeometry, ASphereIsClosedAndRound) {
  load_world(R"(Shape "sphere" "float radius" 2)");
  EXPECT_TRUE(is_closed(only_mesh()));
  EXPECT_NEAR(volume(only_mesh()) / (4 * pi * 8 / 3), 1, 2e-3);
  const Mesh& mesh = only_mesh().mesh;
  for (size_t i = 0; i < mesh.positions.size(); ++i) {
    ASSERT_LT(length(mesh.positions[i] / 2.0f - mesh.normals[i]), 1e-6);
    ASSERT_NEAR(mesh.positions[i].z, -2 * std::cos(pi * mesh.uvs[i].y), 1e-5);
  }
}

TEST_F(PbrtGeometry, PartialQuadricsHaveTheirAreas) {
  load_world(R"(Shape "sphere" "float zmin" 0.5 "float phimax" 90)");
  EXPECT_NEAR(area(only_mesh()), pi / 4, 2e-3);
  load_world(R"(Shape "disk" "float radius" 2 "float innerradius" 1 "float height" 3)");
  EXPECT_NEAR(volume(only_mesh()), 3 * pi, 1e-2);
  load_world(R"(Shape "cylinder" "float zmin" 0 "float zmax" 3 "float phimax" 180)");
  EXPECT_NEAR(volume(only_mesh()), pi, 2e-3);
}

TEST_F(PbrtGeometry, ManyLikeSpheresShareOnePrototype) {
  std::string text;
  for (int i = 0; i < 50; ++i) text += R"(Translate 1 0 0 Shape "sphere" "float radius" 0.25 )";
  load_world(text);
  EXPECT_EQ(sink->meshes.size() - 1 + sink->instances.size(), 50);
  ASSERT_GT(sink->instances.size(), 40);
  const PlacedMesh& prototype = sink->meshes.back();
  const auto& instance = sink->instances.begin()->second;
  EXPECT_EQ(instance.prototype, prototype.prototype);
  EXPECT_NEAR(length(instance.to_world.vector(prototype.corner(0, 0))), 0.25, 1e-6);
}

TEST_F(PbrtGeometry, ABilinearPatchIsTwoTriangles) {
  load_world(R"(Shape "bilinearmesh" "point3 P" [0 0 0 2 0 0 0 3 0 2 3 0])");
  EXPECT_THAT(area_vector(only_mesh(), 0) + area_vector(only_mesh(), 1), is_at(0, 0, 6));
  EXPECT_EQ(only_mesh().mesh.uvs[1], (Vec2f{1, 0}));
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(PbrtGeometry, SubdivisionStaysClosedAndEndsOnTheLimitSurface) {
  const auto octahedron = [&](int levels) {
    load_world(fmt::format(R"(Shape "loopsubdiv" "integer levels" {}
        "point3 P" [1 0 0 0 1 0 0 0 1 -1 0 0 0 -1 0 0 0 -1]
        "integer indices" [0 1 2 1 3 2 3 4 2 4 0 2 1 0 5 3 1 5 4 3 5 0 4 5])",
                           levels));
    return to_double(only_mesh().mesh.positions[0]);
  };
  EXPECT_THAT(octahedron(0), is_at(0.5, 0, 0));
  EXPECT_THAT(octahedron(3), is_at(0.5, 0, 0));
  EXPECT_EQ(only_mesh().mesh.triangles.size(), 8 * 64);
  EXPECT_TRUE(is_closed(only_mesh()));
  EXPECT_THAT(to_double(only_mesh().mesh.normals[0]), is_at(1, 0, 0));
}

TEST_F(PbrtGeometry, ObjectsMayBeUsedBeforeTheyAreDefined) {
  load_world(R"(ObjectInstance "a" Translate 0 4 0 ObjectInstance "a" ObjectBegin "a" )" +
             kTriangle + "ObjectEnd");
  EXPECT_THAT(only_mesh().corner(0, 0), is_at(0, 4, 0));
  ASSERT_EQ(sink->instances.size(), 2);
  EXPECT_NE(sink->instances.begin()->first, sink->instances.rbegin()->first);
  EXPECT_EQ(sink->instances.begin()->second.prototype, only_mesh().prototype);
}

TEST_F(PbrtGeometry, WhatIsMadeFromPointsOnAMapKeepsItsDetail) {
  const auto corners_about = [&](std::string_view shape, Vec3d place) {
    std::string points;
    for (const Vec3d point : {place, place + Vec3d{1, 0, 0}, place + Vec3d{0, 1, 1}})
      points += fmt::format("{} {} {} ", point.x, point.y, point.z);
    write("a.ply",
          "ply\nformat ascii 1.0\nelement vertex 3\nproperty float x\nproperty float y\n"
          "property float z\nproperty float u\nproperty float v\nelement face 1\n"
          "property list uchar int vertex_indices\nend_header\n" +
              fmt::format("{0} {1} 0 0 0\n{2} {1} 0 1 0\n{0} {3} 1 0 1\n3 0 1 2\n", place.x,
                          place.y, place.x + 1, place.y + 1));
    load_world(R"(Texture "lift" "float" "constant" "float value" 0.01 Shape )" +
               fmt::format(fmt::runtime(shape), points));
    std::vector<Vec3d> corners;
    for (size_t t = 0; t < only_mesh().mesh.triangles.size(); ++t)
      corners.push_back(only_mesh().corner(t, 1) - place);
    return corners;
  };
  for (const std::string_view shape :
       {R"("curve" "integer degree" 2 "float width" 0.02 "point3 P" [{}])",
        R"("loopsubdiv" "point3 P" [{}])",
        R"("plymesh" "string filename" "a.ply" "texture displacement" "lift")"}) {
    SCOPED_TRACE(shape);
    const std::vector<Vec3d> near = corners_about(shape, {});
    const std::vector<Vec3d> far = corners_about(shape, {500000, 4000000, 0});
    ASSERT_EQ(far.size(), near.size());
    for (size_t i = 0; i < near.size(); ++i) ASSERT_LT(length(far[i] - near[i]), 1e-5);
  }
}

// Vertex i is at (i, 0, 0). The first run's are close together, and the others' are scattered.
TEST_F(PbrtGeometry, AMeshThatSpillsComesInRuns) {
  constexpr uint64_t kVertices = 600'000;
  constexpr uint64_t kTriangles = 200'000;
  const auto vertex = [](uint64_t t, int i) {
    return t < SceneSink::kMaxMeshTriangles ? t + i : hash_of(t, i) % kVertices;
  };
  std::string text = R"(Shape "trianglemesh" "integer indices" [)";
  for (uint64_t t = 0; t < kTriangles; ++t) {
    text += fmt::format("{} {} {}\n", vertex(t, 0), vertex(t, 1), vertex(t, 2));
  }
  text += R"(] "point3 P" [)";
  for (uint64_t i = 0; i < kVertices; ++i) text += fmt::format("{} 0 0\n", i);
  load_world(text + "]");

  uint64_t next = 0;
  for (const PlacedMesh& run : sink->meshes) {
    ASSERT_EQ(run.mesh.first_index, next);
    ASSERT_LE(run.mesh.triangles.size(), SceneSink::kMaxMeshTriangles);
    for (size_t t = 0; t < run.mesh.triangles.size(); ++t, ++next) {
      for (int i = 0; i < 3; ++i) ASSERT_EQ(run.corner(t, i).x, vertex(next, i));
    }
  }
  EXPECT_EQ(next, kTriangles);
  EXPECT_TRUE(std::filesystem::is_empty(sink->scratch()));
}

}  // namespace
}  // namespace ferry::testing
