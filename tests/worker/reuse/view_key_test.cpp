#include "worker/reuse/view_key.h"

#include <gtest/gtest.h>

#include "protocol/probe/probe_scene.h"
#include "shading/shot/shot_json.h"
#include "support/shot_keys.h"
#include "worker/reuse/relit_keys.h"

namespace ferry {
namespace {

ViewKey key_with(const std::string& keys) {
  return view_key("ann", {}, parse_shot("{" + keys + "}", "the shot"));
}

std::string suns_shadowed_by(std::string_view first, std::string_view second) {
  const std::string sun = R"({"type": "distant", "direction": [0, -1, 0], "irradiance": 1, )";
  const auto one = [&](std::string_view name) {
    return sun + R"("shadowed_by": [")" + std::string(name) + R"("]})";
  };
  return R"("lights": [)" + one(first) + ", " + one(second) + "]";
}

TEST(ViewKey, OutlastsEditsOfTheLightsAndTheFilm) {
  for (const char* edit :
       {R"("lights": [{"type": "sphere", "center": [0, 1, 0], "radius": 1, "radiance": 3,
                       "exposure": 1, "casts_shadows": false, "illuminates": ["a"]}])",
        R"("groups": [{"name": "default", "gain": 2}])", R"("spp": 3)", R"("clamp": 3)",
        R"("transparent_sky": true)"})
    EXPECT_EQ(key_with(edit), key_with("")) << edit;
}

TEST(ViewKey, ChangesWithWhatARayCanMeet) {
  for (const char* edit : {R"("objects": [{"name": "a", "visible": false}])",
                           R"("materials": [{"name": "a", "thin_walled": true}])", R"("seed": 1)",
                           R"("aovs": ["motion"])", R"("filter": {"radius": 0})"})
    EXPECT_NE(key_with(edit), key_with("")) << edit;
  EXPECT_NE(view_key("ann", {1, 1}, {}), view_key("ann", {}, {}));
  EXPECT_NE(view_key("bob", {}, {}), view_key("ann", {}, {}));
}

TEST(ViewKey, ChangesIfASetOfBlockersGetsAnotherNumber) {
  EXPECT_NE(key_with(suns_shadowed_by("a", "b")), key_with(suns_shadowed_by("b", "a")));
  EXPECT_NE(key_with(suns_shadowed_by("a", "b")), key_with(suns_shadowed_by("a", "c")));
}

// So a key that is added to a shot, or to any kind of light, is safe with no further edit.
TEST(ViewKey, ChangesWithEachKeyOfALightThatHasNoRow) {
  const Light light{.source = AreaLight{.shape = DiskShape{.radius = 7}}, .shadowed_by = {{"a"}}};
  std::vector<std::string_view> rows;
  for (const RelitKey& key : relit_keys::kOfLight) rows.push_back(key.name);
  EXPECT_EQ(to_json_without(light, rows), R"({"shadowed_by": ["a"]})");
  std::erase(rows, "radius");
  EXPECT_EQ(to_json_without(light, rows), R"({"radius": 7, "shadowed_by": ["a"]})");
}

TEST(ViewKey, HasRowsOnlyForKeysThatAShotHas) {
  std::set<std::string> names = {"type"};
  for (Shot shot : ProbeScene().shots) {
    testing::for_each_key(shot, "", [&](const testing::ShotKey& key) {
      names.insert(key.name.substr(0, key.name.find('.')));
      names.insert(key.name.substr(key.name.rfind('.') + 1));
    });
  }
  for (const std::span<const RelitKey> keys : relit_keys::kAll) {
    for (const RelitKey& key : keys) EXPECT_TRUE(names.contains(std::string(key.name))) << key.name;
  }
}

}  // namespace
}  // namespace ferry
