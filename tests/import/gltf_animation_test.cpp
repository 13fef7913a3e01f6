#include "base/math/elementary.h"
#include "gltf_fixture.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class GltfAnimation : public GltfFixture {
 protected:
  // The keys are at 1 s and 3 s.
  void animate(const std::string& property, const std::vector<float>& values,
               const std::string& interpolation = "LINEAR", int node = 0) {
    const std::string type = property == "rotation"  ? "VEC4"
                             : property == "weights" ? "SCALAR"
                                                     : "VEC3";
    const size_t times = add_accessor<float>("SCALAR", {1, 3});
    const size_t output = add_accessor(type, values);
    gltf["animations"].push_back(
        {{"name", property + interpolation},
         {"samplers", {{{"input", times}, {"output", output}, {"interpolation", interpolation}}}},
         {"channels", {{{"sampler", 0}, {"target", {{"node", node}, {"path", property}}}}}}});
  }

  // The corner that is at (1, 0, 0) in the mesh.
  Vec3d corner_at(double seconds) {
    options.frame = 24 * seconds;
    import();
    EXPECT_TRUE(imported.is_animated);
    return sink->meshes.at(0).corner(0, 1);
  }
};

TEST_F(GltfAnimation, EachInterpolationHoldsStillOutsideItsKeys) {
  animate("translation", {0, 2, 0, 0, 6, 0});
  animate("translation", {0, 2, 0, 0, 6, 0}, "STEP");
  animate("translation", {9, 9, 9, 0, 2, 0, 0, 0, 4, 0, 0, -2, 0, 6, 0, 9, 9, 9}, "CUBICSPLINE");
  import();
  EXPECT_THAT(sink->meshes.at(0).corner(0, 1), IsAt(1, 0, 0));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("--frames")));

  EXPECT_THAT(corner_at(1.5), IsAt(1, 3, 0));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("/animations/1: an animation that moves what")));
  for (const auto& [name, y, z] :
       {std::tuple{"LINEAR", 3.0, 0.0}, {"STEP", 2, 0}, {"CUBICSPLINE", 2.625, 1.3125}}) {
    options.animation = std::string("translation") + name;
    EXPECT_THAT(corner_at(0), IsAt(1, 2, 0));
    EXPECT_THAT(corner_at(1.5), IsAt(1, y, z));
    EXPECT_THAT(corner_at(3), IsAt(1, 6, 0));
    EXPECT_THAT(corner_at(99), IsAt(1, 6, 0));
  }
  options.animation = "walk";
  expect_refusal("\"translationSTEP\"");
}

TEST_F(GltfAnimation, AParentTurnsEvenlyByTheShorterWayWhileItsChildGrowsAndMorphs) {
  gltf["nodes"].push_back({{"children", {0}}});
  primitive()["targets"] = {
      {{"POSITION", add_accessor<float>("VEC3", {0, 0, 0, 5, 0, 0, 0, 0, 0})}},
      {{"POSITION", add_accessor<float>("VEC3", {0, 0, 0, 0, 0, 1, 0, 0, 0})}}};
  const float half = std::sqrt(0.5f);
  animate("rotation", {0, 0, 0, 1, 0, 0, -half, -half}, "LINEAR", 1);
  animate("scale", {1, 1, 1, 5, 5, 5});
  animate("weights", {0, 0, 0, 1});
  const auto [sine, cosine] = elementary::sin_cos_turns(1.0 / 16);
  EXPECT_THAT(corner_at(1.5), IsAt(2 * cosine, 2 * sine, 0.5));
  options.frames_per_second = 12;
  EXPECT_THAT(corner_at(1.5), IsAt(0, 5, 5));
}

TEST_F(GltfAnimation, WhatIsKeyedButHoldsStillKeepsItsBits) {
  animate("translation", {0.1f, 0.2f, 0.3f, 0.1f, 0.2f, 0.3f});
  animate("rotation", {0.6f, 0, 0, 0.8f, 0.6f, 0, 0, 0.8f});
  const Vec3d first = corner_at(1);
  for (int frame = 25; frame < 40; ++frame) EXPECT_EQ(corner_at(frame / 24.0), first);
}

TEST_F(GltfAnimation, TooFewValuesAreRefused) {
  animate("translation", {0, 0, 0});
  options.frame = 1;
  expect_refusal("has 1 values for 2 times");
}

}  // namespace
}  // namespace ferry::testing
