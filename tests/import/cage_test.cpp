#include <tbb/task_arena.h>

#include <numeric>

#include "base/error.h"
#include "base/math/elementary.h"
#include "base/sampling/random.h"
#include "import/tessellation/refined_cage.h"
#include "import/tessellation_fixture.h"

namespace ferry::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using Scheme = Cage::Scheme;

// From -1 to 1. Each face has the whole square of uv to itself, so every edge is a seam.
Cage cube(Scheme scheme = Scheme::kCatmullClark) {
  Cage cage{.scheme = scheme, .uv_rule = Cage::UvRule::kAll, .parts = {{}}};
  for (int i = 0; i < 8; ++i) {
    cage.points.push_back({i & 1 ? 1.0f : -1.0f, i & 2 ? 1.0f : -1.0f, i & 4 ? 1.0f : -1.0f});
  }
  cage.face_sizes.assign(6, 4);
  cage.face_points = {4, 5, 7, 6, 0, 2, 3, 1, 0, 1, 5, 4, 2, 6, 7, 3, 0, 4, 6, 2, 1, 3, 7, 5};
  cage.uvs.values = {{0, 0}, {1, 0}, {1, 1}, {0, 1}};
  for (uint32_t corner = 0; corner < 24; ++corner) cage.uvs.indices.push_back(corner % 4);
  return cage;
}

// Two caps of `sides` points, with creases around them, and triangles and quads between them.
Cage drum(uint32_t sides, float sharpness) {
  Cage cage{.parts = {{}}};
  for (const float z : {-1.0f, 1.0f}) {
    for (uint32_t i = 0; i < sides; ++i) {
      const auto [sine, cosine] = elementary::sin_cos_turns(to_float(i) / to_float(sides));
      cage.points.push_back({cosine, sine, z});
    }
  }
  const auto add_face = [&](const std::vector<uint32_t>& points) {
    cage.face_sizes.push_back(points.size());
    cage.face_points.insert(cage.face_points.end(), points.begin(), points.end());
  };
  std::vector<uint32_t> cap(sides);
  std::iota(cap.rbegin(), cap.rend(), 0);
  add_face(cap);
  std::iota(cap.begin(), cap.end(), sides);
  add_face(cap);
  add_face({0, 1, sides + 1});
  add_face({0, sides + 1, sides});
  for (uint32_t i = 1; i < sides; ++i)
    add_face({i, (i + 1) % sides, sides + (i + 1) % sides, sides + i});
  cap.push_back(sides);
  cage.crease_points = cap;
  cage.crease_lengths = {sides + 1};
  cage.crease_sharpness = {sharpness};
  return cage;
}

// The unit square in the plane z = 0, with uv equal to x and y.
Cage grid(uint32_t cells, Scheme scheme) {
  Cage cage{.scheme = scheme, .parts = {{}}};
  for (uint32_t y = 0; y <= cells; ++y) {
    for (uint32_t x = 0; x <= cells; ++x) {
      const Vec2f at{to_float(x) / to_float(cells), to_float(y) / to_float(cells)};
      cage.points.push_back({at.x, at.y, 0});
      cage.uvs.values.push_back(at);
      if (x == cells || y == cells) continue;
      const uint32_t first = y * (cells + 1) + x;
      cage.face_sizes.push_back(4);
      cage.face_points.insert(cage.face_points.end(),
                              {first, first + 1, first + cells + 2, first + cells + 1});
    }
  }
  return cage;
}

ImageSource image_of(uint32_t side, const std::function<float(float, float)>& height) {
  const auto load = [=] {
    TexelImage image{side, side, TexelFormat::kFloat};
    const auto middle = [&](uint32_t i) { return (to_float(i) + 0.5f) / to_float(side); };
    for (uint32_t i = 0; i < side * side; ++i) {
      image.texels.push_back(
          encode_texel(image.format, {Rgb::gray(height(middle(i % side), middle(i / side)))}));
    }
    return image;
  };
  return {side, "heights", 4ULL * side * side, load, 1ULL * side * side};
}

