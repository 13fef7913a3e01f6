#include "render/shot_text.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "shading/shot/drift_choice.h"

namespace ferry {
namespace {

using Json = nlohmann::json;

Shot laid(const std::string& text, const Shot& scenes) {
  const NamedShot named{"default", shot_to_json(scenes)};
  return ShotText(text, "shot.json").lay_over({&named, 1}, {.frame = 3}).shot;
}

Light lamp(double x, double y, const std::string& id = "") {
  return {.name = "lamp", .source = PointLight{{x, y, 0}, Rgb::gray(1)}, .id = id};
}

Shot random_frame(std::mt19937& random) {
  const auto draw = [&] { return static_cast<uint32_t>(random() % 3); };
  Shot shot{.width = 8 + draw(), .source_shutter = 1};
  shot.camera.fov = 30 + draw();
  shot.fog.density = draw();
  shot.shutter_range[0] = draw() / 4.0;
  for (const std::string name : {"a", "b", "c"}) {
    if (draw() > 0) shot.lights.push_back(lamp(draw(), draw(), "#" + name));
    if (draw() > 0) shot.lights.push_back({name, PointLight{{1.0 * draw(), 0, 0}, Rgb::gray(1)}});
    if (draw() > 0) shot.objects.push_back({.name = name, .holdout = draw() > 0});
    if (draw() > 0) shot.materials.push_back({name});
  }
  return shot;
}

TEST(ShotText, AnUneditedPrintIsNoShotAtAnyFrame) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    const std::string print = printed_shot(random_frame(random), "");
    const Shot later = random_frame(random);
    ASSERT_EQ(shot_to_json(laid(print, later)), shot_to_json(laid("{}", later))) << print;
  }
}

TEST(ShotText, OneTextCanBeLaidOverAnother) {
  const Shot scenes{.lights = {lamp(0, 1, "#0"), lamp(1, 1, "#1")},
                    .objects = {{.name = "card", .visible_to_camera = false}},
                    .up_axis = UpAxis::kZ};
  const ShotText lighting(R"({"lights": {"#0": {"group": "key"}, "#1": {"group": "rim"}},
      "groups": [{"name": "key", "gain": 2}, {"name": "rim", "gain": 3}],
      "emitters": [{"name": "sign", "gain": 4}]})",
                          "lighting.json");
  const ShotText layer(R"({"lights": {"#1": null, "sun": {"type": "distant", "irradiance": 1}},
      "groups": [{"name": "key", "tint": 0.5}], "emitters": [{"name": "sign", "tint": 0.5}],
      "objects": [{"name": "box", "holdout": true}]})",
                       "layer.json");
  LaidShot both = layer.lay_over_shot(lighting.lay_over_shot(scenes, {}).shot, {});
  finish_laying(both);

  Shot expected{
      .lights = {lamp(0, 1), {"sun", DistantLight{{0, 0, -1}, Rgb::gray(1)}}},
      .groups = {{"key", 2, Rgb::gray(0.5f)}},
      .objects = {scenes.objects[0], {.name = "box", .holdout = true}},
      .emitters = {{.name = "sign", .gain = 4}, {.name = "sign", .tint = Rgb::gray(0.5f)}}};
  expected.lights[0].group = "key";
  EXPECT_EQ(shot_to_json(both.shot), shot_to_json(expected));
}

TEST(ShotText, ASceneThatStatesNoAxisIsJudgedByItsCameraAndItsSky) {
  const auto fog_rises_along_z = [](Vec3d position, Vec3d up, std::vector<Light> lights = {}) {
    const Shot scenes{.camera = {.position = position, .look_at = {}, .up = up},
                      .lights = std::move(lights)};
    return laid("{}", scenes).fog.up == Vec3d{0, 0, 1};
  };
  EXPECT_TRUE(fog_rises_along_z({4, -9, 3}, {0, 0, 1}));
  EXPECT_TRUE(fog_rises_along_z({1, -1, 9}, {0, 0, 1}));
  EXPECT_TRUE(fog_rises_along_z({4, -9, 3}, {0.1, 0, 1}));
  EXPECT_FALSE(fog_rises_along_z({4, 3, 9}, {0, 1, 0}));
  EXPECT_FALSE(fog_rises_along_z({0, -3, 9}, {0, 1, 0}));
  EXPECT_FALSE(fog_rises_along_z({0, 9, -5}, {0, 1, 0}));
  EXPECT_FALSE(fog_rises_along_z({0, 0, 9}, {0.3, 1, 0}));
  // These two are also level about z: one looks steeply down, and one is pitched and then rolled.
  EXPECT_FALSE(fog_rises_along_z({0, 9, -1.5}, {0, 1, 0}));
  EXPECT_FALSE(fog_rises_along_z({0.14, -1.6, 9}, {0, 0, 1}));
  EXPECT_FALSE(fog_rises_along_z({0, 9, 0}, {0, 0, 1}));
  EXPECT_FALSE(fog_rises_along_z({0, 9, 0}, {0, 0, -1}));
  const EnvironmentLight sky{.image = "blob:" + BlobId::of(bytes_of("sky")).hex(),
                             .to_world = {{-1, 0, 0}, {0, 0, 1}, {0, 1, 0}}};
  EXPECT_TRUE(fog_rises_along_z({0, -3, 9}, {0, 1, 0}, {{.source = sky}}));
  EXPECT_TRUE(fog_rises_along_z({0, -9, 3}, {0, 0, 1}, {{.source = sky}}));
}

