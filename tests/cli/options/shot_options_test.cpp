#include "cli/options/shot_options.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/error.h"
#include "base/system/file.h"
#include "scene/image_blob.h"
#include "shading/shot/shot_json.h"
#include "support/temporary_folder.h"

namespace ferry {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

ChosenShot choose(const std::string& arguments) {
  const Shot day{.width = 200, .height = 100, .samples = 7, .seed = 3};
  const Shot night{.width = 100, .height = 100, .samples = 9, .crop = PixelRect{15, 20, 16, 100}};
  const std::vector<NamedShot> shots{{"day", shot_to_json(day)}, {"night", shot_to_json(night)}};
  CLI::App command;
  ShotOptions options;
  options.add_to(command);
  command.parse(arguments);
  return options.choose(shots);
}

TEST(SceneShot, MayNameNoFileOfThisMachine) {
  const auto with_sky = [](const std::string& image) {
    const std::string json = R"({"lights": [{"type": "environment", "image": ")" + image + "\"}]}";
    return named_shot({{{"default", json}}}, "default");
  };
  EXPECT_NO_THROW(with_sky("blob:" + BlobId{}.hex()));
  EXPECT_THROW(with_sky("/home/bob/private.exr"), BadInput);
  EXPECT_THROW(with_sky("private.exr"), BadInput);
}

TEST(ShotOptions, ASaveInMidSequenceChangesNoFrame) {
  const testing::TemporaryFolder folder;
  const auto save = [&](int samples, char brightness) {
    const std::string shot = fmt::format(
        R"({{"spp": {}, "lights": [{{"type": "environment", "image": "sky.pfm"}}]}})", samples);
    write_file_atomically(folder / "pan.json", bytes_of(shot));
    write_file_atomically(folder / "sky.pfm",
                          bytes_of("PF\n2 1\n-1\n" + std::string(24, brightness)));
  };
  const std::vector<NamedShot> shots{{"day", shot_to_json({})}};
  CLI::App command;
  ShotOptions options;
  options.add_to(command);
  command.parse("--shot " + (folder / "pan.json").string());
  save(3, '?');
  const std::string first = shot_to_json(options.choose(shots, 1).shot);
  save(5, '@');
  EXPECT_EQ(shot_to_json(options.choose(shots, 2).shot), first);
}

TEST(ShotOptions, AFileThatGoesInMidSequenceKeepsItsShutter) {
  const testing::TemporaryFolder folder;
  write_file_atomically(folder / "pan.json", bytes_of(R"({"shutter": 1})"));
  const ShotOptions options(folder / "pan.json");
  EXPECT_EQ(options.import_options({}, 1).shutter, 1);
  std::filesystem::remove(folder / "pan.json");
  EXPECT_EQ(options.import_options({}, 2).shutter, 1);
}

// A parser that is quadratic in a list's length takes hours for this.
TEST(ShotOptions, AVeryLongListIsReadInOnePass) {
  const testing::TemporaryFolder folder;
  const std::vector<std::string_view> items(3'000'000, "{}");
  const std::string text =
      fmt::format(R"({{"lights": [{}], "shutter": 1}})", fmt::join(items, ","));
  write_file_atomically(folder / "long.json", bytes_of(text));
  EXPECT_EQ(ShotOptions(folder / "long.json").import_options({}).shutter, 1);
}

TEST(FramesOption, AFolderThatExistsKeepsItsHash) {
  const testing::TemporaryFolder folder;
  std::filesystem::create_directory(folder / "take#2");
  EXPECT_EQ(numbered(folder / "take#2/a.exr", 1), folder / "take#2/a.exr");
  EXPECT_EQ(numbered(folder / "take#2/##/a#1.###.exr", 7), folder / "take#2/07/a#1.007.exr");
}

class FlickeringSky : public ::testing::Test {
 protected:
  FlickeringSky() {
    write_file_atomically(folder_ / "flicker.json", bytes_of(R"({"lights": [
      {"type": "environment", "image": "sky.pfm"},
      {"type": "environment", "image": {"keys": {"1": "a.pfm", "2": "b.pfm", "3": "a.pfm"}}}]})"));
    options_.add_to(command_);
    command_.parse("--shot " + (folder_ / "flicker.json").string());
    save('8');
  }

  void save(char brightness) {
    for (const char* name : {"sky.pfm", "a.pfm", "b.pfm"})
      write_file_atomically(folder_ / name,
                            bytes_of("PF\n2 1\n-1\n" + std::string(24, brightness++)));
  }
  ChosenShot frame(int number) { return options_.choose(shots_, number); }

  const testing::TemporaryFolder folder_;
  const std::vector<NamedShot> shots_{{"day", shot_to_json({})}};
  CLI::App command_;
  ShotOptions options_;
};

