#include "shading/shot/shot_json.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "base/sampling/random.h"

namespace ferry {
namespace {

using testing::HasSubstr;

constexpr std::string_view kEverything = R"({
  "resolution": [640, 360], "spp": 7, "bounces": 3, "seed": 18446744073709551615,
  "crop": [1, 2, 30, 40], "aovs": ["depth", "albedo"],
  "filter": {"shape": "triangle", "radius": 2},
  "camera": {"position": [500000.001, -0.0, 3], "fov_axis": "shorter", "mirrored": true},
  "lights": [
    {"type": "point", "name": "a \"bulb\" é", "position": [1, 2, 3], "intensity": 0.1},
    {"type": "spot", "position": [1, 2, 3], "intensity": [1, 2, 3], "outer_angle": 50},
    {"type": "distant", "irradiance": 3, "angle": 0.53},
    {"type": "environment", "image": "sky.exr", "mapping": "equal_area", "rotation": 90},
    {"type": "sphere", "center": [0, 1, 0], "radius": 0.5, "radiance": 4, "reflectance": 0.5},
    {"type": "disk", "center": [0, 1, 0], "radiance": 4, "two_sided": true},
    {"type": "rectangle", "center": [0, 1, 0], "edge_u": [2, 0, 0], "radiance": 4},
    {"type": "mesh", "positions": [[0, 0, 0], [1, 0, 0], [0, 1, 0]], "triangles": [[0, 1, 2]],
     "radiance": 4}]})";

std::string error_of(auto action) {
  try {
    action();
  } catch (const BadInput& error) {
    return error.what();
  }
  return "no error";
}

std::string parse_error(std::string_view json) {
  return error_of([&] { parse_shot(json, "shot.json"); });
}

TEST(ShotJson, ReadsEveryKindOfValue) {
  const Shot shot = parse_shot(kEverything, "shot.json");
  EXPECT_EQ(shot.width, 640);
  EXPECT_EQ(shot.height, 360);
  EXPECT_EQ(shot.samples, 7);
  EXPECT_EQ(shot.seed, UINT64_MAX);
  EXPECT_EQ(shot.window(), (PixelRect{1, 2, 30, 40}));
  EXPECT_TRUE(shot.aovs.albedo && shot.aovs.depth && !shot.aovs.normal);
  EXPECT_EQ(shot.filter.shape, PixelFilter::Shape::kTriangle);
  EXPECT_EQ(shot.camera.position.x, 500000.001);
  ASSERT_EQ(shot.lights.size(), 8);
  EXPECT_EQ(std::get<PointLight>(shot.lights[0].source).intensity, Rgb::gray(0.1f));
  EXPECT_EQ(std::get<SpotLight>(shot.lights[1].source).intensity, (Rgb{1, 2, 3}));
  EXPECT_EQ(std::get<EnvironmentLight>(shot.lights[3].source).to_world.x, (Vec3d{0, 0, -1}));
  EXPECT_EQ(std::get<RectangleShape>(std::get<AreaLight>(shot.lights[6].source).shape).edge_u.x, 2);
}

TEST(ShotJson, AWholeNumberMayHaveAPoint) {
  const Shot shot = parse_shot(R"({"resolution": [24.0, 16.0], "spp": 1e2})", "shot.json");
  EXPECT_EQ(std::tuple(shot.width, shot.height, shot.samples), std::tuple(24, 16, 100));
}

TEST(ShotJson, WrittenTextReadsBackAsTheSameShot) {
  const std::string text = shot_to_json(parse_shot(kEverything, "shot.json"));
  Shot other_defaults;
  other_defaults.camera.fov = 3;
  const Shot again = parse_shot(text, "again.json", other_defaults);
  EXPECT_EQ(shot_to_json(again), text);
  EXPECT_EQ(again.lights[0].name, "a \"bulb\" é");
  EXPECT_TRUE(std::signbit(again.camera.position.y));
  EXPECT_THAT(text, HasSubstr(R"("intensity": [0.1, 0.1, 0.1])"));
  EXPECT_THAT(text, HasSubstr(camera_to_json(again.camera)));
}

