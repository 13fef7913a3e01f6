#include <gmock/gmock.h>

#include "render/proof.h"

namespace ferry {
namespace {

using testing::ElementsAre;

Image developed_with(const Shot& shot, std::initializer_list<std::pair<Pixel, FirstHit>> hits) {
  const FilmLayout layout(shot);
  TileSums tile(shot.window(), layout);
  for (const auto& [pixel, hit] : hits) {
    layout.add_first_hit(hit, tile.at(pixel));
    tile.parts().add_hit(pixel, hit);
  }
  Image image = blank_image(shot, {});
  develop(layout, tile, 4, image);
  return image;
}

TEST(ClosestHits, AllLayersAreOfTheOneClosestSample) {
  const Shot shot{
      .width = 2,
      .height = 1,
      .aovs = {.closest_normal = true, .closest_position = true, .closest_motion = true}};
  const Image image = developed_with(
      shot, {{{0, 0}, {.normal = {-1, 0, 0}, .depth = 5, .position = {-9, -9, -9}}},
             {{0, 0}, {.normal = {1, 0, 0}, .depth = 2, .position = {1, 2, 3}, .motion = {4, 5}}}});
  EXPECT_THAT(image.channels.at("normal.X"), ElementsAre(1, 0));
  EXPECT_THAT(image.channels.at("position.Z"), ElementsAre(3, 0));
  EXPECT_THAT(image.channels.at("motion.Y"), ElementsAre(5, 0));
  EXPECT_FALSE(image.channels.contains("depth.Z"));
}

TEST(ClosestHits, TiesAndOddNumbersGiveTheSameBitsInEitherOrder) {
  const Shot shot{.width = 1, .height = 1, .aovs = {.closest_position = true}};
  for (const float x : {-0.0f, 1.0f, kInfinity, std::numeric_limits<float>::quiet_NaN()}) {
    const std::pair<Pixel, FirstHit> one{{}, {.depth = 1}};
    const std::pair<Pixel, FirstHit> other{{}, {.depth = 1, .position = {x, 0, 0}}};
    for (const Image& image :
         {developed_with(shot, {one, other}), developed_with(shot, {other, one})})
      EXPECT_EQ(std::bit_cast<uint32_t>(image.channels.at("position.X")[0]), 0) << x;
  }
}

TEST(ClosestHits, TheMeanGetsAnotherNameAndStillGuidesTheDenoiser) {
  const Shot shot{
      .width = 1,
      .height = 1,
      .aovs = {.normal = true, .depth = true, .closest_normal = true, .closest_depth = true},
      .half_floats = true};
  const Image image = developed_with(shot, {{{}, {.depth = 5}}, {{}, {.depth = 2}}});
  EXPECT_THAT(image.channels.at("depth.Z"), ElementsAre(2));
  EXPECT_THAT(image.channels.at("depth_mean.Z"), ElementsAre(3.5));
  EXPECT_EQ(image.guiding_normals()[0], "normal_mean.X");
  EXPECT_TRUE(image.half_channels.contains("normal.X"));
  EXPECT_FALSE(image.half_channels.contains("depth.Z"));
  EXPECT_THAT(layers_of(shot),
              ElementsAre("beauty", "alpha", "normal_mean", "depth_mean", "normal", "depth"));
}

TEST(ClosestHits, AProofShowsTheClosestHitOfEachSquare) {
  const Shot shot{.crop = {{40, 8, 45, 10}},
                  .aovs = {.closest_depth = true, .closest_motion = true}};
  TileSums tile(shot.window(), FilmLayout(shot));
  tile.parts().add_hit({40, 8}, {.depth = 8});
  tile.parts().add_hit({41, 9}, {.depth = 2, .motion = {3, 4}});
  tile.parts().add_hit({44, 9}, {.depth = 6});
  const auto printed = [&](const std::string& layer) {
    std::vector<float> values;
    for (const uint32_t half : PreviewEncoder(shot, layer, 2).print(tile, 1))
      values.push_back(std::bit_cast<float>(half << 16));
    return values;
  };
  EXPECT_THAT(printed("depth"), ElementsAre(2, 2, 2, 0, 0, 0, 6, 6, 6));
  EXPECT_THAT(printed("motion"), ElementsAre(3, 4, 0, 0, 0, 0, 0, 0, 0));
}

}  // namespace
}  // namespace ferry