Displacement noise(uint32_t side) {
  return {.image = image_of(side,
                            [](float x, float y) {
                              return to_float(
                                  static_cast<uint32_t>(hash_of(bits_of(x), bits_of(y)) % 100));
                            }),
          .binding = {.strength = 0.001f}};
}

// The volume is from Hakenberg, Reif, Schaefer and Warren (2014).
TEST(Cage, ACubeBecomesTheKnownLimitSurface) {
  for (const bool left_handed : {false, true}) {
    Cage cage = cube();
    cage.left_handed = left_handed;
    if (left_handed) std::ranges::reverse(cage.face_points);
    const Tessellated surface(cage);
    EXPECT_EQ(surface.open_edges(), 0);
    EXPECT_NEAR(surface.reach({1, 1, 1}), 1.5, 1e-6);
    EXPECT_NEAR(surface.reach({0, 0, 1}), 68.0 / 81, 2e-3);
    EXPECT_NEAR(surface.volume(), 8 * 0.327552, 0.012);
    EXPECT_LT(surface.triangles(), 8000);
    surface.for_each_vertex(
        [](Vec3d p, Vec3d normal, Vec2f) { ASSERT_GT(dot(normalize(p), normal), 0.99); });
  }
}

TEST(Cage, ASmallPartOfALargeMeshIsRound) {
  const auto with_a_far_speck = [](Cage cage) {
    const auto first = static_cast<uint32_t>(cage.points.size());
    cage.points.insert(cage.points.end(), {{0, 4000, 0}, {0, 4000, 0}, {0, 4000, 0}});
    cage.face_sizes.push_back(3);
    cage.face_points.insert(cage.face_points.end(), {first, first + 1, first + 2});
    cage.uvs = {};
    return cage;
  };
  const Tessellated berry(with_a_far_speck(cube()));
  // Facets that turn by an angle lose half its square of a ball's volume.
  EXPECT_NEAR(berry.volume() / Tessellated(cube()).volume(), 1, square(radians(15.0)) / 2);

  // Its normal does not turn, and only its outline does.
  Cage leaf = cube();
  leaf.boundary = Cage::Boundary::kEdgeOnly;
  leaf.face_sizes.resize(1);
  leaf.face_points.resize(4);
  leaf.uvs = {};
  EXPECT_NEAR(Tessellated(with_a_far_speck(leaf)).area() / Tessellated(leaf).area(), 1, 0.025);
}

TEST(Cage, CreasesAndCornersPullTheSurfaceToTheCage) {
  Cage cage = cube();
  cage.crease_points = {0, 1, 3, 2, 0, 4, 5, 7, 6, 4, 1, 5, 2, 6, 3, 7};
  cage.crease_lengths = {10, 2, 2, 2};
  double last = Tessellated(cube()).volume();
  for (const float sharpness : {0.5f, 1.0f, 3.0f, 10.0f}) {
    cage.crease_sharpness.assign(sharpness == 1 ? 12 : 4, sharpness);
    const Tessellated surface(cage);
    EXPECT_EQ(surface.open_edges(), 0);
    EXPECT_GT(surface.volume(), last + 0.02);
    last = surface.volume();
  }
  EXPECT_NEAR(last, 8, 1e-6);
  EXPECT_EQ(Tessellated(cage).triangles(), 12);

  cage = cube();
  cage.corner_points = {7};
  cage.corner_sharpness = {10};
  EXPECT_NEAR(Tessellated(cage).reach({1, 1, 1}), 3, 1e-6);
  EXPECT_NEAR(Tessellated(cage).reach({-1, -1, -1}), 1.5, 1e-6);
}

