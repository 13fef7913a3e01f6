#include "coordinator/scenes/scene_limits.h"

#include <gmock/gmock.h>
#include "protocol/terms.h"

namespace ferry::testing {
namespace {

// Returns how many such scenes the artist gets onto the farm.
uint64_t flood(SceneLoad& all, const std::string& artist, uint32_t regions, uint64_t bytes = 0,
               uint64_t disk = 0) {
  pb::SceneRecord scene;
  scene.set_regions(regions);
  scene.set_new_bytes(bytes);
  SceneLoad own;
  for (uint64_t count = 0;; ++count) {
    try {
      check_room_for_scene(scene, all, own, disk - all.new_bytes, artist, {});
    } catch (const NoRoom&) {
      return count;
    }
    all.add(scene);
    if (!artist.empty()) own.add(scene);
  }
}

TEST(SceneLimits, OneArtistLeavesAThirdOfTheScenesAndOfTheNames) {
  SceneLoad all;
  EXPECT_EQ(flood(all, "ann", 1), 683);
  EXPECT_TRUE(all.is_a_crowd({}));
  EXPECT_EQ(flood(all, "", 1), kMaxScenes - 683);
  EXPECT_NO_THROW(check_room_for_name(2730, 2730, "ann"));
  EXPECT_THROW(check_room_for_name(2731, 2731, "ann"), NoRoom);
  EXPECT_NO_THROW(check_room_for_name(kMaxNames - 1, 0, "bob"));
  EXPECT_THROW(check_room_for_name(kMaxNames, 0, "bob"), NoRoom);
}

TEST(SceneLimits, LargeScenesAreBoundedByTheLeadersMemory) {
  SceneLoad all;
  EXPECT_EQ(flood(all, "ann", 100'000), 21);
  EXPECT_EQ(flood(all, "", 100'000), 10);
  EXPECT_THROW(flood(all, "", 2'000'000), BadInput);
}

TEST(SceneLimits, OneArtistLeavesSomeOfTheDisksButMayEditASceneThatFillsThem) {
  SceneLoad all;
  EXPECT_EQ(flood(all, "ann", 1, 10, 100), 6);
  EXPECT_GT(flood(all, "bob", 1, 10, 100), 0);

  pb::SceneRecord scene;
  scene.set_new_bytes(91);
  EXPECT_THROW(check_room_for_scene(scene, {}, {}, 100, "ann", {}), NoRoom);
  EXPECT_NO_THROW(check_room_for_scene(scene, {}, {}, 100, "", {}));
  SceneLoad own;
  own.add(scene);
  scene.set_new_bytes(1);
  EXPECT_NO_THROW(check_room_for_scene(scene, own, own, 10, "ann", {}));
}

TEST(SceneLimits, OneSceneCannotGrowByEditsUntilItFillsTheDisks) {
  pb::SceneRecord edit;
  edit.set_new_bytes(5);
  edit.set_geometry_bytes(995);
  const SceneLoad own{.scenes = 1, .new_bytes = 990, .largest_bytes = 990};
  EXPECT_THROW(check_room_for_scene(edit, own, own, 10, "ann", {}), NoRoom);
  EXPECT_NO_THROW(check_room_for_scene(edit, own, own, 100, "ann", {}));
}

TEST(SceneLimits, TheImagesOfAllScenesFitInAPlanAndOneArtistLeavesSome) {
  pb::SceneRecord scene;
  for (uint64_t image = 0; image < 4000; ++image) *scene.add_images() = blob_ref({1, image}, 64);
  SceneLoad all;
  const auto flood_as = [&](const std::string& artist) {
    for (SceneLoad own;;) {
      try {
        check_room_for_scene(scene, all, own, 1, artist, {});
      } catch (const NoRoom&) {
        return;
      }
      all.add(scene);
      if (!artist.empty()) own.add(scene);
    }
  };
  flood_as("ann");
  EXPECT_TRUE(all.is_a_crowd({}));
  EXPECT_NO_THROW(check_room_for_scene(scene, all, {}, 1, "bob", {}));
  flood_as("");
  EXPECT_LT(all.scenes * scene.ByteSizeLong(), 4 * kMegabyte);
  EXPECT_NO_THROW(check_room_for_scene({}, all, {}, 1, "bob", {}));
}

}  // namespace
}  // namespace ferry::testing