// Each of these cameras looks steeply up in a Y-up world, and is a front view of a Z-up one.
TEST(ShotText, ASceneWhoseCameraSuitsBothAxesTakesAShotAsItsReleaseDid) {
  for (const Vec3d position : {Vec3d{0, -9, 0}, Vec3d{0, -9, 3}, Vec3d{0, -9, 8}}) {
    const Vec3d up = normalize(Vec3d{0, position.z, -position.y});
    const Shot scenes{.camera = {.position = position, .look_at = {}, .up = up}};
    const Shot shot = laid(R"({"camera": {"position": [4, -9, 2], "look_at": [0, 0, 1]},
                               "fog": {"density": 0.1},
                               "lights": [{"type": "distant", "irradiance": 1}]})",
                           scenes);
    EXPECT_EQ(shot.fog.up, (Vec3d{0, 1, 0}));
    EXPECT_EQ(std::get<DistantLight>(shot.lights[0].source).direction, (Vec3d{0, -1, 0}));
    EXPECT_EQ(shot.camera.up, up);
    EXPECT_EQ(laid(R"({"up_axis": "z"})", scenes).fog.up, (Vec3d{0, 0, 1}));
  }
}

TEST(ShotText, TwinsThatWerePrintedWithNoIdsFollowTheSceneThoughOneIsDeleted) {
  Json print = Json::parse(
      printed_shot({.lights = {lamp(0, 1), lamp(1, 1), lamp(2, 1)}, .source_shutter = 0}, ""));
  print["lights"].erase(0);
  print["lights"][1]["exposure"] = 1;
  const Shot later{.lights = {lamp(0, 9, "#0"), lamp(1, 9, "#1"), lamp(2, 9, "#2")},
                   .source_shutter = 0};
  Shot expected{.lights = {lamp(1, 9), lamp(2, 9)}, .source_shutter = 0};
  expected.lights[1].exposure = 1;
  EXPECT_EQ(shot_to_json(laid(print.dump(), later)), shot_to_json(expected));
}

TEST(ShotText, APrintIsRefusedOverAnotherCameraThanItsOwn) {
  const Shot closeup{.source_shutter = 0, .source_choices = {"camera=/closeup"}};
  EXPECT_NO_THROW(laid(printed_shot(closeup, ""), closeup));
  EXPECT_THROW(laid(printed_shot(closeup, ""), {.source_shutter = 0}), BadInput);
}

// d44ac740 baked such a shot for a stage that turns its blur off and asks for vectors.
TEST(ShotText, OnlyASceneThatSaysThatItDriftsCannotBeBlurred) {
  Shot sharp{.source_shutter = 0.5, .shutter_range = {0, 0}};
  EXPECT_EQ(laid(R"({"shutter": 0.25})", sharp).shutter_range[1], 0.5);
  EXPECT_EQ(laid(R"({"shutter_range": [0, 1]})", sharp).shutter_range[1], 1);
  const std::string print = printed_shot(sharp, "");
  sharp.source_choices = {std::string(kDriftChoice)};
  EXPECT_THROW(laid(R"({"shutter": 0.25})", sharp), BadInput);
  EXPECT_EQ(printed_shot(sharp, ""), print);
}

TEST(ShotText, TheScenesCropFollowsTheResolution) {
  const Shot middle{.width = 8, .height = 8, .crop = PixelRect{2, 2, 6, 6}};
  EXPECT_EQ(laid(R"({"resolution": [16, 4]})", middle).crop, (PixelRect{4, 1, 12, 3}));
  EXPECT_EQ(laid(R"({"resolution": [16, 4], "crop": [0, 0, 1, 1]})", middle).crop,
            (PixelRect{0, 0, 1, 1}));
}

TEST(ShotText, APrintsCropFollowsASmallerResolution) {
  const Shot corner{.width = 8, .height = 8, .crop = PixelRect{4, 4, 8, 8}, .source_shutter = 0};
  Json print = Json::parse(printed_shot(corner, ""));
  print["resolution"] = {4, 4};
  EXPECT_EQ(laid(print.dump(), corner).crop, (PixelRect{2, 2, 4, 4}));
}

TEST(ShotText, OnlyACameraThatMovesMayHaveALongerShutterThanTheScene) {
  const auto with = [](const std::string& camera) {
    laid(R"({"shutter": 1, "camera": {)" + camera + "}}", {.source_shutter = 0.5});
  };
  EXPECT_THROW(with(R"("focus_distance": {"keys": {"1": 1, "5": 2}})"), BadInput);
  EXPECT_NO_THROW(with(R"("position": [{"keys": {"1": 1, "5": 2}}, 0, 0])"));
}

}  // namespace
}  // namespace ferry