// A cap with no crease is a dome, though its edges are short and nearly straight.
TEST(Cage, TheInsideOfAPolygonIsAsSmoothAsItsEdges) {
  for (const uint32_t sides : {32, 300}) {
    const Tessellated surface(drum(sides, 0));
    EXPECT_EQ(surface.open_edges(), 0);
    if (sides > 32) continue;
    for (const Mesh& run : surface.runs) {
      for (const auto& [a, b, c] : run.triangles)
        ASSERT_GT(dot(run.normals[a], run.normals[b]), 0.9);
    }
  }
}

// One more side changes next to nothing, but takes the cage through a step of subdivision first.
TEST(Cage, ALargeFaceKeepsItsCreasesHolesPartsAndBoundary) {
  const std::function<void(Cage&)> kChanges[] = {
      [](Cage&) {},
      [](Cage& cage) { cage.crease_sharpness = {0}; },
      [](Cage& cage) { cage.crease_sharpness = {10}; },
      [](Cage& cage) { cage.holes = {0}; },
      [](Cage& cage) { cage.scheme = Scheme::kBilinear; },
      [](Cage& cage) {
        cage.parts.push_back(
            {.displacement = {{.image = udim_gap(1, "flat", {}), .offset = 0.2f}}});
        cage.face_parts.resize(cage.face_sizes.size());
        cage.face_parts[1] = 1;
      },
      [](Cage& cage) {
        cage.face_points.erase(cage.face_points.begin(),
                               cage.face_points.begin() + cage.face_sizes[0]);
        cage.face_sizes.erase(cage.face_sizes.begin());
        cage.boundary = Cage::Boundary::kNone;
      }};
  for (const auto& change : kChanges) {
    SCOPED_TRACE(&change - kChanges);
    std::array cages = {drum(kMostFacePoints, 1.5f), drum(kMostFacePoints + 1, 1.5f)};
    std::ranges::for_each(cages, change);
    const Tessellated small(cages[0]);
    const Tessellated large(cages[1]);
    EXPECT_NEAR(large.area() / small.area(), 1, 0.02);
    EXPECT_EQ(large.open_edges() == 0, small.open_edges() == 0);
    for (const Vec3d direction : {Vec3d{0, 0, 1}, Vec3d{-1, 0, 1}, Vec3d{0, 1, -1}})
      EXPECT_NEAR(large.reach(direction), small.reach(direction), 0.02);
  }
}

TEST(Cage, UvsFollowTheSurfaceOverAFaceOfAnySize) {
  for (const bool is_indexed : {false, true}) {
    Cage cage = drum(1100, 0);
    for (Vec3f& point : cage.points) point.x *= 1 + point.y * point.y;
    for (const Vec3f point : cage.points) cage.uvs.values.push_back({point.x, point.z});
    if (is_indexed) cage.uvs.indices = cage.face_points;
    cage.second_uvs = {cage.uvs.values, cage.face_points};
    const Tessellated surface(cage, 32 * kMegabyte);
    EXPECT_EQ(surface.open_edges(), 0);
    surface.for_each_vertex([](Vec3d p, Vec3d normal, Vec2f uv) {
      ASSERT_NEAR(length(Vec3d{uv.x, p.y, uv.y} - p), 0, 1e-3);
      ASSERT_GT(dot(normal, p), 0);
    });
    for (const Mesh& run : surface.runs) ASSERT_EQ(run.second_uvs, run.uvs);
  }
}

TEST(Cage, BoundariesAndHolesFollowTheirRules) {
  Cage cage = grid(4, Scheme::kCatmullClark);
  EXPECT_NEAR(Tessellated(cage).area(), 1, 1e-6);
  EXPECT_EQ(Tessellated(cage).triangles(), 32);
  cage.boundary = Cage::Boundary::kEdgeOnly;
  EXPECT_NEAR(Tessellated(cage).reach({-1, -1, 0}), -2 * 0.25 / 6, 1e-6);
  cage.boundary = Cage::Boundary::kNone;
  EXPECT_NEAR(Tessellated(cage).area(), 0.25, 1e-6);
  cage.holes = {5};
  EXPECT_NEAR(Tessellated(cage).area(), 3.0 / 16, 1e-6);
}