TEST(ShotJson, KeepsEveryBitOfAHundredThousandLights) {
  Random random(1);
  const auto coordinate = [&] { return static_cast<double>(random.bits()) * 1e-13; };
  const auto channel = [&] { return std::bit_cast<float>(random.below(0x60000000)); };
  Shot shot;
  // This float's shortest digits, read as a double, round to its neighbour.
  shot.lights.push_back({"", PointLight{{}, Rgb::gray(7.038531e-26f)}});
  while (shot.lights.size() < 100'000) {
    shot.lights.push_back({"", PointLight{{coordinate(), -coordinate(), coordinate()},
                                          {channel(), channel(), channel()}}});
  }
  const Shot again = parse_shot(shot_to_json(shot), "shot.json");
  ASSERT_EQ(again.lights.size(), shot.lights.size());
  for (size_t i = 0; i < shot.lights.size(); ++i) {
    const auto& before = std::get<PointLight>(shot.lights[i].source);
    const auto& after = std::get<PointLight>(again.lights[i].source);
    ASSERT_TRUE(before.position == after.position && before.intensity == after.intensity) << i;
  }
}

TEST(ShotJson, TakesWhatIsLeftOutFromTheDefaults) {
  const Shot defaults = parse_shot(kEverything, "scene");
  const Shot shot = parse_shot(R"({"camera": {"fov": 20}, "crop": null})", "shot.json", defaults);
  EXPECT_EQ(shot.camera.fov, 20);
  EXPECT_EQ(shot.camera.position, defaults.camera.position);
  EXPECT_EQ(shot.lights.size(), defaults.lights.size());
  EXPECT_FALSE(shot.crop);
  EXPECT_TRUE(parse_shot(R"({"lights": []})", "shot.json", defaults).lights.empty());
}

TEST(ShotJson, APrintedShotTakesNeitherMotionNorFogFromTheScene) {
  const Shot scene = parse_shot(
      R"({"camera": {"motion": {"position": [1, 0, 0]}}, "fog": {"density": 0.1}})", "scene");
  EXPECT_EQ(shot_to_json(parse_shot(shot_to_file_text({}), "locked.json", scene)),
            shot_to_json({}));
}

TEST(ShotJson, AKeyedCameraWithAShutterDoesNotAlsoMoveAsTheScenesDid) {
  const Shot scene =
      parse_shot(R"({"camera": {"motion": {"position": [1, 0, 0], "fov": 2}}})", "scene");
  const Shot shot = parse_shot(
      R"({"shutter": 0.5, "camera": {"position": {"keys": {"1": [0, 0, 9], "2": [0, 4, 9]}}}})",
      "pan.json", scene, 1);
  EXPECT_EQ(shot.camera.motion.position, (Vec3d{0, 2, 0}));
  EXPECT_EQ(shot.camera.motion.fov, 2);
}

TEST(ShotJson, AnyValueMayHaveKeys) {
  const Shot shot = parse_shot(R"({
    "spp": {"keys": {"1": 4, "4": 8}},
    "seed": {"keys": {"1": 18446744073709551615, "4": 18446744073709551615}},
    "crop": {"keys": {"1": [0, 0, 10, 10], "4": [5, 0, 15, 10]}},
    "objects": {"keys": {"1": [], "4": [{"name": "boat", "visible": false}]}},
    "lights": [{"type": "point", "position": [0, 0, 0],
                "intensity": {"keys": {"1": 1, "4": [1, 4, 7]}},
                "illuminates": {"keys": {"1": ["a"], "4": ["a", "b"]}}}]})",
                               "pan.json", {}, 2);
  EXPECT_EQ(shot.samples, 5);
  EXPECT_EQ(shot.seed, ~uint64_t{0});
  EXPECT_EQ(shot.crop, (PixelRect{2, 0, 12, 10}));
  EXPECT_TRUE(shot.objects.empty());
  EXPECT_EQ(std::get<PointLight>(shot.lights[0].source).intensity, (Rgb{1, 2, 3}));
  EXPECT_EQ(shot.lights[0].illuminates, ObjectPatterns{"a"});
}

TEST(ShotJson, ALargeSeedMovesByOne) {
  const char* rising =
      R"({"seed": {"keys": {"1": 1000000000000000001, "5": 1000000000000000005}}})";
  EXPECT_EQ(parse_shot(rising, "pan.json", {}, 2).seed, 1000000000000000002);
  const char* falling =
      R"({"seed": {"keys": {"1": 1000000000000000005, "5": 1000000000000000001}}})";
  EXPECT_EQ(parse_shot(falling, "pan.json", {}, 2).seed, 1000000000000000004);
}

