#include "live/shot_file/working_copy.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "live/loading.h"

namespace ferry {
namespace {

using Json = nlohmann::json;

LoadedShot read(const std::string& text) {
  return load(text, {.lights = {{.name = "bulb", .source = PointLight{{0, 2, 0}, Rgb::gray(5)}}}});
}

WorkingCopy changed(const std::string& text, const char* patch) {
  WorkingCopy copy(text, read(text));
  copy.change(Json::parse(patch));
  return copy;
}

Json rebased(const std::string& before, const char* patch, const std::string& after) {
  WorkingCopy copy = changed(before, patch);
  copy.rebase(copy, after, read);
  return copy.changes();
}

TEST(WorkingCopy, OnlyTheChangedValuesAreRewritten) {
  const std::string text = R"(// "camera": { is no key here.
{
  "spp": 16 ,
  "camera": { "fov" /* } */ : 3.0e1, "position": [1, /* ] */ 2, 3]},
  "lights": [
    {"type": "point", "name": "a \"}] // b", "position": [0, 0, 0], "intensity": 1},
    {
      "type": "spot", "group": "key", "position": [0, 1, 0],
      "intensity": 2  // Too dim?
    }
  ]
})";
  const std::string expected = R"(// "camera": { is no key here.
{
  "spp": 16 ,
  "camera": { "fov" /* } */ : 3.0e1, "position": /* ] */ [4, 5, 6.5], "up": [0, 0, 1]},
  "lights": [
    {"type": "point", "name": "a \"}] // b", "position": [0, 0, 0], "intensity": 7},
    {
      "type": "spot", "group": "key", "position": [0, 1, 0],
      "intensity": 2,  // Too dim?
      "casts_shadows": false
    }
  ],
  "groups": [{"name": "key", "gain": 0.5}]
})";
  EXPECT_EQ(changed(text, R"({"camera": {"position": [4, 5, 6.5], "up": [0, 0, 1]},
                              "lights": {"0": {"intensity": 7}, "1": {"casts_shadows": false}},
                              "groups": {"key": {"gain": 0.5}}})")
                .text(),
            expected);
}

TEST(WorkingCopy, AFileFromWindowsKeepsItsMarkAndItsLineEnds) {
  const std::string mark = "\xef\xbb\xbf";
  EXPECT_EQ(changed(mark + "{\r\n\t\"spp\": 4 // Few.\r\n}", R"({"camera": {"fov": 9}})").text(),
            mark + "{\r\n\t\"spp\": 4, // Few.\r\n\t\"camera\": {\"fov\": 9}\r\n}");
}

TEST(WorkingCopy, TheScenesLightsAreWrittenOutOnlyOnceOneIsChanged) {
  EXPECT_EQ(changed("{}", R"({"camera": {"fov": 9}})").text(), "{\n  \"camera\": {\"fov\": 9}\n}");
  const Shot shot = read(changed("{}", R"({"lights": {"0": {"exposure": 2}}})").text()).shot;
  ASSERT_EQ(shot.lights.size(), 1);
  EXPECT_EQ(shot.lights[0].name, "bulb");
  EXPECT_EQ(shot.lights[0].exposure, 2);
}

TEST(WorkingCopy, AnAnimatedValueIsChangedAtItsFirstKey) {
  EXPECT_EQ(
      changed(R"({"camera": {"fov": {"keys": {"10": 30, "9": 20}}}})", R"({"camera": {"fov": 5}})")
          .text(),
      R"({"camera": {"fov": {"keys": {"10": 30, "9": 5}}}})");
  EXPECT_EQ(changed(R"({"camera": {"keys": {"1": {"fov": 1}, "2": {"fov": 2}}}})",
                    R"({"camera": {"fov": 5}})")
                .text(),
            R"({"camera": {"keys": {"1": {"fov": 5}, "2": {"fov": 2}}}})");
}

TEST(WorkingCopy, ANullTakesAChangeBack) {
  WorkingCopy copy = changed("{}", R"({"lights": {"0": {"exposure": 2}}})");
  copy.change(Json::parse(R"({"lights": {"0": {"exposure": null}}})"));
  EXPECT_EQ(copy.text(), "{}");
}

TEST(WorkingCopy, ThePageCanNeitherNameAFileNorReachOutsideTheShot) {
  for (const char* patch :
       {R"({"lights": {"0": {"image": "/etc/passwd"}}})", R"({"lights": {"0": {"image": ["x"]}}})",
        R"({"lights": {"0": {"image": {"keys": {"1": "x"}}}}})",
        R"({"lights": {"1": {"exposure": 1}}})", R"({"lights": {"-0": {"exposure": 1}}})",
        R"({"lights": [{"exposure": 1}]})", R"({"camera": 1})", R"({"materials": {"0": {}}})",
        "[]"}) {
    EXPECT_THROW(changed("{}", patch), BadInput) << patch;
  }
}