TEST_F(FlickeringSky, AnImageIsReadOnceThoughOthersComeAndGo) {
  const ChosenShot first = frame(1);
  for (const char* name : {"sky.pfm", "a.pfm"}) std::filesystem::remove(folder_ / name);
  const ChosenShot second = frame(2);
  const ChosenShot third = frame(3);
  EXPECT_EQ(std::get<EnvironmentLight>(second.shot.lights[0].source).image,
            std::get<EnvironmentLight>(first.shot.lights[0].source).image);
  EXPECT_EQ(second.files->size(), 2);
  EXPECT_EQ(shot_to_json(third.shot), shot_to_json(first.shot));
  EXPECT_EQ(*third.files, *first.files);
}

TEST_F(FlickeringSky, ALaterFramesImageIsRefusedIfAnEarlierOneHasBeenSavedAgain) {
  frame(1);
  save('=');
  EXPECT_THROW(frame(2), BadInput);
}

TEST(ShotOptions, DefaultToTheFirstShotOrTheNamedOne) {
  EXPECT_EQ(choose("").name, "day");
  EXPECT_EQ(choose("").shot.samples, 7u);
  EXPECT_EQ(choose("--shot night").shot.samples, 9u);
}

TEST(ShotOptions, EachOverridesItsOwnSetting) {
  const Shot shot =
      choose("--resolution 64x48 --spp 2 --bounces 0 --seed 0 --crop 1,2,64,4 --aovs depth").shot;
  const Shot expected{.width = 64,
                      .height = 48,
                      .samples = 2,
                      .bounces = 0,
                      .seed = 0,
                      .crop = PixelRect{1, 2, 64, 4},
                      .aovs = {.depth = true}};
  EXPECT_EQ(shot_to_json(shot), shot_to_json(expected));
}

TEST(ShotOptions, AShotsOwnCropFollowsTheResolution) {
  EXPECT_EQ(choose("--shot night --resolution 200x50").shot.crop, (PixelRect{30, 10, 32, 50}));
  EXPECT_EQ(choose("--shot night --resolution 10x10").shot.crop, (PixelRect{1, 2, 2, 10}));
  EXPECT_EQ(choose("--shot night --resolution 10x10 --crop 0,0,3,3").shot.crop,
            (PixelRect{0, 0, 3, 3}));
}

TEST(ShotOptions, AFileLiesOverTheDefaultShotAndBringsItsImages) {
  const testing::TemporaryFolder folder;
  const std::string one_gray_pixel = "Pf\n1 1\n-1\n????";
  write_file_atomically(folder / "sky.pfm", bytes_of(one_gray_pixel));
  write_file_atomically(folder / "a.json", bytes_of(R"({"spp": 5, "bounces": 1,
      "lights": [{"type": "environment", "image": "sky.pfm"}]})"));

  const ChosenShot chosen = choose("--bounces 2 --shot " + (folder / "a.json").string());
  EXPECT_EQ(chosen.shot.width, 200u);
  EXPECT_EQ(chosen.shot.samples, 5u);
  EXPECT_EQ(chosen.shot.bounces, 2u);
  ASSERT_EQ(chosen.files->size(), 1u);
  EXPECT_EQ(std::get<EnvironmentLight>(chosen.shot.lights.at(0).source).image,
            blob_reference(BlobId::of(chosen.files->front())));
}

TEST(ShotOptions, MistakesAreExplained) {
  const std::pair<const char*, const char*> mistakes[] = {
      {"--shot noon", "one of: day, night"},
      {"--shot absent.json", "absent.json: cannot open"},
      {"--resolution 640", "--resolution: '640' is not of the form WxH"},
      {"--resolution 0x480", "--resolution: '0' is not"},
      {"--resolution 640x", "--resolution: '' is not"},
      {"--spp 0", "--spp: '0' is not"},
      {"--spp 4294967297", "--spp: '4294967297' is not"},
      {"--bounces -1", "--bounces: '-1' is not"},
      {"--seed 1.5", "--seed: '1.5' is not"},
      {"--crop 0,0,5", "X0,Y0,X1,Y1"},
      {"--crop 0,0,201,5", "200x100"},
      {"--crop 5,5,5,9", "at least one pixel"},
      {"--aovs albedo,heat", "heat"},
  };
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { choose(mistake.first); }, ThrowsMessage<BadInput>(HasSubstr(mistake.second)));
  }
}

}  // namespace
}  // namespace ferry
