#include <gtest/gtest.h>

#include <set>

#include "protocol/probe/kernel_probe.h"
#include "protocol/probe/probe_scene.h"
#include "shading/shot/shot_fields.h"
#include "shading/shot/shot_json.h"
#include "support/shot_keys.h"

namespace ferry::testing {
namespace {

// The keys that all area lights share count once.
std::string shared_name(const std::string& name) {
  if (!name.starts_with("lights.") || name.starts_with("lights.spot.")) return name;
  for (const char* key :
       {".reflectance", ".two_sided", ".opaque", ".cone_angle", ".cone_softness", ".focus",
        ".focus_tint", ".ies", ".ies_normalized", ".ies_up", ".axis", ".keeps_power"}) {
    if (name.ends_with(key)) return fmt::format("lights{}", key);
  }
  return name;
}

// A probe that left a key at its default would not run the code behind that key.
TEST(ProbeShots, EveryKeyOfAShotChangesTheProbeIfItIsLeftOut) {
  ProbeScene scene;
  const std::vector<Shot> shots = scene.shots;
  const auto render = [&](const Shot& shot) {
    scene.shots = {shot};
    return bake_and_render(scene).sums;
  };
  std::set<std::string> kinds;
  std::set<std::string> unseen;
  // The first two are only for people, and the others only for reading a shot file, or for empty
  // layers.
  std::set<std::string> seen = {"lights.name",    "lacks_motion",    "lights.id",
                                "source_choices", "source_shutter",  "source_shutter_open",
                                "idle_lights",    "up_axis",         "lights.mesh.keeps_intensity",
                                "exr.parts",      "exr.compression", "exr.frame",
                                "exr.rate",       "exr.shutter",     "exr.source"};
  for (const Shot& usual : shots) {
    check_shot(usual, "the probe");
    for (const Light& light : usual.lights) kinds.insert(kind_of(light));
    const uint64_t sums = render(usual);
    Shot shot = usual;
    std::vector<std::string> names;
    for_each_key(shot, "", [&](const ShotKey& key) { names.push_back(shared_name(key.name)); });
    for (size_t place = 0; place < names.size(); ++place) {
      const std::string& name = names[place];
      if (seen.contains(name)) continue;
      shot = usual;
      bool is_required = false;
      size_t count = 0;
      for_each_key(shot, "", [&](const ShotKey& key) {
        if (count++ != place) return;
        is_required = key.is_required;
        key.leave_out();
      });
      if (name == "resolution") shot.width = shot.height = 32;
      bool shows = false;
      try {
        check_shot(shot, "the probe");
        shows = shot_to_json(shot) != shot_to_json(usual) && render(shot) != sums;
      } catch (const BadInput&) {
        shows = is_required;
      }
      (shows ? seen : unseen).insert(name);
    }
  }
  std::erase_if(unseen, [&](const std::string& name) { return seen.contains(name); });
  EXPECT_EQ(unseen, std::set<std::string>{});
  EXPECT_EQ(kinds.size(), std::size(shot_fields::kLightTypes));
  for (const char* name : {"groups.gain", "objects.holdout", "materials.ior", "fog.up"})
    EXPECT_TRUE(seen.contains(name)) << name;
}

TEST(ProbeShots, UseEveryValueOfEachChoice) {
  std::set<std::pair<std::string, std::string_view>> all;
  std::set<std::pair<std::string, std::string_view>> used;
  for (Shot shot : ProbeScene().shots) {
    for_each_key(shot, "", [&](const ShotKey& key) {
      if (key.name == "exr.compression") return;  // No pixel depends on it.
      for (const std::string_view choice : key.choices) all.emplace(key.name, choice);
      if (!key.choices.empty()) used.emplace(key.name, key.chosen);
    });
  }
  EXPECT_EQ(used, all);
  EXPECT_TRUE(all.contains({"lights.blockers.shape", "card"}));
}

}  // namespace
}  // namespace ferry::testing