TEST(WorkingCopy, ASaveOfTheFileWinsOnlyWhereItChangedTheSameValue) {
  EXPECT_EQ(
      rebased(
          R"({"camera": {"fov": 30}})",
          R"({"camera": {"fov": 5, "position": [1, 1, 1]}, "groups": {"default": {"gain": 2}}})",
          R"({"camera": {"fov": 31}, "spp": 3})"),
      Json::parse(R"({"camera": {"position": [1, 1, 1]}, "groups": {"default": {"gain": 2}}})"));
}

TEST(WorkingCopy, AChangeFollowsItsLightOrGoesWithIt) {
  const auto shot = [](const std::string& lights) { return R"({"lights": [)" + lights + "]}"; };
  const std::string sky = R"({"type": "environment"})";
  const std::string key = R"({"type": "distant", "name": "key", "group": "g", "irradiance": 1})";
  const std::string brighter = R"({"type": "distant", "name": "key", "irradiance": 2})";
  const char* patch = R"({"lights": {"0": {"exposure": 1}}, "groups": {"g": {"gain": 2}}})";
  EXPECT_EQ(rebased(shot(key), patch, shot(sky + "," + brighter)),
            Json::parse(R"({"lights": {"1": {"exposure": 1}}})"));
  EXPECT_EQ(rebased(shot(key), patch, shot(sky)), Json::object());
  EXPECT_EQ(rebased(shot(sky), R"({"lights": {"0": {"exposure": 1}}})", shot(key + "," + sky)),
            Json::parse(R"({"lights": {"1": {"exposure": 1}}})"));
}

TEST(WorkingCopy, AChangeStaysWhenOneSaveEditsItsLightAndAddsOthers) {
  const char* patch = R"({"lights": {"0": {"exposure": 1}}})";
  EXPECT_EQ(
      rebased(R"({"lights": [{"type": "point", "position": [1, 1, 3], "intensity": 9}]})", patch,
              R"({"lights": [{"type": "point", "position": [0, 0, 1], "intensity": 2},
                                   {"type": "point", "position": [1, 1, 3], "intensity": 20}]})"),
      Json::parse(R"({"lights": {"1": {"exposure": 1}}})"));
}

TEST(WorkingCopy, AChangeToADeletedLightDoesNotPassToItsNeighbour) {
  const std::string fill = R"({"type": "point", "position": [0, 0, 1], "intensity": 2})";
  WorkingCopy copy = changed(
      R"({"lights": [{"type": "point", "position": [1, 1, 3], "intensity": 2}, )" + fill + "]}",
      R"({"lights": {"0": {"exposure": 1}}})");
  const std::string after = R"({"lights": [)" + fill + "]}";
  EXPECT_FALSE(copy.rebase(copy, after, read));
  EXPECT_EQ(copy.changes(), Json::object());
}

TEST(WorkingCopy, ASaveThatNamesABaseKeepsTheChanges) {
  WorkingCopy copy = changed("{}", R"({"camera": {"fov": 5}, "lights": {"0": {"exposure": 1}}})");
  const Json changes = copy.changes();
  EXPECT_TRUE(
      copy.rebase(copy, R"({"base": "default"})", [](const std::string&) { return read("{}"); }));
  EXPECT_EQ(copy.changes(), changes);
}

TEST(WorkingCopy, OnlyAChangeThatNoLongerMakesSenseIsDropped) {
  const auto shot = [](const std::string& position) {
    return R"({"lights": [{"type": "spot", "intensity": 1, "position": )" + position + "}]}";
  };
  WorkingCopy copy =
      changed(shot("[1, 1, 3]"),
              R"({"camera": {"fov": 5}, "lights": {"0": {"exposure": 1, "look_at": [0, 1, 0]}}})");
  EXPECT_FALSE(copy.rebase(copy, shot("[0, 1, 0]"), read));
  EXPECT_EQ(copy.changes(),
            Json::parse(R"({"camera": {"fov": 5}, "lights": {"0": {"exposure": 1}}})"));
}

TEST(WorkingCopy, ASaveWinsAlsoWhereTheValueIsWithinKeys) {
  const auto shot = [](int value) {
    return fmt::format(R"({{"camera": {{"keys": {{"1": {{"fov": {0}}}}}}},
        "groups": {{"keys": {{"1": [{{"name": "default", "gain": {0}}}]}}}}}})",
                       value);
  };
  const char* patch = R"({"camera": {"fov": 5}, "groups": {"default": {"gain": 5}}})";
  EXPECT_EQ(rebased(shot(30), patch, shot(31)), Json::object());
}

TEST(WorkingCopy, TheValuesOfAnEarlierFileOutlastASave) {
  const WorkingCopy saved = changed(R"({"spp": 2, "seed": 2, "camera": {"fov": 50}})", "{}");
  WorkingCopy copy =
      changed(R"({"spp": 1, "bounces": 1, "camera": {"fov": 40}})", R"({"camera": {"fov": 45}})");
  EXPECT_TRUE(
      copy.rebase(saved, R"({"spp": 3, "seed": 2, "camera": {"fov": 50}, "clamp": 3})", read));
  EXPECT_EQ(Json::parse(copy.text()),
            Json::parse(R"({"spp": 3, "bounces": 1, "camera": {"fov": 45}, "clamp": 3})"));
}