TEST(Cage, UvsThatAgreeAtAPointHaveNoSeamThere) {
  Cage cage = grid(4, Scheme::kCatmullClark);
  cage.points[12] = {0.7f, 0.6f, 0.5f};
  const std::vector<Vec3f> points = cage.points;
  cage.uvs = {};
  for (const uint32_t point : cage.face_points) {
    cage.uvs.indices.push_back(cage.uvs.values.size());
    cage.uvs.values.push_back({points[point].x, points[point].y});
  }
  Tessellated(cage).for_each_vertex([](Vec3d p, Vec3d, Vec2f uv) {
    ASSERT_NEAR(length(Vec3d{uv.x, uv.y, p.z} - p), 0, 1e-6);
  });
}

TEST(Cage, PlainPolygonsKeepTheirOutlinesAndParts) {
  const auto second = std::make_shared<const Material>();
  const Cage cage{.scheme = Scheme::kNone,
                  .points = {{0, 0, 0}, {2, 0, 0}, {2, 2, 0}, {1, 1, 0}, {0, 2, 0}},
                  .face_sizes = {5, 2, 3, 3},
                  .face_points = {4, 0, 1, 2, 3, 0, 1, 2, 4, 3, 0, 1, 2},
                  .holes = {3},
                  .parts = {{}, {second}},
                  .face_parts = {1, 0, 0, 0}};
  const Tessellated surface(cage);
  EXPECT_EQ(surface.area(), 4);
  ASSERT_EQ(surface.runs.size(), 2);
  EXPECT_EQ(surface.runs[1].material, second);
  EXPECT_EQ(surface.runs[1].triangles.size(), 3);
}

TEST(Displacement, TheHeightsAndNormalsAreThoseOfTheImage) {
  for (const Scheme scheme : {Scheme::kNone, Scheme::kCatmullClark}) {
    Cage cage = grid(2, scheme);
    const auto wave = [](float x, float) { return elementary::sin_cos_turns(x).sin; };
    cage.parts[0].displacement = {
        .image = image_of(128, wave), .binding = {.strength = 0.1f}, .offset = 2};
    const Tessellated surface(cage);
    EXPECT_GE(surface.triangles(), 2 * 128 * 128);
    EXPECT_LE(surface.triangles(), 5 * 128 * 128);
    surface.for_each_vertex([](Vec3d p, Vec3d normal, Vec2f) {
      const auto [sine, cosine] = elementary::sin_cos_turns(p.x);
      ASSERT_NEAR(p.z, 2 + 0.1 * sine, 1e-4);
      ASSERT_NEAR(length(normal - normalize(Vec3d{-0.2 * kPi * cosine, 0, 1})), 0, 0.01);
    });
  }
}

TEST(Displacement, OpensNoCrackAtASeamAHardEdgeOrAnotherMaterial) {
  for (const Scheme scheme : {Scheme::kNone, Scheme::kBilinear, Scheme::kCatmullClark}) {
    Cage cage = cube(scheme);
    cage.parts = {{}, {.displacement = noise(24)}, {.displacement = noise(7)}};
    cage.face_parts = {0, 1, 2, 1, 2, 1};
    if (scheme == Scheme::kNone) {
      const std::vector<Vec3f> shared = std::exchange(cage.points, {});
      for (uint32_t& point : cage.face_points) {
        cage.points.push_back(shared[point]);
        point = cage.points.size() - 1;
      }
    }
    const Tessellated surface(cage);
    EXPECT_EQ(surface.open_edges(), 0);
    EXPECT_GT(surface.volume(), Tessellated(cube(scheme)).volume() + 0.2);
  }
}