TEST(ShotJson, ErrorsNameThePlace) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "shot.json:1:1: unexpected end of input"},
      {"{\n  \"spp\": 4,\n  ]", "shot.json:3:3: unexpected ']'"},
      {"{\"spp\": 1e999}", "shot.json:1:13: number overflow"},
      {"[]", "shot.json: must be an object, not a list of 0"},
      {std::string(100'000, '['), "is nested more than 16 deep"},
      {R"({"lights": [{"type": "environment"}, {"name": "a", "name": "b"}]})",
       "json: lights[1].name: is given twice"},
      {R"({"lights": [3]})", "lights[0]: must be an object, not 3"},
      {R"({"lights": {"type": "environment"}})", "lights: must be a list, not an object"},
      {R"({"samples": 4})", "shot.json: unknown key \"samples\"; the keys are"},
      {R"({"spp": 0})", "shot.json: spp: must be from 1 to 65536, not 0"},
      {R"({"spp": 2.5})", "spp: must be a whole number, zero or more, not 2.5"},
      {R"({"spp": 4294967297})", "spp: 4294967297 is far too large"},
      {R"({"resolution": [4, 0]})", "resolution[1]: must be from 1 to 32768"},
      {R"({"crop": [5, 5, 5, 9]})", "crop: 5,5,5,9 must hold at least one pixel"},
      {R"({"crop": [0, 0, 9, 721]})", "inside the 1280x720 frame"},
      {R"({"aovs": ["depth", "z"]})", "aovs[1]: \"z\" is not one of albedo, normal, depth"},
      {R"({"camera": {"look_at": [0, 0, 0]}})", "camera.look_at: must differ"},
      {R"({"camera": {"up": [0, 0, 2]}})", "camera.up: must not be zero, or along"},
      {R"({"camera": {"up": [0, 1]}})", "camera.up: must be a list of 3, not a list of 2"},
      {R"({"lights": [{}]})", "lights[0]: needs a \"type\""},
      {R"({"lights": [{"type": "distant"}]})", "lights[0]: needs \"irradiance\""},
      {R"({"lights": [{"type": "distant", "iradiance": 1}]})", "unknown key \"iradiance\""},
      {R"({"lights": [{"type": "distant", "irradiance": "red"}]})", "[red, green, blue]"},
      {R"({"lights": [{"type": "distant", "irradiance": 1, "direction": [0, 0, 0]}]})",
       "lights[0].direction: must not be zero"},
      {R"({"lights": [{"type": "spot", "position": [0, 0, 0], "intensity": 1, "inner_angle": 40}]})",
       "lights[0].inner_angle: must be at most outer_angle"},
      {R"({"lights": [{"type": "environment", "matrix": [[1, 0, 0], [1, 0, 0], [0, 0, 1]]}]})",
       "lights[0].matrix: must not be singular"},
      {R"({"lights": [{"type": "rectangle", "center": [0, 0, 0], "radiance": 1,
           "edge_u": [0, 0, 3]}]})",
       "lights[0]: edge_u and edge_v must not be zero or parallel"},
      {R"({"lights": [{"type": "mesh", "positions": [[0, 0, 0]], "triangles": [[0, 0, 1]],
           "radiance": 1}]})",
       "lights[0].triangles[0]: has the index 1, but there are 1 positions"}};
  for (const auto& [json, message] : cases) EXPECT_THAT(parse_error(json), HasSubstr(message));
}

TEST(ShotJson, ChecksShotsThatWereNeverText) {
  Shot shot;
  const auto check = [&] { check_shot(shot, "scene.pbrt"); };
  shot.lights = {{"", PointLight{{0, std::nan(""), 0}}}};
  EXPECT_THAT(error_of(check), HasSubstr("scene.pbrt: lights[0].position: must be from"));
  shot.lights.assign(kMaxInfiniteLights + 1, {"", DistantLight{}});
  EXPECT_THAT(error_of(check), HasSubstr("33 distant and environment lights"));
  const MeshShape mesh{{{}}, std::vector<std::array<uint32_t, 3>>(kMaxEmitters + 1)};
  shot.lights = {{"", AreaLight{mesh}}};
  EXPECT_THAT(error_of(check), HasSubstr("1000001 lights and mesh triangles"));
}

TEST(ShotJson, ParsesAListOfAovs) {
  const Aovs aovs = parse_aovs("normal,depth");
  EXPECT_TRUE(!aovs.albedo && aovs.normal && aovs.depth);
  EXPECT_FALSE(parse_aovs("").depth);
  EXPECT_THROW(parse_aovs("normal,,depth"), BadInput);
}

}  // namespace
}  // namespace ferry