// The page makes the first change and then the second, saves, and undoes the second. The editor
// then sets one value of the saved file.
Json after_undoing_past_a_save(const std::string& text, const char* first, const char* second,
                               const char* path, const char* value) {
  WorkingCopy copy = changed(text, first);
  WorkingCopy later = copy;
  later.change(Json::parse(second));
  Json edited = Json::parse(later.text());
  edited[Json::json_pointer(path)] = Json::parse(value);
  EXPECT_TRUE(copy.rebase(changed(later.text(), "{}"), edited.dump(), read));
  return Json::parse(copy.text());
}

TEST(WorkingCopy, AnUndoneCameraOutlastsAnotherEditOfTheCamera) {
  const char* first = R"({"camera": {"fov": 30}})";
  const char* second = R"({"camera": {"fov": 50, "exposure": 1}})";
  for (const char* text : {"{}", R"({"camera": {"fov": 40}})"}) {
    EXPECT_EQ(after_undoing_past_a_save(text, first, second, "/camera/position", "[1, 2, 3]"),
              Json::parse(R"({"camera": {"fov": 30, "position": [1, 2, 3]}})"));
    EXPECT_EQ(after_undoing_past_a_save(text, first, second, "/camera",
                                        R"({"keys": {"1": {"fov": 50, "exposure": 1}}})"),
              Json::parse(R"({"camera": {"keys": {"1": {"fov": 30}}}})"));
  }
}

TEST(WorkingCopy, TheEditorWinsWithTheValueOfAnEarlierFileToo) {
  EXPECT_EQ(after_undoing_past_a_save(R"({"camera": {"fov": 40}})", R"({"camera": {"fov": 30}})",
                                      R"({"camera": {"fov": 50}})", "/camera/fov", "40"),
            Json::parse(R"({"camera": {"fov": 40}})"));
}

TEST(WorkingCopy, AnUndoneLightOrGroupOutlastsAnotherEditOfItsList) {
  const auto after_adding = [](const char* text, const char* path) {
    return after_undoing_past_a_save(text, R"({"lights": {"0": {"exposure": 1}}})",
                                     R"({"lights": {"0": {"exposure": 2}}})", path,
                                     R"({"type": "environment"})")["lights"];
  };
  EXPECT_EQ(after_adding(R"({"lights": [{"type": "environment"}]})", "/lights/-"),
            Json::parse(R"([{"type": "environment", "exposure": 1}, {"type": "environment"}])"));
  EXPECT_EQ(after_adding("{}", "/lights/sky"),
            Json::parse(R"({"bulb": {"exposure": 1}, "sky": {"type": "environment"}})"));
  EXPECT_EQ(after_undoing_past_a_save(R"({"groups": [{"name": "default", "gain": 2}]})", "{}",
                                      R"({"groups": {"default": {"gain": 3}}})", "/groups/0/tint",
                                      "[1, 0, 0]"),
            Json::parse(R"({"groups": [{"name": "default", "gain": 2, "tint": [1, 0, 0]}]})"));
}

TEST(WorkingCopy, AnEarlierListThatCannotStayIsReported) {
  const auto shot = [](const std::string& lights) { return R"({"lights": [)" + lights + "]}"; };
  const std::string sky = R"({"type": "environment"})";
  const std::string text = shot(R"({"type": "environment", "radiance": 2})");
  WorkingCopy copy = changed(shot(sky + "," + sky), "{}");
  EXPECT_FALSE(copy.rebase(changed(shot(sky), "{}"), text, read));
  EXPECT_EQ(copy.text(), text);
}

TEST(WorkingCopy, AnotherFilesCommentsAreTakenWithNoneOfItsValues) {
  const std::string sky = R"({"type": "environment"})";
  WorkingCopy copy = changed(R"({"spp": 2, "seed": 7, "lights": [)" + sky + "]}", "{}");
  copy.take_layout_of(changed(R"({
  "bounces": 1,  // One.
  "spp": 3,
  "clamp": 4,
  "lights": [
    {"radiance": 2, "type": "environment"},  // Two.
    {"type": "environment"}  // Three.
  ],
  "camera": {}
})",
                              "{}"));
  EXPECT_EQ(Json::parse(copy.text(), nullptr, true, true),
            Json::parse(R"({"spp": 2, "seed": 7, "lights": [)" + sky + "]}"));
  for (const char* comment : {"// One.\n", "// Two.\n", "// Three.\n"})
    EXPECT_NE(copy.text().find(comment), std::string::npos) << copy.text();
}

}  // namespace
}  // namespace ferry