TEST(Displacement, TilesNeedNotFitInMemoryTogether) {
  Cage cage = grid(4, Scheme::kNone);
  Displacement displacement{.image = image_of(1, [](float, float) { return -1.0f; }),
                            .binding = {.transform = {{2, 0}, {0, -2}, {0, 1}}},
                            .edge_length = 0.01};
  for (const UdimNumber number : {1001, 1002, 1011}) {
    displacement.tiles[number] =
        image_of(1024, [=](float, float y) { return to_float(1U * number) - 1000 + y; });
  }
  cage.parts[0].displacement = displacement;
  const Tessellated surface(cage, 7 * kMegabyte);
  EXPECT_EQ(surface.hash(), Tessellated(cage).hash());
  surface.for_each_vertex([](Vec3d p, Vec3d, Vec2f) {
    if (min(std::abs(std::remainder(p.x, 0.5)), std::abs(std::remainder(p.y, 0.5))) < 0.002) return;
    const double tile = p.y < 0.5 ? (p.x < 0.5 ? 1 : 2) : 11;
    ASSERT_NEAR(p.z, min(p.x, p.y) > 0.5 ? -1 : tile + 1 - std::fmod(2 * p.y, 1), 1e-4);
  });
  EXPECT_THAT([&] { Tessellated(cage, 3 * kMegabyte); },
              ThrowsMessage<BadInput>(HasSubstr("--memory")));
}

TEST(Displacement, AFaceKeepsToItsOwnTileUpToTheBorder) {
  for (const Scheme scheme : {Scheme::kNone, Scheme::kCatmullClark}) {
    Cage cage = grid(1, scheme);
    Displacement displacement{.image = image_of(1, [](float, float) { return 0.0f; }),
                              .binding = {.transform = {{1, 0}, {0, -1}, {0, 1}}}};
    displacement.tiles[1001] = image_of(8, [](float, float) { return 1.0f; });
    displacement.tiles[1002] = image_of(8, [](float, float) { return 5.0f; });
    cage.parts[0].displacement = displacement;
    Tessellated(cage).for_each_vertex([](Vec3d p, Vec3d normal, Vec2f) {
      ASSERT_NEAR(p.z, 1, 1e-6);
      ASSERT_NEAR(normal.z, 1, 1e-6);
    });
  }
}

TEST(Displacement, AHugeImageMakesNoMoreThanTheLimitOfTriangles) {
  Cage cage = grid(8, Scheme::kCatmullClark);
  cage.parts[0].displacement = noise(16);
  cage.parts[0].displacement->binding.transform = {{1e4, 0}, {0, 1e4}};
  std::atomic<size_t> triangles = 0;
  tessellate(cage, {32 * kMegabyte, TemporaryFolder().path()},
             [&](const Mesh& run) { triangles += run.triangles.size(); });
  EXPECT_NEAR(triangles, 1 << 21, 1 << 16);
}

// OpenSubdiv takes its sines from the C library, so this is what would show a difference in those.
TEST(Cage, TheBitsAreTheSameWithAnyCompilerThreadsAndMemory) {
  const auto hash = [](int threads, uint64_t memory) {
    return tbb::task_arena(threads).execute([&] {
      uint64_t sum = 0;
      for (uint32_t sides = 3; sides < 40; sides += sides / 3) {
        Cage cage = drum(sides, 1.5f);
        for (const Vec3f point : cage.points) cage.uvs.values.push_back({point.x, point.z});
        cage.parts[0].displacement = noise(4);
        const Tessellated surface(cage, memory);
        EXPECT_EQ(surface.open_edges(), 0);
        sum += surface.hash();
      }
      return sum;
    });
  };
  EXPECT_EQ(hash(1, 3 * kMegabyte), 10995751833884204849U);
  EXPECT_EQ(hash(4, kGigabyte), 10995751833884204849U);
}

TEST(Cage, APointBetweenOnlyTwoFacesOrTwiceInOneLeavesTheSurfaceClosed) {
  Cage cage = cube();
  cage.uvs = {};
  cage.points.insert(cage.points.end(), {{-0.5f, -1, 1}, {0, -1, 1}, {0.5f, -1, 1}});
  cage.face_sizes = {7, 5, 7, 4, 4, 4};
  cage.face_points = {4, 8, 9, 10, 5, 7, 6, 0, 2, 2, 3, 1, 0, 1, 5, 10,
                      9, 8, 4, 2,  6, 7, 3, 0, 4, 6, 2, 1, 3, 7, 5};
  cage.crease_points = {8, 9};
  cage.crease_lengths = {2};
  cage.crease_sharpness = {10};
  const Tessellated surface(cage);
  EXPECT_EQ(surface.open_edges(), 0);
  EXPECT_GT(surface.volume(), Tessellated(cube()).volume());
}

// Faces of any size meet in any way: at one point, three to an edge, or along an edge of no length.
Cage tangle(Random& random) {
  Cage cage{.scheme = static_cast<Scheme>(random.below(4)),
            .boundary = static_cast<Cage::Boundary>(random.below(3)),
            .uv_rule = static_cast<Cage::UvRule>(random.below(6)),
            .parts = {{}, {.displacement = noise(2)}}};
  const auto number = [&] { return to_float(static_cast<uint32_t>(random.below(3))); };
  for (size_t i = 1 + random.below(9); i > 0; --i)
    cage.points.push_back({number(), number(), number()});
  const auto point = [&] { return static_cast<uint32_t>(random.below(cage.points.size())); };
  for (size_t face = random.below(7); face > 0; --face) {
    cage.face_sizes.push_back(cage.scheme == Scheme::kLoop ? 3 : random.below(7));
    cage.face_parts.push_back(random.below(2));
    for (uint32_t i = 0; i < cage.face_sizes.back(); ++i) {
      cage.face_points.push_back(point());
      cage.uvs.indices.push_back(cage.uvs.values.size());
      cage.uvs.values.push_back({number(), 0});
    }
    cage.crease_points.insert(cage.crease_points.end(), {point(), point()});
    cage.crease_lengths.push_back(2);
    cage.crease_sharpness.push_back(square(number()) * 2.6f);
  }
  return cage;
}

TEST(Cage, AnyTangleOfFacesGivesFiniteTriangles) {
  Random random(1);
  for (int i = 0; i < 2000; ++i) {
    Tessellated(tangle(random)).for_each_vertex([&](Vec3d p, Vec3d normal, Vec2f uv) {
      ASSERT_TRUE(is_finite(p + normal + Vec3d{uv.x, uv.y, 0})) << i;
    });
  }
}

TEST(Cage, WrongCountsAndIndicesAreRefused) {
  const std::pair<std::function<void(Cage&)>, const char*> kFaults[] = {
      {[](Cage& cage) { cage.face_points[3] = 8; }, "index 8"},
      {[](Cage& cage) { cage.face_sizes[0] = UINT32_MAX; }, "corners of faces"},
      {[](Cage& cage) { cage.holes = {6}; }, "a hole"},
      {[](Cage& cage) { cage.points[0].x = NAN; }, "not finite"},
      {[](Cage& cage) { cage.uvs.indices.pop_back(); }, "texture coordinates"},
      {[](Cage& cage) { cage.face_parts.assign(6, 1); }, "material"},
      {[](Cage& cage) { cage.crease_lengths = {2}; }, "creases"},
      {[](Cage& cage) { cage.corner_points = {0}; }, "corners"},
      {[](Cage& cage) { cage.scheme = Scheme::kLoop; }, "only for triangles"},
      {[](Cage& cage) { cage.crease_sharpness = {1}; }, "sharpnesses"}};
  for (const auto& [spoil, message] : kFaults) {
    Cage cage = cube();
    spoil(cage);
    EXPECT_THAT([&] { Tessellated{cage}; }, ThrowsMessage<BadInput>(HasSubstr(message)));
  }
}

}  // namespace
}  // namespace ferry::testing
